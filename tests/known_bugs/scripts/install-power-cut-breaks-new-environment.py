"""After a power cut, a second `keel install` must suffice (INS-6), also if the first made `.venv`.

Trigger: `keel install -r requirements.txt` makes a new environment and exits 0. The power fails
before the kernel has written the new files, which are then empty, as on ext4.

Cause: the environment's own files are not synced, and nothing notes that keel has made them. With
an empty pyvenv.cfg, `_choose_environment` says "no working virtual environment" at every run.

Control: the same cut after an install into an environment that was on the disk before.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from disk_kit import Disk, cut_power, inodes
from product import Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    disk = Disk(lab)
    with Cluster(lab, mirrors=1, max_age=30) as cluster:
        cluster.publish(package := wheel(lab.folder(), "valid", "1.0"))
        for is_new, prefix in ((False, "cannot judge: "), (True, "")):
            machine, project = cluster.client(env=disk.env), lab.folder("project")
            (project / "requirements.txt").write_text(
                f"valid==1.0 --hash=sha256:{package.sha256}\n"
            )
            if not is_new:
                lab.sh(sys.executable, "-m", "venv", "--without-pip", project / ".venv").ok(
                    "cannot judge: venv"
                )
            disk.settle()
            before = inodes(*(places := (project, machine.keel_home)))
            install = "install", "-r", "requirements.txt", "--no-agent"
            machine.keel(*install, cwd=project).ok("cannot judge: the first install")
            cut_power(disk, before, *places)
            again = machine.keel(*install, cwd=project)
            said = again.text.replace(str(project), "PROJECT")
            require(
                again.code == 0,
                f"{prefix}after a power cut, a second install exits {again.code}: {said}",
            )
            script = ". .venv/bin/activate && python -c 'import valid; print(valid.VERSION)'"
            ran = machine.plain("sh", "-c", script, cwd=project)
            require(
                ran.out.strip() == "1.0",
                f"{prefix}the second install left a broken environment: {ran.text[-200:]}",
            )
    return "a second install repairs an environment that was made just before a power cut"


run_check(check, setup=not Path(".venv/bin/keel").exists())
