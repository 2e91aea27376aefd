"""An install should replace a revoked release, as pip does, or leave the environment as it was (INS-1, INS-6, CHK-1, GATE-1).

The program was once run as another user, as by sudo or a container, so site-packages/__pycache__ is not the user's. `keel install` of the
fixed version removes the .dist-info folders, fails at that folder, and fails again at every later run. What it had yet to remove of the
revoked code stays without its .dist-info, so `keel check` exits 0 and `keel run` runs it. pip makes the same upgrade with a warning.
Cause: Staging._commit (install/staging.py) removes the markers first, meets an error in _discard, and undoes nothing. finish_removal then
fails alike, and neither the check nor the gate minds .keel-unfinished.
Control: pip upgrades such an environment, and keel upgrades one whose __pycache__ is the user's.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, write
from product import REVOKED, require, run_check

AS_A_USER = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] * (not os.getuid())
MODULES = [
    f"part{n}" for n in range(200)
]  # many, since which of them stay depends on the folder's order


def check(lab):
    bad, fixed = (
        any_wheel(lab.folder(), "lib", it, {f"{name}.py": f"VERSION = {it!r}" for name in MODULES})
        for it in ("1.0", "1.1")
    )
    with site(lab, bad, fixed, other := any_wheel(lab.folder(), "other")) as here:
        machine = here.machine("uv")

        def install(project, wheel, *command):
            write(
                project,
                {
                    "requirements.txt": "".join(
                        f"{it.name}=={it.version} --hash=sha256:{it.sha256}\n"
                        for it in (wheel, other)
                    )
                },
            )
            return machine.plain(
                *AS_A_USER,
                *command or (lab.keel, "install", "--no-agent"),
                "--no-compile",
                cwd=project,
            )

        def environment(by_another):
            install(project := lab.folder("project"), bad).ok("cannot judge: the first install")
            machine.plain(project / ".venv/bin/python", "-E", "-c", f"import {MODULES[0]}").ok(
                "cannot judge: the import"
            )
            cache = next(project.glob(".venv/lib/*/site-packages/__pycache__"))
            if by_another:
                cache.chmod(0o555) if os.getuid() else os.chown(cache, 1234, 1234)
            return project

        plain, by_pip, project = environment(False), environment(True), environment(True)
        here.cluster.revoke(bad)
        machine.client.keel("check", project / ".venv").expect(
            REVOKED, "cannot judge: the first check"
        )
        code = f"from importlib.util import find_spec; print(min(__import__(it).VERSION for it in {MODULES} if find_spec(it)))"
        machine.client.run(".venv/bin/python", "-c", code, cwd=project).expect(
            REVOKED, "cannot judge: the first run"
        )
        install(plain, fixed).ok("cannot judge: keel's control")
        install(
            by_pip,
            fixed,
            "pip",
            "--python",
            ".venv/bin/python",
            "install",
            "-r",
            "requirements.txt",
        ).ok("cannot judge: pip")
        codes = [install(project, fixed).code for _ in range(2)]
        stays = machine.python(project, code) == "1.0"
        faults = ["keel check exits 0"] * (machine.client.keel("check", project).code == 0)
        faults += ["keel run runs it"] * (
            machine.client.run(".venv/bin/python", "-c", code, cwd=project).out.strip() == "1.0"
        )
        for cache in lab.tmp.glob("project-*/.venv/**/*_pycache__"):
            cache.chmod(0o755)
    require(
        not (stays and faults),
        f"two installs exited {codes}, revoked code still imports, and {' and '.join(faults)}",
    )
    require(
        stays or not codes[-1],
        f"two installs exited {codes}, and the environment has neither release",
    )
    return "the revoked release is replaced, or is still found"


run_check(check)
