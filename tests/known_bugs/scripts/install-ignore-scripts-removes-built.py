"""Holds if --ignore-scripts leaves a valid built package in place, as `uv sync --no-build` does, if
with an error.

The package was built by uv itself, so keel has no receipt of it. A restart of the machine has
the same effect.
Control: uv keeps it.
"""

from lib.install_kit import pyproject, sdist, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    with site(lab, source := sdist(lab.folder(), "source")) as here:
        machine = here.machine("uv")
        project = machine.lock(write(lab.folder("project"), {"pyproject.toml": pyproject("source")}))
        machine.own_install(project).ok("cannot judge: the first install")
        print(machine.own_install(project, "--no-build").text.strip())
        require(source.installed_in(project / ".venv"), "cannot judge: uv removes it too")
        print(machine.install(project, "--ignore-scripts").text.strip())
        require(source.installed_in(project / ".venv"), "keel install --ignore-scripts has removed the valid package")
    return "it stays"


run_check(check)
