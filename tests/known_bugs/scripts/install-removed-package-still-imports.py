"""Holds if a package that `keel install --no-dev` removes can no longer be imported, as after `uv
sync --frozen --no-dev`.

pytest leaves __pycache__/NAME.cpython-311-pytest-9.0.pyc in each of its plug-ins (anyio,
hypothesis, pytest-cov). uv removes the whole __pycache__. Today keel keeps that file, and so the
package's folder, which then imports as an empty namespace package: `try: import plugin`
succeeds, and its first use raises AttributeError.
Control: after uv, the import fails.
"""

import sys

from lib.install_kit import any_wheel, pyproject, site, write
from lib.product import Lab, require, run_check

PROJECT = {"pyproject.toml": pyproject("needed", more='[dependency-groups]\ndev = ["plugin"]\n')}


def check(lab: Lab) -> str:
    with site(lab, any_wheel(lab.folder(), "needed"), any_wheel(lab.folder(), "plugin")) as here:
        machine = here.machine("uv")

        def import_after(install) -> str:
            install(project := machine.lock(write(lab.folder("project"), PROJECT))).ok("cannot judge: an install")
            (folder,) = project.glob(".venv/lib/*/site-packages/plugin")
            write(folder, {f"__pycache__/__init__.{sys.implementation.cache_tag}-pytest-9.0.0.pyc": "rewritten"})
            print(install(project, "--no-dev").ok("cannot judge: --no-dev").text.strip())
            return machine.python(project, "import plugin; print('it imports, from', list(plugin.__path__)[0][-20:])")

        require("ModuleNotFoundError" in import_after(machine.own_install), "cannot judge: uv leaves it too")
        said = import_after(machine.install)
    require("ModuleNotFoundError" in said, f"keel says that it has removed the package, and {said}")
    return "the removed package is gone"


run_check(check)
