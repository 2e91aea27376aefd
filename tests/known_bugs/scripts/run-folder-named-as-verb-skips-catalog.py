"""Under `keel run`, an install should take only what the catalog lists, whatever its project's folder is called (P1, P3, RUN-3, RUN-14).

The trigger: a folder of a monorepo is named like one of the installer's commands for accounts or settings, and an option names it before
the verb: `uv --directory auth sync`, `poetry -C python install`, `npm --prefix login install`. The installer then
gets the user's own network and caches, and installs a package that the catalog lacks, exit 0. 0.4.0 refuses all three.
The cause: `machine/installer.py`, `Installer.verb`, takes the first argument that is in its list, also if that is an option's value.
Control: in a folder named `web`, each is refused.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, loud_tarball, loud_wheel, show, verdict
from install_kit import add, pyproject, write
from product import StaticRegistry, require, run_check

CALLS = {
    "auth": "uv --directory {} sync",
    "python": "poetry -C {} install",
    "login": "npm --prefix {} install",
}


def check(lab):
    wheel, tarball, faults = loud_wheel(lab, "stranger"), loud_tarball(lab, "stranger"), []
    add(own := StaticRegistry(lab, [wheel]), tarball)
    poetry = f'[tool.poetry]\npackage-mode = false\n[[tool.poetry.source]]\nname = "own"\nurl = "{own.pypi}"\n'
    files = {
        "pyproject.toml": pyproject("stranger", more=poetry),
        "poetry.toml": "virtualenvs.in-project = true\n",
    }
    files["package.json"] = {
        "name": "app",
        "version": "1.0.0",
        "dependencies": {"stranger": "1.0.0"},
    }
    with bench(lab) as here:
        for name, call in CALLS.items():
            (machine := here.machine(poetry="poetry")).default_registry(own)
            for folder in ("web", name):
                project = write(lab.folder() / folder, files)
                result = show(
                    call.format(folder),
                    machine.run(*call.format(folder).split(), cwd=project.parent),
                    2,
                )
                is_there = wheel.installed_in(project / ".venv") or tarball.installed_in(project)
                require(
                    folder == name or (result.code and not is_there),
                    f"cannot judge: `{call.format(folder)}` was not refused",
                )
                faults += [
                    f"`{call.format(folder)}` installed an unlisted package, exit {result.code}"
                ] * is_there
            machine.stop_agent()
    return verdict(faults, "all were refused")


run_check(check, setup=False, limit=175)
