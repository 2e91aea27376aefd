"""Holds if `keel token list` shows a token for as long as it works, or says that a change is
unfinished.

Its help says "Show the tokens in force". A leaked token's withdrawal fails, since the replica is
away for a moment. Today the list is made from the folder's record, which has the unsaved change.
So it lacks the token, without a word and with exit 0, while that token goes on revoking until
somebody runs `keel admin resume` or another change.
Control: the list has the token before, and after `resume` the token is refused.
"""

from lib.access_kit import holder
from lib.authority_kit import Site
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        thief, replica = holder(site, "leaked", "--scope", "revoke"), site.authorities[0]

        def revokes(digit: str) -> bool:
            return thief.keel("revoke", "sha256:" + digit * 64, "--reason", "mischief", "--yes").code == 0

        require("leaked" in site.operate("token", "list").out, "cannot judge: the token is never listed")
        replica.kill()
        site.operate("token", "withdraw", "leaked", "--yes", "--timeout", 2).expect(1, "cannot judge: the withdrawal")
        replica.start()
        replica.wait_healthy()
        listed, works = site.operate("token", "list"), revokes("1")
        print(listed.text)
        site.operate("admin", "resume").ok("cannot judge: resume")
        require(not revokes("2"), "cannot judge: it works after `resume` too")
    told = listed.code or "leaked" in listed.text or "resume" in listed.text
    require(told or not works, "a token that `keel token list` does not show made a revocation")
    return "the list is right, or says that a change is unfinished"


run_check(check)
