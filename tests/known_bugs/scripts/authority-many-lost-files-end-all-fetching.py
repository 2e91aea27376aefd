"""A replica must get a new file that it has missed, however many old ones are lost for good (REC-2, FLT-8).

52,000 wheels are published after the last backup, and only their entries come back, from a mirror. A follower is then
paused during one publish. It follows the catalog again, but never gets that file, which stays on a bare majority.
Cause: once over 100,000 blobs are missing, `BlobInventory._check` fetches nothing more and starts the count again.
That assumes that the missing ones will arrive. Those that a restore has lost never do, and keep the set full.
Control: before the mirror returns, a follower gets a file that it has missed in the same way.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, many_wheels, run, within
from product import paused, require, wheel
from store_kit import on_disk


def gets_what_it_missed(site, name):
    leader, package = site.leader(), wheel(site.lab.folder(), name, "1.0", padding=5000)
    with paused(follower := next(it for it in site.authorities if it is not leader)):
        version = site.publish(package)
        time.sleep(1)
    site.await_version(version, [follower])
    return within(40, lambda: on_disk(follower, package), every=1)


def check(lab):
    with Parted(lab, authorities=3) as site:
        site.publish(wheel(lab.folder(), "first", "1.0"))
        site.back_up()
        site.publish(many_wheels(lab, 52_000))
        site.lose_and_restore()
        require(
            gets_what_it_missed(site, "control"),
            "cannot judge: it is not fetched with nothing lost either",
        )
        before = site.status_of(site.leader())["version"]
        site.late.start()
        within(45, lambda: site.status_of(site.late).get("version", 0) > before, every=1)
        fetched = gets_what_it_missed(site, "later")
        print(*(line[:120] for line in site.admin.keel("status").text.splitlines()), sep="\n")
    require(
        fetched,
        "beside 52,000 lost files, a follower has not fetched a new one 40 s after it saw its entry",
    )
    return "the follower has fetched the new file"


run(check)
