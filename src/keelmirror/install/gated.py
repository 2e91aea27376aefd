"""Running an install's scripts and builds below one gate, which starts while the tree is laid.

`keel run` starts a small process (in_gate.py), which starts each program that it is told to. What
to run, and in which order, is decided outside of the gate. A warm install waits for this file.
"""

from __future__ import annotations

import marshal
import os
import subprocess
import sys

from keelmirror.install import in_gate

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Mapping, Sequence
    from typing import Any

# It gets its code before its orders. For a file or a Python of keel's own environment, the gate
# would first judge every package there.
_START = "import marshal, sys; exec(marshal.load(open(int(sys.argv[1]), 'rb', 0, closefd=False)))"


class RunnerGone(Exception):
    """`keel run` has ended. It has said why, and `GatedRunner.finish` gives its exit code."""


def keel_run(
    argv: Sequence[str], env: Mapping[str, str], folder: str, fds: Sequence[int] = ()
) -> subprocess.Popen[bytes]:
    """All its output goes to standard error."""
    variables = {**env, "KEEL_LAY_FIRST": "0"}
    if folder != os.getcwd():  # which must not change whom it trusts
        from keelmirror.config import config_path, home_path

        variables |= {"KEEL_CONFIG": str(config_path()), "KEEL_HOME": str(home_path())}
    command = [sys.executable, "-P", "-m", "keelmirror", "run", "--", *argv]
    return subprocess.Popen(command, cwd=folder, env=variables, stdout=sys.stderr, pass_fds=fds)


def _plain_python() -> str:
    """This one, out of its virtual environment. The self-contained client's goes by its name."""
    return sys.executable if sys.prefix == sys.base_prefix else os.path.realpath(sys.executable)


class GatedRunner:
    """Making one starts the agent and the gate, and waits for neither. One thread may `wait`."""

    def __init__(self, env: Mapping[str, str], folder: str) -> None:
        self.started_with = dict(env), folder
        (orders, to_runner), (from_runner, answers) = os.pipe(), os.pipe()
        self._orders, self._answers = os.fdopen(to_runner, "wb", 0), os.fdopen(from_runner, "rb")
        self._env: dict[str, str] | None = None
        self._count = 0
        loader: Any = in_gate.__loader__
        try:
            self._send(marshal.dumps(loader.get_code(in_gate.__name__)))  # which fits in the pipe
            argv = [_plain_python(), "-ISc", _START, str(orders), str(answers)]
            self.process = keel_run(argv, env, folder, (orders, answers))
        finally:
            os.close(orders)
            os.close(answers)

    @property
    def env(self) -> dict[str, str]:
        """The variables that `keel run` gives a command. It waits until the gate is up."""
        if self._env is None:
            self._env = self._hear()
        return dict(self._env)

    def start(
        self, argv: Sequence[str], cwd: str, env: Mapping[str, str], *, captures: bool = False
    ) -> int:
        """Gives its number. If it `captures` the output, the program has no input."""
        self._count += 1
        self._say((self._count, [*argv], cwd, dict(env), captures))
        return self._count

    def wait(self) -> tuple[int, int, bytes]:
        """For any one to end: its number, its exit code or negative signal, and its output."""
        _ = self.env  # which is said first
        number, code, output = self._hear()
        return number, code, output

    def run(self, argv: Sequence[str], cwd: str, env: Mapping[str, str]) -> int:
        """While no other is running."""
        self.start(argv, cwd, env)
        return self.wait()[1]

    def finish(self, code: int) -> int:
        """The exit code of `keel run`, which is this one unless it has refused something."""
        self.end(code)
        return self.process.wait()

    def end(self, code: int) -> None:
        try:  # noqa: SIM105 (contextlib is slow to import)
            self._say(code if code >= 0 else 128 - code)
        except RunnerGone:
            pass

    def hang_up(self) -> None:
        """It then ends once its programs have."""
        self._orders.close()
        self._answers.close()

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self.hang_up()

    def _say(self, order: Any) -> None:
        body = marshal.dumps(order)
        self._send(len(body).to_bytes(in_gate.HEAD, "little") + body)

    def _send(self, data: bytes) -> None:
        unsent = memoryview(data)
        try:
            while unsent:
                unsent = unsent[self._orders.write(unsent) :]
        except BrokenPipeError:
            raise RunnerGone from None

    def _hear(self) -> Any:
        try:
            return marshal.load(self._answers)
        except EOFError:
            raise RunnerGone from None
