"""What an earlier install could not delete should not fail the later ones (P5, INS-6).

A package's __pycache__ was written by another user, as by sudo or a container. `keel install` upgrades the package, and exits 0. From then on
every install there fails with "cannot install into __init__.cpython-311.pyc: Permission denied", which names no folder. pip only warns once.
Cause: Staging.__exit__ (install/staging.py) silently leaves the old package in .keel-staging, and Staging.__enter__ must delete that.
Control: the same with the user's own __pycache__.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, write
from product import require, run_check

AS_A_USER = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] * (not os.getuid())


def check(lab):
    old, new = (any_wheel(lab.folder(), "lib", it) for it in ("1.0", "1.1"))
    with site(lab, old, new) as here:
        machine = here.machine("uv")

        def install(project, wheel):
            write(
                project,
                {"requirements.txt": f"lib=={wheel.version} --hash=sha256:{wheel.sha256}\n"},
            )
            return machine.plain(
                *AS_A_USER, lab.keel, "install", "--no-agent", "--no-compile", cwd=project
            )

        def after_upgrade(by_another):
            install(project := lab.folder("project"), old).ok("cannot judge: the first install")
            machine.plain(project / ".venv/bin/python", "-E", "-c", "import lib").ok(
                "cannot judge: the import"
            )
            cache = next(project.glob(".venv/lib/*/site-packages/lib/__pycache__"))
            if by_another:
                cache.chmod(0o555) if os.getuid() else os.chown(cache, 1234, 1234)
            results = [install(project, new) for _ in range(3)]
            for cache in project.rglob("__pycache__"):
                cache.chmod(0o755)
            return results

        require(not any(it.code for it in after_upgrade(False)), "cannot judge: the control fails")
        results = after_upgrade(True)
    require(
        not results[-1].code,
        f"an upgrade and two more installs exited {[it.code for it in results]}: {results[-1].text}",
    )
    return "later installs work"


run_check(check)
