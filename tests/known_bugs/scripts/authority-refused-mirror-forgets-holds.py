"""A mirror that the leader will not merge must not silently throw away the only record of a hold.

REC-7, REC-11. docs/operations.md: while one of its beat's keys is left, "the mirror stays stale and names" what is lost.
After the last backup a file is held. The backup is restored while the one mirror that knows is
down. One replica's machine is gone, so it is replaced, as step 3 of the manual says. Then the mirror returns.
Right: the hold is merged, or `keel status --strict` warns. Today the mirror takes the new catalog and serves the held
file, and neither `keel status` nor `keel log` shows that anything is lost.
Cause: a beat has exactly a majority's signatures, so one replaced signer makes `Merger.serve_offer` refuse it. After a
refusal `Offer.compare` looks only for lacking revocations: holds, withdrawn tokens and publishes go without a word.
Control: if the replica is not replaced before the mirror returns, the hold is merged.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run, within
from authority_kit import empty
from product import REASON, require, wait_for, wheel


def after_its_return(lab, replace):
    """The exit codes of a fetch of the held file, and of `keel status --strict`."""
    bad = wheel(lab.folder(), "bad", "1.0")
    with Parted(lab, authorities=3) as site:
        first, second, gone = site.authorities
        site.publish(bad)
        site.back_up()
        second.kill()  # only so that it is known who signs: otherwise this happens two times in three
        site.admin.keel("hold", bad.purl, "--reason", REASON).ok("cannot judge: keel hold")
        site.settle()
        for node in first, gone, *site.mirrors:
            node.kill()
        for node in first, second, gone, site.near:
            empty(node)
        site.restore(site.saved, second, gone, *site.mirrors).ok("cannot judge: the restore")
        for node in first, second, site.near:
            node.start()
        wait_for(
            lambda: "keel vouch" in site.admin.keel("status").text,
            30,
            "cannot judge: no vouch was asked for",
        )
        time.sleep(2)
        site.admin.keel("vouch", first.name, second.name).ok("cannot judge: keel vouch")
        wait_for(site.near.healthy, 60, "cannot judge: the restored cluster did not serve")
        site.operate("admin", "resend").ok("cannot judge: keel admin resend")
        if replace:
            wait_for(
                lambda: not site.operate("admin", "replace-replica", gone.name).code,
                30,
                "cannot judge: no replacement",
            )
        else:
            gone.start()
        site.late.start()
        within(20, lambda: site.client(site.near).fetch(bad).code == 3, every=1)
        print((status := site.admin.keel("status", "--strict")).text)
        return site.client(site.near).fetch(bad).code, status.code


def check(lab):
    require(
        after_its_return(lab, False)[0] == 3,
        "cannot judge: the hold is lost without a replacement too",
    )
    fetch, status = after_its_return(lab, True)
    figure = f"after the mirror's return a fetch of the held file exits {fetch}, and keel status --strict exits {status}"
    require(fetch == 3 or status == 1, figure)
    return figure


run(check)
