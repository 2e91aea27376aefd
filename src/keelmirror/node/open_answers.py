"""Answers that are still going out, so that those to callers who are no longer admitted are cut."""

from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from typing import Generic, TypeVar

from aiohttp import web

from keelmirror.node.connections import reset

Key = TypeVar("Key", bound=Hashable)

JUDGE_SECONDS = 1  # how often their callers are judged again


class OpenAnswers(Generic[Key]):
    """They are grouped by what admitted them, so that a token is judged once for all of its."""

    def __init__(self) -> None:
        self._open: dict[Key, dict[int, web.Request]] = {}

    @contextmanager
    def answering(self, key: Key, request: web.Request) -> Iterator[None]:
        (requests := self._open.setdefault(key, {}))[id(request)] = request
        try:
            yield
        finally:
            del requests[id(request)]
            if not requests:
                del self._open[key]

    def admitted(self) -> list[Key]:
        return list(self._open)

    def cut(self, key: Key) -> None:
        for request in list(self._open.get(key, {}).values()):
            if request.transport:
                reset(request.transport)
