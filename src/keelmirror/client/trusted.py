"""Keeping a client's trusted state and its facts on disk, shared by the processes of one home."""

import asyncio
import errno
import os
import time
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec

from keelmirror.config import ClientConfig
from keelmirror.disk import format_of, locked, make_folders, replace_file, seal, sync_folder, unseal
from keelmirror.errors import BadAnswer, Damaged, KeelError
from keelmirror.trust.clock import Clock
from keelmirror.verify.facts import Facts, SavedFacts
from keelmirror.verify.roots import Root
from keelmirror.verify.state import Saved, TrustedState

FORMAT = 4
FACTS_FORMAT = 3
USUAL_SAVE_SECONDS = 0.5  # for which a running process may have the lock


class Trusted(TrustedState):
    def __init__(self, config: ClientConfig, home: Path, clock: Clock, timeout: float = 30) -> None:
        self._timeout = timeout
        self._blocked: float | None = None  # since when (monotonic) the lock has been refused
        try:
            root = Root(config.root.encode())
        except BadAnswer as error:
            raise KeelError(f"the configured root cannot be trusted: {error}") from None
        self._arguments = root, config.max_age, clock, config.trust_clock
        super().__init__(*self._arguments)
        self.folder = home / root.cluster
        self._path = self.folder / "trusted"
        self._file_seen: tuple[int, int] | None = None
        self._durable: Saved | None = None
        self._saving = asyncio.Lock()
        self.stored_format = FORMAT
        self.reload()

    def _read(self) -> Saved | None:
        try:
            content = unseal(FORMAT, sealed := self._path.read_bytes(), self._path)
        except (FileNotFoundError, NotADirectoryError):
            return None
        self.stored_format = format_of(sealed)
        return msgspec.msgpack.decode(content, type=Saved)

    def reload(self) -> None:
        """Take in what other processes have saved."""
        try:
            status = os.stat(self._path)
            if (status.st_ino, status.st_ctime_ns) == self._file_seen:
                return
            self._file_seen = status.st_ino, status.st_ctime_ns
            saved = self._read()
        except (FileNotFoundError, NotADirectoryError):
            saved = self._durable = None
        except Damaged:
            saved, self._durable, self.forgot = None, None, self.head is None
        if saved:
            self.take_saved(saved)

    async def sync(self) -> None:
        """Make the state as it is now durable."""
        state = self.saved()
        if state.head is None and (self.forgot or self.root is self._configured):
            return
        if state.head and self.may_have_gone_back(state.head):
            return
        if self.root.version < self._awaited_root:  # only the stored root vouches for the head
            return
        async with self._saving:
            durable, passed = self._durable, state.head is not self.head
            if durable and (durable == state or (passed and _rank(durable) > _rank(state))):
                return
            # One timeout for all the saves that the same stopped process holds up.
            began = self._blocked or time.monotonic()
            try:
                await asyncio.to_thread(self._write, state, began + self._timeout)
            except BlockingIOError:
                self._blocked = began
                raise KeelError(
                    f"cannot save {self._path}: another keel process holds its lock."
                    " Resume or end any that is suspended"
                ) from None
            except OSError as error:
                raise KeelError(f"cannot save {self._path}: {error.strerror}") from None
            self._durable, self.on_disk, self._blocked = state, state.head, None

    def _write(self, state: Saved, deadline: float) -> None:
        if not self.folder.exists():
            make_folders(self.folder.parent)
            make_folders(self.folder)
        with locked(
            self.folder / "lock", deadline=max(deadline, time.monotonic() + USUAL_SAVE_SECONDS)
        ):
            try:
                other = self._read()
            except Damaged:
                other = None
            if other:
                both = TrustedState(*self._arguments)
                both.take_saved(state)
                both.take_saved(other)
                state = both.saved()
            if state == other:
                sync_folder(self.folder)  # its writer may have died before this step
            else:
                self._store(seal(FORMAT, msgspec.msgpack.encode(state)))

    def _store(self, data: bytes) -> None:
        try:
            replace_file(self._path, data)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not self._path.exists():
                raise
            # In place takes no new block. If torn, it reads as damaged, which forgets no version.
            with self._path.open("r+b") as file:
                file.write(data)
                file.truncate()
                os.fsync(file.fileno())


def _rank(saved: Saved) -> tuple[int, int]:
    return (saved.head.keys, saved.head.index) if saved.head else (0, 0)


class StoredFacts(Facts):
    """A cache: losing it costs only new proofs. It counts only under the root that it names."""

    def __init__(self, trusted: Trusted) -> None:
        self._trusted, self._path, saved = trusted, trusted.folder / "facts", SavedFacts()
        with suppress(OSError, KeelError):
            content = unseal(FACTS_FORMAT, sealed := self._path.read_bytes(), self._path)
            if format_of(sealed) == FACTS_FORMAT:
                ours, content = content.startswith(self._root()), content[len(self._root()) :]
            else:  # which names none, and goes with the state beside it
                ours = trusted.stored_format < FACTS_FORMAT and trusted.head is not None
            if ours:
                saved = msgspec.msgpack.decode(content, type=SavedFacts)
        super().__init__(saved)
        self.unsaved |= trusted.stored_format < FACTS_FORMAT

    def _root(self) -> bytes:
        return sha256(self._trusted.root.raw).digest()

    def save(self) -> None:
        if self.unsaved:
            with suppress(OSError):
                data = seal(FACTS_FORMAT, self._root() + msgspec.msgpack.encode(self.saved()))
                replace_file(self._path, data, sync=False)
                self.unsaved = False
