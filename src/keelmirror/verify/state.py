"""What a client trusts at one moment: a root, its newest beat, and a bound on the time."""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from typing import Protocol

from keelmirror.errors import BadAnswer
from keelmirror.verify import beats, stamps
from keelmirror.verify.beats import Beat, Statement
from keelmirror.verify.leaves import Packed
from keelmirror.verify.roots import Root
from keelmirror.verify.stamps import NoncePath, Stamp

DRIFT = 0.0002  # how much slower than true time a machine's timer may run
RENEW_MS = 3_600_000

Roots = Iterable[tuple[int, bytes]]


class Timer(Protocol):
    def boot(self) -> str: ...

    def since_boot(self) -> int: ...


class Bound(Packed, frozen=True):
    """When this boot was `sent` milliseconds old, the true time was no later than `time`."""

    boot: str
    sent: int
    time: int

    def at(self, since_boot: int) -> int:
        return self.time + int((since_boot - self.sent) * (1 + DRIFT)) + 1


class Saved(Packed, frozen=True):
    root: bytes
    head: Statement | None
    bound: Bound | None
    signers: tuple[bytes, ...] = ()  # of the head; format 1 did not keep them
    ancestors: tuple[bytes, ...] = ()  # of the root, oldest first; since format 3


class TrustedState:
    """Only verified input advances it. `wall` gives a vouched-for bound on the time, if any."""

    _bound: Bound | None
    _renewed: int  # since boot: when the newest answered nonce was sent
    asked_time: int  # since boot: when the newest nonce that replicas answered was sent
    current_index: int  # every write saved by then is at or below this

    def __init__(
        self, root: Root, max_age: float, timer: Timer, wall: Callable[[], int | None]
    ) -> None:
        self.root = self._configured = root
        self._max_age, self._timer, self._wall = max_age, timer, wall
        self.head: Statement | None = None
        self.on_disk: Statement | None = None  # the owner sets it, once a head is durable
        self.forgot = False  # the stored state was unusable, and the versions seen are lost
        self._signers: tuple[bytes, ...] = ()
        self._forget_time()

    # P1: never older than what it has seen.

    def take_beat(self, beat: Beat, roots: Roots) -> Statement:
        """Verify a beat and return what it says. It becomes the head only if it is newer."""
        self._take_root(self.root.follow(roots))
        if beat.says != self.head:
            self._take_head(beat.says, beats.verified_signers(beat, self.root, whole=False))
        return beat.says

    def _take_root(self, root: Root) -> None:
        """Retired keys may have been stolen, and their numbers inflated (TUF 5.3.11). A true
        beat under the new root follows all under the old, so forgetting these rolls nothing back.
        """
        if root.version <= self.root.version:
            return
        retires, self.root = not root.accepts_time_of(self.root), root
        if retires:
            self._forget_time()
        if not root.is_majority(self._signers):
            self.head = None

    def _take_head(self, says: Statement, signers: Iterable[bytes]) -> None:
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
        self.head, self._signers = says, tuple(sorted(signers))
        # A true upper bound on the time is never before a beat's date.
        if self._bound and self._bound.at(self._timer.since_boot()) < self._earliest():
            self._bound, self.asked_time, self._renewed = None, -RENEW_MS, -RENEW_MS
        if (wall := self._wall()) is not None:
            self._wall_is_behind = wall < self._earliest()

    def saved(self) -> Saved:
        return Saved(self.root.raw, self.head, self._bound, self._signers, self.root.ancestors)

    def take_saved(self, saved: Saved) -> None:
        """Take in what a process has verified before, which may have had another configuration.

        So its root counts only by a chain from this one's, and the rest by the keys behind it.
        """
        root = self.root if saved.root == self.root.raw else Root(saved.root)
        chain = (*saved.ancestors, saved.root)
        with suppress(BadAnswer):
            self._take_root(self.root.follow(enumerate(chain, root.version - len(chain) + 1)))
        related = saved.root in (*self.root.ancestors, self.root.raw)
        same_keys = self.root.key_ids.keys() >= root.key_ids.keys()
        signers = saved.signers
        if saved.head and not signers and (related or same_keys):
            first = self._configured
            signers = tuple((first if first.version == saved.head.keys else root).key_ids)
        if saved.head and saved.head.keys <= self.root.version and self.root.is_majority(signers):
            self._take_head(saved.head, signers)
        elif not related and self.head is None:
            self.forgot = True  # it may have taken the place of a later beat of this cluster
        if saved.bound and self.root.accepts_time_of(root):
            self._tighten(saved.bound)

    # P3: fresh by a bound on the true time, or else useless.

    def take_time(
        self,
        nonce: bytes,
        sent: int,
        path: NoncePath,
        stamped: Sequence[Stamp],
        roots: Roots,
        *,
        nearby: bool = False,
    ) -> None:
        """Verify the answer to a nonce that was made when this boot was `sent` ms old."""
        self._take_root(self.root.follow(roots))
        reading = stamps.read(nonce, path, stamped, self.root, nearby=nearby)
        self._tighten(Bound(self._timer.boot(), sent, reading.time))
        self._renewed = max(self._renewed, sent)
        # Each answer suffices, so an index that is too high lasts only until the next.
        if reading.index is not None and sent >= self.asked_time:
            self.asked_time, self.current_index = sent, reading.index

    def _forget_time(self) -> None:
        self._bound, self._wall_is_behind = None, False
        self.asked_time, self._renewed, self.current_index = -RENEW_MS, -RENEW_MS, 0

    def _earliest(self) -> int:
        return self.head.dated - beats.allowance_ms(self._max_age) if self.head else 0

    def _tighten(self, bound: Bound) -> None:
        now = self._timer.since_boot()
        if bound.boot != self._timer.boot() or bound.sent > now or bound.at(now) < self._earliest():
            return
        if self._bound is None or bound.at(now) < self._bound.at(now):
            self._bound = bound

    def now(self) -> int | None:
        """No earlier than the true time, or None if this machine cannot tell."""
        wall = None if self._wall_is_behind else self._wall()
        asked = self._bound.at(self._timer.since_boot()) if self._bound else None
        return min((bound for bound in (wall, asked) if bound is not None), default=None)

    def wants_index(self) -> bool:
        return self.forgot and not self.current_index

    def wants_time(self) -> bool:
        """Whether a nonce should be sent even though nothing has been refused."""
        if self.wants_index():
            return True
        if not self._wall_is_behind and self._wall() is not None:
            return False
        return not self._bound or (
            self._timer.since_boot() - max(self._bound.sent, self._renewed) > RENEW_MS
        )

    def is_recent(self, dated: int) -> bool:
        """Whether a beat of this date is at most two periods old."""
        now = self.now()
        return now is not None and now - dated <= 2000 * beats.period(self._max_age)

    def is_current(self, since: int) -> bool:
        """Whether the head has every write that was saved when this boot was `since` ms old."""
        head = self.head
        return self.asked_time >= since and head is not None and head.index >= self.current_index

    def may_have_gone_back(self, says: Statement) -> bool:
        return self.forgot and not 0 < self.current_index <= says.index

    def fresh_for(self, says: Statement | None) -> float:
        """The seconds for which a beat stays fresh, if nothing else changes."""
        if says is None or self.staleness(says) or (now := self.now()) is None:
            return 0
        end = says.dated + min(says.lifetime, beats.lifetime_ms(self._max_age))
        return (min(end, self.root.expires_ms) - now) / 1000

    def staleness(self, says: Statement | None) -> str | None:
        """Why nothing may be released on the strength of a beat, or None if it is fresh."""
        now = self.now()
        if says is None:
            return "no mirror has sent a beat"
        if now is None:
            return "this machine's clock is not known to be right, and no mirror could ask the time"
        if self.may_have_gone_back(says):
            return "this client's state was lost, and no mirror could show that it is up to date"
        if says.keys != self.root.version:  # a later beat may have been forgotten with its keys
            return f"no mirror has sent a beat under root {self.root.version}"
        if now >= self.root.expires_ms:
            return f"root {self.root.version} has expired"
        limit = min(says.lifetime, beats.lifetime_ms(self._max_age))
        if now - says.dated >= limit:
            age = (now - says.dated) / 1000
            return f"the newest beat is {age:.1f} s old, and may be used for {limit / 1000:.1f} s"
        return None
