"""Holds if a renewed root does not keep the alarm and `keel repair` from a mirror's revocations.

docs/reliability.md: with too many bad disks, "the first mirror that shows a newer beat stops all
signing until `keel repair`", which "merges all the catalogs". The only replica returns on a disk
from before a revocation, while the mirror is down. The root is renewed, which replaces no key,
and then the mirror returns.

Today a beat counts only under the newest root, whatever its keys. So there is no alarm, and
`keel repair` passes over the mirror's catalog without a word and exits 0. The revoked file
installs again, from the mirror that had its revocation (P4). Control: without the renewal it
stays revoked.
"""

import shutil
import time

from lib.authority_kit import Site
from lib.product import REVOKED, Lab, require, run_check, wheel


def after_a_repair(lab: Lab, renewed: bool) -> tuple[bool, int]:
    bad = wheel(folder := lab.folder(), "bad", "1.0")
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        (replica,), (mirror,) = site.authorities, site.mirrors
        site.publish(bad)
        replica.kill()
        shutil.copytree(replica.dir, folder / "old", symlinks=True)
        replica.start()
        site.await_version(site.revoke(bad), [mirror])
        site.client().fetch(bad).refused("cannot judge: the revoked file", REVOKED)

        site.down().ok("cannot judge: keel down")
        site.erase_markers()
        shutil.rmtree(replica.dir)
        shutil.copytree(folder / "old", replica.dir, symlinks=True)
        replica.start()
        replica.wait_healthy()
        if renewed:
            site.operate("admin", "renew-root").ok("cannot judge: renew-root")
        mirror.start()
        time.sleep(5)
        alarm = "ALARM" in (status := site.admin.keel("status").text)
        replica.kill()
        print(status, site.admin.keel("repair", "--config", site.config(replica)).text)
        site.try_up()
        return alarm, site.settled_fetch(bad)


def check(lab: Lab) -> str:
    require(after_a_repair(lab, renewed=False) == (True, REVOKED), "cannot judge: it is lost without a renewal too")
    alarm, code = after_a_repair(lab, renewed=True)
    figure = (
        f"after a renewal there is {'an' if alarm else 'no'} alarm, and after `keel repair` the revoked file's fetch exits {code}"
    )
    require(alarm and code != 0, figure)
    return figure


run_check(check)
