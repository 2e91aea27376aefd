"""Holds if a crate builds whose upstream has two versions that differ only in their build metadata.

crates.io took those until 2023 and keeps them, mostly for `-sys` crates, and Cargo tells them
apart. Here 1.1.0+lib.7 was yanked, and 1.1.0+lib.8 took its place. Today only the first line is
served, as spec/installers.md admits. So a lockfile of the second is refused, and a new project
goes back to 1.0.0 with exit 0.
Control: plain Cargo locks and builds 1.1.0+lib.8.
"""

import os

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show, write
from lib.product import Cluster, Lab, require, run_check

WANTED = "<native 1.1.0+lib.8>"


def check(lab: Lab) -> str:
    index = Index(lab)
    for version in ("1.0.0", "1.1.0+lib.7", "1.1.0+lib.8"):
        index.add("native", version)
    lines = (page := index.folder / "na/ti/native").read_text().splitlines(keepends=True)
    write(page, lines[0] + lines[1].replace('"yanked": false', '"yanked": true') + lines[2])
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={index.url}"]) as cluster:
        machine, project = cargo_machine(cluster, index.url), cargo_project(lab, 'native = "1"', "native")
        require(WANTED in machine.plain("cargo", "run", cwd=project).text, "cannot judge: plain Cargo")
        locked = show(machine.run("cargo", "run", "--locked", cwd=project), 10)
        fresh = show(machine.run("cargo", "run", cwd=cargo_project(lab, 'native = "1"', "native")))
    figure = f"the locked build exits {locked.code}; a new project exits {fresh.code}: {fresh.out.strip()}"
    require(WANTED in locked.text and WANTED in fresh.text, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
