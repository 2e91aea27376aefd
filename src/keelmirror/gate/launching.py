"""A launcher's side of the gate: starting its command below one, and hearing the judgement."""

from __future__ import annotations

import fcntl
import os

from keelmirror.gate import below, orphans, starting
from keelmirror.gate.below import Channel

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
    import socket
    from collections.abc import Callable, Iterable

    from keelmirror.gate.interface import JudgeMaker

    Watch = Callable[[int], None]
else:
    import _signal as signal
    import _socket as socket

_REFUSED, _MOST_DESCRIPTORS, _DIGITS = 3, 1024, 10
_LOST = "keel: the gate's process was killed, so the command could not go on"


class GateRefused(Exception):
    """The command must not run. The arguments are the exit code and the lines that say why."""


class GateMissing(GateRefused):
    """The kernel gives none."""


class Ungated:
    """A command as a plain child, as under `--no-gate`."""

    def load(self) -> None:
        """What `run` will need, while the launcher would only wait for the agent."""

    def run(
        self, program: str, argv: list[str], env: dict[str, str], on_io: Callable[[], None]
    ) -> int:
        """Its exit code. Signals are passed on, but for SIGIO, on which `on_io` is called."""
        awaited = {*starting.PASSED, signal.SIGCHLD, signal.SIGIO}
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, awaited)
        try:
            witness = _Witness()
            try:
                self._start(program, argv, env, mask, witness.watch)
            except BaseException:
                witness.close()
                raise
        except BaseException:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
            raise
        on_io()
        while (code := self._poll()) is None:
            if (got := signal.sigwaitinfo(awaited).si_signo) == signal.SIGIO:
                on_io()
            elif got != signal.SIGCHLD:
                try:
                    if not (witness.has(got) and os.getpgid(self._pid) == os.getpgrp()):
                        os.kill(self._pid, got)
                except ProcessLookupError:  # the gate is about to say that it has ended
                    pass
        witness.close()
        return code

    def _start(
        self, program: str, argv: list[str], env: dict[str, str], mask: Iterable[int], watch: Watch
    ) -> None:
        """`watch` gets its process while that is still held. SIGCHLD or SIGIO says when to poll."""
        ours, theirs = Channel.pair()
        self._pid = os.fork()
        if not self._pid:
            ours.close()
            starting.become_when_told(theirs, program, argv, env, mask)
        theirs.close()
        watch(self._pid)
        ours.send("go on")
        _, *error = ours.receive()
        ours.close()
        if error:
            os.waitpid(self._pid, 0)
            raise OSError(error[0], os.strerror(error[0]))

    def _poll(self) -> int | None:
        """Its exit code, once it has ended."""
        ended, status = os.waitpid(self._pid, os.WNOHANG | os.WUNTRACED)
        if ended and os.WIFSTOPPED(status):
            if starting.suspends(status):
                starting.suspend_with(self._pid)
            return None
        return starting.exit_code(status) if ended else None

    def conclude(self, code: int) -> tuple[int | None, list[str]]:
        """As `Judge.conclude`."""
        return None, []

    def close(self) -> None:
        pass


class Joined(Ungated):
    """A process tree can have only one listener, so a nested command uses the outer one's gate."""

    def __init__(self, gate: Channel, concludes: bool = True) -> None:
        self._gate, self._is_judged = gate, concludes

    def _start(
        self, program: str, argv: list[str], env: dict[str, str], mask: Iterable[int], watch: Watch
    ) -> None:
        self._gate.send("begin" if self._is_judged else "nothing", argv, os.getcwd(), env)
        kind, *rest = self._gate.receive()
        if kind == "failed":
            raise GateRefused(1, [f"keel: the gate failed: {rest[0]}"])
        self._is_judged = kind == "begun"  # another user's is judged with the outer command
        super()._start(*_startable(program, argv), env, mask, watch)

    def conclude(self, code: int) -> tuple[int | None, list[str]]:
        return _conclusion(self._gate, code) if self._is_judged else (None, [])

    def close(self) -> None:
        self._gate.close()


class Outermost(Ungated):
    def __init__(self, load: Callable[[], JudgeMaker]) -> None:
        """It forks the gate's process at once, which then loads its code while this one goes on."""
        self._is_last = True
        while (spare := os.open(os.devnull, os.O_RDWR)) <= 2:  # in place of a closed stream
            os.set_inheritable(spare, True)
        os.close(spare)
        self._gate, theirs = Channel.pair()
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        self._process = os.fork()
        if not self._process:
            self._gate.close()
            _be_gate(theirs, load)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        theirs.close()

    def load(self) -> None:
        try:  # noqa: SIM105 (contextlib is slow to import)
            import keelmirror.gate.kernel  # noqa: F401
        except ImportError:  # the gate's process says so
            pass

    def _start(
        self, program: str, argv: list[str], env: dict[str, str], mask: Iterable[int], watch: Watch
    ) -> None:
        order = *_startable(program, argv), env, [*map(int, mask)]
        self._gate.send("start", *order, fds=[0])
        orphans.adopt()  # while the gate starts the command
        kind, *rest = self._gate.receive()
        if kind == "no gate":
            raise GateMissing(
                _REFUSED,
                [
                    f"refused the command: unsafe (keel cannot judge the files that it opens, for"
                    f" want of a gate: {rest[0]})",
                    f"next: use `keel run --no-gate`, {below.NO_GATE}=1 or `optional-gate = true`"
                    " in client.toml, which cover less",
                ],
            )
        if kind == "held":
            self._pid = rest[0]
            watch(self._pid)
            self._gate.send("go on")
            kind, *rest = self._gate.receive()
        if kind != "started":
            raise GateRefused(1, [f"keel: the gate failed: {rest[0]}" if rest else _LOST])
        if rest:
            raise OSError(rest[0], os.strerror(rest[0]))
        self._is_last = False
        fcntl.fcntl(self._gate.fd, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(self._gate.fd, fcntl.F_SETFL, os.O_ASYNC)

    def _poll(self) -> int | None:
        while self._gate.has_message():
            kind, *rest = self._gate.receive()
            if kind == "outside":
                from keelmirror.gate import outside

                outside.serve(rest[0])
                continue
            if kind == "suspended":
                starting.suspend_with(self._pid)
                continue
            fcntl.fcntl(self._gate.fd, fcntl.F_SETFL, 0)
            if kind == "ended":
                self._is_last = rest[1]
                return int(rest[0])
            os.kill(self._process, signal.SIGKILL)
            os.waitpid(self._process, 0)  # by when its children are this process's
            orphans.end_those_of_gate(self._pid)
            return 1
        return None

    def conclude(self, code: int) -> tuple[int | None, list[str]]:
        return _conclusion(self._gate, code)

    def close(self) -> None:
        """Its time then counts as this process's, and a container has no zombie of it."""
        self._gate.close()
        if self._is_last:
            os.waitpid(self._process, 0)


class _Witness:
    """An idle process in the launcher's group. A signal does not say whether it was sent to the
    whole group, as a terminal's are, and so has reached the command already.
    """

    def __init__(self) -> None:
        theirs, self._socket = socket.socketpair()
        self._pid = os.fork()
        if not self._pid:  # with the launcher's signals blocked, so they stay pending
            try:
                os.dup2(theirs.fileno(), 0)
                os.closerange(1, _MOST_DESCRIPTORS)
                command = int(os.read(0, _DIGITS))  # which fails if the launcher has gone
                while asked := os.read(0, 1):
                    os.write(0, b"+" if signal.sigtimedwait([asked[0]], 0) else b"-")
                os.kill(command, signal.SIGKILL)  # as the launcher was, which could not pass it on
            finally:
                os._exit(0)
        theirs.close()

    def watch(self, command: int) -> None:
        """It may have missed any signal so far. It still blocks them, so it gets none twice."""
        try:  # noqa: SIM105 (contextlib is slow to import)
            self._socket.send(b"%*d" % (_DIGITS, command))
        except OSError:
            pass
        while got := signal.sigtimedwait(starting.PASSED, 0):
            self.has(got.si_signo)
            os.kill(command, got.si_signo)

    def has(self, number: int) -> bool:
        try:
            self._socket.send(bytes([number]))
            return self._socket.recv(1) == b"+"
        except OSError:
            return False

    def close(self) -> None:
        os.kill(self._pid, signal.SIGKILL)
        os.waitpid(self._pid, 0)


def _be_gate(launcher: Channel, load: Callable[[], JudgeMaker]) -> None:
    try:
        try:
            from keelmirror.gate.kernel import NoGate
        except ImportError as error:
            launcher.send("no gate", f"this Python lacks {error.name}")
            return
        from keelmirror.gate.process import GateProcess

        try:
            GateProcess(launcher, load()).run()
        except NoGate as error:
            launcher.send("no gate", "".join(error.args) or "its process was killed")
    except BaseException as error:
        launcher.send("failed", repr(error))
    finally:
        os._exit(0)


def _startable(program: str, argv: list[str]) -> tuple[str, list[str]]:
    if not starting.gains_privileges(program):
        return program, argv
    from keelmirror.gate import outside

    argv = [*outside.command(program), *argv[1:]]
    return argv[0], argv


def _conclusion(gate: Channel, code: int) -> tuple[int | None, list[str]]:
    gate.send("conclude", code)
    while (said := gate.receive())[0] not in ("concluded", "gone", "failed"):
        if said[0] == "outside":  # a daemon asks too late
            os.close(said[1])
    return (said[1], said[2]) if said[0] == "concluded" else (1, [_LOST])
