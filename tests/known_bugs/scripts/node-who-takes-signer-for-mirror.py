"""Holds if `keel who` is complete when every mirror has answered, also after a time signer was
removed.

A signer serves no files and has no access log, and `remove-signer` is the way to replace its
machine. Today a mirror takes every withdrawn node's token but a replica's or intake's for a
removed mirror's. So `keel who` says "2 of 3 mirrors answered" in a cluster of two, lists the
signer as `lacking`, and has `complete: false` for good, for every file that came before the
removal.
Control: before the removal the same answer is complete.
"""

from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    with Site(lab, mirrors=2, arguments=["--signers", "2"]) as site:
        site.publish(package := wheel(lab.folder(), "fetched", "1.0"))
        site.client().fetch(package).delivered("cannot judge: a fetch")

        def who() -> dict:
            return site.admin.keel("who", package.purl, "--json").ok("cannot judge: keel who").json

        require(who()["complete"], "cannot judge: it is incomplete before the removal")
        site.operate("admin", "remove-signer", "signer-0").ok("cannot judge: remove-signer")
        print(site.admin.keel("who", package.purl).text)
        answer = who()
    figure = f"after a signer's removal, complete is {answer['complete']}, and lacking is {answer['lacking']}"
    require(answer["complete"], figure)
    return figure


run_check(check)
