"""Holds if `keel install` gives files the modes that `npm ci` gives them (INS-2).

docs/install.md: "It makes the same tree". spec/installers.md admits these differences:
- mode: a package has a script with the mode 754. npm keeps that, and today keel lets everybody
  execute it.
- loser: two packages bring one command. npm leaves the loser's file as it is, and today keel
  makes it executable.
Control: an ordinary file has the same mode in both trees.
"""

import gzip
import io
import json
import tarfile
from pathlib import Path

from lib.install_kit import npm_package, site, verdict, write
from lib.product import Lab, Package, require, run_check


def with_mode(folder: Path) -> Package:
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as archive:
        for name, text, mode in (
            ("package.json", json.dumps({"name": "modes", "version": "1.0.0"}), 0o644),
            ("run.sh", "true\n", 0o754),
        ):
            (member := tarfile.TarInfo(f"package/{name}")).size, member.mode = len(text), mode
            archive.addfile(member, io.BytesIO(text.encode()))
    (path := folder / "modes-1.0.0.tgz").write_bytes(gzip.compress(buffer.getvalue()))
    return Package("npm", "modes", "1.0.0", path)


def check(lab: Lab) -> str:
    folder = lab.folder()
    commands = [
        npm_package(folder, it, files={"cli.js": "#!/usr/bin/env node\n"}, bin={"tool": "cli.js"}) for it in ("one", "two")
    ]
    with site(lab, with_mode(folder), *commands) as here:
        machine = here.machine()
        trees = []
        for install in (machine.own_install, machine.install):
            project = write(
                lab.folder("project"), {"package.json": {"dependencies": dict.fromkeys(("modes", "one", "two"), "1")}}
            )
            install(machine.lock(project)).ok("cannot judge: the install")
            paths = {"control": ["one/index.js"], "mode": ["modes/run.sh"], "loser": ["one/cli.js", "two/cli.js"]}
            trees.append(
                {
                    case: [f"{(project / 'node_modules' / it).stat().st_mode & 0o777:o}" for it in each]
                    for case, each in paths.items()
                }
            )
        print("npm and keel give the modes", trees)
    faults = [case for case in trees[0] if trees[0][case] != trees[1][case]]
    require("control" not in faults, "cannot judge: an ordinary file differs too")
    return verdict(faults, 2, "cases have other modes than under npm")


run_check(check, setup=False)
