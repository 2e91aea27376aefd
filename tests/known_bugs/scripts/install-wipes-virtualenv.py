"""Holds if `keel install` of a uv.lock keeps an existing .venv that `uv sync --frozen` keeps.

The environment is made by virtualenv, as Poetry, tox, PyCharm and virtualenvwrapper do, with the
very Python that the project wants. It holds files of the user's: a checkout in src/, a pip.conf,
a hook, and a line added to bin/activate. Today keel takes virtualenv's `version_info =
3.11.7.final.0` for another Python, erases the whole folder without a word, and exits 0.
Controls: uv keeps all of them, and so does keel in an environment that Python's venv has made.
"""

from lib.install_kit import any_wheel, pyproject, site, write
from lib.product import Lab, require, run_check

OWN = {
    "src/fork/work.py": "# not committed anywhere\n",
    "pip.conf": "[global]\ntimeout = 60\n",
    "bin/postactivate": "export DATABASE=local\n",
}
ADDED = "export API_KEY=only-kept-here\n"


def check(lab: Lab) -> str:
    needed = any_wheel(lab.folder(), "needed")
    with site(lab, needed) as here:
        machine = here.machine("uv")
        virtualenv = [lab.checkout / ".venv/poetry/bin/virtualenv", "--no-seed", "--python", machine.tools / "python3"]

        def lost(maker, install) -> list[str]:
            project = machine.lock(write(lab.folder("project"), {"pyproject.toml": pyproject("needed")}))
            machine.plain(*maker, venv := project / ".venv").ok("cannot judge: making the environment")
            write(venv, OWN | {"bin/activate": (venv / "bin/activate").read_text() + ADDED})
            print(install(project).ok("cannot judge: the install").text.strip())
            require(needed.installed_in(venv), "cannot judge: the package is not installed")
            gone = [name for name in OWN if not (venv / name).exists()]
            return gone + ["the line in bin/activate"] * (ADDED not in (venv / "bin/activate").read_text())

        require(not lost(virtualenv, machine.own_install), "cannot judge: uv does not keep them either")
        require(not lost(["python3", "-m", "venv", "--without-pip"], machine.install), "cannot judge: lost in a venv")
        gone = lost(virtualenv, machine.install)
    figure = f"{len(gone)} of 4 things of the user's were erased from an environment that uv keeps {gone}"
    require(not gone, figure)
    return figure


run_check(check)
