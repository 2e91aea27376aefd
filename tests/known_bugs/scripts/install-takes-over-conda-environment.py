"""Holds if `keel install` of requirements leaves a .venv alone that is a Python installation and no
virtual environment.

`conda create --prefix .venv` makes such a one: it has its own Python and library, and no
pyvenv.cfg. docs/install.md: "With requirements it never writes to a system's Python". Today keel
sees that it "is no virtual environment", and for that very reason runs `python -m venv` on it,
with the Python on the PATH, and exits 0. From then on that installation's Python loads the other
one's standard library. keel may refuse, or install elsewhere. A copy of a Python stands in for
conda's.
Control: before the install, it runs on its own library.
"""

import os
import shutil
from pathlib import Path

from lib.install_kit import any_wheel, site, write
from lib.product import Lab, require, run_check
from lib.reportkit import said


def install_python(lab: Lab, prefix: Path) -> None:
    real = Path(os.path.realpath(lab.checkout / ".venv/bin/python"))
    library = real.parents[1] / "lib" / real.name
    (prefix / "lib" / library.name / "site-packages").mkdir(parents=True)
    for entry in library.iterdir():
        if entry.name not in ("site-packages", "EXTERNALLY-MANAGED", "sitecustomize.py"):
            (prefix / "lib" / library.name / entry.name).symlink_to(entry)
    (prefix / "bin").mkdir()
    shutil.copy(real, prefix / "bin")
    for name in ("python", "python3"):
        (prefix / "bin" / name).symlink_to(real.name)


def check(lab: Lab) -> str:
    needed = any_wheel(lab.folder(), "needed")
    with site(lab, needed) as here:
        machine = here.machine()
        project = write(lab.folder("project"), {"requirements.txt": f"needed==1.0 --hash=sha256:{needed.sha256}\n"})
        install_python(lab, prefix := project / ".venv")

        def library() -> str:
            return machine.python(project, "import os; print(os.path.dirname(os.__file__))")

        require(library().startswith(str(prefix)), "cannot judge: the copy does not run on its own library")
        print(said(machine.install(project), 600))
        is_own, is_marked = library().startswith(str(prefix)), (prefix / "pyvenv.cfg").exists()
    require(
        is_own and not is_marked,
        f"the installation was given a pyvenv.cfg, and runs on {'its own' if is_own else 'another'} library",
    )
    return "the installation is left as it was"


run_check(check)
