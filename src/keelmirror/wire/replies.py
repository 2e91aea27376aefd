"""Reading one HTTP/1.1 answer as its bytes arrive, from a sender that may be hostile."""

import asyncio
import re
from collections import deque
from collections.abc import Callable

from keelmirror.errors import BadAnswer

MAX_HEAD_BYTES = 32 << 10
MAX_LINE_BYTES = 1 << 10
_STATUS = re.compile(r"HTTP/1\.([01]) ([0-9]{3})( .*)?")
_LENGTH = re.compile(r"[0-9]{1,18}")
_CHUNK_SIZE = re.compile(rb"([0-9a-fA-F]{1,15})[ \t]*(;.*)?")
_UNTIL_CLOSED = 1 << 62


class Reply:
    """Its connection calls `feed` and `end`. `drained` is called whenever the reader runs dry."""

    def __init__(self, drained: Callable[[], object], *, has_body: bool = True) -> None:
        self.status = 0
        self.headers: dict[str, str] = {}  # by name in lower case
        self.total_bytes = self.unread_bytes = 0  # of the body
        self.complete = False
        self.reusable = False  # its connection, once it is complete
        self._drained, self._has_body = drained, has_body
        self._body: deque[bytes] = deque()
        self._error: Exception | None = None
        self._waiter: asyncio.Future[None] | None = None
        self._left = 0  # bytes of the body before the next line
        self._text = b""  # the start of the head or of a line
        self._expect: Callable[[bytes], None] | None = self._head

    @property
    def content(self) -> "Reply":
        return self

    async def started(self) -> None:
        while not self.status:
            await self._more()

    async def readany(self) -> bytes:
        """The next part of the body. Empty at its end."""
        while not self._body:
            if self.complete:
                return b""
            await self._more()
        self.unread_bytes -= len(self._body[0])
        return self._body.popleft()

    async def _more(self) -> None:
        if self._error:
            raise self._error
        self._waiter = asyncio.get_running_loop().create_future()
        self._drained()
        await self._waiter

    def end(self, error: Exception) -> None:
        self.reusable = False
        self.complete |= self._left > _UNTIL_CLOSED // 2 and not self._error
        self._error = self._error or error
        self._wake()

    def _wake(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def feed(self, data: bytes) -> None:
        """Raises BadAnswer, after which the connection must be closed."""
        data, self._text, at = self._text + data, b"", 0
        while at < len(data):
            if self._left:
                self._body.append(part := data[at : at + self._left])
                at, self._left = at + len(part), self._left - len(part)
                self.total_bytes += len(part)
                self.unread_bytes += len(part)
            elif self._expect is None:
                raise BadAnswer("an answer goes on after its end")
            else:
                mark, most = (
                    (b"\r\n", MAX_LINE_BYTES) if self.status else (b"\r\n\r\n", MAX_HEAD_BYTES)
                )
                if (end := data.find(mark, at, at + most)) < 0:
                    if len(data) - at >= most:
                        raise BadAnswer("an answer has a head or a line that is too long")
                    self._text = data[at:]
                    break
                self._expect(data[at:end])
                at = end + len(mark)
            self.complete = not (self._left or self._expect)
        self._wake()

    def _head(self, head: bytes) -> None:
        first, *lines = head.decode("latin-1").split("\r\n")
        if not (status := _STATUS.fullmatch(first)) or status[2] == "000":
            raise BadAnswer("an answer is not HTTP")
        if status[2].startswith("1"):  # an interim answer, such as a load balancer's early hints
            return
        fields = (line.partition(":") for line in lines)
        headers = self.headers = {name.lower(): value.strip() for name, _, value in fields}
        coding, length = headers.get("transfer-encoding"), headers.get("content-length")
        if not self._has_body:
            self._expect = None
        elif coding is not None:
            if coding.lower() != "chunked":
                raise BadAnswer("an answer has an unknown transfer coding")
            self._expect = self._chunk_size
        elif length is None or _LENGTH.fullmatch(length):
            self._expect, self._left = None, _UNTIL_CLOSED if length is None else int(length)
        else:
            raise BadAnswer("an answer's length is no number")
        self.reusable = status[1] == "1" and "close" not in headers.get("connection", "").lower()
        self.status = int(status[2])

    def _chunk_size(self, line: bytes) -> None:
        if not (size := _CHUNK_SIZE.fullmatch(line)):
            raise BadAnswer("an answer has a malformed chunk")
        self._left = int(size[1], 16)
        self._expect = self._chunk_end if self._left else self._trailer

    def _chunk_end(self, line: bytes) -> None:
        if line:
            raise BadAnswer("an answer has a chunk that is longer than it says")
        self._expect = self._chunk_size

    def _trailer(self, line: bytes) -> None:
        if not line:
            self._expect = None


class AllArrived:
    """Reads as much of a body as has come, for a reader to whom each lot costs a transaction."""

    def __init__(self, reply: Reply) -> None:
        self._reply = reply

    async def readany(self) -> bytes:
        parts = [await self._reply.readany()]
        while self._reply.unread_bytes:
            parts.append(await self._reply.readany())
        return b"".join(parts)
