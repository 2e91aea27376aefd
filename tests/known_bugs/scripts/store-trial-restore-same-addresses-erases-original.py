"""A trial restore must not destroy the original's files, also if it has the original's addresses (P2, STO-6).

A test machine with the replica's node.toml, in a network of its own, restores the backup and tries out a revocation.
Here the original is stopped meanwhile and its data folder moved aside, which looks the same to the copy.
Right: the restore or the erasure is refused without `--take-over-stores`, and the original still delivers the file.
Today the copy deletes the only two copies of a file that the original allows. The manual admits this (LESS-44).
Cause: `backup._require_own_stores` returns at once if the addresses are the backup's.
Control: a file that the copy has left alone is still delivered.
"""

import re
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site, empty
from product import require, wait_for, wheel
from store_kit import Store, all_clear, on_disk, stores_file


def check(lab):
    stores = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1")
    tried, other = (wheel(lab.folder(), name, "1.0", padding=20_000) for name in ("tried", "other"))
    with Site(
        lab, mirrors=1, arguments=["--stores", stores_file(lab, *stores), "--signers", 0]
    ) as site:
        replica, mirror, folder = site.authorities[0], site.mirrors[0], lab.folder()
        site.publish(tried, other)
        wait_for(
            lambda: all_clear(site) and not on_disk(replica, tried),
            30,
            "cannot judge: the move to the stores",
        )
        site.backup(folder / "backup").ok("cannot judge: the backup")
        site.down()
        site.erase_markers()
        replica.dir.rename(folder / "original")
        print((restored := site.restore(folder / "backup", mirror)).text)
        if restored.code and re.search(r"\bstores?\b|bucket", restored.text):
            return "the restore refuses the original's stores"
        restored.ok("cannot judge: the restore")
        replica.start()
        wait_for(replica.healthy, 60, "cannot judge: the copy did not start")
        site.try_revoke(tried, reason="a-drill")
        within(15, lambda: not any(it.has(tried) for it in stores))
        replica.kill()
        site.erase_markers()
        shutil.rmtree(replica.dir)
        (folder / "original").rename(replica.dir)
        empty(mirror)  # its cache would hide the loss for a while
        require(site.try_up(), "cannot judge: the original did not go on")
        site.client().fetch(other).delivered("cannot judge: the other file")
        fetched, left = site.client().fetch(tried, patience=10), sum(it.has(tried) for it in stores)
    figure = f"after a revocation in the copy, {left} of 2 stores have the file, and the original's fetch of it exits {fetched.code}"
    require(fetched.right and left == 2, figure)
    return figure


run(check)
