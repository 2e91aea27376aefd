"""The process below the gate that starts programs for `keel install`. See gated.py.

It imports almost nothing, since the gate judges each file that it opens.
"""

from __future__ import annotations

import marshal
import os
import select
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
    from typing import Any
else:  # its wrapper takes milliseconds to build enums
    import _signal as signal

HEAD = 4  # bytes, which give an order's length
_CANNOT_START = 127
# The gate takes longest over the first program, and over Node's file. That can be while it waits.
_WARM_UP = 'test -e package.json && : < "$(command -v node)"'
_PIPE_BYTES = 1 << 20  # all that one can hold


class _Runner:
    def __init__(self, orders: int, answers: int) -> None:
        self._orders, self._answers = orders, answers
        self._running: dict[int, tuple[int, int]] = {}  # by pid: its number, and its output or -1
        self._output: dict[int, list[bytes]] = {}  # by that descriptor
        self._unsaid = bytearray()  # it never waits to say them: the install may be sending orders
        self._poll = select.poll()
        os.set_blocking(answers, False)
        self._woken, waking = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        for fd in (orders, answers):
            os.set_inheritable(fd, False)
        for fd in (orders, self._woken):
            self._poll.register(fd, select.POLLIN)
        signal.set_wakeup_fd(waking, warn_on_full_buffer=False)
        for number in (signal.SIGCHLD, signal.SIGINT):  # a terminal's reaches the programs too
            signal.signal(number, lambda *_: None)
        signal.signal(signal.SIGTERM, self._pass_on)

    def serve(self) -> int:
        """Until it is told its exit code, or the install is killed, and its programs have ended."""
        with open("/proc/self/environ", "rb") as first:  # Python may have added a locale since
            pairs = (os.fsdecode(it).partition("=") for it in first.read().split(b"\0") if it)
            self._say(env := {name: value for name, _, value in pairs})
        self._say_more()
        self._start(0, ["/bin/sh", "-c", _WARM_UP], ".", env, True)
        code = None
        while code is None or self._running:
            for fd, _ in self._poll.poll():
                if fd in self._output:
                    self._read(fd)
                elif fd == self._answers:
                    self._say_more()
                elif fd == self._woken:
                    os.read(fd, _PIPE_BYTES)
                elif isinstance(order := self._hear(), int):
                    code = order
                    self._poll.unregister(fd)
                else:
                    self._start(*order)
            self._tell_of_ended()
        return code

    def _hear(self) -> Any:
        order = b""
        while len(order) < (
            size := HEAD + int.from_bytes(order[:HEAD].ljust(HEAD, b"\0"), "little")
        ):
            if not (more := os.read(self._orders, size - len(order))):
                return 1
            order += more
        return marshal.loads(order[HEAD:])

    def _say(self, message: Any) -> None:
        self._unsaid += marshal.dumps(message)
        self._poll.register(self._answers, select.POLLOUT)

    def _say_more(self) -> None:
        try:
            del self._unsaid[: os.write(self._answers, self._unsaid)]
        except BlockingIOError:
            return
        except BrokenPipeError:
            self._unsaid.clear()
        if not self._unsaid:
            self._poll.unregister(self._answers)

    def _start(
        self, number: int, argv: list[str], cwd: str, env: dict[str, str], captures: bool
    ) -> None:
        output = sink = -1
        try:
            if captures:
                output, sink = os.pipe()
            if not (pid := os.fork()):
                _become(argv, cwd, env, sink)
        except OSError as error:
            _complain(argv, error)
            if output >= 0:
                os.close(output)
            return self._say((number, _CANNOT_START, b"")) if number else None
        finally:
            if sink >= 0:
                os.close(sink)
        self._running[pid] = number, output
        if captures:
            os.set_blocking(output, False)
            self._output[output] = []
            self._poll.register(output, select.POLLIN)
        return None

    def _read(self, fd: int) -> None:
        parts = self._output[fd]
        try:
            if not parts or parts[-1]:
                parts.append(os.read(fd, _PIPE_BYTES))
                if not parts[-1]:
                    self._poll.unregister(fd)
        except BlockingIOError:
            pass

    def _tell_of_ended(self) -> None:
        """A daemon that one leaves may keep its pipe open, so that is not read to its end."""
        while self._running and (ended := os.waitpid(-1, os.WNOHANG))[0]:
            number, fd = self._running.pop(ended[0])
            parts = []
            if fd >= 0:
                self._read(fd)
                if not (parts := self._output.pop(fd)) or parts[-1]:
                    self._poll.unregister(fd)
                os.close(fd)
            if number:
                self._say((number, os.waitstatus_to_exitcode(ended[1]), b"".join(parts)))

    def _pass_on(self, number: int, _: object) -> None:
        for pid in [*self._running]:
            try:  # noqa: SIM105 (contextlib is slow to import)
                os.kill(pid, number)
            except ProcessLookupError:
                pass


def _become(argv: list[str], cwd: str, env: dict[str, str], output: int) -> None:
    try:
        for number in (signal.SIGPIPE, signal.SIGXFSZ, signal.SIGINT, signal.SIGTERM):
            signal.signal(number, signal.SIG_DFL)
        os.chdir(cwd)
        if output >= 0:
            for stream, fd in enumerate((os.open(os.devnull, os.O_RDONLY), output, output)):
                os.dup2(fd, stream)
        (os.execve if "/" in argv[0] else os.execvpe)(argv[0], argv, env)
    except (OSError, ValueError) as error:
        _complain(argv, error)
    finally:
        os._exit(_CANNOT_START)


def _complain(argv: list[str], error: Exception) -> None:
    print(f"keel: cannot run {argv[0]}: {error}", file=sys.stderr, flush=True)


if __name__ == "__main__":
    os._exit(_Runner(int(sys.argv[1]), int(sys.argv[2])).serve())
