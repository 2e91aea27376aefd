"""Holds if replicas that may not open their catalog's file leave it as it is (P2).

The cluster has once been restored, so as in any cluster that has run for a day, its log does not
go back to the start. A file is revoked. While all nodes are stopped, their `data.mdb` loses its
write permission, as by a wrong rule of a configuration tool or a copy from a write-protected
disk. They are started, stopped, the permission is put right, and they are started again. Today
each takes "Permission denied" for damage, and erases its sound catalog. With all copies gone the
cluster never serves again, and the revocation is on no disk. Failing to start would lose
nothing.
Control: the same starts without the wrong permission. Root is not bound by permissions, so for
root the nodes run in a user namespace, as in the project's tests.
"""

import os
import time
from pathlib import Path

from lib.authority_kit import Site, empty
from lib.product import REVOKED, Lab, require, run_check, wheel

ORDINARY = ("unshare", "--map-user=4321", "--map-group=4321") * (os.geteuid() == 0)


def check(lab: Lab) -> str:
    good, bad = (wheel(lab.folder(), name, "1.0") for name in ("good", "bad"))
    with Site(lab, authorities=3, mirrors=1, max_age=15, arguments=["--signers", 0]) as site:
        site.publish(good, bad)
        site.backup(backup := lab.folder() / "backup").ok("cannot judge: the backup")
        for node in site.authorities:
            node.kill()
            empty(node)
        site.restore(backup, *site.authorities[1:]).ok("cannot judge: the restore")
        require(site.try_up(), "cannot judge: the restored cluster does not serve")
        site.await_version(site.revoke(bad), site.nodes)

        def restart(mode: int) -> list[str]:
            """Returns the nodes whose catalog was replaced."""
            site.down().ok("cannot judge: keel down")
            files = {it.name: (it.dir / "catalog/current/data.mdb").resolve() for it in site.nodes}
            for node in site.nodes:
                files[node.name].chmod(mode)
                node.command[:0] = ORDINARY
                node.start()
            time.sleep(10)
            for node in site.nodes:
                if node.processes():
                    node.kill()
            for file in filter(Path.exists, files.values()):
                file.chmod(0o600)
            return [name for name, file in files.items() if not file.exists()]

        require(not restart(0o600) and site.try_up(), "cannot judge: a plain restart fails")
        site.client().fetch(bad).refused("cannot judge: the revoked file", REVOKED)
        erased = restart(0o400)
        print(*sorted({line for log in lab.tmp.glob("restarted-*/log") for line in log.read_text().splitlines()
                       if "damaged" in line or "denied" in line})[:4], sep="\n")  # fmt: skip
        serves = site.try_up(30)
        figure = f"{len(erased)} of 4 nodes erased a sound catalog; with the permission put right, the cluster serves: {serves}"
        require(serves, figure)
        site.client().fetch(good).delivered("the valid file")
        site.client().fetch(bad).refused("the revoked file", REVOKED)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
