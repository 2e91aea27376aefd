"""A revoked package should not run below the gate if NODE_PATH names a linked node_modules (GATE-1).

The trigger: web/node_modules is a link to a folder of another name that lacks the installer's hidden notes, as after `cp -r node_modules/*`.
A script outside of web finds its packages by NODE_PATH=web/node_modules. The revoked package runs, exit 0.
The cause: `gate/folders.py`, `note_links_in`, learns such links from command lines, but not from NODE_PATH.
Control: the same script in web is denied.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_tarball, ran, show
from install_kit import write
from product import require, run_check

FILES = {"web/package.json": "{}", "web/job.js": "require('victim')", "job.js": "require('victim')"}
LINK = "mkdir deps; cp -r web/node_modules/* deps; rm -r web/node_modules; ln -s ../deps web/node_modules"


def check(lab):
    with bench(lab, victim := loud_tarball(lab)) as here:
        machine, top = here.machine(), write(lab.folder(), FILES)
        machine.run("npm", "install", "victim", cwd=top / "web").ok("cannot judge: the install")
        machine.plain("sh", "-ec", LINK, cwd=top).ok("cannot judge: the link")
        here.revoke(victim)
        control("in web", machine.run("node", "web/job.js", cwd=top))
        result = show(
            "by NODE_PATH",
            machine.run("node", "job.js", cwd=top, env={"NODE_PATH": f"{top}/web/node_modules"}),
        )
    require(not ran(result), f"the revoked package ran, exit {result.code}")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
