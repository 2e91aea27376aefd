"""Having the launcher start a program outside the gate, for a process below it.

Below an ordinary user's gate no program gains privileges, so `sudo` is started in this way. So is
an agent, which must outlive the gate. A shell's gate also starts any other setuid program,
`keel run --no-gate` and `keel agent --stop`. As a script, this file stands in for a program.
"""

from __future__ import annotations

import fcntl
import os
import sys

if __name__ == "__main__":
    sys.path.append(os.path.dirname(os.path.dirname(os.path.dirname(__file__))))

from keelmirror.gate import below, starting
from keelmirror.gate.below import Channel

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal

    from keelmirror.gate.terminal_relay import Relay
else:
    import _signal as signal

_KEEL = ["-I", "-m", "keelmirror"]
_FOR_SHELLS = ["run", "--no-gate"], ["agent", "--stop"]
_NAMED = "--named"  # the program's first word follows its path
_TAKE_TERMINAL = 0x540E  # TIOCSCTTY
_FROM_TERMINAL = 0x80  # the code of a signal that the kernel has sent to the whole job


def command(program: str, *, named: bool = False) -> list[str]:
    """What stands in for that program. Its arguments follow, after its first word if `named`."""
    return [sys.executable, "-IS", os.path.abspath(__file__), *[_NAMED] * named, program]


def start_agent() -> int | None:
    """The exit code, or None if this process is not below a gate that can do it."""
    return _run("", [], dict(os.environ), [0, 1, 2])


def run_keel(arguments: list[str], env: dict[str, str]) -> int | None:
    """One of the commands that leave a shell's gate, since nothing can lift its filter. None if
    this process is below no such gate.
    """
    argv = [sys.executable, *_KEEL, *arguments]
    return _run(argv[0], argv, env, _inherited())


def _run(program: str, argv: list[str], env: dict[str, str], fds: list[int]) -> int | None:
    if not (gate := below.join()):
        return None
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, awaited := {*starting.PASSED, signal.SIGIO})
    os.umask(umask := os.umask(0))
    here, job = os.open(".", os.O_PATH), (os.getsid(0), os.getpgrp())
    relay = None
    try:
        gate.send("outside")
        kind, *rest = gate.receive()
        if kind != "session":
            return None
        relay = _relay() if program and rest[0] != job[0] else None
        given = [*map(relay.in_place_of, fds), relay.terminal] if relay else fds
        gate.send(program, argv, env, [*map(int, mask)], umask, job, fds, fds=[here, *given])
        kind, *rest = gate.receive()
        if kind != "started":
            return None
        if relay:
            relay.start()
        fcntl.fcntl(gate.fd, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(gate.fd, fcntl.F_SETFL, os.O_ASYNC)
        while not gate.has_message():
            got = signal.sigwaitinfo(awaited)
            if got.si_signo != signal.SIGIO and got.si_code != _FROM_TERMINAL:
                _signal_if_allowed(rest[0], got.si_signo)
        kind, *rest = gate.receive()
        return int(rest[0]) if kind == "ended" else 1
    finally:
        if relay:
            relay.finish()
        os.close(here)
        gate.close()
        while signal.sigtimedwait(awaited, 0):
            pass
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _relay() -> Relay | None:
    from keelmirror.gate.terminal_relay import Relay

    try:
        return Relay()
    except OSError:  # there is no terminal
        return None


def _signal_if_allowed(pid: int, number: int) -> None:
    try:  # noqa: SIM105 (contextlib is slow to import)
        os.kill(pid, number)
    except OSError:
        pass


def serve(fd: int, *, for_shell: bool = False) -> None:
    """In the launcher or a shell's keeper, which has the terminal. A grandchild does the work."""
    if child := os.fork():
        os.close(fd)
        os.waitpid(child, 0)
        return
    try:
        if not os.fork():
            for other in set(map(int, os.listdir("/proc/self/fd"))) - {fd}:
                os.closerange(other, other + 1)
            _start_and_wait(Channel(fd), for_shell)
    finally:
        os._exit(0)


def _start_and_wait(asker: Channel, for_shell: bool) -> None:
    asker.send("session", os.getsid(0))
    program, argv, env, mask, umask, (session, group), numbers, here, *fds = asker.receive()
    if not program:
        program, argv = sys.executable, [sys.executable, *_KEEL, "run", "--start"]
    elif not starting.gains_privileges(program, any_setuid=for_shell) and not (
        for_shell and argv[1:4] == _KEEL and argv[4:6] in _FOR_SHELLS
    ):
        return
    if not (child := os.fork()):
        try:
            os.fchdir(here)
            os.umask(umask)
            if session == os.getsid(0):  # so that it can read the terminal whenever the asker can
                os.setpgid(0, group)
            else:
                os.setsid()
            if len(fds) > len(numbers):
                fcntl.ioctl(fds.pop(), _TAKE_TERMINAL, 0)
            spare = max(*numbers, *fds, 2) + 1
            copies = [fcntl.fcntl(it, fcntl.F_DUPFD_CLOEXEC, spare) for it in fds]
            for copy, number in zip(copies, numbers, strict=True):
                os.dup2(copy, number)
            starting.replace_process(program, argv, env, mask)
        finally:
            os._exit(126)
    for fd in (here, *fds):
        os.close(fd)
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    asker.send("started", child)
    fcntl.fcntl(asker.fd, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(asker.fd, fcntl.F_SETFL, os.O_ASYNC)
    while not (ended := os.waitpid(child, os.WNOHANG))[0]:
        if asker.has_message():  # it was killed
            _signal_if_allowed(child, signal.SIGKILL)
        signal.sigwaitinfo({signal.SIGCHLD, signal.SIGIO})
    asker.send("ended", starting.exit_code(ended[1]))


def _inherited() -> list[int]:
    fds = map(int, os.listdir("/proc/self/fd"))
    found = [it for it in fds if os.path.lexists(f"/proc/self/fd/{it}") and os.get_inheritable(it)]
    return found[: below.MOST_DESCRIPTORS - 2]


def main(argv: list[str]) -> int:
    env = starting.first_environment()
    program, argv = (argv[1], argv[2:]) if argv[0] == _NAMED else (argv[0], argv)
    code = _run(program, argv, env, _inherited())
    if code is None:  # it says by itself what it cannot do
        starting.replace_process(program, argv, env, [])
    return starting.end_as(code or 0)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
