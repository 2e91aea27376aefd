"""Publishes must go on when one replica of three has a stalled disk for its files, also if it leads (FLT-12, P2).

A sync below the leader's `blobs` folder hangs, as on a volume of its own. Its log and its catalog are well.
Right: it gives up the lead, or the others take the bytes. Today it keeps the lead, and every publish times out.
Cause: only the log's and the catalog's saves are timed (consensus/replica.py). `OriginStore.on_trouble` is called for
errors, and never for a write that does not return.
Control: with the same stall on a follower, a publish succeeds.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site
from disk_kit import Disk
from product import require, wheel


def publishes(lab, on_leader):
    """The exit codes of two in a row."""
    disk, site = Disk(lab), Site(lab, authorities=3, mirrors=1, arguments=["--signers", 0])
    site.admin.env |= disk.env
    with site:
        site.publish(wheel(lab.folder(), "first", "1.0"))
        leader = site.leader()
        stalled = next(it for it in site.authorities if (it is leader) == on_leader)
        disk.fail_once(stalled.dir / "blobs/*", code=0, seconds=120)
        results = [
            site.try_publish(wheel(lab.folder(), name, "1.0"), patience=20)
            for name in ("second", "third")
        ]
        require(within(5, disk.has_struck), "cannot judge: no sync has stalled")
        print(results[-1].text, site.admin.keel("status", "--strict").text)
        stalled.kill()
        return [it.code for it in results]


def check(lab):
    require(publishes(lab, False) == [0, 0], "cannot judge: a follower's stall stops publishes too")
    codes = publishes(lab, True)
    require(
        codes[-1] == 0,
        f"with the leader's blob store stalled, two publishes of 20 s each exit {codes}",
    )
    return "publishes go on"


run(check)
