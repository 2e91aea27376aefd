"""The lock and the state file, by which the processes that share a store agree on its index.

The file names the current index, and carries the epoch.
"""

import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from keelmirror.blobs.index import Index
from keelmirror.blobs.packs import PackFiles
from keelmirror.disk import locked, make_folders, seal, sync_folder, unseal
from keelmirror.errors import Damaged

FORMAT = 1


class SharedState:
    """`fill` is given the empty index that replaces a damaged one.

    With `patience`, a wait for a lock ends after so many seconds in an OSError.
    """

    def __init__(
        self,
        folder: Path,
        packs: PackFiles,
        fill: Callable[[Index], None],
        *,
        durable: bool,
        patience: float | None = None,
    ) -> None:
        self.folder, self._packs, self._fill, self._durable = folder, packs, fill, durable
        self._path = f"{folder}/state"
        self.seen = b""  # the epoch that this process has caught up with
        self.index: Index | None = None
        self._holder: int | None = None  # the thread that has the lock
        self._patience, self._stuck = patience, set[str]()  # the locks that were last not to be had

    def close(self) -> None:
        if self.index:
            self.index.close()
        self._packs.forget_maps()

    def epoch(self) -> bytes:
        try:
            fd = os.open(self._path, os.O_RDONLY)
        except FileNotFoundError:
            return b""
        try:
            return os.read(fd, 64)
        finally:
            os.close(fd)

    @contextmanager
    def named_lock(self, name: str) -> Iterator[None]:
        """Its holder may be a suspended process, so a lock is not awaited in vain twice."""
        deadline = None if self._patience is None else time.monotonic() + self._patience
        with ExitStack() as stack:
            try:
                wait = name not in self._stuck
                stack.enter_context(locked(self.folder / name, wait=wait, deadline=deadline))
            except BlockingIOError as error:
                self._stuck.add(name)
                raise OSError(error.errno, "another process keeps it locked") from None
            self._stuck.discard(name)
            yield

    @contextmanager
    def lock(self) -> Iterator[None]:
        if self._holder == threading.get_ident():
            yield
            return
        with self.named_lock("lock"):
            self._holder = threading.get_ident()
            try:
                yield
            finally:
                self._holder = None

    def make_folder(self) -> None:
        if self._durable and not self.index:
            make_folders(self.folder)
        else:
            self.folder.mkdir(0o700, parents=True, exist_ok=True)

    @contextmanager
    def writing(self) -> Iterator[Index]:
        if not self.index:
            self.make_folder()
        with self.lock():
            yield self.current() or self.rebuild()

    def current(self) -> Index | None:
        """Catch up with other processes. None until something is first written."""
        state = self.epoch()
        if state and state == self.seen:
            return self.index
        if not state and not (self.folder / "lock").exists():
            self.index = None
            return None
        try:
            name = unseal(FORMAT, state, self._path)[:8].hex()
        except Damaged:
            if self._holder == threading.get_ident():
                return self.rebuild()
            with self.lock():  # perhaps only half written
                return self.current()
        if not self.index or self.index.path.stem != name:
            self.close()
            self.index = Index(self.folder / f"{name}.index", durable=self._durable)
            if self._durable:
                self._sync_leftovers()
        self.index.forget_recent()
        self._packs.forget_removed()
        self.seen = state
        return self.index

    def _sync_leftovers(self) -> None:
        """A killed writer's last commit or rename is visible now, but may not be on disk yet."""
        for path in (*self.folder.glob("*.index-wal"), *self.folder.glob("large/*"), self.folder):
            with suppress(FileNotFoundError):
                sync_folder(path)

    def announce(self, index: Index | None = None) -> None:
        """Start a new epoch, and switch to `index` if given. In place, to work on a full disk."""
        current = index or self.index
        assert current
        fd = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            state = seal(FORMAT, bytes.fromhex(current.path.stem) + os.urandom(8))
            os.write(fd, state)
            if index:
                os.ftruncate(fd, len(state))
            if index and self._durable:
                os.fsync(fd)
                sync_folder(self.folder)
                sync_folder(self.folder.parent)
        finally:
            os.close(fd)
        self._packs.forget_removed()
        current.forget_recent()

    def rebuild(self) -> Index:
        """Make a new index from what is on disk, under a new name: others may have the old open."""
        for path in self.folder.glob("*.index*"):
            path.unlink()
        index = Index(self.folder / f"{os.urandom(8).hex()}.index", durable=self._durable)
        index.create()
        self._fill(index)
        self.announce(index)
        self.close()
        self.index, self.seen = index, self.epoch()
        return index
