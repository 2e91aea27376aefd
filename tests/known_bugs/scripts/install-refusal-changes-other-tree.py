"""Holds if a refused `keel install` leaves node_modules as it was, also when the installer is what
meets the stop (INS-1).

docs/install.md: "A folder with both kinds gets both, under one verdict", and "A refusal leaves
the tree as it was". A branch upgrades an npm package and also has a revoked one:
- pinned in requirements.txt, beside a line that is not pinned, so that this file goes to pip;
- as a local tarball in package-lock.json. Today keel replaces the npm package first, and only
  then starts the installer, which is refused with exit 3.
Control: when every line of requirements.txt is pinned, the refusal changes nothing.
"""

import shutil

from lib.install_kit import any_wheel, npm_package, site, verdict, write
from lib.product import REVOKED, Lab, require, run_check


def check(lab: Lab) -> str:
    folder = lab.folder()
    old, new, tarball = npm_package(folder, "needed"), npm_package(folder, "needed", "2.0.0"), npm_package(folder, "bad")
    wheel = any_wheel(folder, "bad")
    with site(lab, old, new, tarball, wheel, any_wheel(folder, "other")) as here:
        machine = here.machine()
        here.cluster.revoke(wheel, tarball)

        def version_after(files: dict, more: dict) -> str:
            project = write(lab.folder("project"), {"package.json": {"dependencies": {"needed": old.version}}})
            machine.install(machine.lock(project)).ok("cannot judge: the first install")
            shutil.copy(tarball.path, project)
            machine.lock(write(project, {"package.json": {"dependencies": {"needed": new.version, **more}}, **files}))
            machine.install(project).expect(REVOKED, "cannot judge: the second install")
            return machine.node(project, "require('needed').VERSION")

        pinned = f"bad==1.0 --hash=sha256:{wheel.sha256}\n"
        require(version_after({"requirements.txt": pinned}, {}) == old.version, "cannot judge: the control")
        cases = {
            "a file that goes to pip": ({"requirements.txt": "bad==1.0\nother\n"}, {}),
            "a local tarball": ({}, {"bad": f"file:{tarball.path.name}"}),
        }
        faults = [name for name, case in cases.items() if version_after(*case) != old.version]
    return verdict(faults, len(cases), "refusals leave node_modules changed")


run_check(check)
