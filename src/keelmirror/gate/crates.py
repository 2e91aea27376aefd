"""Clearing the crates in keel's cache, which Cargo reads in turn, without a question for each.

The agent names the digests of the crates that are allowed. A folder is cleared if its archive has
the digest for its name, and nothing in it has changed since Cargo unpacked it. Any other is left to
the agent. See journal/what-an-installer-waits-for.md.
"""

from __future__ import annotations

import _thread
import os

from keelmirror.gate.table import built

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

_SOURCES, _ARCHIVES = "/run/caches/vetted/cargo/src/", "/run/caches/vetted/cargo/cache/"


class AllowedCrates:
    """It holds for as long as the gate's other verdicts do."""

    def __init__(self) -> None:
        self._digests: dict[str, bytes] = {}
        self.packages: dict[str, bytes] = {}  # by the same names, as a build notes them
        self._asking, self._misses = _thread.allocate_lock(), 0

    def clears(self, folder: str, ask: Callable[[], dict[str, bytes]]) -> bool:
        home, _, below = folder.partition(_SOURCES)
        if not (digest := self._digest_for(below, ask)):
            return False
        try:
            return _is_unedited(folder) and _digest_of(f"{home}{_ARCHIVES}{below}.crate") == digest
        except OSError:
            return False

    def clears_archive(self, path: str, fd: int, ask: Callable[[], dict[str, bytes]]) -> bool:
        """Cargo opens each cached one, if only to see that it is not empty."""
        below = path.partition(_ARCHIVES)[2]
        digest = below.endswith(".crate") and self._digest_for(below.removesuffix(".crate"), ask)
        return bool(digest) and _digest_of(f"/proc/self/fd/{fd}") == digest

    def _digest_for(self, below: str, ask: Callable[[], dict[str, bytes]]) -> bytes | None:
        """The agent may still be fetching, so it is asked again after ever more misses."""
        if below.count("/") != 1:
            return None
        with self._asking:
            if (name := below.rpartition("/")[2].lower()) not in self._digests:
                self._misses += 1
                if self._misses.bit_count() == 1:
                    self._digests = ask()
        return self._digests.get(name)


def _is_unedited(folder: str) -> bool:
    """As in toolchains/cargo/scan/edits.py. A vendored crate is judged by its own list."""
    mark = os.stat(f"{folder}/.cargo-ok")
    last = max(os.stat(folder).st_ctime_ns, built.last_change(os.fsencode(folder)))
    is_vendored = os.path.lexists(f"{folder}/.cargo-checksum.json")
    return last <= mark.st_ctime_ns == mark.st_mtime_ns and not is_vendored


def _digest_of(path: str) -> bytes:
    from hashlib import file_digest

    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
        return file_digest(file, "sha256").digest() if os.path.isfile(path) else b""
