"""Repeating the answer to the same request, while the catalog is at the same version."""

import time
from collections import OrderedDict
from typing import NamedTuple

from aiohttp import web

from keelmirror.trust.restrictions import ReadAccess
from keelmirror.verify.beats import Statement

MAX_BYTES = 64 << 20
# By the length of an ETag. An image's manifest has neither, since a tag is looked up for each pull.
SECONDS = {
    2 + 64: 60,  # a file's, so that the cache on disk sees which are in use
    2 + 32: 5,  # a listing's, after which its upstream is asked for news again
}
_ENTRY_BYTES = 2000
_VARY = ("Host", "Accept", "X-Forwarded-Proto", "If-None-Match", "Range")

Key = tuple[str, ...]


class _Kept(NamedTuple):
    status: int
    headers: dict[str, str]
    body: bytes
    until: float
    cost: int


def key_of(request: web.Request, access: ReadAccess) -> Key:
    """All that a route may go by. Tools put details of their machine after their own name."""
    headers = request.headers
    tool = headers.get("User-Agent", "").partition(" ")[0]
    varied = [headers.get(name, "") for name in _VARY]
    return request.method, request.raw_path, tool, *varied, *access.rights


class ResponseCache:
    def __init__(self) -> None:
        self._kept: OrderedDict[Key, _Kept] = OrderedDict()
        self._version, self._bytes = (0, b""), 0

    def follow(self, head: Statement) -> None:
        """Call it with every newer beat."""
        if (head.keys, head.record) != self._version:
            self._version, self._bytes = (head.keys, head.record), 0
            self._kept.clear()

    def get(self, key: Key, fresh: Statement) -> web.Response | None:
        kept = self._kept.get(key) if (fresh.keys, fresh.record) == self._version else None
        if not kept or time.monotonic() > kept.until:
            return None
        self._kept.move_to_end(key)
        return web.Response(status=kept.status, headers=kept.headers, body=kept.body)

    def put(self, key: Key, before: Statement, response: web.StreamResponse) -> None:
        """`before` is a beat from before the route began."""
        if key[0] != "GET" or (before.keys, before.record) != self._version:
            return
        if type(response) is not web.Response or response.status not in (200, 304):
            return
        seconds = SECONDS.get(len(response.headers.get("ETag", "")))
        if not seconds or not isinstance(body := response.body or b"", bytes):
            return
        until = time.monotonic() + seconds
        cost = len(body) + sum(map(len, key)) + _ENTRY_BYTES
        if older := self._kept.pop(key, None):
            self._bytes -= older.cost
        self._kept[key] = _Kept(response.status, dict(response.headers), body, until, cost)
        self._bytes += cost
        while self._bytes > MAX_BYTES:
            self._bytes -= self._kept.popitem(last=False)[1].cost
