"""The harness's own processes: starting them, and making sure that they end."""

import asyncio
import ctypes
import os
import resource
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path

import msgspec

from keelmirror.cluster.processes import NodeProcess, stop
from keelmirror.errors import KeelError

_PR_SET_PDEATHSIG = 1


def python_path() -> str:
    """Lets another process import this package from any working directory."""
    paths = [str(Path(__file__).parents[2]), *os.environ.get("PYTHONPATH", "").split(os.pathsep)]
    return os.pathsep.join(os.path.abspath(path) for path in paths if path)


def leave_working_folder() -> None:
    """For this process and all that it starts, since that folder may be deleted during a run."""
    os.environ["PYTHONPATH"] = python_path()
    os.chdir("/")


def allow_many_files() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def die_with_parent() -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


class Child:
    """A process that does one job. It prints a line when it is ready for time 0."""

    def __init__(self, name: str, process: asyncio.subprocess.Process) -> None:
        self.name, self._process = name, process

    async def ready(self) -> None:
        if self._process.stdout and not await self._process.stdout.readline():
            await self.finished()

    async def finished(self) -> None:
        if code := await self._process.wait():
            raise KeelError(f"the harness's {self.name} process ended with code {code}")

    def ask_to_stop(self) -> None:
        with suppress(ProcessLookupError):
            self._process.terminate()


@asynccontextmanager
async def child(name: str, job: msgspec.Struct, prefix: Sequence[str] = ()) -> AsyncIterator[Child]:
    process = await asyncio.create_subprocess_exec(
        *(*prefix, sys.executable, "-m", "bench.replay.worker", name),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env=os.environ | {"PYTHONPATH": python_path()},
        start_new_session=True,
    )
    try:
        assert process.stdin
        process.stdin.write(msgspec.json.encode(job))
        process.stdin.close()
        yield Child(name, process)
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


@contextmanager
def guard(data: Path) -> Iterator[None]:
    """Stop the nodes of this data folder even if this process is killed outright."""
    command = [sys.executable, "-m", "bench", "stop", "--data", str(data)]
    with subprocess.Popen(
        ["sh", "-c", 'read -r _; exec "$@"', "guard", *command],  # waits for the pipe to close
        stdin=subprocess.PIPE,
        env=os.environ | {"PYTHONPATH": python_path()},
        start_new_session=True,
    ) as process:
        try:
            yield
        finally:
            process.kill()


class DetachedRelay:
    """Like the nodes that depend on it, the relay outlives the command that started it."""

    def __init__(self, data: Path, name: str = "relay") -> None:
        self._data, self._record = data, data / f"{name}.json"

    def _running(self) -> NodeProcess | None:
        with suppress(OSError, msgspec.DecodeError):
            process = msgspec.json.decode(self._record.read_bytes(), type=NodeProcess)
            return process if process.is_running() else None
        return None

    def start(self, prefix: Sequence[str] = ()) -> None:
        if self._running():
            return
        log = self._data / "relay.log"
        with log.open("ab") as output:
            process = subprocess.Popen(
                [*prefix, sys.executable, "-m", "bench.replay.relay", str(self._data)],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=output,
                env=os.environ | {"PYTHONPATH": python_path()},
                start_new_session=True,
            )
        self._record.write_bytes(msgspec.json.encode(NodeProcess.of(process.pid)))
        assert process.stdout
        with process.stdout:
            if not process.stdout.readline():
                raise KeelError(f"the relay did not start:\n{log.read_text()[-2000:]}")

    def stop(self) -> None:
        if process := self._running():
            stop([process], gently=False)
