"""Holds if `keel install` never exits 0 with the files of a revoked wheel still in the environment.

One file of a release is revoked by its digest, and the release's other wheel stays allowed. The
revoked one is the one that is installed. keel may refuse, or replace it. Today it takes the
installed files for the other wheel, says "checked 1 package in place" and "Verified", and the
revoked code runs. Cases: unchanged requirements, with a platform's wheel beside a pure one; and
requirements and uv.lock that are locked again, so that they have only the hash of a rebuilt
wheel (build tag 1).
Control: the same install into an empty environment gives the allowed wheel.
"""

import platform
import shutil

from lib.install_kit import any_wheel, pyproject, site, verdict, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    folder, faults = lab.folder(), []

    def build(name, mark, **options):
        return any_wheel(folder, name, files={f"{name}/__init__.py": f"MARK = {mark!r}\n"}, **options)

    native = f"py3-none-manylinux_2_17_{platform.machine()}"
    cases = {
        "native": ("pip", build("native", "revoked", tag=native), build("native", "allowed")),
        "rebuilt": ("pip", build("rebuilt", "revoked"), build("rebuilt", "allowed", build="1")),
        "locked": ("uv", build("locked", "revoked"), build("locked", "allowed", build="1")),
    }
    with site(lab) as here:
        machine = here.machine("uv")
        for name, (kind, bad, good) in cases.items():
            project, mark = lab.folder("project"), f"import {name}; print({name}.MARK)"

            def lock(*wheels) -> None:
                if kind == "pip":
                    hashes = "".join(f" --hash=sha256:{it.sha256}" for it in wheels)
                    write(project, {"requirements.txt": f"{name}==1.0{hashes}\n"})
                    return
                (write(project, {"pyproject.toml": pyproject(name)}) / "uv.lock").unlink(missing_ok=True)
                machine.client.run("uv", "lock", cwd=project).ok("cannot judge: locking")

            here.cluster.publish(*(first := [bad, good] if name == "native" else [bad]))
            lock(*first)
            machine.install(project).ok("cannot judge: the first install")
            require(machine.python(project, mark) == "revoked", "cannot judge: it chose the other wheel")
            here.cluster.revoke(f"sha256:{bad.sha256}")
            if name != "native":
                here.cluster.publish(good)
            lock(*(first if name == "native" else [good]))
            fresh = lab.folder("fresh") / "project"
            shutil.copytree(project, fresh, ignore=shutil.ignore_patterns(".venv"))
            machine.install(fresh).ok("cannot judge: an install into an empty environment")
            require(machine.python(fresh, mark) == "allowed", "cannot judge: a new environment has the revoked one")
            print((again := machine.install(project)).text.strip())
            if again.code == 0 and machine.python(project, mark) == "revoked":
                faults.append(f"{name} ({kind})")
    return verdict(faults, 3, "installs exit 0 and leave the revoked wheel's code in place")


run_check(check)
