"""GATE-1: Where web/node_modules is a link to a folder of another name, `keel run -- web/node_modules/.bin/TOOL` and `node
web/node_modules/TOOL/cli.js` from the folder above run a revoked package, exit 0.

The cause: the gate learns of the link only from the folders above a program's real files and its working folder. Here the link is
in neither, though it is in the path that was started.
Control: from inside web, it exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, ran, show, verdict
from install_kit import npm_package, write
from product import run_check


def check(lab):
    code = {"cli.js": "#!/usr/bin/env node\nconsole.log('STOPPED-CODE-RAN')\n"}
    victim, faults = (
        npm_package(lab.folder(), "victim", "1.0.0", code, bin={"victim": "cli.js"}),
        [],
    )
    top = write(
        lab.folder(), {"web/package.json": {"name": "web", "dependencies": {"victim": "1.0.0"}}}
    )
    (top / "web/node_modules").symlink_to(lab.folder("volume"))
    with bench(lab, victim) as here:
        machine = here.machine()
        machine.run("bun", "install", cwd=top / "web").ok("cannot judge: the install")
        here.revoke(victim)
        control("inside", machine.run("node", "node_modules/victim/cli.js", cwd=top / "web"))
        for line in ("web/node_modules/.bin/victim", "node web/node_modules/victim/cli.js"):
            if ran(result := show(line, machine.run(*line.split(), cwd=top))):
                faults.append(f"`{line}` ran it, exit {result.code}")
    return verdict(faults, "it did not run")


run_check(check, setup=False, limit=175)
