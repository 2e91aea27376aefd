"""Comparing two installed trees: contents, modes and links."""

import hashlib
import os
import shutil
import stat
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import click

from keelmirror.agent.base import control
from keelmirror.install.store import Store
from keelmirror.install.store.spares import SPARES

KEEL = (sys.executable, "-m", "keelmirror")
FIRST_SPARE_SECONDS, NEXT_SPARE_SECONDS = 60, 10
Snapshot = dict[str, str]
# From a file's path and content to what of it counts, or None to leave it out.
Normalizer = Callable[[str, bytes], bytes | None]


def snapshot(root: Path, normalize: Normalizer = lambda _, content: content) -> Snapshot:
    """A line on everything under a folder, by its relative path.

    A file is executable or not: only under npm does keel tell an archive's 754 from its 755.
    """
    found = {}
    for folder, folders, files in os.walk(root):
        for name in (*folders, *files):
            path = os.path.join(folder, name)
            key, mode = path[len(str(root)) + 1 :], os.lstat(path).st_mode
            if stat.S_ISLNK(mode):
                found[key] = f"link to {os.readlink(path)}"
            elif stat.S_ISDIR(mode):
                found[key] = f"folder {stat.S_IMODE(mode):o}"
            elif (content := normalize(key, Path(path).read_bytes())) is not None:
                digest = hashlib.sha256(content).hexdigest()[:16]
                found[key] = f"{'program' if mode & 0o111 else 'file'} {mode & 0o7666:o} {digest}"
    return found


def differences(expected: Snapshot, found: Snapshot) -> list[str]:
    return [
        f"{path}: expected {expected.get(path, 'nothing')}, found {found.get(path, 'nothing')}"
        for path in sorted(expected.keys() | found.keys())
        if expected.get(path) != found.get(path)
    ]


def output_of(project: Path, env: Mapping[str, str], *command: str) -> str:
    done = subprocess.run(command, cwd=project, env=env, capture_output=True, text=True)
    if done.returncode:
        raise click.ClickException(f"{' '.join(command)}: {(done.stdout + done.stderr)[-2000:]}")
    return done.stdout + done.stderr


def fresh_installs(
    source: Path, project: Path, env: Mapping[str, str], options: Sequence[str], warm: bool
) -> Iterator[tuple[str, str]]:
    """Install new copies of a project, and give each install's name and output.

    The first uses no agent. The warm ones rename the agent's spare folders, which it makes of links
    when a tree is deleted, and of copies after a second install. Small trees get none.
    """
    home = Path(env["KEEL_HOME"])
    shutil.copytree(source, project, symlinks=True)
    if not warm:
        yield "cold", output_of(project, env, *KEEL, "install", "--no-agent", *options)
        return
    control.stop(home)
    yield "cold", output_of(project, env, *KEEL, "install", *options)  # which leaves an agent

    for kind in ("links", "copies"):
        if kind == "copies":
            _await_spares(home)
        shutil.rmtree(project)
        spares = _await_spares(home)
        shutil.copytree(source, project, symlinks=True)
        said = output_of(project, env, *KEEL, "install", *options)
        if spares <= _spares(home):
            raise click.ClickException("the warm install took no spare folder")
        yield f"warm, of {kind}", said


def _spares(home: Path) -> set[tuple[Path, int]]:
    """Each package's first, with the time at which it was made."""
    found = set()
    for folder in (home / "store" / SPARES).glob("*"):
        with suppress(FileNotFoundError):
            found.add((folder, (folder / "0").stat().st_ctime_ns))
    return found


def _await_spares(home: Path) -> set[tuple[Path, int]]:
    """Until all have one, or no more come: a package that is left to the installer gets none."""
    spares, since = _spares(home), time.monotonic()
    while len(spares) < len(Store(home).digests()):
        time.sleep(0.2)
        if spares != (spares := _spares(home)):
            since = time.monotonic()
        elif time.monotonic() - since > (NEXT_SPARE_SECONDS if spares else FIRST_SPARE_SECONDS):
            break
    if not spares:
        raise click.ClickException("the agent made no spare folders: a small tree needs --cold")
    return spares


@contextmanager
def fresh_machine(source: Path, keep: Path | None) -> Iterator[tuple[Path, dict[str, str]]]:
    """A folder to work in, and an environment with an empty KEEL_HOME."""
    with tempfile.TemporaryDirectory() as scratch:
        env = {**os.environ, "KEEL_HOME": f"{scratch}/keel", "KEEL_AGENT_PORT": "0"}
        try:
            yield (keep or Path(scratch)).resolve() / source.name, env
        finally:
            control.stop(Path(env["KEEL_HOME"]))
