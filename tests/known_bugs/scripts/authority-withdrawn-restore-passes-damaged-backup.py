"""A backup with a damaged catalog must be refused unless a node has all its writes (REC-17), also after a needless restore.

A replica was once restored while the majority still had its data, so that restore gave way (REC-10). Later a mirror
goes down, a file is revoked, and a backup is made. All is lost but that mirror, and the backup's catalog is damaged.
Today `keel restore` takes the mirror's older catalog for one with all the backup's writes, and the revoked file installs.
Cause: the merge of the withdrawn restore copies its "repair" line, whose version is 10**13 above the cluster's. It stays
the newest line of the audit log for good, so each later backup notes it as `last_write` (`backup._update`), which is
all that `_stand_in` looks for. It also stays on top of `keel log`, and dates "the last write that was found".
Control: without the earlier restore, the same backup is refused.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run
from authority_kit import empty
from product import require, wait_for, wheel


def revocation_is_lost(lab, restored_before):
    bad = wheel(lab.folder(), "bad", "1.0")
    with Parted(lab, authorities=3) as site:
        replicas = site.authorities
        site.publish(bad)
        site.client(site.late).fetch(bad).delivered("cannot judge: the first fetch")
        site.back_up()
        if restored_before:
            for node in replicas:
                node.kill()
            empty(replicas[0])
            site.restore(site.saved, *replicas[1:]).ok("cannot judge: the first restore")
            for node in replicas:
                node.start()
            time.sleep(5)
            wait_for(
                lambda: not site.admin.keel("status", "--strict").code,
                60,
                "cannot judge: the majority did not go on",
            )
        site.settle()
        site.late.kill()
        site.revoke(bad)
        site.back_up()
        print(site.admin.keel("log", "-n", 2).text)
        for node in *replicas, site.near:
            node.kill()
            empty(node)
        catalog = site.saved / "catalog/current/data.mdb"
        catalog.write_bytes(bytes(16384) + catalog.read_bytes()[16384:])
        site.late.start()
        wait_for(lambda: site.status_of(site.late), 30, "cannot judge: the mirror did not start")
        print((restored := site.restore(site.saved, *replicas[1:], site.near)).text)
        if restored.code:
            require(
                "damaged" in restored.text, "cannot judge: the restore failed for another reason"
            )
            return False
        for node in *replicas, site.near:
            node.start()
        wait_for(site.near.healthy, 60, "cannot judge: the restored cluster did not serve")
        site.settle()
        print((fetched := site.client(site.late).fetch(bad, patience=10)).result.text)
        return fetched.code != 3


def check(lab):
    require(
        not revocation_is_lost(lab, False),
        "cannot judge: the backup passes without an earlier restore too",
    )
    require(
        not revocation_is_lost(lab, True),
        "the damaged backup was accepted with an older catalog, and its revocation is lost",
    )
    return "the revocation is not lost"


run(check)
