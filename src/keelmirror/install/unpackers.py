"""Processes that put small archives into the store.

Much of that work is Python, between many short system calls, so threads would queue for the GIL.
"""

import os
import pickle
import signal
import socket
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from io import BufferedIOBase
from pathlib import Path
from queue import SimpleQueue
from typing import NoReturn

from keelmirror.errors import KeelError
from keelmirror.install.store import Package, Store
from keelmirror.verify.leaves import Entry

MOST = 8  # the command cannot keep more at work

Archive = tuple[Entry, bytes, Collection[str]]  # what Store.add takes


class Unpackers:
    def __init__(self, home: Path) -> None:
        self._home, self._idle = home, SimpleQueue[BufferedIOBase]()
        self._started: dict[int, BufferedIOBase] = {}

    def start(self, first: Callable[[], object] | None = None) -> None:
        """It forks, so no other thread may be at work. One begins with `first`, which may fail."""
        cores = min(len(os.sched_getaffinity(0)), MOST)
        with suppress(OSError):  # at a limit on processes, it makes do with fewer
            for _ in range(cores if cores > 1 else 0):
                ours, theirs = socket.socketpair()
                with ours, theirs:
                    if not (pid := os.fork()):
                        _serve(theirs, self._home, None if self._started else first)
                    self._started[pid] = channel = ours.makefile("rwb")
                    self._idle.put(channel)

    @property
    def running(self) -> bool:
        return bool(self._started)

    def await_first(self) -> None:
        """Call it before `add`, if there was such work."""
        for channel in [*self._started.values()][:1]:
            with suppress(OSError):
                channel.read(1)

    def add(self, archives: Sequence[Archive]) -> list[Package]:
        """From any thread."""
        channel = self._idle.get()
        try:
            channel.write(pickle.dumps(archives))
            channel.flush()
            answer: list[Package] | KeelError = pickle.load(channel)
        except (OSError, EOFError, pickle.UnpicklingError):
            answer = KeelError("a process that unpacks archives has died")
        finally:
            self._idle.put(channel)
        if isinstance(answer, KeelError):
            raise answer
        return answer

    def dismiss(self) -> None:
        """They take a while to end."""
        for channel in self._started.values():
            with suppress(OSError):
                channel.close()

    def close(self) -> None:
        self.dismiss()
        for pid in self._started:
            with suppress(ChildProcessError):
                os.waitpid(pid, 0)


def _serve(sock: socket.socket, home: Path, first: Callable[[], object] | None) -> NoReturn:
    """Until the command closes the socket or dies. It keeps none of the command's locks."""
    try:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        os.closerange(3, sock.fileno())
        os.closerange(sock.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        if first:
            with suppress(Exception):
                first()
            sock.sendall(b".")
        channel = sock.makefile("rwb")
        archives = pickle.load(channel)  # the command is in the store by now
        with Store(home, threads=1) as store:
            while True:
                try:
                    answer: object = [store.add(*archive) for archive in archives]
                except KeelError as error:
                    answer = error
                channel.write(pickle.dumps(answer))
                channel.flush()
                archives = pickle.load(channel)
    finally:
        os._exit(0)
