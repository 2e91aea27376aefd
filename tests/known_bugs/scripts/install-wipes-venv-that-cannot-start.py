"""Holds if `keel install` of a uv.lock leaves an environment alone whose Python is there, but fails
to start.

That is so in a shell that lacks its LD_LIBRARY_PATH or `module load`. uv stops with Python's
error. Today keel takes any failure for "no environment", erases the folder with the user's files
in it, builds one on another Python, and exits 0. A script stands in for that Python.
Controls: with the variable set, keel keeps the files; without it, uv does.
"""

from lib.install_kit import any_wheel, pyproject, site, write
from lib.product import Lab, require, run_check

STAND_IN = """#!/bin/sh
[ -n "$MODULE_LOADED" ] || { echo 'error while loading shared libraries: libpython3.so' >&2; exit 127; }
exec "${0%/*}/python-itself" "$@"
"""


def check(lab: Lab) -> str:
    with site(lab, any_wheel(lab.folder(), "needed")) as here:
        machine = here.machine("uv")

        def survives(install, **env: str) -> bool:
            project = machine.lock(write(lab.folder("project"), {"pyproject.toml": pyproject("needed")}))
            machine.plain("python3", "-m", "venv", "--without-pip", venv := project / ".venv").ok("cannot judge: venv")
            (venv / "bin/python-itself").symlink_to((venv / "bin/python").resolve())
            for link in [it for it in (venv / "bin").glob("python*") if it.name != "python-itself"]:
                link.unlink()
                link.write_text(STAND_IN)
                link.chmod(0o755)
            write(venv, {"src/fork/work.py": "# not committed anywhere\n"})
            print(install(project, env=env).text.strip())
            return (venv / "src/fork/work.py").exists()

        require(survives(machine.install, MODULE_LOADED="1"), "cannot judge: it is erased when its Python starts, too")
        require(survives(machine.own_install), "cannot judge: uv erases it too")
        require(survives(machine.install), "keel erased the environment and the user's files, where uv stops with an error")
    return "the environment is left alone"


run_check(check)
