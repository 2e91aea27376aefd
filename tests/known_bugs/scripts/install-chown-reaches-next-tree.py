"""Holds if giving one tree to another user or group changes no file of a later tree.

A deployment runs `keel install` and `chown -R service: .`, and later deletes that release. Its
files were hard links into the store, whose check looks at bytes and modes only. Today the next
project on that machine gets those very files, owned by the service's account, which can then
rewrite the code that another user runs. As root it changes the owner. Otherwise it changes the
group, and needs a second one.
Control: the first tree's files are the installing user's.
"""

import os
import shutil
from pathlib import Path

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    own, groups = (os.getuid(), os.getgid()), set(os.getgroups()) - {os.getgid()}
    require(own[0] == 0 or groups, "cannot judge: this user can give files to nobody else")
    other = (65534, 65534) if own[0] == 0 else (own[0], min(groups))
    with site(lab, npm_package(lab.folder(), "needed")) as here:
        machine = here.machine()

        def installed() -> tuple[Path, set[tuple[int, int]]]:
            manifest = {"name": "app", "dependencies": {"needed": "1.0.0"}}
            machine.install(project := machine.lock(write(lab.folder("project"), {"package.json": manifest}))).ok("keel install")
            return project, {(it.stat().st_uid, it.stat().st_gid) for it in (project / "node_modules/needed").iterdir()}

        first, owners = installed()
        require(owners == {own}, f"cannot judge: the first tree belongs to {owners}")
        machine.plain("chown", "-R", "{}:{}".format(*other), first).ok("cannot judge: chown")
        shutil.rmtree(first)
        _, owners = installed()
    figure = f"the files of another project's new tree belong to {sorted(owners)}, and the user is {own}"
    require(owners == {own}, figure)
    return figure


run_check(check)
