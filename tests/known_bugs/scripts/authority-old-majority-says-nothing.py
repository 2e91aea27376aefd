"""Holds if replicas whose markers prove that saved writes are lost do not go on as if all were
well.

The data folder of a `keel up` cluster is put back from a copy that was made before a revocation.
The machine is not rebooted, so each replica's marker shows that its disk is an older copy.

Today three such replicas note that in their logs, recover from each other and sign. The revoked
file installs, and `keel status --strict` exits 0 with no warning. They could stop, or raise the
alarm.
Control: a single replica warns after the same steps.
"""

import shutil
import time

from lib.authority_kit import Site
from lib.product import REVOKED, Lab, require, run_check, wheel


def goes_unnoticed(lab: Lab, replicas: int) -> bool:
    bad = wheel(folder := lab.folder(), "bad", "1.0")
    with Site(lab, authorities=replicas, mirrors=1, arguments=["--signers", "0"]) as site:
        site.publish(bad)
        site.down().ok("cannot judge: keel down")
        shutil.copytree(site.dir / "data", folder / "copy", symlinks=True)
        site.up()
        site.await_version(site.revoke(bad), site.nodes)
        site.client().fetch(bad).refused("cannot judge: the revoked file", REVOKED)
        site.down().ok("cannot judge: keel down")
        shutil.rmtree(site.dir / "data")
        shutil.copytree(folder / "copy", site.dir / "data", symlinks=True)
        if not site.try_up(20):
            return False
        code = site.settled_fetch(bad)
        time.sleep(2)
        status = site.admin.keel("status", "--strict")
        print(f"{replicas} replicas: the fetch exits {code}, and the status {status.code}\n{status.text}")
        return code == 0 and status.code == 0


def check(lab: Lab) -> str:
    require(not goes_unnoticed(lab, 1), "cannot judge: not even a single replica warns")
    require(
        not goes_unnoticed(lab, 3),
        "3 of 3 replicas know that their disks are old, yet the revoked file installs and `keel status --strict` exits 0",
    )
    return "the loss does not go unnoticed"


run_check(check)
