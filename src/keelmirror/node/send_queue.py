"""The bytes that a node has written to a connection and its reader has not acknowledged.

The kernel queues megabytes, and goes on sending them after a close. So whoever must be able to
take bytes back needs the socket until that queue is empty.
"""

import asyncio
import fcntl
import socket
import struct
import sys
import termios
import time
from collections.abc import Callable
from contextlib import suppress

STALL_SECONDS = 60  # a reader that takes nothing for this long is dropped
POLL_SECONDS = 0.25
RESET_ON_CLOSE = struct.pack("ii", 1, 0)  # as SO_LINGER
_CLOSED = b"\7"  # TCP's state once the reader has reset the connection


class SendQueue:
    def __init__(self, transport: asyncio.Transport) -> None:
        self._transport: asyncio.Transport | None = transport
        self._socket: socket.socket | None = transport.get_extra_info("socket")
        self.watched = False  # whether it has carried bytes that may have to be taken back

    def size(self) -> int:
        if not self._socket:
            return 0
        if self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == _CLOSED:
            return 0
        queued = fcntl.ioctl(self._socket.fileno(), termios.TIOCOUTQ, bytes(4))
        buffered = self._transport.get_write_buffer_size() if self._transport else 0
        return int.from_bytes(queued, sys.byteorder) + buffered

    def discard(self) -> None:
        """Reset the connection."""
        if self._socket:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, RESET_ON_CLOSE)
            if self._transport:
                self._transport.abort()
            else:
                self._close()

    def linger(self, done: Callable[[], None]) -> bool:
        """Call it as the transport closes. Returns whether the socket is kept until `done`."""
        self._transport, kept = None, None
        with suppress(OSError):
            if self._socket and self.watched and self.size() and not self._is_reset():
                kept = socket.socket(fileno=socket.dup(self._socket.fileno()))
                kept.shutdown(socket.SHUT_WR)
        self._socket = kept
        if kept:
            asyncio.get_running_loop().call_soon(self._poll, done, 0, 0.0)
        return kept is not None

    def _is_reset(self) -> bool:
        assert self._socket
        return self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8) == RESET_ON_CLOSE

    def _poll(self, done: Callable[[], None], before: int, since: float) -> None:
        now = time.monotonic()
        if (size := self.size()) != before:
            since = now
        if size and now - since < STALL_SECONDS:
            asyncio.get_running_loop().call_later(POLL_SECONDS, self._poll, done, size, since)
            return
        if size:
            self.discard()
        self._close()
        done()

    def _close(self) -> None:
        if self._socket:
            self._socket.close()
            self._socket = None
