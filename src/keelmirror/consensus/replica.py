"""One replica of the log, with no I/O: Raft, plus the recovery rule and the clock rules.

Its owner reports events (`tick`, `receive`, `saved`, `propose`) and collects what is to be done:
`take_messages`, `next_to_apply`, and the state's `take_save` and `catalog_needed`.
"""

from collections.abc import Callable
from dataclasses import dataclass
from enum import StrEnum
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from keelmirror.consensus.churn import Churn
from keelmirror.consensus.clocks import Now, PeerClocks
from keelmirror.consensus.messages import (
    START,
    Ack,
    Append,
    Canvass,
    Fetched,
    FetchEntries,
    Handover,
    LogEntry,
    Position,
    RaftMessage,
    RecoveryReply,
    RecoveryRequest,
    Vote,
)
from keelmirror.consensus.recovery import Recovery, incarnation_above
from keelmirror.consensus.state import Outgoing, ReplicaState


class Role(StrEnum):
    RECOVERING = "recovering"
    FOLLOWER = "follower"
    CANDIDATE = "candidate"
    LEADER = "leader"


class Committed(NamedTuple):
    entry: LogEntry
    signable: bool


@dataclass
class _Progress:
    """What a leader knows of one replica's log."""

    guess: int  # the next stretch goes after this index
    stored: int = 0
    applied: int = 0
    sent_up_to: int = 0
    resend_at: int = 0


@dataclass
class _Campaign:
    trial: bool
    started: int
    votes: set[int]


class Replica:
    def __init__(
        self, state: ReplicaState, opening: Callable[[], bytes], random: Random, now: Now
    ) -> None:
        self.state = state
        self.leader: int | None = None
        self._settings = state.settings
        self._me = state.settings.me
        self._opening = opening
        self._random = random
        self.witnesses = PeerClocks(state.settings)
        self._churn = Churn(state.settings)
        self.recovery: Recovery | None = None
        self._campaign: _Campaign | None = None
        # Its real campaign of this term. Late votes for that count during later trials too.
        self._ballot: _Campaign | None = None
        self._last_save_ms = 0
        self._progress: dict[int, _Progress] = {}
        self._voted_in = self._led_in = 0  # terms; the second is the last with a known leader
        self._invited_in = -1  # the term whose leader has handed over to this replica
        self._loyal_until = self._timer = self._synced_at = now.steady
        self._to_reach = 0, now.steady  # an index that a majority of the others had, and when
        self.has_missed_time = False  # and has no other reason to doubt its disk
        self._recover(now)

    @property
    def role(self) -> Role:
        if self.recovery:
            return Role.RECOVERING
        if self._progress:
            return Role.LEADER
        return Role.CANDIDATE if self._campaign else Role.FOLLOWER

    @property
    def ready(self) -> bool:
        """Whether this is the leader, with every entry of its log committed and applied."""
        return bool(self._progress) and self.state.applied == self.state.log.last.index

    @property
    def too_far_ahead(self) -> bool:
        """Whether this leader should wait: a beat needs a majority that has applied its entry."""
        if not self._progress:
            return False
        applied = [self._progress[peer].applied for peer in self._settings.peers]
        reached = self._by_majority([self.state.applied, *applied])
        return reached + self._settings.unapplied_entries < self.state.applied

    def awaits_support(self, now: Now) -> bool:
        """Whether this leader may date no entry until a majority has answered again."""
        return bool(self._progress) and not self.witnesses.support(now)

    def take_messages(self, now: Now) -> list[Outgoing]:
        """Messages for peers. Our own votes and acknowledgements wait for the disk like theirs."""
        outgoing = []
        while self.state.outbox:
            batch, self.state.outbox = self.state.outbox, []
            for peer, message in batch:
                if peer == self._me:
                    self.receive(message, now)
                else:
                    outgoing.append((peer, self._with_clocks(message, now)))
        return outgoing

    def _with_clocks(self, message: RaftMessage, now: Now) -> RaftMessage:
        timers = self.state.missed_time.timers(message.vector, self.state.vector[self._me], now)
        return replace(message, wall_ms=now.wall, timers=timers)

    def next_to_apply(self) -> list[Committed]:
        """The next batch of committed entries. Report the last with `entry_applied`."""
        state, batch, size = self.state, list[Committed](), 0
        if state.catalog.index < state.log.floor:
            return batch
        for index in range(state.applied + 1, state.commit + 1)[: self._settings.apply_entries]:
            entry = state.log.entry(index)
            # Had a later leader committed it, we would have learned that leader's term by now.
            signable = not self.recovery and entry.term == state.term
            batch.append(Committed(entry, signable))
            if (size := size + len(entry.payload)) >= self._settings.apply_bytes:
                break
        return batch

    def propose(self, payload: bytes, after: Position, now: Now) -> Position | None:
        """Append a payload that was planned on the log as it ended at `after`, if it still does."""
        self._check_time(None, now)
        self._check_quorum(now)
        if not self.ready or self.state.log.last != after or self.awaits_support(now):
            return None
        return self._append(payload, now)

    def resign(self, now: Now) -> None:
        """Stop leading, and give the others time to stand first."""
        self._follow(None, now)
        self._timer += 3 * self._settings.election_ms + self._churn.slack_ms(now.steady)

    def hand_over(self, peer: int, now: Now) -> bool:
        """Resign in favour of a peer, if it has the whole log and has applied nearly all."""
        if not self.ready:
            return False
        progress, last = self._progress[peer], self.state.log.last.index
        if progress.stored < last or progress.applied < last - 1:
            return False
        self.state.send(peer, Handover())
        self.resign(now)
        return True

    def vouch(self, now: Now) -> None:
        """Take the operator's word that this replica's disk has lost nothing."""
        self._check_time(None, now)
        if self.recovery:
            self.recovery.vouch()
            self.tick(now)

    def saved(self, now: Now) -> None:
        self.state.saved()
        self._last_save_ms, self._synced_at = now.steady - self._synced_at, now.steady
        if self.recovery:
            self.tick(now)

    def tick(self, now: Now) -> None:
        self._check_time(None, now)
        self._check_quorum(now)
        self._check_lag(now)
        if self.state.synced:
            self._synced_at = now.steady
        if self.recovery:
            if self.recovery.advance(now):
                self.recovery, self.state.intact = None, True
                self._voted_in = self.state.term
                self._led_in = self.state.term
                self._follow(None, now)
                if not self._settings.peers:
                    self._canvass(False, now)
        elif self._invited_in == self.state.term and self._may_stand():
            self._canvass(False, now)
        elif now.steady >= self._timer:
            if self._progress:
                self._broadcast(now)
            elif self._campaign and not self.state.synced:
                self._timer = now.steady + self._settings.election_ms  # for its own vote
            elif not self._may_stand():
                self._follow(None, now)
            else:
                self._canvass(True, now)

    def receive(self, message: RaftMessage, now: Now) -> None:
        state, peer, body = self.state, message.sender, message.body
        if message.epoch != self._settings.epoch:
            return
        self._check_time(message, now)
        self._learn_incarnations(message.vector, now)
        if isinstance(body, RecoveryRequest):
            # Even a superseded asker is answered: that is how it learns to pick a higher number.
            trusted = not self.recovery or self.recovery.vouched
            committed = [state.log.base, state.log.catalog]
            promised = START if trusted else state.promised
            reply = RecoveryReply(body.nonce, trusted, state.log.last, committed, promised)
            state.promise(peer, reply)
            return
        if message.vector[peer] < state.vector[peer]:
            return
        is_reply = isinstance(body, Vote | Ack | RecoveryReply | Fetched)
        if is_reply and message.vector[self._me] != state.vector[self._me]:
            return
        if message.term > state.term:
            state.term = message.term
            self._follow(None, now)
        if isinstance(body, FetchEntries):
            stretch = state.log.stretch(body.after, self._settings.stretch_bytes)
            state.promise(peer, Fetched(body.after, stretch, state.log.last))
        elif self.recovery:
            self.recovery.receive(peer, body, now)
            self.tick(now)
        elif isinstance(body, Canvass):
            self._on_canvass(peer, message.term, body, now)
        elif isinstance(body, Append):
            self._on_append(peer, message.term, body, now)
        elif isinstance(body, Handover):
            self._invited_in = message.term
            self.tick(now)
        elif isinstance(body, Vote | Ack):
            if peer != self._me:
                self.witnesses.record(peer, body.sent, body.wall_ms, now)
            if isinstance(body, Vote):
                self._on_vote(peer, message.term, body, now)
            elif self._progress and message.term == state.term:
                self._on_ack(peer, body, now)

    # Incarnations

    def _recover(self, now: Now) -> None:
        vector = list(self.state.vector)
        vector[self._me] = incarnation_above(vector[self._me], self.state.intact, self._random)
        self.state.vector = tuple(vector)
        self._follow(None, now)
        self.state.missed_time.begin(now)
        self.recovery = Recovery(self.state, self._random, now)

    def _check_time(self, message: RaftMessage | None, now: Now) -> None:
        """After missing some, it may have been rolled back with its memory, and so recovers."""
        state, time = self.state, self.state.missed_time
        is_behind = message and time.is_behind(message, state.vector[self._me], now)
        if self._settings.peers and (is_behind or time.is_gap(now)):
            self.has_missed_time, state.intact = self.has_missed_time or state.intact, False
            self._recover(now)
        time.awake = now.steady
        if message:
            is_kept = state.log.base.index < state.commit <= state.log.last.index
            committed_ms = state.log.entry(state.commit).dated_ms if is_kept else 0
            time.learn(message, bool(self.recovery), committed_ms, now)

    def _learn_incarnations(self, vector: tuple[int, ...], now: Now) -> None:
        known = self.state.vector
        if vector == known:
            return
        self.state.vector = tuple(map(max, known, vector))
        for peer in self._settings.peers:
            if vector[peer] > known[peer]:
                self._forget(peer)
        if vector[self._me] > known[self._me]:
            self.state.intact = False
            self.has_missed_time = False
            self._recover(now)

    def _forget(self, peer: int) -> None:
        """The peer has restarted, and may have lost whatever it told us it had stored."""
        self._churn.note_restart(peer)
        if self.recovery:
            self.recovery.forget(peer)
        for campaign in filter(None, (self._ballot, self._campaign)):
            campaign.votes.discard(peer)
        if self._progress:
            self._progress[peer] = _Progress(self.state.log.last.index)

    # Elections

    def _follow(self, leader: int | None, now: Now) -> None:
        self.leader, self._campaign, self._progress = leader, None, {}
        self._ballot = None
        self._loyal_until = now.steady
        self._timer = now.steady + int(self._settings.election_ms * self._random.uniform(1, 1.4))
        if leader is not None:
            self._note_leader(leader, now)
            slack = self._churn.slack_ms(now.steady)
            self._loyal_until += self._settings.loyalty_ms + slack
            self._timer += slack

    def _note_leader(self, leader: int, now: Now) -> None:
        self._churn.note_leader(leader, self.state.term, now.steady)
        self._led_in = self.state.term

    def _may_stand(self) -> bool:
        """Not while its disk has work left: as the leader, it would keep the others waiting."""
        state = self.state
        return state.synced and state.applied >= state.commit and not state.catalog_needed

    def _wait_for_votes(self, now: Now) -> None:
        """Votes wait for disks, so each term that ends without a leader doubles the timeout."""
        failures = min(max(self.state.term - self._led_in - 1, 0), self._settings.max_backoff)
        backoff = min(1 << failures, self._settings.max_backoff)
        self._timer = now.steady + (self._timer - now.steady) * backoff

    def _canvass(self, trial: bool, now: Now) -> None:
        state, ballot = self.state, self._ballot
        self._follow(None, now)
        self._campaign = _Campaign(trial, now.steady, set())
        self._ballot = ballot if trial else self._campaign
        if not trial:
            state.term = self._voted_in = state.term + 1
            self._timer += self._settings.election_ms  # real votes wait for disks
            self._wait_for_votes(now)
        state.promise(self._me, Vote(trial, True, now.steady, now.wall))
        for peer in self._settings.peers:
            state.send(peer, Canvass(trial, state.log.last, now.steady))

    def _on_canvass(self, peer: int, term: int, canvass: Canvass, now: Now) -> None:
        state = self.state
        granted = term == state.term and canvass.last >= state.log.last
        if canvass.trial:
            granted &= not self._progress and now.steady >= self._loyal_until
            granted &= not self._is_saving_vote()  # a new term would waste that
            if granted and (not self._campaign or self._yields_to(peer, canvass)):
                self._campaign = None
                self._timer = max(self._timer, now.steady + self._settings.courtesy_ms)
            state.send(peer, Vote(True, granted, canvass.sent, now.wall))
            return
        granted &= self._voted_in < term
        if granted:
            self._voted_in = term
            self._follow(None, now)
            self._wait_for_votes(now)
        state.promise(peer, Vote(False, granted, canvass.sent, now.wall))

    def _is_saving_vote(self) -> bool:
        return not self.state.synced and self._led_in < self._voted_in == self.state.term

    def _yields_to(self, peer: int, canvass: Canvass) -> bool:
        """Of two that try at once, one gives way, which spares a split vote."""
        return (canvass.last, peer) > (self.state.log.last, self._me)

    def _on_vote(self, peer: int, term: int, vote: Vote, now: Now) -> None:
        campaigns = [it for it in (self._ballot, self._campaign) if it]
        if not campaigns or term != self.state.term:
            return
        for campaign in campaigns:
            if vote.granted and (vote.trial, vote.sent) == (campaign.trial, campaign.started):
                campaign.votes.add(peer)
            won = self._me in campaign.votes and len(campaign.votes) >= self._settings.majority
            if won:
                break
        if won and not vote.trial and not self.witnesses.support(now):
            # A vote that has waited for a disk is too old to vouch for our clock.
            for each in self._settings.peers:
                self.state.send(each, Canvass(True, self.state.log.last, now.steady))
        if not won or not self.witnesses.support(now):
            return
        if campaign.trial:
            self._canvass(False, now)
        else:
            self.leader, self._campaign, self._ballot = self._me, None, None
            self._note_leader(self._me, now)
            self._to_reach = 0, now.steady
            last = self.state.log.last.index
            self._progress = {each: _Progress(last) for each in range(self._settings.replicas)}
            self._append(self._opening(), now)

    def _check_quorum(self, now: Now) -> None:
        if self._progress and not self.witnesses.support(now, self._churn.slack_ms(now.steady)):
            self._follow(None, now)

    def _check_lag(self, now: Now) -> None:
        """Resign if this disk is stalled, slow or far behind, and a majority can do without it."""
        if not self._progress or not self._settings.peers:
            return
        index, since = self._to_reach
        if min(self._progress[self._me].stored, self.state.applied) >= index:
            others = [self._progress[peer] for peer in self._settings.peers]
            reached = self._by_majority([0, *(min(it.stored, it.applied) for it in others)])
            self._to_reach = reached, now.steady
        elif now.steady - since > self._settings.lag_ms:
            self._follow(None, now)

    def _by_majority(self, indexes: list[int]) -> int:
        return sorted(indexes, reverse=True)[self._settings.majority - 1]

    # Replication

    def _append(self, payload: bytes, now: Now) -> Position:
        state = self.state
        entry = LogEntry(state.log.last.index + 1, state.term, now.wall, payload)
        state.log.put(entry)
        state.promise(self._me, Ack(True, entry.index, now.steady, now.wall))
        self._broadcast(now)
        return entry.position

    def _broadcast(self, now: Now) -> None:
        self._timer = now.steady + self._settings.heartbeat_ms
        for peer in self._settings.peers:
            self._replicate(peer, now)

    def _replicate(self, peer: int, now: Now) -> None:
        progress = self._progress[peer]
        in_flight = progress.sent_up_to > progress.guess and now.steady < progress.resend_at
        max_bytes = 0 if in_flight else self._settings.stretch_bytes
        stretch = self.state.log.stretch(progress.guess, max_bytes)
        if stretch.entries:
            progress.sent_up_to = stretch.entries[-1].index
            progress.resend_at = now.steady + self._settings.resend_ms
        self.state.send(peer, Append(stretch, self.state.commit, now.steady))

    def _on_append(self, peer: int, term: int, append: Append, now: Now) -> None:
        state, stretch = self.state, append.stretch
        if term < state.term:
            state.send(peer, Ack(False, 0, append.sent, now.wall))
            return
        self._follow(peer, now)
        if not state.accept(stretch):
            state.send(peer, Ack(False, state.retry_from(stretch), append.sent, now.wall))
            return
        last = state.log.last
        matched = last.index if last.term == term else stretch.after.index + len(stretch.entries)
        state.commit = max(state.commit, min(append.commit, matched))
        if stretch.entries and matched < append.commit:
            # Asking for more at once lets one sync cover many stretches.
            state.send(peer, Ack(False, matched, append.sent, now.wall))
        # Only the leader's newest entry can be uncommitted. It is judged on every acknowledgement
        # and not on arrival, because recovery may have put it here.
        if matched > state.commit:
            entry = state.log.entry(matched)
            if entry.term == term and entry.dated_ms > now.wall + self._settings.allowance_ms:
                matched -= 1
        saving = not state.synced and now.steady - self._synced_at < self._stalled_ms()
        if saving and not stretch.entries:
            # This promises nothing, and keeps the leader from resigning over a slow save.
            state.send(peer, Ack(True, 0, append.sent, now.wall, state.applied))
        state.promise(peer, Ack(True, matched, append.sent, now.wall, state.applied))

    def _stalled_ms(self) -> int:
        settings = self._settings
        return min(max(settings.stalled_ms, 3 * self._last_save_ms), settings.most_stalled_ms)

    def _on_ack(self, peer: int, ack: Ack, now: Now) -> None:
        state, progress = self.state, self._progress[peer]
        before = progress.guess
        if ack.stored:
            progress.stored = max(progress.stored, ack.index)
            progress.guess = max(progress.guess, ack.index)
            applied = ack.index if ack.applied is None else ack.applied
            progress.applied = max(progress.applied, applied)
        elif ack.index != progress.guess:
            progress.guess, progress.sent_up_to = max(progress.stored, ack.index), 0
        agreed = self._by_majority([each.stored for each in self._progress.values()])
        if agreed > state.commit and state.log.position(agreed).term == state.term:
            state.commit = agreed
            self._broadcast(now)  # followers sign as soon as they know
        elif peer != self._me and before != progress.guess < state.log.last.index:
            self._replicate(peer, now)
