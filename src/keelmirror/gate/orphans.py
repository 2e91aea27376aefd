"""Ending what ran below a gate whose process has died, since each of its opens would fail."""

from __future__ import annotations

import os


def adopt() -> None:
    """The gate's children become this process's once the gate has gone."""
    try:
        from keelmirror.gate import kernel
    except ImportError:  # then there is no gate either, and its process says so
        return
    kernel.adopt_orphans()


def end_those_of_gate(command: int) -> None:
    """They have one seccomp filter more than this process's other children, such as the agent."""
    import signal
    from contextlib import suppress

    own, filters, tried = os.getpid(), _status("self")[1], set[int]()
    found = {command}
    while found:  # the children of each are adopted in turn
        for pid in found:
            with suppress(OSError):
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
        tried |= found
        facts = {int(it): _status(it) for it in os.listdir("/proc") if it.isdecimal()}
        found = {pid for pid, it in facts.items() if it[0] == own and it[1] > filters} - tried


def _status(pid: str) -> tuple[int, list[int]]:
    """Its parent, and its seccomp mode and number of filters."""
    try:
        with open(f"/proc/{pid}/status", "rb") as lines:
            wanted = (it for it in lines if it.startswith((b"PPid:", b"Seccomp")))
            parent, *filters = (int(it.split()[1]) for it in wanted)
    except (OSError, ValueError):  # it has ended
        return 0, []
    return parent, filters
