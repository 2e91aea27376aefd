"""The commands that are running under `keel run`."""

import ctypes
import fcntl
import os
import signal
import time
from collections import deque
from collections.abc import Awaitable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

from keelmirror.agent.base.callers import CALLER, Process
from keelmirror.agent.state.run_reports import RunReport
from keelmirror.client.freshness import installs
from keelmirror.errors import KeelError, error_lines
from keelmirror.gate.below import GATE_NAME, name_of
from keelmirror.toolchains.installers.installer import GATED, Installer, Invocation, Plan

if TYPE_CHECKING:
    from keelmirror.agent.state.service import Service

_PIDFD_OPEN, _PIDFD_GETFD = 434, 438  # system calls, on every processor but Alpha and MIPS


@dataclass(eq=False)
class Command:
    process: Process
    launcher: bool  # the process is keel's own, which waits for the command and reports
    config: str = ""  # the path of its configuration
    service: "Service | None" = None  # with a launcher's settings and credentials
    call: Invocation | None = None  # of a launcher's command
    installer: Installer | None = None
    started: Sequence[str] = ()  # the arguments that its program was given
    tried: tuple[Path, ...] = ()  # that program, and those before it that have led back to a shim
    plan: Plan | None = None  # of an installer
    began: float = field(default_factory=time.monotonic)
    since: float = field(default_factory=time.time)  # the same, as files have it
    install: int = field(default_factory=installs.began)  # and as the client counts it
    catching_up: Awaitable[int] | None = None  # with every write that was saved before it began
    offline: bool = False  # it was started without fresh metadata
    resumed: bool = False  # an earlier agent let it start
    ending: ExitStack = field(default_factory=ExitStack)  # of its plan's `prepare`
    failure: KeelError | None = None  # why it, or something below it, was ended
    told: set[str] = field(default_factory=set)  # the packages that a launcher below has refused
    below: deque["Command"] = field(default_factory=lambda: deque(maxlen=100))  # past their shims
    report: RunReport = field(default_factory=RunReport)

    @property
    def installs(self) -> bool:
        installer, call = self.installer, self.call
        return bool(self.plan and installer and call and installer.installs(call))

    @property
    def resolves(self) -> bool:
        installer, call = self.installer, self.call
        return bool(self.plan and installer and call and installer.resolves(call))

    @property
    def runs_builds(self) -> bool:
        """It is the program that `keel install` starts for its builds and scripts."""
        return bool(self.call and self.call.env.get("KEEL_LAY_FIRST") == "0" and not self.installer)

    @property
    def gated(self) -> bool:
        return bool(self.call and GATED in self.call.env)


class Commands:
    def __init__(self, in_use: Path) -> None:
        """`in_use` is locked while any command runs, so that no cache is pruned under it."""
        self._running: dict[tuple[int, bool], Command] = {}
        self.latest: dict[str, str] = {}  # see `Launches`
        self.daemons: dict[int, tuple[Process, set[str]]] = {}  # Gradle's, and the jars they opened
        self._lock = in_use.open("a+b")  # on NFS, only a reader can share a lock

    def close(self) -> None:
        self._lock.close()

    def add(self, command: Command) -> None:
        fcntl.flock(self._lock, fcntl.LOCK_SH)
        self._running[command.process.pid, command.launcher] = command

    def forget_ended(self) -> None:
        self._running = {key: it for key, it in self._running.items() if it.process.alive}
        self.daemons = {pid: it for pid, it in self.daemons.items() if it[0].alive}
        if not self._running:
            fcntl.flock(self._lock, fcntl.LOCK_UN)

    def remove(self, command: Command) -> None:
        """Its process may have begun another meanwhile."""
        if self._running.get(key := (command.process.pid, command.launcher)) is command:
            del self._running[key]

    def launcher(self, pid: int) -> Command | None:
        """Of a command with that parent, which is the launcher or its gate."""
        with suppress(OSError):
            pid = Process(pid).parent if name_of(pid) == GATE_NAME else pid
        return self._running.get((pid, True))

    def given_by(self, pid: int) -> dict[str, str]:
        command = self._running.get((pid, True))
        return dict(command.call.env) if command and command.call else {}

    def above(self, process: Process) -> list[Command]:
        return [it for each in process.lineage if (it := self._running.get((each.pid, True)))]

    def nearest(self, pid: int) -> Command | None:
        """The first of `above`, without reading the processes beyond it."""
        with suppress(OSError):  # it has ended
            while pid and (pid, True) not in self._running:
                pid = Process(pid).parent
        return self._running.get((pid, True))

    def verb_above(self, process: Process) -> str:
        nearest = self.above(process)[:1]
        return "".join(it.installer.verb(it.call) for it in nearest if it.installer and it.call)

    def any_but_with(self, config: str) -> bool:
        """Whether a command is running that has another file as its configuration."""
        launched = (it for it in self._running.values() if it.launcher)
        return any(it.config != config and it.process.alive for it in launched)

    def services(self) -> list["Service"]:
        """Those of the launchers, the oldest first."""
        return [it.service for it in self._running.values() if it.service]

    def installing(self) -> list[Command]:
        return [each for each in self._running.values() if each.installs]

    def install_of_request(self) -> int:
        """A request that is no installer's is an install of its own."""
        pids = caller.pids if (caller := CALLER.get()) else ()
        above = (it for it in self._running.values() if it.process.pid in pids)
        ours = (it.install for it in above if it.installs or it.resolves)
        return max(ours, default=installs.moment())

    def end(self, command: Command, error: KeelError) -> None:
        """With all that it has started. The launchers above it exit with the error's code."""
        process, command.plan = command.process, None
        if not process.alive:
            return
        own = command if command.launcher else self.launcher(process.parent)
        for each in self.above(process):
            each.failure = error
        try:
            if not (own and own.installer):  # which says so at once; a script may go on for long
                tell(process.pid, error)
        finally:
            for pid in [*([] if command.launcher else [process.pid]), *process.descendants()]:
                with suppress(OSError):
                    if name_of(pid) != GATE_NAME:
                        os.kill(pid, signal.SIGKILL)


def tell(pid: int, error: KeelError) -> None:
    """On that process's standard error."""
    flags = os.O_WRONLY | os.O_APPEND | os.O_NONBLOCK | os.O_NOCTTY
    with suppress(OSError):
        path = f"/proc/{pid}/fd/2"
        with open(
            (os.path.isfile(path) and _shared_stream(pid)) or os.open(path, flags), "w"
        ) as file:
            print(*error_lines(error), sep="\n", file=file)


def _shared_stream(pid: int) -> int | None:
    """Its very descriptor, if the kernel allows. Otherwise the next line of a log that is not
    opened for appending is written over what was told.
    """
    syscall = ctypes.CDLL(None).syscall
    if (process := syscall(_PIDFD_OPEN, pid, 0)) < 0:
        return None
    stream = int(syscall(_PIDFD_GETFD, process, 2, 0))
    os.close(process)
    return stream if stream > 0 else None
