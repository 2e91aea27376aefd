"""What a client trusts: a root, its newest beat and a bound on the time, kept on disk."""

import asyncio
import errno
import os
from pathlib import Path

import msgspec

from keelmirror.config import ClientConfig
from keelmirror.disk import locked, replace_file, seal, sync_folder, unseal
from keelmirror.errors import BadAnswer, Damaged, KeelError
from keelmirror.trust.clock import Clock
from keelmirror.verify import beats, stamps
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Packed
from keelmirror.verify.roots import Root
from keelmirror.wire.messages import Head, Time

FORMAT = 1
DRIFT = 0.0002  # how much slower than true time a machine's timer may run
RENEW_MS = 3_600_000


class Bound(Packed, frozen=True):
    """When this boot was `sent` milliseconds old, the true time was no later than `time`."""

    boot: str
    sent: int
    time: int

    def at(self, since_boot: int) -> int:
        return self.time + int((since_boot - self.sent) * (1 + DRIFT)) + 1


class _Saved(Packed, frozen=True):
    root: bytes
    head: Statement | None
    bound: Bound | None


class Trusted:
    """Only verified input advances it, and processes that share its folder share its advances."""

    def __init__(self, config: ClientConfig, home: Path, clock: Clock) -> None:
        self._config, self._clock = config, clock
        self.root = Root(config.root.encode())
        self.folder = home / self.root.cluster
        self.head: Statement | None = None
        self.asked_time = -RENEW_MS  # since boot: when the newest answered nonce was sent
        self.current_index = 0  # every write saved by then is at or below this
        self._bound: Bound | None = None
        self._wall_is_behind = False
        self._forgot = False  # the stored state was damaged, and with it the versions seen
        self._path = self.folder / "trusted"
        self._file_seen: tuple[int, int] | None = None
        self._durable: _Saved | None = None
        self._saving = asyncio.Lock()
        self.reload()

    def advance(self, head: Head) -> Statement:
        """Verify a beat and return what it says. It becomes the head only if it is newer."""
        says = head.beat.says
        self.root = self.root.follow(head.roots)
        if says != self.head:
            beats.verify(head.beat, self.root, whole=False)
            self._adopt(says)
        return says

    def _adopt(self, says: Statement) -> None:
        if self.head:
            old, new = sorted((self.head, says), key=lambda each: each.index)
            if new.version < old.version or (
                new.version == old.version and new.record != old.record
            ):
                raise BadAnswer(
                    f"the signed beats {old.index} and {new.index} contradict each other"
                )
            if says.index <= self.head.index:
                return
        self.head = says
        # A true upper bound on the time is never before a beat's date.
        earliest = says.dated - beats.allowance_ms(self._config.max_age)
        if self._bound and self._bound.at(self._clock.since_boot()) < earliest:
            self._bound, self.asked_time = None, -RENEW_MS
        if (wall := self._wall_bound()) is not None:
            self._wall_is_behind = wall < earliest

    def take_time(self, nonce: bytes, sent: int, answer: Time) -> None:
        """Verify the answer to a nonce that was made when this boot was `sent` ms old."""
        self.root = self.root.follow(answer.roots)
        reading = stamps.read(nonce, answer.path, answer.stamps, self.root)
        self._tighten(Bound(self._clock.boot(), sent, reading.time))
        self.asked_time = max(self.asked_time, sent)
        self.current_index = max(self.current_index, reading.index)

    def _tighten(self, bound: Bound) -> None:
        now = self._clock.since_boot()
        if bound.boot != self._clock.boot() or bound.sent > now:
            return
        if self.head and bound.at(now) < self.head.dated - beats.allowance_ms(self._config.max_age):
            return
        if self._bound is None or bound.at(now) < self._bound.at(now):
            self._bound = bound

    def _wall_bound(self) -> int | None:
        return self._clock.wall() if self._config.trust_clock else self._clock.kernel_bound()

    def now(self) -> int | None:
        """No earlier than the true time, or None if this machine cannot tell."""
        wall = None if self._wall_is_behind else self._wall_bound()
        asked = self._bound.at(self._clock.since_boot()) if self._bound else None
        return min((bound for bound in (wall, asked) if bound is not None), default=None)

    def wants_time(self) -> bool:
        """Whether a nonce should be sent even though nothing has been refused."""
        if self._forgot and not self.current_index:
            return True
        if not self._wall_is_behind and self._wall_bound() is not None:
            return False
        return not self._bound or (
            self._clock.since_boot() - max(self._bound.sent, self.asked_time) > RENEW_MS
        )

    def staleness(self, says: Statement | None) -> str | None:
        """Why nothing may be released on the strength of a beat, or None if it is fresh."""
        now = self.now()
        if says is None:
            return "no mirror has sent a beat"
        if now is None:
            return "this machine's clock is not known to be right, and no mirror could ask the time"
        if self._forgot and not 0 < self.current_index <= says.index:
            return "this client's state was damaged, and no mirror could show that it is up to date"
        if now >= self.root.expires_ms:
            return f"root {self.root.version} has expired"
        limit = min(says.lifetime, beats.lifetime_ms(self._config.max_age))
        if now - says.dated >= limit:
            age = (now - says.dated) / 1000
            return f"the newest beat is {age:.1f} s old, and may be used for {limit / 1000:.1f} s"
        return None

    # On disk.

    def _read(self) -> _Saved | None:
        try:
            content = unseal(FORMAT, self._path.read_bytes(), self._path)
        except (FileNotFoundError, NotADirectoryError):
            return None
        return msgspec.msgpack.decode(content, type=_Saved)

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
            saved, self._durable, self._forgot = None, None, self.head is None
        if saved:
            if saved.root != self.root.raw:
                self.root = max(self.root, Root(saved.root), key=lambda root: root.version)
            if saved.head:
                self._adopt(saved.head)
            if saved.bound:
                self._tighten(saved.bound)

    async def sync(self) -> None:
        """Make the state as it is now durable."""
        state = _Saved(self.root.raw, self.head, self._bound)
        if self.head is None or (self._forgot and not 0 < self.current_index <= self.head.index):
            return
        async with self._saving:
            if (durable := self._durable) and (durable == state or _index(durable) > _index(state)):
                return
            try:
                await asyncio.to_thread(self._write, state)
            except OSError as error:
                raise KeelError(f"cannot save {self._path}: {error.strerror}") from None
            self._durable = state

    def _write(self, state: _Saved) -> None:
        new = not self.folder.exists()
        self.folder.parent.mkdir(0o700, parents=True, exist_ok=True)
        self.folder.mkdir(0o700, exist_ok=True)
        with locked(self.folder / "lock"):
            try:
                other = self._read()
            except Damaged:
                other = None
            if other:
                roots = state.root, other.root
                root = (
                    roots[0] if roots[0] == roots[1] else max(roots, key=lambda r: Root(r).version)
                )
                state = _Saved(root, max(state, other, key=_index).head, state.bound or other.bound)
            if state == other:
                sync_folder(self.folder)  # its writer may have died before this step
            else:
                self._store(seal(FORMAT, msgspec.msgpack.encode(state)))
        if new:
            sync_folder(self.folder.parent)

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


def _index(saved: _Saved) -> int:
    return saved.head.index if saved.head else 0
