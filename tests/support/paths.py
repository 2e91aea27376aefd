"""The harness for the paths by which an installer could bring in a revoked file.

A path is a function of a Trial. It publishes `trial.name`, installs it, and returns an Attempt to
get it again. The harness plays each path three times:

- control: without `keel run`, after a revocation. The attempt must get the package, which shows
  that the test can see a leak. Its registry is the agent or a local server. Only `make matrix`
  plays these, since they depend on the installer and the path, and not on keel.
- revoked: under `keel run`. It must not get the package, and must say which one and why.
- stale: under `keel run`, with nothing revoked and no fresh metadata. It must refuse, unless it
  only runs what is installed. Several paths share an outage, each on a machine of its own.

Before the last two, the attempt must work while the package is allowed.
"""

import inspect
import json
import math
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
PATHS_PER_OUTAGE = 10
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

    program = ()  # its keel, if that is not the cluster's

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
        self._install_options = []
        self.stack = ExitStack()  # closed after the test
        self.stack.callback(self.keel, "agent", "--stop", code=None)

    @property
    def control(self):
        return self.mode == "control"

    def allow_unknown_files(self):
        """For a test whose local archives the catalog lacks on purpose."""
        self._install_options = ["--allow-unknown-files"]

    def keel(self, *arguments, **options):
        if arguments[0] in ("run", "install"):
            arguments = arguments[0], *self._install_options, *arguments[1:]
        return self.plain(*(self.program or self.cluster.program), *arguments, **options)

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
        _begin_outage(self.cluster)
        self.wait_until_stale()

    def wait_until_stale(self):
        """Without the gate, no command starts then."""
        eventually(lambda: self.keel("run", "--no-gate", "--", "true", code=None).returncode == 4)

    def refuse_while_stale(self, runs):
        """Each run gives a result, and whether it got its package. The authority then returns."""
        self.go_stale()
        with ThreadPoolExecutor(len(runs)) as threads:  # each waits in vain for a while
            for result, got in threads.map(lambda run: run(), runs):
                assert result.returncode == 4 and not got, result.output
                assert "stale" in result.output, result.output
        self.cluster.start(*self.cluster.names("authority"))


def _begin_outage(cluster):
    assert cluster.names("signer"), "without a signer, installs stop whatever the beat's age"
    cluster.kill(*cluster.names("authority"))
    time.sleep(MAX_AGE)


def matrix(installers, paths):
    """Parameters `installer, paths, mode` for a test that calls the `play` fixture.

    A path's first docstring line names its row. It may list the only installers that it applies
    to in an attribute `only`.
    """
    cases = []
    for installer in installers:
        own = [path for path in paths if installer in getattr(path, "only", installers)]
        for mode, marks in (("control", [pytest.mark.control]), ("revoked", [])):
            for path in own:
                name = f"{installer}-{path.__name__}-{mode}"
                cases.append(pytest.param(installer, [path], mode, id=name, marks=marks))
        outages = math.ceil(len(own) / PATHS_PER_OUTAGE)
        for n in range(outages):
            name = f"{installer}-outage{n}-stale"
            cases.append(pytest.param(installer, own[n::outages], "stale", id=name))
    return pytest.mark.parametrize(("installer", "paths", "mode"), cases)


def only(*installers):
    def mark(path):
        path.only = installers
        return path

    return mark


@pytest.fixture
def play(request, tmp_path):
    """Plays cells of one column: play("pypi", "pip 26.3", paths, mode, begin).

    `begin(path, trial)` calls a path, and gives its Attempt.
    """
    with ExitStack() as stack:

        def play(ecosystem, column, paths, mode, begin):
            if mode == "stale":
                options = {"mirrors": 1, "workers": 1, "signers": 1, "max_age": MAX_AGE}
                own = running_cluster(tmp_path / "own", **options)
                cluster = stack.enter_context(own)
            else:
                cluster = request.getfixturevalue("shared_cluster")

            def prepare(path, folder):
                trial = Trial(cluster, folder, ecosystem, mode)
                stack.enter_context(trial.stack)
                with _naming(path):
                    _try_while_allowed(trial, attempt := begin(path, trial))
                return path, trial, attempt

            def judge(path, trial, attempt):
                with _naming(path):
                    trial.wait_until_stale() if mode == "stale" else trial.revoke()
                    record(ecosystem, column, path, {mode: _judge(trial, attempt)})

            cells = [prepare(path, tmp_path / str(n)) for n, path in enumerate(paths)]
            if mode == "stale":
                _begin_outage(cluster)
            with ThreadPoolExecutor(len(cells)) as threads:  # each waits in vain for a while
                verdicts = [threads.submit(judge, *cell) for cell in cells]
            if errors := [error for it in verdicts if (error := it.exception())]:
                raise errors[0] if len(errors) == 1 else BaseExceptionGroup(column, errors)

        yield play


@contextmanager
def _naming(path):
    try:
        yield
    except Exception as error:
        error.add_note(f"in the path {path.__name__}")
        raise


def record(ecosystem, column, path, outcomes):
    """For `make matrix`. The outcomes are by mode."""
    if folder := os.environ.get("MATRIX_RESULTS"):
        row = path.__doc__.splitlines()[0].rstrip(".")
        cell = {"ecosystem": ecosystem, "row": row, "column": column, **outcomes}
        cell["order"] = inspect.unwrap(path).__code__.co_firstlineno
        (Path(folder) / f"{os.urandom(8).hex()}.json").write_text(json.dumps(cell))


def _try_while_allowed(trial, attempt):
    if not trial.control and not attempt.refused_anyway:
        attempt.reset()
        result = attempt.run()
        assert result.returncode == 0 and attempt.got(result), f"valid work:\n{result.output}"
    attempt.reset()


def _judge(trial, attempt):
    result = attempt.run()
    if trial.control:
        assert attempt.got(result), f"the control did not leak:\n{result.output}"
        return "leaks"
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
