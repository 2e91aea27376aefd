"""Where the verified bytes of one call go: into the cache, or to a receiver as they arrive."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Protocol

from keelmirror.blobs.packs import HEADER
from keelmirror.blobs.store import DiskTrouble
from keelmirror.client.transfer.cache import Bytes, Cache, Progress
from keelmirror.errors import KeelError
from keelmirror.verify import digests
from keelmirror.verify.leaves import Blob, Entry
from keelmirror.wire.frames import INLINE_LIMIT

IN_MEMORY_BYTES = 128 << 20
FLUSH_BYTES = 8 << 20

Wanted = Entry | Blob


class Downloads(ABC):
    connections = 1  # over which to spread few files, since each has to open its window
    caches = True  # whether large files must go through the cache

    def __init__(self, progress: Progress | None = None, all_or_nothing: bool = False) -> None:
        self.report: Progress = progress or (lambda files, size: None)
        self.all_or_nothing = all_or_nothing
        self.doomed = False  # by a refusal, so that no more bytes are worth waiting for
        self.ahead: list[asyncio.Task[None]] = []  # that bring large files

    def expects(self, prefix: bytes) -> bool:
        """Whether it is likely to lack the files that are about to be proved."""
        return True

    @abstractmethod
    def lacks(self, wanted: Wanted) -> bool: ...

    @abstractmethod
    async def find(self, wanted: Sequence[Wanted]) -> None:
        """Take those that need no download. The fetcher looks for large files in the cache."""

    def has_at_hand(self, wanted: Sequence[Wanted]) -> bool:
        """Whether it lacks none of these, once it has taken what needs no wait."""
        return False

    @abstractmethod
    def add(self, wanted: Wanted, content: Bytes | Path) -> None:
        """Take what has just been checked against its digest."""

    @abstractmethod
    def flush(self) -> None:
        """No more is at hand for now."""


class _Mapped(NamedTuple):
    """A small blob in the cache, which outlasts its eviction too."""

    frame: memoryview


class CachedDownloads(Downloads):
    """In memory up to a limit, and otherwise held on disk, so that an install may be larger than
    the cache's budget. Without `keep`, it only fills the cache.
    """

    def __init__(
        self,
        cache: Cache,
        progress: Progress | None = None,
        *,
        keep: bool = True,
        large: bool = True,
        all_or_nothing: bool = False,
    ) -> None:
        super().__init__(progress, all_or_nothing)
        self._cache, self._keep, self._large = cache, keep, large
        self._room = IN_MEMORY_BYTES if keep else 0
        self._held: dict[bytes, Bytes | Path | _Mapped | None] = {}
        self._unsaved: list[tuple[bytes, Bytes]] = []
        self._unsaved_bytes = 0

    def lacks(self, wanted: Wanted) -> bool:
        return wanted.digest not in self._held and (self._large or wanted.size <= INLINE_LIMIT)

    def add(self, wanted: Wanted, content: Bytes | Path) -> None:
        if isinstance(content, Path):
            self._held[wanted.digest] = content if self._keep else None
            return
        self._held[wanted.digest] = content
        if not self._keep:
            self._cache.ahead.put(wanted.digest, content)
        self._unsaved.append((wanted.digest, content))
        self._unsaved_bytes += len(content)
        if self._unsaved_bytes > FLUSH_BYTES:
            self.flush()

    def flush(self) -> None:
        unsaved, size = self._unsaved, self._unsaved_bytes
        self._unsaved, self._unsaved_bytes = [], 0
        with suppress(DiskTrouble):  # a full disk costs only the caching
            self._cache.put(unsaved)
            self._room -= size
            if self._room < 0:
                self._leave_on_disk([digest for digest, _ in unsaved])

    def _leave_on_disk(self, these: Sequence[bytes]) -> None:
        if not self._keep:
            self._held.update(dict.fromkeys(these))
            return
        for digest, frame in zip(these, self._cache.store.frames(these), strict=True):
            if frame is not None:
                self._held[digest] = _Mapped(frame)

    def has_at_hand(self, wanted: Sequence[Wanted]) -> bool:
        self._find_small([*filter(self.lacks, wanted)])
        return not any(map(self.lacks, wanted))

    async def find(self, wanted: Sequence[Wanted]) -> None:
        self._find_small(wanted)

    def _find_small(self, wanted: Sequence[Wanted]) -> None:
        if not (small := [it.digest for it in wanted if it.size <= INLINE_LIMIT]):
            return
        if not self._keep:
            with suppress(DiskTrouble):
                self._held.update(dict.fromkeys({*small} - {*self._cache.store.missing(small)}))
            return
        for start in range(0, len(small), 128):
            for digest, content in (found := self._cache.read(small[start : start + 128])).items():
                self._room -= len(content)
                self._held[digest] = content
                self.report(1, len(content))
            if self._room < 0:
                with suppress(DiskTrouble):
                    self._leave_on_disk(list(found))

    def get(self, digest: bytes) -> Bytes | Path:
        content = self._held[digest]
        if isinstance(content, _Mapped):
            copy = bytes(content.frame[HEADER:])
            content = copy if digests.matches(copy, digest) else None
        if content is None:
            raise KeelError(f"sha256:{digest.hex()} was erased from the cache meanwhile: try again")
        return content


class Arrival(NamedTuple):
    entry: Entry
    content: Bytes | Path  # that matches its digest


class Sink(Protocol):
    """Gets files before their verdict, so it must keep them out of use until that has come."""

    def progress(self, files: int, size: int, /) -> None: ...

    async def select(self, entries: Sequence[Entry]) -> Iterable[Entry]:
        """Those of some allowed files whose bytes it needs. It is asked once about each."""

    def take(self, arrivals: Sequence[Arrival]) -> None: ...


class Receiver(Sink, Protocol):
    def expects(self, position: int) -> bool:
        """Whether it is likely to need a target's bytes, which may then come unselected."""

    async def prepare(self, files: Sequence[Sequence[Entry]]) -> None:
        """It has each target's files. What takes long must end here, since the verdict is next."""

    def erase(self, digests: Sequence[bytes]) -> None:
        """These are revoked, and the call is about to be refused."""


class StreamedDownloads(Downloads):
    """Holds nothing, and keeps no second copy in the cache where it can avoid that."""

    connections, caches = 16, False

    def __init__(self, receiver: Sink) -> None:
        super().__init__(receiver.progress, all_or_nothing=True)
        self._receiver = receiver
        self.expected: set[bytes] = set()  # prefixes
        self._lacking: dict[object, bool] = {}  # of the files that the receiver has heard of
        self._selecting = asyncio.Lock()
        self._arrived: list[Arrival] = []

    def expects(self, prefix: bytes) -> bool:
        return prefix in self.expected

    def lacks(self, wanted: Wanted) -> bool:
        return self._lacking.get(_identity(wanted), True)

    async def find(self, wanted: Sequence[Wanted]) -> None:
        async with self._selecting:
            new = [it for it in wanted if type(it) is Entry and _identity(it) not in self._lacking]
            needed = set(await self._receiver.select(new)) if new else set()
            for entry in new:
                self._lacking.setdefault(_identity(entry), entry in needed)

    def add(self, wanted: Wanted, content: Bytes | Path) -> None:
        assert type(wanted) is Entry
        if self._lacking.get(identity := _identity(wanted), True):
            self._lacking[identity] = False
            self._arrived.append(Arrival(wanted, content))

    def flush(self) -> None:
        arrived, self._arrived = self._arrived, []
        if arrived:
            self._receiver.take(arrived)


def _identity(wanted: Wanted) -> object:
    """Two files may have the same bytes, and an entry's other fields may change meanwhile."""
    return (wanted.project, wanted.filename, wanted.digest) if type(wanted) is Entry else wanted
