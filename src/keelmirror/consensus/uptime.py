"""How long this machine has run without a pause, by a process that does nothing else.

A replica that stalls or is stopped cannot tell that from a pause of its machine, after which it has
to recover. This process waits for no disk and no lock, and is not among the replica's descendants.
It runs as a script, without the package, and ends with its input.
"""

import os
import select
import sys
import time

_LOOK_SECONDS = 0.1
_ANSWER_SECONDS = 5


class Uptime:
    def __init__(self, pause_ms: int) -> None:
        """Blocks until the process runs. Raises OSError."""
        import socket
        import subprocess

        self._line, theirs = socket.socketpair()
        with theirs:
            command = sys.executable, "-IS", __file__, str(pause_ms)
            subprocess.run(command, stdin=theirs.fileno(), stdout=theirs.fileno(), check=False)
        self._line.settimeout(_ANSWER_SECONDS)
        try:
            self.unbroken_ms()
        except OSError:
            self.close()
            raise

    def unbroken_ms(self) -> int:
        """Blocks for a moment. Raises OSError if the process is gone."""
        self._line.sendall(b"?")
        if len(answer := self._line.recv(8)) < 8:
            raise OSError("the process that watches for pauses of this machine has ended")
        return int.from_bytes(answer)

    def close(self) -> None:
        self._line.close()


def _watch(pause_seconds: float) -> None:
    since = last = time.monotonic()
    while True:
        is_asked = select.select([0], [], [], _LOOK_SECONDS)[0]
        if is_asked and not os.read(0, 1):
            return
        if (now := time.monotonic()) - last > pause_seconds:
            since = now
        last = now
        if is_asked:
            os.write(1, int((now - since) * 1000).to_bytes(8))


if __name__ == "__main__" and not os.fork():
    os.setsid()
    os.close(2)
    _watch(int(sys.argv[1]) / 1000)
