"""Holds if a mirror that was down during a restore does not serve bytes whose revocation it has
seen (P4).

A file is revoked after the last backup, and the mirror has that. A power cut then costs the
replica its disk. The mirror is still down as the replica is restored, so it is named with
`--without`. It then starts, on its own disk.

Today it takes the restored catalog in place of its own, fetches the revoked bytes again and
serves them. Nothing warns, though the mirror held the only record of what has to be revoked
again, and that is now gone too. docs/operations.md admits that such revocations are lost. The
mirror could keep its tombstones, or raise the alarm.
Control: if the mirror runs during the restore, it goes on refusing.
"""

import time

from lib.authority_kit import Site, empty
from lib.product import Lab, require, run_check, wheel


def serves_after_a_restore(lab: Lab, mirror_down: bool) -> bool:
    bad = wheel(folder := lab.folder(), "bad", "1.0")
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        replica, mirror = site.authorities[0], site.mirrors[0]
        site.publish(bad)
        site.backup(folder / "backup").ok("cannot judge: the backup")
        site.await_version(site.revoke(bad), [mirror])
        require(mirror.blob(bad)[1] != bad.data, "cannot judge: the mirror has not seen the revocation")
        for node in [replica, *[mirror] * mirror_down]:
            node.kill()
        empty(replica)
        site.restore(folder / "backup", *[mirror] * mirror_down).ok("cannot judge: the restore")
        for node in [replica, *[mirror] * mirror_down]:
            node.start()
        time.sleep(site.max_age + 5)
        status = site.admin.keel("status", "--strict")
        print(f"status --strict exits {status.code}, and a fetch {site.client().fetch(bad, patience=5).code}")
        return mirror.blob(bad)[1] == bad.data


def check(lab: Lab) -> str:
    require(not serves_after_a_restore(lab, mirror_down=False), "cannot judge: a running mirror serves it too")
    require(not serves_after_a_restore(lab, mirror_down=True), "a mirror that had seen the revocation serves the bytes again")
    return "the mirror does not serve the revoked bytes"


run_check(check)
