"""Holds if one account of the provider cannot be its own second person.

OpenID Connect Core (5.7) says that only `iss` and `sub` identify a person: an address may
change. Today the author of a waiting revocation is known by the address alone. So the same
account confirms its own revocation once the provider gives that address in other capitals, or
gives an alias of it.
Control: signing in again with the same address confirms nothing, and another person does
confirm.
"""

from lib.access_kit import Provider, set_rules
from lib.product import Cluster, Lab, require, run_check, tarball


def check(lab: Lab) -> str:
    provider = Provider(lab)
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        packages = [tarball(lab.folder(), "valid", f"1.0.{n}") for n in range(3)]
        cluster.publish(*packages)
        set_rules(cluster, provider.people_rule)
        cluster.admin.keel("admin", "second-person", 0, "--dir", cluster.dir).ok("cannot judge: the limit")

        def revokes(account: str, address: str, package) -> bool:
            provider.person = {"sub": account, "email": address, "email_verified": True, "groups": ["security"]}
            (machine := cluster.client()).keel("login", "--device")
            said = machine.keel("revoke", package.purl, "--reason", "test", "--yes", "--json")
            return said.code == 0 and not said.json["awaiting"]

        for package in (*packages, packages[0]):
            require(not revokes("1", "ana@example.com", package), "cannot judge: one person revoked alone")
        require(revokes("2", "bo@example.com", packages[0]), "cannot judge: a second person cannot confirm")
        others = zip(("Ana@example.com", "ana+keel@example.com"), packages[1:], strict=False)
        confirmed = [address for address, package in others if revokes("1", address, package)]
    figure = f"one account confirmed {len(confirmed)} of its own 2 revocations {confirmed}"
    require(not confirmed, figure)
    return figure


run_check(check)
