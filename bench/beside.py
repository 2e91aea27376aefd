"""Real installs on fresh machines, to run beside a replay.

    python -m bench.beside SECONDS [PROJECT...] > installs.jsonl

It runs `keel install` on a copy of each project in turn, or else pip and npm under `keel run`.
KEEL_CONFIG names the cluster, which must have the projects' packages, or else Flask and Express.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import NamedTuple

KEEL = (sys.executable, "-m", "keelmirror")
INSTALLS = {
    "pip": (
        (sys.executable, "-m", "pip", "install", "--target", ".", "flask"),
        (sys.executable, "-c", "import flask; flask.Flask('app')"),
    ),
    "npm": (("npm", "install", "--prefix", ".", "express"), ("node", "-e", "require('express')()")),
}


class Install(NamedTuple):
    installer: str
    at: float
    seconds: float
    error: str


def install(name: str, parent: Path | None = None) -> Install:
    folder = partial(tempfile.TemporaryDirectory, dir=parent)
    with folder() as home, folder() as project:
        variables = os.environ | {"KEEL_HOME": home}

        def run(*words: str) -> subprocess.CompletedProcess[str]:
            return subprocess.run(words, cwd=project, env=variables, capture_output=True, text=True)

        words: tuple[str, ...]
        check: tuple[str, ...]
        if name in INSTALLS:
            command, check = INSTALLS[name]
            words = "run", "--", *command
        else:
            shutil.copytree(name, project, dirs_exist_ok=True)
            words, check = ("install", "--ignore-scripts", "--no-agent"), (*KEEL, "check", ".")
        began = time.time()
        result = run(*KEEL, *words)
        seconds = time.time() - began
        result = result if result.returncode else run(*check)
        run(*KEEL, "agent", "--stop")
    error = result.stderr[-2000:] or "failed" if result.returncode else ""
    return Install(name, round(began, 3), round(seconds, 3), error)


if __name__ == "__main__":
    end, names = time.time() + float(sys.argv[1]), cycle(sys.argv[2:] or INSTALLS)
    while time.time() < end:
        print(json.dumps(install(next(names))._asdict()), flush=True)
