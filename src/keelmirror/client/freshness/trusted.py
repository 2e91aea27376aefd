"""Keeping a client's trusted state and its facts on disk, shared by the processes of one home."""

import asyncio
import errno
import os
import time
from contextlib import ExitStack, suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

import msgspec

from keelmirror.config import ClientConfig
from keelmirror.disk import format_of, locked, make_folders, replace_file, seal, sync_folder, unseal
from keelmirror.errors import BadAnswer, Damaged, KeelError
from keelmirror.trust.clock import Clock
from keelmirror.verify.beats import Statement
from keelmirror.verify.facts import Facts, ProvedLeaves, SavedFacts
from keelmirror.verify.roots import Root
from keelmirror.verify.state import Saved, TrustedState

FORMAT = 4
FACTS_FORMAT = 3
USUAL_SAVE_SECONDS = 0.5  # for which a running process may have the lock


class _Stored(NamedTuple):
    states: dict[Path, Saved]
    damaged: list[Path]


class Trusted(TrustedState):
    def __init__(self, config: ClientConfig, home: Path, clock: Clock) -> None:
        self._was_blocked = False  # at the last save, by another process's lock
        try:
            root = Root(config.root.encode())
        except BadAnswer as error:
            raise KeelError(f"the configured root cannot be trusted: {error}") from None
        self._arguments = root, config.max_age, clock, config.trust_clock
        super().__init__(*self._arguments)
        self.folder = home / root.cluster
        self._path = self.folder / "trusted"
        # Who cannot get the lock adds a file here, and whoever saves next takes it in.
        self._spill = self.folder / "trusted.d"
        self._files_seen: object = None
        self._durable: Saved | None = None
        self._saving = asyncio.Lock()
        self.stored_format = FORMAT
        self.reload()

    def _read(self) -> _Stored:
        """A spilled file is deleted only once another file has its state, which is then read."""
        while True:
            stored = _Stored({}, [])
            for path in (*self._spilled(), self._path):
                try:
                    content = unseal(FORMAT, sealed := path.read_bytes(), path)
                    self.stored_format = format_of(sealed)
                    stored.states[path] = msgspec.msgpack.decode(content, type=Saved)
                except Damaged:
                    stored.damaged.append(path)
                except (FileNotFoundError, NotADirectoryError):
                    if path != self._path and not path.is_symlink():
                        break
            else:
                return stored

    def _spilled(self) -> list[Path]:
        if not os.access(self._spill, os.F_OK):  # as a rule, and an agent asks for each request
            return []
        with suppress(FileNotFoundError, NotADirectoryError):
            return [self._spill / it for it in os.listdir(self._spill) if "." not in it]
        return []

    def reload(self) -> None:
        """Take in what other processes have saved."""
        files: list[object] = [*self._spilled()]
        with suppress(FileNotFoundError, NotADirectoryError):
            status = os.stat(self._path)
            files += status.st_ino, status.st_ctime_ns
        if files and files == self._files_seen:
            return
        self._files_seen, (states, damaged) = files, self._read()
        if damaged or not states:
            self._durable = None
        if damaged:
            self.forgot = self.head is None
        for saved in reversed(states.values()):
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
            try:
                await asyncio.to_thread(self._write, state)
            except OSError as error:
                raise KeelError(f"cannot save {self._path}: {error.strerror}") from None
            self._durable, self.on_disk = state, state.head

    def _write(self, state: Saved) -> None:
        if not self.folder.exists():
            make_folders(self.folder.parent)
            make_folders(self.folder)
        with ExitStack() as stack:
            deadline = time.monotonic() + USUAL_SAVE_SECONDS * (not self._was_blocked)
            try:
                stack.enter_context(locked(self.folder / "lock", deadline=deadline))
                is_blocked = False
            except BlockingIOError:  # its holder may be suspended
                is_blocked = True
            self._was_blocked = is_blocked
            states, damaged = self._read()
            if states:
                joined = TrustedState(*self._arguments)
                for each in (state, *reversed(states.values())):
                    joined.take_saved(each)
                state = joined.saved()
            data = seal(FORMAT, msgspec.msgpack.encode(state))
            if is_blocked:
                make_folders(self._spill)
                replace_file(self._spill / os.urandom(8).hex(), data)
            elif state == states.get(self._path):
                sync_folder(self.folder)  # its writer may have died before this step
            else:
                self._store(data)
            for path in {*states, *damaged} - {self._path}:
                path.unlink(missing_ok=True)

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
        self._trusted, self._path = trusted, trusted.folder / "facts"
        self._file: object = None  # as this process last read or wrote it
        super().__init__(self._read())
        self.unsaved |= trusted.stored_format < FACTS_FORMAT

    def adopt(self, head: Statement | None) -> None:
        """Learn what another process of this home has saved since, as far as that still holds."""
        if head and self._file != self._file_now():
            saved = self._read()
            proved_at = saved.version, saved.record, saved.keys
            found = ((key, ProvedLeaves(it, *proved_at, True)) for key, it in saved.facts.items())
            self.learn(head, found)

    def _file_now(self) -> object:
        with suppress(OSError):
            return (status := self._path.stat()).st_ino, status.st_mtime_ns
        return None

    def _read(self) -> SavedFacts:
        trusted, self._file = self._trusted, self._file_now()
        with suppress(OSError, KeelError):
            content = unseal(FACTS_FORMAT, sealed := self._path.read_bytes(), self._path)
            if format_of(sealed) == FACTS_FORMAT:
                ours, content = content.startswith(self._root()), content[len(self._root()) :]
            else:  # which names none, and goes with the state beside it
                ours = trusted.stored_format < FACTS_FORMAT and trusted.head is not None
            if ours:
                return msgspec.msgpack.decode(content, type=SavedFacts)
        return SavedFacts()

    def _root(self) -> bytes:
        return sha256(self._trusted.root.raw).digest()

    def save(self) -> None:
        if self.unsaved:
            with suppress(OSError):
                data = seal(FACTS_FORMAT, self._root() + msgspec.msgpack.encode(self.saved()))
                replace_file(self._path, data, sync=False)
                self.unsaved, self._file = False, self._file_now()
