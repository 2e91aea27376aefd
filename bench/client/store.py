"""What stands in for a machine's store of packages, since a workload's files are no archives."""

import time
from collections.abc import Sequence
from contextlib import suppress
from hashlib import file_digest, sha256
from pathlib import Path

import msgspec

from keelmirror.client.transfer.downloads import Arrival
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry

UNHASHED_BYTES = 32 << 20  # which may wait in memory until the install has been timed

Stored = dict[bytes, tuple[Target, bytes]]  # by the catalog's digest: a file, and its bytes' own
_decode = msgspec.json.Decoder(list[tuple[bytes, Target, bytes]]).decode


def stored_in(home: Path) -> Stored:
    """Each install appends a line, which a kill may cut short."""
    stored: Stored = {}
    with suppress(FileNotFoundError):
        for line in (home / "store").read_bytes().splitlines():
            with suppress(msgspec.DecodeError):
                stored |= {digest: (target, own) for digest, target, own in _decode(line)}
    return stored


class HashingReceiver:
    """Takes one install's files. It hashes them itself, and keeps only the hashes."""

    def __init__(self, home: Path) -> None:
        self._home, self._stored = home, stored_in(home)
        self._new: Stored = {}
        self._unhashed: list[Arrival] = []
        self._unhashed_bytes = 0
        self.entries: list[Entry] = []
        self.cpu = 0.0  # seconds of this work, which is not the product's

    def progress(self, files: int, size: int, /) -> None:
        pass

    def expects(self, position: int) -> bool:
        return True

    async def select(self, entries: Sequence[Entry]) -> list[Entry]:
        return [entry for entry in entries if entry.digest not in self._stored]

    def take(self, arrivals: Sequence[Arrival]) -> None:
        self._unhashed += arrivals
        self._unhashed_bytes += sum(entry.size for entry, _ in arrivals)
        if self._unhashed_bytes > UNHASHED_BYTES:
            self._hash()

    async def prepare(self, files: Sequence[Sequence[Entry]]) -> None:
        self.entries = [entry for entries in files for entry in entries]

    def erase(self, digests: Sequence[bytes]) -> None:
        """Nothing is erased, so the verdict alone has to keep a stored file out."""

    def _hash(self) -> None:
        began = time.thread_time()
        for entry, content in self._unhashed:
            if isinstance(content, Path):
                with content.open("rb") as file:
                    own = file_digest(file, "sha256").digest()
            else:
                own = sha256(content).digest()
            self._new[entry.digest] = Target.of(entry), own
        self._unhashed, self._unhashed_bytes = [], 0
        self.cpu += time.thread_time() - began

    def save(self) -> None:
        self._hash()
        began = time.thread_time()
        if self._new:
            line = msgspec.json.encode([(digest, *it) for digest, it in self._new.items()])
            self._home.mkdir(parents=True, exist_ok=True)  # a refused install has made none
            with open(self._home / "store", "ab", buffering=0) as file:
                file.write(b"\n" + line)
        self._stored |= self._new
        self.cpu += time.thread_time() - began

    def digests(self) -> list[bytes]:
        """Of the bytes that came for each file, in order."""
        return [self._stored[entry.digest][1] for entry in self.entries]
