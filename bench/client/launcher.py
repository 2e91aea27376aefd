"""A new process for each install, forked from one that has only imported the client.

So installs share no event loop, descriptors, TLS state or caches, as on machines of their own.
"""

import asyncio
import gc
import os
import pickle
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections import defaultdict
from collections.abc import Sequence
from contextlib import closing, suppress
from importlib import import_module
from pathlib import Path
from typing import Any, Self

from bench.client.install import Command, Result, run
from bench.replay.processes import die_with_parent, python_path
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

LEAD_SECONDS = 0.5  # by which to start a process ahead of its install, so that neither is late
PROCESS_BYTES = 24 << 20  # about what one adds, with small files
_LAZY_IMPORTS = (
    "encodings.idna",
    "encodings.utf_8_sig",
    "concurrent.futures.thread",
    "tomllib",
    "_strptime",
)


def _available_bytes() -> int:
    return int(re.findall(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[0]) << 10


class Launcher:
    """Beyond what fits in its `share` of the memory, installs start late."""

    def __init__(self, *imports: str, share: float = 1) -> None:
        """`imports` are the modules of the functions that commands will name."""
        self._room = asyncio.Semaphore(max(8, int(_available_bytes() * share) // PROCESS_BYTES))
        self._pids: dict[Path, set[int]] = defaultdict(set)
        self._paused: set[Path] = set()
        self._line, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._parent = subprocess.Popen(
                [sys.executable, "-m", "bench.client.launcher", *imports],
                stdin=theirs.fileno(),
                stdout=sys.__stderr__,
                cwd="/",
                env=os.environ | {"PYTHONPATH": python_path()},
                start_new_session=True,
            )
        if not self._line.recv(1):
            raise KeelError("the process that starts the installs has ended")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._line.shutdown(socket.SHUT_RDWR)  # a forked process may have it open too
        self._line.close()
        self._parent.wait()

    async def run(self, command: Command) -> Result:
        """Cancelling it kills the process."""
        await asyncio.sleep(command.at - LEAD_SECONDS - time.time())
        async with self._room:
            ours, theirs = socket.socketpair()
            with theirs:
                socket.send_fds(self._line, [b"."], [theirs.fileno()])
            reader, writer = await asyncio.open_connection(sock=ours)
            with closing(writer):
                pid = int.from_bytes(await reader.readexactly(4))
                (pids := self._pids[command.home]).add(pid)
                try:
                    if command.home in self._paused:
                        os.kill(pid, signal.SIGSTOP)
                    writer.write(pickle.dumps(command))
                    answer = await reader.read()
                except asyncio.CancelledError:
                    _send(pid, signal.SIGKILL)
                    raise
                finally:
                    pids.remove(pid)
                    if not pids:
                        del self._pids[command.home]
        if not answer:
            return Result(command.at, time.time(), error="its process died")
        result: Result = pickle.loads(answer)
        return result

    async def cold(
        self, config: Path, targets: Sequence[Target], at: float = 0, **options: Any
    ) -> Result:
        """On a fresh machine, whose home lies beside the configuration and is then deleted."""
        await asyncio.sleep(at - LEAD_SECONDS - time.time())
        with tempfile.TemporaryDirectory(dir=config.parent, ignore_cleanup_errors=True) as home:
            return await self.run(Command(config, Path(home), targets, at, **options))

    def pause(self, home: Path, paused: bool) -> None:
        """Freeze or wake the installs in a home."""
        (self._paused.add if paused else self._paused.discard)(home)
        for pid in self._pids.get(home, ()):
            _send(pid, signal.SIGSTOP if paused else signal.SIGCONT)


def _send(pid: int, number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, number)


def _install(channel: int) -> None:
    try:
        die_with_parent()
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        os.setsid()  # the kernel shares cores out by sessions
        with suppress(EOFError, ConnectionError), socket.socket(fileno=channel) as line:
            line.sendall(os.getpid().to_bytes(4))
            with line.makefile("rb") as stream:
                command = pickle.load(stream)
            line.sendall(pickle.dumps(run(command)))
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _serve(imports: Sequence[str]) -> None:
    """Until the launcher's end of the line closes."""
    for name in (*_LAZY_IMPORTS, *imports):
        import_module(name)
    for name in "npm", "pypi":
        ecosystem(name)
    gc.freeze()
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    with socket.socket(fileno=0) as line:
        line.send(b".")
        while channels := socket.recv_fds(line, 1, 1)[1]:
            if not os.fork():
                _install(channels[0])
            os.close(channels[0])


if __name__ == "__main__":
    _serve(sys.argv[1:])
