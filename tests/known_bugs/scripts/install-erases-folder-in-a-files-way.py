"""Holds if `keel install` erases no folder of the user's that has the name of a wheel's file.

Wheels put data files at the top of the environment, and careless ones call them `docs`, `config`
or `VERSION`. Here the user has a folder `config` there, with work in it, since the project is
its own environment (`python -m venv .`). pip and uv stop with an error, and the folder stays.
Today keel removes the folder with all that is in it, says nothing, and exits 0. It may refuse,
or move the folder anywhere in the project. Control: pip keeps it, after the same steps.
"""

from lib.install_kit import any_wheel, site, write
from lib.product import Lab, require, run_check
from lib.reportkit import said

WORK = "three weeks of work\n"


def check(lab: Lab) -> str:
    package = any_wheel(lab.folder(), "careless", files={"careless-1.0.data/data/config": "default settings\n"})
    with site(lab, package) as here:
        machine, kept = here.machine("uv"), {}
        for name in ("pip", "keel"):
            pinned = f"careless==1.0 --hash=sha256:{package.sha256}\n"
            project = write(lab.folder("project"), {"requirements.txt": pinned, "config/production/settings.ini": WORK})
            machine.plain("python3", "-m", "venv", "--without-pip", ".", cwd=project).ok("cannot judge: venv")
            if name == "pip":
                words = ["pip", "--python", project / "bin/python", "install", "-r", "requirements.txt"]
                result = machine.plain(*words, cwd=project, venv=project)
            else:
                result = machine.install(project, "-r", "requirements.txt", venv=project)
            kept[name] = any(it.read_text() == WORK for it in project.rglob("settings.ini"))
            print(f"{name}: {said(result, 160)}; the user's file is kept: {kept[name]}")
    require(kept["pip"], "cannot judge: pip erases the folder too")
    figure = f"keel install exits {result.code}; the user's folder is kept: {kept['keel']}"
    require(kept["keel"], figure)
    return figure


run_check(check, setup=False)
