"""For the hook: a pip that a program has imported installs through a process that is handed over.

It runs in the user's Python, which may be old and lacks keel.
"""

from __future__ import annotations

import os
import subprocess
import sys
from types import ModuleType


def install_apart(module: ModuleType) -> None:
    """`module` has pip's command `install`. A pip that is the program stays refused."""
    pip = os.path.dirname(sys.modules["pip"].__file__ or "")
    if os.path.dirname(getattr(sys.modules.get("__main__"), "__file__", None) or "") == pip:
        return
    start = ["-m", "pip"] if os.path.isdir(pip) else [pip]  # in a zip, as get-pip.py has it

    def main(_: object, args: list[str]) -> int:
        return subprocess.call([sys.executable, *start, "install", *args])

    module.InstallCommand.main = main
