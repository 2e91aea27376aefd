"""Files that a restore has lost must not slow down revocations (CMD-3, MORE-3, REC-16).

20,000 wheels are published after the last backup, and only their entries survive, on a mirror. After the restore the
cluster is idle, yet every replica's loop is busy all the time, and a revocation takes several times as long. That lasts until each
of those files has been published again or revoked, and grows with their number.
Cause: each replica asks each other for its routes five times a second. `Authority._may_lead` answers by calling
`BlobInventory.warning`, which looks up the mark of every missing blob in the catalog.
Control: if the backup has those files, a revocation after the same restore is quick.
"""

import os
import shutil
import sys
import time
from pathlib import Path
from statistics import median

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import many_wheels, run
from authority_kit import Site, empty
from product import require, wait_for, wheel


def revocation_after_restoring(site, backup):
    """Its median time, in seconds."""
    mirror = site.mirrors[0]
    for node in site.nodes:
        node.kill()
    for node in site.authorities:
        empty(node)
    shutil.rmtree(mirror.dir / "blobs", ignore_errors=True)  # nobody has installed them yet
    mirror.start()
    wait_for(lambda: site.status_of(mirror), 30, "cannot judge: the mirror did not start")
    site.restore(backup, *site.authorities[1:]).ok("cannot judge: the restore")
    for node in site.authorities:
        node.start()
    time.sleep(30)
    return median(
        site.try_revoke("sha256:" + os.urandom(32).hex(), patience=8).seconds for _ in range(5)
    )


def check(lab):
    early, late = lab.folder() / "backup", lab.folder() / "backup"
    with Site(lab, authorities=5, mirrors=1, arguments=["--signers", 0]) as site:
        site.publish(wheel(lab.folder(), "first", "1.0"))
        site.backup(early).ok("cannot judge: the backup")
        site.await_version(site.publish(many_wheels(lab, 20_000)), site.mirrors, 60)
        site.backup(late).ok("cannot judge: the backup")
        control = revocation_after_restoring(site, late)
        require(control < 2, f"cannot judge: a revocation takes {control:.1f} s with nothing lost")
        lost = revocation_after_restoring(site, early)
    figure = f"a revocation takes {lost:.1f} s after a restore that has lost 20,000 files, and {control:.1f} s if none is lost"
    require(lost < max(0.5, 2.5 * control), figure)
    return figure


run(check)
