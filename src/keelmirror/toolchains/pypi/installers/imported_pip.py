"""For the hook: a pip that a program has imported installs through a process that is handed over.

It runs in the user's Python, which may be old and lacks keel.
"""

from __future__ import annotations

import os
import subprocess
import sys
from types import ModuleType


def install_apart(module: ModuleType) -> None:
    """`module` has pip's `main`. A pip that is the program, or is in a zip, stays refused."""
    program = getattr(sys.modules.get("__main__"), "__package__", None)
    if program == "pip" or not os.path.isfile(module.__file__ or ""):
        return
    in_this_process = module.main

    def main(args: list[str] | None = None) -> object:
        words = sys.argv[1:] if args is None else list(args)
        if "install" not in words:
            return in_this_process(args)
        return subprocess.call([sys.executable, "-m", "pip", *words])

    vars(module)["main"] = main
