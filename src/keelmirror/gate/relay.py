"""Standing between a curl or wget and its pipe, so that the gate can judge the bytes.

They never lie in a file, and the proxy cannot read every connection. The gate starts this script in
the downloader's place. What may be code is held back until it is judged. A stream of data goes on
at once, and its readers see its end only if it is not stopped. See journal/streamed-downloads.md.
"""

from __future__ import annotations

import _thread
import os
import select
import sys
import time

if __name__ == "__main__":
    sys.path.append(os.path.dirname(os.path.dirname(os.path.dirname(__file__))))

from keelmirror.gate import below, starting
from keelmirror.gate.launching import Ungated
from keelmirror.gate.magics import HEAD, is_program, looks_like_code

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
    from typing import IO
else:
    import _signal as signal

_CHUNK, _IN_MEMORY = 1 << 20, 16 << 20  # bytes
# Seconds for which it is held, unless its reader runs or unpacks it. Either may be endless.
_HOLD_DATA, _HOLD_CODE = 0.1, 30.0
_PACKAGES = ".tar.gz", ".tgz", ".tar.bz2", ".tar.xz", ".tar", ".zip", ".whl", ".crate", ".jar"


class _Relay:
    def __init__(self, source: int, sink: int, home: str, is_file: bool) -> None:
        """What `is_file` is no endless stream, so an archive is held however long it takes."""
        self._source, self._sink, self._home, self._is_file = source, sink, home, is_file
        self._held, self._size = list[bytes](), 0
        self._spool: IO[bytes] | None = None
        self.code, self.running = 1, _thread.allocate_lock()
        self.running.acquire()

    def run(self) -> None:
        try:
            self.code = self._judged()
        except BrokenPipeError:  # of which the downloader now hears
            self.code = 0
        except OSError as error:
            print(f"keel: a download could not be judged: {error}", file=sys.stderr)
        finally:
            os.close(self._source)
            self.running.release()

    def _judged(self) -> int:
        from hashlib import sha256  # while the downloader connects

        if not (first := os.read(self._source, _CHUNK)):
            return 0
        digest, began, self._held = sha256(first), time.monotonic(), [first]
        head, limits, chunk = first, [_HOLD_DATA, _HOLD_CODE], first
        while chunk:
            if limits and not _is_ready(self._source, select.POLLIN, began + limits[0]):
                if len(limits) > 1 and looks_like_code(head):
                    del limits[0]
                    continue
                from keelmirror.gate.pipes import feeds_code

                limits = []
                if not ((self._is_file and looks_like_code(head)) or feeds_code(os.getpid())):
                    self._release()
            digest.update(chunk := os.read(self._source, _CHUNK))
            head += chunk[: max(0, HEAD - len(head))]
            self._hold(chunk) if self._held or self._spool else self._write(chunk)
        if not (gate := below.join()):
            raise OSError("the gate does not answer")
        gate.send("piped", digest.digest(), not (self._held or self._spool), is_program(head))
        kind, *rest = gate.receive()
        if kind != "judged":
            raise OSError(rest[0] if rest else "the gate does not answer")
        if not rest[0]:
            self._release()
        return int(rest[0])

    def _hold(self, chunk: bytes) -> None:
        self._held.append(chunk)
        self._size += len(chunk)
        if self._size > _IN_MEMORY:
            from tempfile import TemporaryFile

            self._spool = self._spool or TemporaryFile(dir=self._home)  # noqa: SIM115 (until it ends)
            self._spool.writelines(self._held)
            self._held, self._size = [], 0

    def _release(self) -> None:
        if self._spool:
            self._spool.seek(0)
            while chunk := self._spool.read(_CHUNK):
                self._write(chunk)
            self._spool.close()
        for chunk in self._held:
            self._write(chunk)
        self._held, self._spool = [], None

    def _write(self, chunk: bytes) -> None:
        rest = memoryview(chunk)
        while rest:
            try:
                rest = rest[os.write(self._sink, rest) :]
            except BlockingIOError:
                _is_ready(self._sink, select.POLLOUT, time.monotonic() + 60)


def _is_ready(fd: int, event: int, deadline: float) -> bool:
    (waiting := select.poll()).register(fd, event)
    return (left := deadline - time.monotonic()) > 0 and bool(waiting.poll(left * 1000))


def main(home: str, program: str, *argv: str) -> int:
    """As in `2>&1`, its messages may share the pipe, and then keep their order."""
    while (spare := os.open(os.devnull, os.O_RDWR)) <= 2:  # a closed stream, until the exec
        pass
    os.close(spare)
    sink, (source, inlet) = os.dup(1), os.pipe()
    shared = [it for it in (1, 2) if os.path.sameopenfile(it, sink)]
    paths = (it.partition("#")[0].partition("?")[0] for it in argv if "://" in it)
    is_file = any(it.lower().endswith(_PACKAGES) for it in paths)
    relay, is_started = _Relay(source, sink, home, is_file), False
    for fd in shared:
        os.dup2(inlet, fd)
    os.close(inlet)

    def started() -> None:
        nonlocal is_started
        if not is_started:
            is_started = True
            for fd in shared:
                os.dup2(sink, fd)
            _thread.start_new_thread(relay.run, ())

    env = starting.first_environment()
    code = (command := Ungated()).run(program, [*argv], env, started)
    command.close()
    if callable(signal.getsignal(signal.SIGINT)):
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, starting.PASSED)
    relay.running.acquire()
    return relay.code or starting.end_as(code)


if __name__ == "__main__":
    os._exit(main(*sys.argv[1:]))
