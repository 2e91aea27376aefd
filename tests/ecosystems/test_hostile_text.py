"""No text makes a reader crash, or take time or memory out of proportion to its size.

A pattern that backtracks holds up every thread of the agent. Each input here takes milliseconds if
the work is linear, and minutes if it is not.
"""

import json
import resource
import subprocess
import sys

import pytest

from keelmirror.ecosystems.documents import MAX_VALUES
from keelmirror.toolchains.search import search

LONG = 300_000
RUNS = [
    " ",
    "a",
    "a.",
    "a-",
    "/",
    "@",
    "[",
    "(",
    "{",
    "{a:",
    "1",
    "=",
    ",",
    "\\\n",
    "#",
    "- ",
    "/*",
    '"\\',
    "\n",
]
LAUGHS = "a0: &a0 {a: x}\n" + "".join(
    f"a{n + 1}: &a{n + 1} {{a: *a{n}, b: *a{n}, c: *a{n}}}\n" for n in range(40)
)


def needing(spec):
    return json.dumps({"dependencies": {"a": spec}, "overrides": {spec: "1"}})


def locking(text):
    return json.dumps({"packages": {"node_modules/a": {"version": text, "resolved": text}}})


FILES = {
    "requirements.txt": lambda run: f"a{run}b\na=={run}!\n-r {run}\na @ https://{run}\n",
    "notes.txt": lambda run: f"a==1\n{run}",
    "pyproject.toml": lambda run: f"project.dependencies = [{json.dumps(f'a{run}!')}]",
    "uv.lock": lambda run: f"version = 1\n{run}b = 1",
    "pylock.toml": lambda run: f"a = {run}",
    "tool.py": lambda run: f"# /// script\n{run}" + "# /// script\n" * 30_000,
    "package.json": lambda run: needing(f"{run}:"),
    "a/package.json": lambda run: needing(f"https://{run}"),
    "package-lock.json": lambda run: locking(f"{run}:"),
    "a/package-lock.json": lambda run: locking(f"https://{run}"),
    "pnpm-lock.yaml": lambda run: f"lockfileVersion: 9\npackages:\n  {run}a",
    "pnpm-workspace.yaml": lambda run: f"{LAUGHS}overrides: *a40",
    "yarn.lock": lambda run: f"a@{run}:\n  version {run}!\n{run}",
    "go.mod": lambda run: f"require {run}",
    "go.sum": lambda run: f"a.b {run}!",
    "vendor/modules.txt": lambda run: f"# a.b v1.0.0\n{run}# a.b v{run} => {run}",
    "bun.lock": lambda run: f",{run}",
    "node_modules/a/package.json": lambda run: json.dumps({"name": "a", "version": f"1{run}!"}),
}
PROGRAM = """
import contextlib, sys
from pathlib import Path
from keelmirror.toolchains.pypi.scan.requirements import WantedPackages
from keelmirror.toolchains.search import search
from keelmirror.errors import KeelError
folder = Path(sys.argv[1])
with contextlib.suppress(KeelError, OSError):
    WantedPackages().add_file(folder / "requirements.txt", folder, {})
print(*(each.path.name for each in search([folder]).unread))
"""


def limit():
    resource.setrlimit(resource.RLIMIT_CPU, (30, 30))
    resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))


@pytest.mark.parametrize("run", RUNS)
def test_a_long_run_of_anything_is_read_or_refused_in_little_time_and_memory(tmp_path, run):
    for name, make in FILES.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(make(run * LONG))
    command = [sys.executable, "-c", PROGRAM, tmp_path]
    done = subprocess.run(command, capture_output=True, text=True, preexec_fn=limit)
    assert done.returncode == 0, done.stderr[-2000:]
    assert {"uv.lock", "pnpm-workspace.yaml"} <= set(done.stdout.split())


@pytest.mark.parametrize(
    ("name", "unit"),
    [("requirements.txt", "a\n"), ("uv.lock", "a."), ("package.json", "[],"), ("yarn.lock", "\r")],
)
def test_a_file_of_too_many_values_is_refused(tmp_path, name, unit):
    (tmp_path / name).write_text(unit * (MAX_VALUES + 1))
    assert "limit of 2,000,000" in search([tmp_path / name]).unread[0].cause
