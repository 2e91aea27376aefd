"""Holds if a saved publish that the agent cannot confirm does not send an installer on to another
source's namesake.

The machine's only mirror is cut off, and a new project is published. The agent answers 404 for
its listing, with no word of doubt, although a 404 is for what is proved not to exist. Today a uv
that has the agent as its first index goes on to the next, and exits 0 with a stranger's package.
Control: it takes the catalog's for a project that was published before.
"""

import time

from lib.product import Lab, StaticRegistry, get, require, run_check, wheel
from lib.reportkit import has_python, said
from lib.rig import Rig


def check(lab: Lab) -> str:
    lab.tool_folders.append(lab.keel.parent)
    rig, folder = Rig(lab, 90, mirrors=2, replicas=3), lab.folder()
    machine = rig.client(["m0"])
    other = StaticRegistry(lab, [wheel(folder, name, "99.0") for name in ("earlier", "fresh")])

    def installed(name: str) -> str | None:
        indexes = "--index", f"{machine.agent_url}/pypi/simple/", "--default-index", other.pypi
        print(
            said(
                machine.plain(
                    "uv", "pip", "install", "--no-cache", *indexes, name, venv=(venv := lab.venv(pip=False)), timeout=45
                )
            )
        )
        return has_python(venv, name)

    rig.admin.keel("publish", wheel(folder, "earlier", "1.0").path).ok("keel publish")
    machine.run("true").ok("cannot judge: starting the agent")
    require(installed("earlier") == "1.0", "cannot judge: a first install")
    rig.isolate("m0")
    rig.admin.keel("publish", wheel(folder, "fresh", "1.0").path).ok("keel publish")
    time.sleep(3)
    require(installed("earlier") == "1.0", "cannot judge: the earlier project")
    status, version = get(f"{machine.agent_url}/pypi/simple/fresh/", timeout=20)[0], installed("fresh")
    machine.stop_agent()
    rig.close()
    figure = f"the listing of a saved publish is answered with {status}, and uv installs {version}"
    require(version != "99.0", f"{figure}, which is the other index's")
    return figure


run_check(check)
