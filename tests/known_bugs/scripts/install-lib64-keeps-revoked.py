"""After `keel install` of a fixed version has exited 0, Python should not import the revoked one (P3, INS-2, INS-3).

On Fedora, RHEL, SUSE and Amazon Linux, Python's platlibdir is lib64. virtualenv, and so tox and Poetry, make lib64 a folder of
its own there, in which pip puts every compiled wheel and which Python searches first. keel lays the fix in lib, leaves the revoked
release in lib64, and says "Verified". This script gets such a Python by the documented variable PYTHONPLATLIBDIR.
Cause: VirtualEnvironment (machine/pypi/layout/environments.py) takes lib/pythonX.Y/site-packages for the only site, and lib64 for a link.
Control: pip replaces the release in such an environment, and keel does where lib64 is a link.
"""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, write
from product import require, run_check


def compiled(lab, version):
    """A wheel that is not pure Python."""
    import zipfile

    wheel = any_wheel(
        lab.folder(), "fastlib", version, tag=f"py3-none-manylinux2014_{os.uname().machine}"
    )
    with zipfile.ZipFile(wheel.path) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    with zipfile.ZipFile(wheel.path, "w") as archive:
        for name, content in members.items():
            archive.writestr(
                name, content.replace(b"Root-Is-Purelib: true", b"Root-Is-Purelib: false")
            )
    return wheel


def python_with_lib64(lab):
    real, prefix = Path(os.path.realpath(lab.checkout / ".venv/bin/python")), lab.folder("python")
    (prefix / "bin").mkdir()
    for name in ("lib", "lib64", "include"):
        (prefix / name).symlink_to(real.parents[1] / name.removesuffix("64"))
    return shutil.copy(real, prefix / "bin" / real.name)


def check(lab):
    bad, fixed, python = compiled(lab, "1.0"), compiled(lab, "1.1"), python_with_lib64(lab)
    with site(lab, bad, fixed) as here:
        machine, lib64 = here.machine("uv"), {"PYTHONPLATLIBDIR": "lib64"}
        tools = {
            "virtualenv": ".venv/poetry/lib/*/site-packages",
            "venv": ".venv/lib/*/site-packages",
            "pip": ".venv/lib/*/site-packages",
        }

        def tool(project, name, *arguments):
            env = lib64 | {
                "PYTHONPATH": str(next(lab.checkout.glob(tools[name]))),
                "PYTHONDONTWRITEBYTECODE": "1",
            }
            program = project / ".venv/bin/python" if name == "pip" else python
            machine.plain(program, "-m", name, *arguments, cwd=project, env=env).ok(
                f"cannot judge: {name}"
            )

        def imported(project):
            code = "import fastlib; print(fastlib.VERSION)"
            return machine.plain(project / ".venv/bin/python", "-c", code, env=lib64).out.strip()

        def with_old_release(*maker):
            project = write(
                lab.folder("project"),
                {"requirements.txt": f"fastlib==1.1 --hash=sha256:{fixed.sha256}\n"},
            )
            tool(project, *maker, ".venv")
            tool(project, "pip", "install", "fastlib==1.0")
            require(imported(project) == "1.0", "cannot judge: the old release does not import")
            return project

        linked = with_old_release("venv", "--without-pip")
        by_pip, by_keel = (
            with_old_release("virtualenv", "--no-seed", "--no-periodic-update") for _ in range(2)
        )
        require(
            any(by_keel.glob(".venv/lib64/*/site-packages/fastlib")),
            "cannot judge: pip did not use lib64",
        )
        here.cluster.client().fetch(bad).delivered("cannot judge: a first fetch")
        here.cluster.revoke(bad)
        tool(by_pip, "pip", "install", "-r", "requirements.txt")
        machine.install(linked).ok("cannot judge: keel, where lib64 is a link")
        require(
            imported(by_pip) == imported(linked) == "1.1",
            "cannot judge: a control keeps the old release",
        )
        result = machine.install(by_keel)
        print(result.text)
        require(
            result.code or imported(by_keel) == "1.1",
            "keel install exited 0 for fastlib 1.1, and Python imports the revoked 1.0 from lib64",
        )
    return "the revoked release is replaced, or the install fails"


run_check(check)
