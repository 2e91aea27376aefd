"""A single replica whose data folder has gone back must not sign again for a file that it has revoked (P2, P3).

The data folders of the replica and its mirror are copied, a file is revoked, the machine reboots, and the copies are
put back. The rest of the machine, with the configuration and the home folder, stays as it was.
Right: a fresh machine does not get the file. Today nothing warns, and it installs.
Cause: the only trace of the later history is the marker, which lies in /dev/shm by default (`member.marker_path`).
The manual admits this (LESS-4). Control: without the reboot the marker raises the alarm, and the file does not install.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from authority_kit import Site
from product import require, wheel


def installs(lab, reboot):
    bad, copies = wheel(lab.folder(), "bad", "1.0"), lab.folder()
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as site:
        site.publish(bad)
        site.down()
        for node in site.nodes:
            shutil.copytree(node.dir, copies / node.name, symlinks=True)
        require(site.try_up(), "cannot judge: the cluster did not start again")
        site.revoke(bad)
        site.down()
        if reboot:
            site.erase_markers()
        for node in site.nodes:
            shutil.rmtree(node.dir)
            shutil.copytree(copies / node.name, node.dir, symlinks=True)
            node.start(site.admin.env)
        time.sleep(site.max_age + 2)
        print(site.admin.keel("status", "--strict").text)
        return site.client().fetch(bad, patience=5).right


def check(lab):
    require(not installs(lab, False), "cannot judge: it installs without the reboot too")
    require(
        not installs(lab, True),
        "after a reboot on its older data folder, the only replica lets a revoked file install",
    )
    return "the revoked file does not install"


run(check)
