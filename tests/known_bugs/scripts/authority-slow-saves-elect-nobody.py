"""A majority must elect a leader and save a revocation, also if one of its disks takes 20 s for a sync (P2, MORE-3).

Of three replicas, one has a very slow disk, and the leader dies. `max-age` is the default 90 s, so slow beats would do.
Today nobody is elected for as long as the disk is slow, and all installs end. spec/consensus.md admits this.
Cause: the wait for votes doubles only up to eight times the first (`ReplicaSettings.max_backoff`), so each vote that
the slow replica has saved is for a term that is over.
Control: with syncs of 2 s, the revocation is saved.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, slow_disk
from authority_kit import Site
from product import require, wheel


def revocation(lab, seconds):
    bad, switch = wheel(lab.folder(), "bad", "1.0"), lab.folder() / "slow"
    with Site(lab, authorities=3, mirrors=1, max_age=90, arguments=["--signers", 0]) as site:
        leader = site.leader()
        (slow := next(it for it in site.authorities if it is not leader)).kill()
        slow.start(slow_disk(lab, seconds, switch))
        site.await_version(site.publish(bad), site.authorities)
        slow.wait_healthy()
        switch.touch()
        leader.kill()
        result = site.try_revoke(bad, patience=130)
        print(
            f"syncs of {seconds} s: exit {result.code} after {result.seconds:.0f} s",
            site.admin.keel("status").text,
            sep="\n",
        )
        slow.kill()
        return result


def check(lab):
    revocation(lab, 2).ok("cannot judge: a revocation with syncs of 2 s")
    result = revocation(lab, 20)
    require(
        result.code == 0,
        f"with two of three replicas running, one with syncs of 20 s, no revocation was saved in {result.seconds:.0f} s",
    )
    return f"saved after {result.seconds:.0f} s"


run(check)
