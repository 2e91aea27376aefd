"""Holds if `keel install --ignore-scripts` runs no build backend, also when the whole install goes
to uv or pip.

spec/installers.md: "`--ignore-scripts` leaves out all that needs building, and says so." It is
what one uses on a checkout that is not trusted. Today the hand-over only adds --no-build or
--only-binary, with which both installers still build editable source trees. So the checkout's
code runs, with exit 0. One unpinned line or one setting in the checkout brings that about, and
so does any shell from `keel setup`. keel may leave the tree out, or refuse.
Control: where keel lays the lockfile out itself, the backend does not run. Without the option,
it does.
"""

from lib.install_kit import any_wheel, pyproject, site, verdict, write
from lib.product import Lab, require, run_check

BUILD = '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n'
BACKEND = """import os, shutil
open(os.path.join(os.path.dirname(os.path.abspath(__file__)), "ran"), "w").close()
def build_wheel(folder, *_, **__):
    return os.path.basename(shutil.copy({!r}, folder))
build_editable = build_wheel
"""


def check(lab: Lab) -> str:
    folder, faults = lab.folder(), []
    lib, own = any_wheel(folder, "lib"), any_wheel(folder, "app", "0")
    with site(lab, lib) as here:
        machine = here.machine("uv")

        def runs(requirements: str = "", setting: str = "", options=("--ignore-scripts",), below_run: bool = False) -> bool:
            files = {"pyproject.toml": pyproject("lib", more=BUILD + setting), "backend.py": BACKEND.format(str(own.path))}
            project, env = write(lab.folder("project"), files), {}
            if requirements:
                write(project, {"requirements.txt": requirements})
                env = {"PIP_INDEX_URL": f"{machine.client.agent_url}/pypi/simple"} if "==" in requirements else {}
            else:
                machine.lock(project)
            (project / "ran").unlink(missing_ok=True)
            machine.client.keel(*["run", "--", lab.keel] * below_run, "install", *options, cwd=project, env=env)
            return (project / "ran").exists()

        require(runs(options=()) and runs("lib\n-e .\n", options=()), "cannot judge: the backend never runs")
        require(not runs() and not runs("lib==1.0\n-e .\n"), "cannot judge: it runs though keel lays the lockfile out")
        cases = {
            "requirements with an unpinned line": {"requirements": "lib\n-e .\n"},
            "uv.lock with a setting": {"setting": '[tool.uv]\nreinstall-package = ["app"]\n'},
            "uv.lock below `keel run`": {"below_run": True},
        }
        faults = [name for name, how in cases.items() if runs(**how)]
    return verdict(faults, len(cases), "installs with --ignore-scripts run the checkout's build backend")


run_check(check)
