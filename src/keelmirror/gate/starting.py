"""Starting a program as a shell would, and ending as it has."""

from __future__ import annotations

import errno
import os
import stat

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
    from collections.abc import Iterable

    from keelmirror.gate.below import Channel
else:
    import _signal as signal

PASSED = {signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGHUP}
PASSED |= {signal.SIGUSR1, signal.SIGUSR2}
_IGNORED_BY_PYTHON = signal.SIGPIPE, signal.SIGXFSZ
# Those that are started outside an ordinary user's gate. Any other, such as the ssh-agent of
# `ssh-agent ./ci.sh`, stays below it and gains no privileges.
PRIVILEGED = """sudo sudoedit su doas pkexec sg newgrp passwd crontab at mount umount fusermount
    fusermount3 newuidmap newgidmap ping"""
BEFORE_HOOK = "KEEL_BEFORE_HOOK"  # a Python's name on a line, then `=` and any PYTHONPATH
_SHELL = "/bin/sh"  # for a script without a `#!` line, as shells and `env` have it


def become_when_told(
    parent: Channel, program: str, argv: list[str], env: dict[str, str], mask: Iterable[int]
) -> None:
    """For a new fork. It does not return, and its parent hears only of a failure."""
    try:
        if parent.receive()[0] == "go on":
            replace_process(program, argv, env, [*mask])
    except OSError as error:
        parent.send("cannot run", error.errno or errno.EIO)
    finally:
        os._exit(126)


def replace_process(program: str, argv: list[str], env: dict[str, str], mask: list[int]) -> None:
    for number in _IGNORED_BY_PYTHON:
        signal.signal(number, signal.SIG_DFL)
    if callable(signal.getsignal(signal.SIGINT)):
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    try:
        os.execve(program, argv, env)
    except OSError as error:
        if error.errno != errno.ENOEXEC:
            raise
    os.execve(_SHELL, [_SHELL, program, *argv[1:]], env)


def gains_privileges(program: str, *, any_setuid: bool = False) -> bool:
    """Whether it is one of those, and would for this user. A shell's gate lets any other out too,
    but for ssh-agent, which needs no privileges and would take its command along.
    """
    name = os.path.basename(program)
    if not os.geteuid() or not (name != "ssh-agent" if any_setuid else name in PRIVILEGED.split()):
        return False
    try:
        mode = os.stat(program).st_mode
        return bool(
            mode & (stat.S_ISUID | stat.S_ISGID) or os.getxattr(program, "security.capability")
        )
    except OSError:
        return False


def exit_code(status: int) -> int:
    """Negative for a signal."""
    return os.WEXITSTATUS(status) if os.WIFEXITED(status) else -os.WTERMSIG(status)


def suspends(status: int) -> bool:
    """As by Ctrl-Z. SIGSTOP is what debuggers and throttles use, and they resume it themselves."""
    return os.WIFSTOPPED(status) and os.WSTOPSIG(status) != signal.SIGSTOP


def suspend_with(command: int) -> None:
    """So that the shell hears of it. A SIGCONT that comes meanwhile discards the pending signal."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTSTP])
    os.kill(os.getpid(), signal.SIGTSTP)
    if not (follows := _is_stopped(command)):  # the whole job was, and has been resumed
        signal.sigtimedwait([signal.SIGTSTP], 0)
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    if follows and _is_stopped(command):
        os.kill(command, signal.SIGCONT)


def _is_stopped(pid: int) -> bool:
    try:
        with open(f"/proc/{pid}/stat", "rb") as status:
            return status.read().rpartition(b") ")[2].startswith(b"T")
    except OSError:
        return False


def end_as(code: int) -> int:
    """By the same signal, if it was one, so that a calling shell knows."""
    if code < 0:
        if -code != signal.SIGKILL:
            signal.signal(-code, signal.SIG_DFL)
        os.kill(os.getpid(), -code)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [-code])
    return code


def first_environment() -> dict[str, str]:
    """As it was before Python added a locale to it, and the gate its hook."""
    with open("/proc/self/environ", "rb") as file:
        pairs = (os.fsdecode(item).partition("=") for item in file.read().split(b"\0"))
        env = {name: value for name, equals, value in pairs if name and equals}
    if BEFORE_HOOK in env:
        _, had_one, env["PYTHONPATH"] = env.pop(BEFORE_HOOK).partition("\n=")
        if not had_one:
            del env["PYTHONPATH"]
    return env
