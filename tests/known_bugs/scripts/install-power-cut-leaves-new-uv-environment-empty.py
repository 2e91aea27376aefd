"""After a power cut, a second `keel install` of uv.lock must give the locked files (INS-6, INS-2).

Trigger: `keel install` makes a new `.venv` and exits 0. The power fails before the kernel has
written the new files, which are then empty, as on ext4.

Cause: the environment's own files are not synced. With an empty pyvenv.cfg keel hands the install
to uv, which takes each dist-info folder for an installed package. So every later run exits 0 and
leaves all the packages' files empty.

Control: the same cut after an install into an environment that was on the disk before.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from disk_kit import Disk, cut_power, inodes
from install_kit import any_wheel, pyproject, site, write
from product import Lab, require, run_check


def check(lab: Lab) -> str:
    disk = Disk(lab)
    with site(lab, package := any_wheel(lab.folder(), "valid", "1.0")) as here:
        for is_new, prefix in ((False, "cannot judge: "), (True, "")):
            machine = here.machine("uv", **disk.env)
            project = machine.lock(
                write(lab.folder("project"), {"pyproject.toml": pyproject("valid")})
            )
            if not is_new:
                machine.plain("uv", "venv", cwd=project).ok("cannot judge: uv venv")
            disk.settle()
            before = inodes(*(places := (project, machine.client.keel_home)))
            machine.install(project).ok("cannot judge: the first install")
            require(package.installed_in(project / ".venv"), "cannot judge: nothing was installed")
            machine.client.keel("agent", "--stop")
            cut_power(disk, before, *places)
            print((again := machine.install(project)).text.strip())
            version = machine.python(project, "import valid; print(valid.VERSION)")
            require(
                again.code == 0 and version == "1.0",
                f"{prefix}after a power cut, a second install exits {again.code}, and the package gives: {version}",
            )
    return "a second install repairs a uv environment that was made just before a power cut"


run_check(check, setup=not Path(".venv/bin/keel").exists())
