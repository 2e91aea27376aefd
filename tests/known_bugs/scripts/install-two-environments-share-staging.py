"""Two installs into different environments of one folder should each give a whole tree (INS-2, INS-6).

One `keel install` makes .venv, and waits for a slow download. Meanwhile another installs into the active environment venv beside
it, and deletes what the first has staged. The first goes on, lists every package, says "Verified" and exits 0 without those files.
Cause: Staging.__enter__ (install/staging.py) strips the dot from the root's name, so both clear .keel-staging-venv, under different
locks. Placing makes missing folders again, and nothing compares what is committed with what was staged.
Control: the same two installs, with the other environment called env.
"""

import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, pyproject, site, write
from product import require, run_check, wait_for


class SlowPages(dict):
    """The files of the slow packages come only once `go` is set."""

    go = threading.Event()

    def get(self, path, default):
        if path.startswith("/files/slow"):
            self.go.wait(20)
        return super().get(path, default)


def check(lab):
    quick, tool, *slow = (
        any_wheel(lab.folder(), name) for name in ("quick", "tool", "slowenv", "slowvenv")
    )
    with site(lab, quick, tool, *slow) as here:
        pages = here.registry.pages = SlowPages(here.registry.pages)
        here.cluster.client().fetch(quick, tool).delivered("cannot judge: a first fetch")

        def fault_beside(name):
            machine, project = here.machine("uv"), lab.folder("project")
            write(
                project,
                {
                    "pyproject.toml": pyproject("quick", f"slow{name}"),
                    "tools.txt": f"tool==1.0 --hash=sha256:{tool.sha256}\n",
                },
            )
            pages.go.set()
            machine.lock(project)
            pages.go.clear()
            machine.plain("python3", "-m", "venv", "--without-pip", project / name).ok(
                "cannot judge: venv"
            )
            first = subprocess.Popen([lab.keel, "install"], cwd=project, env=machine.client.env)
            deadline = time.monotonic() + 8
            wait_for(
                lambda: any(project.rglob("quick/__init__.py")) or time.monotonic() > deadline,
                10,
                "",
            )
            time.sleep(0.5)
            second = machine.install(
                project, "--timeout", 8, "-r", "tools.txt", venv=project / name
            )
            pages.go.set()
            code, said = (
                first.wait(60),
                machine.python(project, "import quick; print(quick.VERSION)")
                if not first.wait()
                else "",
            )
            print(second.text)
            return "" if said == "1.0" else f"exit {code}, and then {said or 'no environment'}"

        control = fault_beside("env")
        require(not control, f"cannot judge: the control gave {control}")
        fault = fault_beside("venv")
    require(not fault, f"beside an install into venv, the one into .venv gave {fault}")
    return "the tree is whole"


run_check(check)
