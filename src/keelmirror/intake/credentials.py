"""Choosing the Authorization header of a request to an upstream or a feed."""

import base64
import posixpath
from collections.abc import Iterable, Mapping

from yarl import URL

Origin = tuple[str, str, int]
_Prefix = tuple[Origin | str, ...]  # an origin, and then the segments of a path


class Credentials:
    """`sources` are the URLs of upstreams and feeds, which may hold `USER:PASSWORD@`."""

    def __init__(self, sources: Iterable[str], authorization: Mapping[str, str]) -> None:
        stated = {_prefix(URL(url)): header for url, header in authorization.items()}
        self._by_source: dict[str, str] = {}
        for source in sources:
            own = _prefix(url := URL(source))
            enclosing = stated.get(_longest(stated, own), "")
            self._by_source[source] = stated.get(own) or _basic(url) or enclosing
        self._by_prefix = {_prefix(URL(url)): it for url, it in self._by_source.items()} | stated

    def header(self, url: URL, source: str) -> str:
        """That of the longest configured prefix, or else of the source that led to the URL."""
        prefix = _longest(self._by_prefix, _prefix(url))
        if source in self._by_source:
            own = _prefix(URL(source))
            # A prefix that encloses the source says less about its links than the source does.
            if own[0] == origin(url) and own[: len(prefix)] == prefix:
                return self._by_source[source]
        return self._by_prefix.get(prefix, "")


def origin(url: URL) -> Origin:
    return url.scheme, (url.raw_host or "").lower(), url.port or 0


def _prefix(url: URL) -> _Prefix:
    return origin(url), *filter(None, posixpath.normpath(f"/{url.path}").split("/"))


def _longest(prefixes: Iterable[_Prefix], whole: _Prefix) -> _Prefix:
    return max((it for it in prefixes if whole[: len(it)] == it), key=len, default=())


def _basic(url: URL) -> str:
    login = f"{url.user or ''}:{url.password or ''}"
    return "" if login == ":" else "Basic " + base64.b64encode(login.encode()).decode()
