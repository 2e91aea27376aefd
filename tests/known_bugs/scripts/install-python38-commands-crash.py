"""Holds if the commands that `keel install -r` writes into an environment of Python 3.8 run.

The specification lays out environments of "CPython 3.8 or later" itself. Today the launcher that
it writes in pip's style calls str.removesuffix, which came with 3.9, so the install exits 0 and
every command ends in AttributeError. It needs a Python 3.8: as python3.8 on the PATH, under
pyenv, or named by PYTHON38.
Control: the command runs after that Python's own pip has installed the same requirements.
"""

import os
import shutil
from pathlib import Path

from lib.install_kit import any_wheel, site, write
from lib.product import Lab, require, run_check


def python38(lab: Lab) -> str:
    pyenv = Path(os.environ.get("PYENV_ROOT") or Path.home() / ".pyenv")
    for it in filter(None, (os.environ.get("PYTHON38"), *pyenv.glob("versions/3.8*/bin/python"), shutil.which("python3.8"))):
        if lab.sh(it, "--version").text.startswith("Python 3.8"):
            return str(it)
    require(False, "cannot judge: this machine has no Python 3.8")
    return None


def check(lab: Lab) -> str:
    python = python38(lab)
    tool = any_wheel(
        lab.folder(), "tool", files={"tool/cli.py": "def main():\n    print('ran')\n"}, scripts="tool = tool.cli:main"
    )
    with site(lab, tool) as here:
        machine = here.machine("uv")
        here.cluster.publish(tool)
        control, project = (
            write(lab.folder("project"), {"requirements.txt": f"tool==1.0 --hash=sha256:{tool.sha256}\n"}) for _ in "ab"
        )
        for folder in (control, project):
            machine.plain(python, "-m", "venv", folder / ".venv").ok("cannot judge: an environment")
        machine.plain(control / ".venv/bin/pip", "install", "-r", "requirements.txt", cwd=control).ok("cannot judge: pip")
        machine.plain(control / ".venv/bin/tool").ok("cannot judge: pip's command")
        print(machine.install(project, "-r", "requirements.txt").ok("keel install").text.strip())
        machine.plain(project / ".venv/bin/tool").ok("keel install exits 0 on Python 3.8, and its command fails")
    return "the command runs on Python 3.8"


run_check(check)
