"""The harness for the paths by which an installer could bring in a revoked file.

A path is a function of a Trial. It publishes `trial.name`, installs it, and returns an Attempt to
get it again. The harness plays each path three times:

- control: without `keel run`, after a revocation. The attempt must get the package, which shows
  that the test can see a leak. Its registry is the agent or a local server.
- revoked: under `keel run`. It must not get the package, and must say which one and why.
- stale: under `keel run`, with nothing revoked and no fresh metadata. It must refuse, unless it
  only runs what is installed.

Before the last two, the attempt must work while the package is allowed.
"""

import inspect
import json
import os
import re
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple

import pytest

from keelmirror.agent.base import control
from tests.support.cluster import eventually, run, running_cluster

MODES = ("control", "revoked", "stale")
REASON = "steals credentials"
MAX_AGE = 10
_STEERING = re.compile(r"(XDG|PYTHON).*|.*_PROXY|VIRTUAL_ENV|CONDA_PREFIX", re.I)


class Attempt(NamedTuple):
    """How a path tries to get the package."""

    run: Callable  # no arguments; gives the Result of `trial.run(..., code=None)`
    got: Callable  # given that Result: whether the package's code is there, or ran
    reset: Callable = lambda: None  # removes what a successful attempt installed
    refused_anyway: bool = False  # `keel run` cannot make it safe, so it never works
    runs: bool = False  # it starts without fresh metadata, and fails in its own way
    installed: bool = False  # or works, since the package is already installed


class _Quiet(SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


@contextmanager
def file_server(folder, handler=_Quiet):
    """A folder over HTTP on loopback, as another registry that has heard of no revocation."""
    server = ThreadingHTTPServer(("127.0.0.1", 0), partial(handler, directory=folder))
    threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.server_port}"
    finally:
        server.shutdown()
        server.server_close()


class Trial:
    """A fresh machine with a project folder, and a package name that no other test uses."""

    def __init__(self, cluster, folder, ecosystem="pypi", mode="revoked"):
        self.cluster, self.folder, self.mode = cluster, Path(folder), mode
        self.name = f"bad{os.urandom(4).hex()}"
        self.victim = f"pkg:{ecosystem}/{self.name}@1.0.0"  # what is revoked; a path may change it
        self.project, self.user = self.folder / "project", self.folder / "user"
        self.dist = self.folder / "dist"  # for built archives
        self.home = self.folder / "keel"
        for each in (self.project, self.user, self.dist):
            each.mkdir(parents=True)
        self.agent = f"http://127.0.0.1:{cluster.agent_port(self.home)}"
        self.env = {
            name: value
            for name, value in cluster.environment(self.home).items()
            if not _STEERING.fullmatch(name)
        } | {
            "HOME": str(self.user),
            "XDG_CONFIG_DIRS": str(self.user / "etc"),
            "PATH": os.pathsep.join([str(Path(sys.executable).parent), os.defpath]),
        }
        self.stack = ExitStack()  # closed after the test
        self.stack.callback(self.keel, "agent", "--stop", code=None)

    @property
    def control(self):
        return self.mode == "control"

    def keel(self, *arguments, **options):
        return self.plain(*self.cluster.program, *arguments, **options)

    def plain(self, *command, cwd=None, env=None, **options):
        """Run a command in the project without `keel run`."""
        variables = self.env | (env or {})
        program = shutil.which(str(command[0]), path=variables["PATH"]) or command[0]
        return run([program, *command[1:]], cwd=cwd or self.project, env=variables, **options)

    def run(self, *command, **options):
        """Run a command in the project: under `keel run`, unless this is the control."""
        if self.control:
            return self.plain(*command, **options)
        return self.keel("run", "--", *command, **options)

    def below_gate_alone(self, *command, **options):
        """With nothing else of `keel run`, so that no installer is refused for lack of a proxy."""
        self.start_agent()
        program = Path(__file__).with_name("gate_alone.py")
        return self.plain(sys.executable, "-I", program, *command, **options)

    def start_agent(self):
        """For a control that uses the agent as a plain registry."""
        self.keel("run", "--", "true")

    def kill_agent(self):
        os.kill(control.find(self.home).pid, signal.SIGKILL)
        eventually(lambda: control.find(self.home) is None)

    def serve(self, folder, **options):
        return self.stack.enter_context(file_server(folder, **options))

    def publish(self, *paths):
        self.cluster.publish(*paths)

    def revoke(self):
        self.cluster.revoke(self.victim, reason=REASON)

    def go_stale(self):
        """Stop the authority, and wait until the newest beat has expired."""
        self.cluster.kill(*self.cluster.names("authority"))
        time.sleep(MAX_AGE)
        eventually(lambda: self.keel("run", "--", "true", code=None).returncode == 4)

    def refuse_while_stale(self, runs):
        """Each run gives a result, and whether it got its package. The authority then returns."""
        self.go_stale()
        with ThreadPoolExecutor(len(runs)) as threads:  # each waits in vain for a while
            for result, got in threads.map(lambda run: run(), runs):
                assert result.returncode == 4 and not got, result.output
                assert "stale" in result.output, result.output
        self.cluster.start(*self.cluster.names("authority"))


def matrix(installers, paths):
    """Parameters `installer, path, mode` for a test that calls the `play` fixture.

    A path's first docstring line names its row. It may list the only installers that it applies
    to in an attribute `only`.
    """
    return pytest.mark.parametrize(
        ("installer", "path", "mode"),
        [
            pytest.param(installer, path, mode, id=f"{installer}-{path.__name__}-{mode}")
            for path in paths
            for installer in installers
            if installer in getattr(path, "only", installers)
            for mode in MODES
        ],
    )


def only(*installers):
    def mark(path):
        path.only = installers
        return path

    return mark


@pytest.fixture
def play(request, tmp_path):
    """Plays one cell of the matrix: play(ecosystem, "pip 26.3", path, mode, *path's arguments)."""
    with ExitStack() as stack:

        def play(ecosystem, column, path, mode, *arguments):
            if mode == "stale":
                own = running_cluster(tmp_path / "own", mirrors=1, workers=1, max_age=MAX_AGE)
                cluster = stack.enter_context(own)
            else:
                cluster = request.getfixturevalue("shared_cluster")
            trial = Trial(cluster, tmp_path, ecosystem, mode)
            stack.enter_context(trial.stack)
            outcome = _judge(trial, path(trial, *arguments))
            record(ecosystem, column, path, {mode: outcome})

        yield play


def record(ecosystem, column, path, outcomes):
    """For `make matrix`. The outcomes are by mode."""
    if folder := os.environ.get("MATRIX_RESULTS"):
        row = path.__doc__.splitlines()[0].rstrip(".")
        cell = {"ecosystem": ecosystem, "row": row, "column": column, **outcomes}
        cell["order"] = inspect.unwrap(path).__code__.co_firstlineno
        (Path(folder) / f"{os.urandom(8).hex()}.json").write_text(json.dumps(cell))


def _judge(trial, attempt):
    if trial.control:
        attempt.reset()
        trial.revoke()
        result = attempt.run()
        assert attempt.got(result), f"the control did not leak:\n{result.output}"
        return "leaks"
    if not attempt.refused_anyway:
        attempt.reset()
        result = attempt.run()
        assert result.returncode == 0 and attempt.got(result), f"valid work:\n{result.output}"
    attempt.reset()
    trial.go_stale() if trial.mode == "stale" else trial.revoke()
    result = attempt.run()
    if trial.mode == "stale" and attempt.installed:
        assert result.returncode == 0 and attempt.got(result), result.output
        return "runs"
    assert not attempt.got(result), f"it leaked:\n{result.output}"
    assert result.returncode != 0, result.output
    if trial.mode == "stale":
        assert (result.returncode == 4 or attempt.runs) and "stale" in result.output, result.output
    elif attempt.refused_anyway:
        assert "unsafe" in result.output and "next:" in result.output, result.output
        return "always refused"
    else:
        assert all(it in result.output for it in (trial.name, REASON, "next:")), result.output
    return "refused"
