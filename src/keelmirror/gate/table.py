"""The gate's table of verdicts, in memory that it shares with the programs below it.

An entry says that one folder, with just this identity, stands in the way of no file in it or below
it. A file may be read without a question if every folder on its real path has an entry, and it is
no archive. A folder with none of the names in `marks` needs no judge for its entry. Every other
entry ends when a stop arrives, when a command begins, and at the deadline of its beat.
"""

from __future__ import annotations

import _thread
import time

from keelmirror.gate import plain_loop as plain

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence

    built = plain
else:
    try:
        from keelmirror.gate import _loop as built
    except ImportError:
        built = plain

_PATTERNS, _PATTERN = 24, 32  # as in _table.h


class Table:
    def __init__(self) -> None:
        self.fd = -1  # if it cannot be shared
        self.has_one_judge = True
        self._until, self._changing = (plain.NEVER, plain.NEVER), _thread.allocate_lock()
        self._lists, self._listeners, self._new_since = True, set[object](), plain.NEVER

    def prepare(self, magics: Sequence[tuple[int, bytes]], *patterns: Sequence[str]) -> None:
        """Before any call is answered. See `interface.Judge`."""
        assert all(len(it) <= 24 and at + len(it) <= plain.HEAD for at, it in magics)
        assert all(len(it) < _PATTERN for each in patterns for it in each)
        packed = b"".join(plain.MAGIC.pack(at, len(it), it) for at, it in magics)
        rules = [packed.ljust(plain.MAGICS * plain.MAGIC.size, b"\0")]
        for each in patterns:
            packed = b"".join(it.encode()[::-1].ljust(_PATTERN, b"\0") for it in each)
            rules.append(packed.ljust(_PATTERNS * _PATTERN, b"\0"))
        self.fd = built.prepare(b"".join(rules))
        self.tell_all(None, False)

    def vouch(self, epoch: int, stamps: bytes) -> None:
        """For folders that were clean with those stamps, as of `built.epoch()` before they were
        judged. Where a nested command is of another cluster, its judge has yet to agree.
        """
        if self.has_one_judge:
            built.vouch(epoch, stamps)

    def end_within(self, seconds: float, since: tuple[int, int]) -> None:
        """After that the loop has the judges forget. `since` is a result of `clocks`."""
        with self._changing:
            boot, real = (it + int(seconds * 1e9) for it in since)
            self._until = min(boot, self._until[0]), min(real, self._until[1])
            built.end_at(*self._until)

    def renew(self) -> None:
        with self._changing:
            self._until = plain.NEVER, plain.NEVER
            built.end_at(*self._until)

    def ask_about_files_since(self, since: int) -> None:
        """The judges hear of such a file as of an archive, if a shell opens it. So they do of any
        program's while they hear of every mkdir.
        """
        with self._changing:
            self._new_since = min(since, self._new_since)
            built.switch_to(self._lists, bool(self._listeners), self._new_since)

    def stop_listing(self) -> None:
        """A folder may hold packages though no name shows it, so the judges must see each."""
        self._lists = False
        self.tell_all(None, False)

    def tell_all(self, listener: object, wants_all: bool) -> None:
        """While anyone wants that, the judges hear of every mkdir and rename."""
        with self._changing:
            (self._listeners.add if wants_all else self._listeners.discard)(listener)
            built.switch_to(self._lists, bool(self._listeners), self._new_since)


def clocks() -> tuple[int, int]:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME), time.time_ns()


table = Table()  # a process is one gate at most
