"""What an upstream says of one project, in the shape that both ecosystems' readers give."""

import re
from collections.abc import Mapping
from contextlib import suppress
from datetime import UTC, datetime
from typing import NamedTuple

from keelmirror.verify.leaves import Blob, Entry, State

HASHES = {"sha256": 64, "sha512": 128, "sha384": 96, "sha224": 56, "sha1": 40, "md5": 32}
MAX_FILES = 100_000
MAX_NOTICE = 1000
_ORIGIN_DIGITS = 32


class Remote(NamedTuple):
    """One file of an upstream."""

    ecosystem: str
    project: str
    version: str
    filename: str
    url: str
    hashes: dict[str, str]  # in hex, the most preferred first
    size: int  # 0 if not stated
    published: int  # likewise
    manifest: bytes
    notice: str | None

    @property
    def seen(self) -> Entry:
        digest = bytes.fromhex(self.hashes.get("sha256", ""))
        origins = (f"{name}:{text[:_ORIGIN_DIGITS]}" for name, text in self.hashes.items())
        return Entry(
            *(self.ecosystem, self.project, self.version, self.filename),
            digest,
            self.size,
            self.published,
            Blob.of(self.manifest),
            state=State.SEEN,
            origin="" if digest else next(origins, ""),
        )

    def contradicts(self, entry: Entry) -> bool:
        """Whether its hashes name other bytes than an entry's."""
        name, _, start = entry.origin.partition(":")
        known = {name: start, "sha256": entry.digest.hex()}
        return any(not text.startswith(known.get(name, "")) for name, text in self.hashes.items())


class Page(NamedTuple):
    files: list[Remote]
    tags: dict[str, str] = {}
    named: frozenset[str] = frozenset()  # versions and file names that it has, usable or not
    emptied: str = ""  # how it says in so many words that the project was taken down
    etag: str = ""


def usable_hashes(stated: Mapping[str, object]) -> dict[str, str]:
    found = {name.lower(): str(text).lower() for name, text in stated.items()}
    return {
        name: found[name]
        for name, digits in HASHES.items()
        if re.fullmatch(f"[0-9a-f]{{{digits}}}", found.get(name, ""))
    }


def seconds_of(text: object) -> int:
    """An ISO time as seconds since 1970, or 0."""
    with suppress(ValueError, OverflowError):
        moment = datetime.fromisoformat(str(text))
        return max(0, int(moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()))
    return 0
