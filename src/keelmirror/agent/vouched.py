"""This machine's record of what each index has vouched for, which stands while the index is down.

Losing a record only causes a refusal during such an outage, so none is synced.
"""

from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import KeelError

FORMAT = 1


class Vouched:
    """A subject is a file at an address, or a source's project at an index."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def get(self, subject: str) -> frozenset[str]:
        with suppress(OSError, KeelError):
            text = unseal(FORMAT, (path := self._path(subject)).read_bytes(), path).decode()
            return frozenset(text.split("\n"))
        return frozenset()

    def put(self, subject: str, names: frozenset[str] = frozenset()) -> None:
        """Replaces what was said before, also where the disk has no room for what is said now."""
        if names == self.get(subject):
            return
        with suppress(OSError):
            (path := self._path(subject)).unlink(missing_ok=True)
            if names:
                self._folder.mkdir(exist_ok=True)
                replace_file(path, seal(FORMAT, "\n".join(names).encode()), sync=False)

    def _path(self, subject: str) -> Path:
        return self._folder / sha256(subject.encode(errors="replace")).hexdigest()
