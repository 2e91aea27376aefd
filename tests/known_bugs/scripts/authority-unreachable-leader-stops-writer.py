"""An operator who reaches a majority of the replicas must be able to revoke (FLT-1, FLT-13, MORE-1).

Only the way from the operator's machine to the leader is cut. The replicas reach each other, so the leader stays, and
no revocation can be saved from there for as long as the cut lasts. The compromised file goes on installing.
Cause: followers answer a write with 503 (`Authority._sequencer`), and relay only for other replicas (`Relay`).
Control: with the way to a follower cut in the same manner, the revocation is saved.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import cut_off_from, run
from authority_kit import Site
from product import REASON, require, wheel


def check(lab):
    control, bad = (wheel(lab.folder(), name, "1.0") for name in ("control", "bad"))
    with Site(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as site:
        site.publish(control, bad)
        leader = site.leader()

        def revoke(package, unreachable):
            words = "revoke", package.purl, "--reason", REASON, "--yes", "--timeout", 20
            return site.admin.keel(*words, env=cut_off_from(lab, unreachable))

        revoke(control, next(it for it in site.authorities if it is not leader)).ok(
            "cannot judge: without one follower"
        )
        print((result := revoke(bad, leader)).text)
        code = site.client().fetch(bad).code
    figure = f"with two of three replicas in reach, keel revoke exits {result.code} after {result.seconds:.0f} s, and a fetch exits {code}"
    require(result.code == 0 and code == 3, figure)
    return figure


run(check)
