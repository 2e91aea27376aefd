"""Searching an access log for some digests. It runs in its own process, one at a time."""

import sys
from pathlib import Path

import msgspec

from keelmirror.disk import locked
from keelmirror.mirror.access import segments
from keelmirror.mirror.access.segments import HINT_BYTES, AccessRecord
from keelmirror.wire.incidents import MAX_FETCHES, Fetch, Fetchers

FEW = 4  # up to this many, looking for each one's bytes is quicker than looking up every hint


class Search:
    def __init__(self, digests: list[bytes], since: int) -> None:
        self._wanted = {int.from_bytes(d[:HINT_BYTES], sys.byteorder): d for d in digests}
        self._needles = [d[:HINT_BYTES] for d in digests] if len(digests) <= FEW else None
        self._since = since
        self.fetches: dict[tuple[str, str, str, bytes], Fetch] = {}
        self.damaged = self.lost = 0
        self.overflowed = False

    def read(self, content: bytes) -> None:
        matching: dict[bytes, list[bytes]] = {}
        decode = msgspec.msgpack.Decoder(list[AccessRecord]).decode
        for batch in segments.batches(content):
            if batch is None:
                self.damaged += 1
                continue
            self.lost += batch.lost
            for name, hints in batch.lists.items():
                if found := self._among(hints):
                    matching[name] = found
            for visit in decode(batch.visits) if matching else ():
                if visit.files in matching and visit.when >= self._since:
                    for digest in matching[visit.files]:
                        self._count(visit, digest)

    def _among(self, hints: bytes) -> list[bytes]:
        if self._needles is not None and not any(each in hints for each in self._needles):
            return []
        return [self._wanted[hint] for hint in self._wanted.keys() & memoryview(hints).cast("Q")]

    def _count(self, visit: AccessRecord, digest: bytes) -> None:
        key, when = (visit.machine, visit.address, visit.token, digest), visit.when
        if fetch := self.fetches.get(key):
            fetch.first, fetch.last = min(fetch.first, when), max(fetch.last, when)
            fetch.times += 1
        elif len(self.fetches) < MAX_FETCHES:
            self.fetches[key] = Fetch(*key, when, when)
        else:
            self.overflowed = True


def search(
    folder: Path, digests: list[bytes], since: int, lost: int = 0, found: Search | None = None
) -> Fetchers:
    """`lost` counts unrecorded downloads that the log itself may not know of yet."""
    found = found or Search(digests, since)
    with locked(folder / "lock"):  # so that no batch is half written, and no segment goes
        paths = segments.listed(folder)
        first = max(sum(int(path.name) < since for path in paths) - 1, 0)
        files = [(path.open("rb"), path.stat().st_size) for path in paths[first:]]
    for file, size in files:
        with file:
            found.read(file.read(size))
    lost = max(lost, found.lost)
    gaps = (
        not files and "it has no access log",
        found.damaged and f"its access log is damaged in {found.damaged:,} places",
        lost and f"it could not record {lost:,} downloads",
        found.overflowed and f"only its first {MAX_FETCHES:,} answers are shown: ask for less",
    )
    return Fetchers(
        int(paths[0].name) if paths else 0,
        list(found.fetches.values()),
        [gap for gap in gaps if gap],
    )


if __name__ == "__main__":
    question = msgspec.msgpack.decode(sys.stdin.buffer.read())
    sys.stdout.buffer.write(msgspec.msgpack.encode(search(Path(sys.argv[1]), *question)))
