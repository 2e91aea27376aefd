"""What a client trusts at one moment: a root, its newest beat, and a bound on the time."""

from collections.abc import Iterable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from keelmirror.errors import BadAnswer
from keelmirror.verify import beats, stamps
from keelmirror.verify.beats import Beat, Statement
from keelmirror.verify.bounds import Bound, Clocks, Moment
from keelmirror.verify.forks import (
    Fork,
    Suspicion,
    contradict,
    is_misdated,
    leads,
    may_be_signed_again,
)
from keelmirror.verify.leaves import Leaf, Packed
from keelmirror.verify.records import Record
from keelmirror.verify.roots import Root
from keelmirror.verify.stamps import NoncePath, Stamp

RENEW_MS = 3_600_000
FORKED = (
    "the cluster has signed beats that contradict each other, so it has lost saved writes"
    " and needs `keel repair`"
)
UNSETTLED = (
    "the cluster may have lost saved writes: one of its beats suggests so, and no mirror has shown"
    " that the later ones follow this client's own. If that lasts, it needs `keel repair`"
)

Roots = Iterable[tuple[int, bytes]]


class Saved(Packed, frozen=True):
    root: bytes
    head: Statement | None
    bound: Bound | None
    signers: tuple[bytes, ...] = ()  # of the head; format 1 did not keep them
    ancestors: tuple[bytes, ...] = ()  # of the root, oldest first; since format 3
    fork: Fork | None = None  # since format 4
    wall_is_behind: bool = False
    suspicion: Suspicion | None = None


class TrustedState:
    """Only verified input advances it. With `trust_wall`, the wall clock does for a signed time."""

    _bound: Bound | None
    _told: Bound | None  # by the replicas' newest answer, also if the head is dated after it
    asked_time: int  # since boot: when the newest nonce that replicas answered was sent
    current_index: int  # every write saved by then is at or below this

    def __init__(self, root: Root, max_age: float, clocks: Clocks, trust_wall: bool) -> None:
        self.root = self._configured = root
        self._max_age, self._clocks, self._trust_wall = max_age, clocks, trust_wall
        self._allowance = beats.allowance_ms(max_age)
        self.head: Statement | None = None
        self.on_disk: Statement | None = None  # the owner sets it, once a head is durable
        self.forgot = False  # the stored state was unusable, and the versions seen are lost
        self.fork: Fork | None = None
        self._suspicion: Suspicion | None = None  # a closed one is kept to tell other processes
        self._suspected: int | None = None  # since boot: when this process saw that beat
        self._signers: tuple[bytes, ...] = ()
        self._last_time = 0  # the upper bound in the last answer to a nonce
        self._awaited_root = 0  # the version of a saved root that no chain has led to yet
        self._stepped: Bound | None = None  # the last one, if a jump of the wall clock voided it
        self._forget_time()

    # P1: never older than what it has seen.

    def take_beat(self, beat: Beat, roots: Roots, records: Sequence[Record] = ()) -> Statement:
        """Verify a beat and return what it says. It becomes the head only if it is newer."""
        self._take_root(self.root.follow(roots))
        if beat.says != self.head:
            signers = tuple(sorted(beats.verified_signers(beat, self.root, whole=False)))
            self._weigh(beat.says, signers, records)
            self._take_head(beat.says, signers)
            self._clear_if_misdated()
            if self.fork:
                raise BadAnswer(FORKED)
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
        if root.version >= self._awaited_root and not root.is_majority(self._signers):
            self.head = None
        if self.fork and not (self.head and root.is_majority(self.fork.signers)):
            self.fork = None
        if self._suspicion and not (self.head and root.is_majority(self._suspicion.fork.signers)):
            self._suspicion = None

    def open_suspicion(self) -> Suspicion | None:
        return self._suspicion if self._suspicion and self._suspicion.is_open else None

    def _weigh(
        self, says: Statement, signers: tuple[bytes, ...], records: Sequence[Record]
    ) -> None:
        """Unless the replicas have settled a suspicion at once, the records of a later beat do."""
        head, suspicion = self.head, self.open_suspicion()
        if head is None:
            return
        if may_be_signed_again(says, head):
            if not self.fork:
                fork = Fork.of(head, says, signers)
                self._suspicion = suspicion or Suspicion(fork, says.dated, head=head)
                if not self._is_just_suspected(self._clocks.since_boot()):
                    self._suspected = self._clocks.since_boot()
        elif suspicion and says.index > head.index and says.dated >= suspicion.dated:
            is_repaired = says.version >= suspicion.fork.repaired
            if (follows := is_repaired or leads(suspicion.head or head, says, records)) is None:
                # Any mirror can leave records out, so another may still clear it.
                self._suspicion = replace(suspicion, is_overtaken=True)
                raise BadAnswer(UNSETTLED)
            self._settle(suspicion, forked=not follows)

    def _clear_if_misdated(self) -> None:
        """A beat whose date is yet to come is from before a fast clock was put back."""
        suspicion, now = self.open_suspicion(), self.now()
        if suspicion and now is not None and now + self._allowance < suspicion.dated:
            self._settle(suspicion, forked=False)

    def take_misdated(self, beat: Beat, roots: Roots, leaves: Sequence[Leaf]) -> None:
        """Verify a beat, under which these settings were proved."""
        self._take_root(self.root.follow(roots))
        beats.verify(beat, self.root, whole=False)
        if (suspicion := self.open_suspicion()) and is_misdated(suspicion, leaves):
            self._settle(suspicion, forked=False)

    def _settle(self, suspicion: Suspicion, *, forked: bool) -> None:
        self._suspicion, self._suspected = replace(suspicion, is_open=False), None
        if forked:
            self._take_fork(suspicion.fork)

    def _is_just_suspected(self, now: int) -> bool:
        """Later, another history may have overtaken the head, and an index shows nothing."""
        since = None if self._is_overtaken() else self._suspected
        return since is not None and 0 <= now - since < beats.lifetime_ms(self._max_age)

    def _is_overtaken(self) -> bool:
        suspicion = self.open_suspicion()
        return bool(suspicion and suspicion.is_overtaken)

    def _take_head(self, says: Statement, signers: Iterable[bytes]) -> None:
        signers = tuple(sorted(signers))
        if self.fork and says.version < self.fork.repaired:
            return
        if self.head and contradict(self.head, says):
            self.fork = Fork.of(self.head, says, signers)
        elif not self.head or (says.index > self.head.index and says.keys >= self.head.keys):
            self.head, self._signers, self.fork = says, signers, None
            now = Moment.on(self._clocks)
            if self._bound and self._time_by(self._bound, now) is None:
                self._tighten(None)
                self.asked_time = -RENEW_MS
            self._wall_is_behind |= self._trust_wall and now.wall < self._earliest()

    def saved(self) -> Saved:
        root, doubts = self.root, (self.fork, self._wall_is_behind, self._suspicion)
        return Saved(root.raw, self.head, self._bound, self._signers, root.ancestors, *doubts)

    def take_saved(self, saved: Saved) -> None:
        """Take in what a process has verified before, which may have had another configuration.

        So its root counts only by a chain from this one's, and the rest by the keys behind it.
        """
        root = self.root if saved.root == self.root.raw else Root(saved.root)
        chain = (*saved.ancestors, saved.root)
        with suppress(BadAnswer):
            self._take_root(self.root.follow(enumerate(chain, root.version - len(chain) + 1)))
        related = saved.root in (*self.root.ancestors, self.root.raw) or self.root.has_signed(root)
        same_keys = self.root.key_ids.keys() >= root.key_ids.keys()
        signers = saved.signers
        if saved.head and not signers and (related or same_keys):
            first = self._configured
            signers = tuple((first if first.version == saved.head.keys else root).key_ids)
        ahead = related and root.version > self.root.version  # its keys may be newer than these
        if ahead:
            self._awaited_root = max(self._awaited_root, root.version)
        if saved.head and (ahead or self.root.is_majority(signers)):
            self._take_head(saved.head, signers)
            self._take_fork(saved.fork)
            if saved.suspicion and self.root.is_majority(saved.suspicion.fork.signers):
                self._suspicion = (self._suspicion or saved.suspicion).joined(saved.suspicion)
        elif not related and self.head is None:
            self.forgot = True  # it may have taken the place of a later beat of this cluster
        self._wall_is_behind |= saved.wall_is_behind
        self._tighten(saved.bound if self.root.accepts_time_of(root) else None)

    def _take_fork(self, fork: Fork | None) -> None:
        if fork and self.head and self.root.is_majority(fork.signers):
            reached = self.fork.repaired if self.fork else self.head.version
            self.fork = fork if fork.repaired > reached else self.fork

    # P3: fresh by a bound on the true time, or else useless.

    def take_time(
        self,
        nonce: bytes,
        sent: Moment,
        path: NoncePath,
        stamped: Sequence[Stamp],
        roots: Roots,
        *,
        nearby: bool = False,
    ) -> bool:
        """Verify the answer to a nonce that was made at the moment `sent`.

        False if it is from signers and contradicts what is known, which only replicas can settle.
        """
        self._take_root(self.root.follow(roots))
        reading = stamps.read(nonce, path, stamped, self.root, nearby=nearby)
        self._tighten(told := Bound.of(reading, sent, Moment.on(self._clocks)))
        self._last_time = reading.time
        # Each answer suffices, so an index that is too high lasts only until the next.
        if reading.index is not None and sent.since_boot >= self.asked_time:
            self.asked_time, self.current_index = sent.since_boot, reading.index
            self._told = told
        self._clear_if_misdated()
        suspicion, prompt = self.open_suspicion(), self._is_just_suspected(sent.since_boot)
        if suspicion and prompt and self.head and reading.index is not None:
            # One of any majority has stored the head's entry, unless the authority has lost it.
            self._settle(suspicion, forked=reading.index < self.head.index)
        return reading.index is not None or not self._bound or self._bound.sent >= sent.since_boot

    def agrees_with_last_time(self) -> bool:
        """False if only a lower bound than the last signed time keeps the head fresh.

        One early stamp keeps an old bound in force, also on a machine whose clocks stood still.
        """
        head = self.head
        return not head or self._last_time < self.end_of(head) or bool(self.staleness(head))

    def go_on_after_step(self) -> None:
        """For when the wall clock has jumped ahead, and nobody has told the time since."""
        if self.now() is None and (bound := self._bound or self._stepped):
            most = beats.lifetime_ms(self._max_age)
            self._tighten(bound.past_step(Moment.on(self._clocks), most))

    def _forget_time(self) -> None:
        self._bound, self._stepped, self._wall_is_behind = None, None, False
        self.asked_time, self.current_index, self._told = -RENEW_MS, 0, None

    def _earliest(self) -> int:
        return self.head.dated - self._allowance if self.head else 0

    def _time_by(self, bound: Bound | None, now: Moment) -> int | None:
        """A true upper bound on the time is never before a beat's date."""
        time = bound.at(now, self._allowance) if bound else None
        return time if time is not None and time >= self._earliest() else None

    def _tighten(self, bound: Bound | None) -> None:
        now = Moment.on(self._clocks)
        good = [it for it in (self._bound, bound) if it and self._time_by(it, now) is not None]
        known = (it for it in (self._stepped, self._bound, bound) if it and it.boot == now.boot)
        last = max(known, key=lambda it: it.sent, default=None)
        self._stepped = last if last and not good and not last.at(now, self._allowance) else None
        self._bound = good[0].joined(good[-1], self._allowance) if good else None
        if self._trust_wall and (time := self._time_by(self._bound, now)) is not None:
            self._wall_is_behind = now.wall < time - self._allowance

    def now(self) -> int | None:
        """No earlier than the true time, or None if this machine cannot tell."""
        now = Moment.on(self._clocks)
        self._bound = self._bound and self._bound.seen_at(now, self._allowance)
        if self._bound and (time := self._bound.at(now, self._allowance)) is not None:
            return time
        return now.wall if self._trust_wall and not self._wall_is_behind else None

    def time_for_certificates(self) -> int | None:
        """As `now`, but a head from a fast clock must not keep out the beat that replaces it."""
        told = self._told.at(Moment.on(self._clocks), self._allowance) if self._told else None
        return told if told is not None and told < self._earliest() else self.now()

    def has_bound(self) -> bool:
        return self._bound is not None

    def wants_index(self) -> bool:
        suspects = self.open_suspicion() and self._is_just_suspected(self._clocks.since_boot())
        return bool(suspects) or (self.forgot and not self.current_index)

    def wants_time(self) -> bool:
        """Whether a nonce should be sent even though nothing has been refused."""
        old = self._bound and self._clocks.since_boot() - self._bound.sent > RENEW_MS
        return self.wants_index() or self.now() is None or bool(old)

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
        return (min(self.end_of(says), self.root.expires_ms) - now) / 1000

    def end_of(self, says: Statement) -> int:
        """The time from which a beat is too old."""
        return says.dated + min(says.lifetime, beats.lifetime_ms(self._max_age))

    def staleness(self, says: Statement | None) -> str | None:
        """Why nothing may be released on the strength of a beat, or None if it is fresh."""
        now = self.now()
        if says is None:
            return "no mirror has sent a beat"
        if self.fork:
            return FORKED
        if self._is_overtaken():
            return UNSETTLED
        if now is None:
            return "this machine's clock is not known to be right, and no mirror could ask the time"
        if self.may_have_gone_back(says):
            return "this client's state was lost, and no mirror could show that it is up to date"
        if says.keys != self.root.version:  # a later beat may have been forgotten with its keys
            return f"no mirror has sent a beat under root {self.root.version}"
        if self.root.version < self._awaited_root:
            return f"no mirror has sent root {self._awaited_root}, which this client has seen"
        if now >= self.root.expires_ms:
            return f"root {self.root.version} has expired"
        if now >= (end := self.end_of(says)):
            age, limit = (now - says.dated) / 1000, (end - says.dated) / 1000
            return f"the newest beat is {age:.1f} s old, and may be used for {limit:.1f} s"
        return None
