"""Installs among mounts that the gate does not share, and that end with their sandbox."""

from __future__ import annotations

import _thread
import os
import select

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from keelmirror.gate.line import Message

_PIDFD_OPEN = 434  # a system call, which some builds of Python lack


class SandboxedInstall:
    """Its mounts are kept until it has been judged. That is done as soon as the installer has
    ended, since they may take much memory, or keep a device busy.
    """

    def __init__(self, pid: int, install: Message, judge: Callable[[Message], Message]) -> None:
        """The install's folders are named as that process names them."""
        from keelmirror.gate.kernel import libc

        self._install, self._judge = install, judge
        self._held = [os.open(f"/proc/{pid}/root", os.O_PATH)]
        self._held.append(os.open(f"/proc/{pid}/ns/mnt", os.O_RDONLY))
        self._judging = _thread.allocate_lock()
        self._outcome: Message | OSError | None = None
        if (process := int(libc.syscall(_PIDFD_OPEN, pid, 0))) >= 0:  # or at its command's end
            _thread.start_new_thread(self._await_end, (process,))

    def answer(self) -> Message:
        """The agent's. Raises OSError if there is none."""
        if isinstance(outcome := self._judged(), OSError):
            raise outcome
        return outcome

    def _await_end(self, process: int) -> None:
        (ending := select.poll()).register(process, select.POLLIN)
        ending.poll()
        os.close(process)
        self._judged()

    def _judged(self) -> Message | OSError:
        with self._judging:
            if self._outcome is None:
                try:
                    self._outcome = self._ask(f"/proc/{os.getpid()}/fd/{self._held[0]}")
                except OSError as error:
                    self._outcome = error
                for fd in self._held:
                    os.close(fd)
            return self._outcome

    def _ask(self, root: str) -> Message:
        folders = [root + it for it in self._install["sandboxed"]]
        answer = self._judge(self._install | {"folders": folders})
        for stop in answer["stops"]:
            stop["lines"] = [it.replace(f"{root}/", "/") for it in stop["lines"]]
        return answer
