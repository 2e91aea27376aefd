"""Holds if an address that the provider calls unverified is refused, wherever the provider says so.

OpenID Connect lets a provider give any claim in UserInfo alone, and Okta does that with
`email_verified`. Today UserInfo is read only if the ID token lacks the name or the groups. So a
member who types a colleague's address signs in under that name: `keel log` blames the colleague,
and the member confirms their own revocation as the second person.
Controls: the same answer inside the ID token is refused, and a verified address signs in.
"""

from lib.access_kit import Provider, set_rules
from lib.product import Cluster, Lab, require, run_check, wheel


class WithUserInfo(Provider):
    verified = True

    def answer(self, path, form):
        if path == "/userinfo":
            return self.person | {"email_verified": self.verified}
        answer = super().answer(path, form)
        return answer | {"userinfo_endpoint": f"{self.issuer}/userinfo"} if "issuer" in answer else answer


def check(lab: Lab) -> str:
    provider = WithUserInfo(lab)
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        set_rules(cluster, provider.people_rule)
        cluster.publish(package := wheel(lab.folder(), "valid", "1.0"))

        def sign_in(name, verified, **in_token):
            provider.verified = verified
            provider.person = {"sub": "bob", "email": f"{name}@example.com", "groups": ["security"], **in_token}
            return (machine := cluster.client()), machine.keel("login", "--device")

        sign_in("bob", True)[1].ok("cannot judge: a verified address")
        require(sign_in("ana", False, email_verified=False)[1].code, "cannot judge: the ID token's word is ignored")
        machine, result = sign_in("ana", False)
        print(result.text.strip())
        machine.keel("revoke", package.purl, "--reason", "test", "--yes")
        blamed = "person:ana@example.com" in cluster.admin.keel("log").text
    figure = f"a sign-in with an unverified address exits {result.code}; the log names that address for a revocation: {blamed}"
    require(result.code, figure)
    return figure


run_check(check)
