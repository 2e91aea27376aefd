"""Holds if `keel install --compile` of a uv.lock leaves bytecode for the packages that were there
already.

`uv sync --frozen --compile-bytecode` compiles the whole environment, which images rely on in a
last, read-only layer. Today keel compiles only what it adds, and exits 0 without any.
Control: uv writes the bytecode after the same steps.
"""

from lib.install_kit import any_wheel, pyproject, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    with site(lab, any_wheel(lab.folder(), "needed")) as here:
        machine = here.machine("uv")

        def compiled(install, option: str) -> int:
            install(project := machine.lock(write(lab.folder("project"), {"pyproject.toml": pyproject("needed")}))).ok(
                "an install"
            )
            install(project, option).ok(f"an install with {option}")
            return len([*project.glob(".venv/lib/*/site-packages/needed/__pycache__/*.pyc")])

        require(compiled(machine.own_install, "--compile-bytecode"), "cannot judge: uv compiles nothing either")
        require(compiled(machine.install, "--compile"), "keel install --compile exits 0, and has written no bytecode")
    return "the package in place has bytecode"


run_check(check)
