"""Noticing that this machine may have been rolled back together with its memory. No I/O.

Such a replica has forgotten promises, and nothing on its disk or in its marker shows that. But time
has passed that it did not live through. spec/consensus.md says what each of three signs covers.
"""

from keelmirror.consensus.clocks import Now
from keelmirror.consensus.messages import RaftMessage, Timer
from keelmirror.consensus.settings import ReplicaSettings

_DRIFT = 500  # two timers differ by less than one part in so many


def _at_least(timer: Timer) -> int:
    """What it reads by now, unless it has stood still."""
    return timer.reading + timer.age - timer.age // _DRIFT


class MissedTime:
    def __init__(self, settings: ReplicaSettings) -> None:
        self._settings = settings
        self.awake = 0  # when this replica last ran, or its machine is known to have
        self._lead = 0  # of the latest wall clock, its own or a peer's, over the timer in recovery
        # The newest known reading of each peer's timer: its incarnation, the reading, and a time on
        # our timer by which it had been taken.
        self._readings: dict[int, tuple[int, int, int]] = {}
        # For each peer, its incarnation and how far our timer was ahead of its own, when our wall
        # clocks first agreed. From then on its timer says more than its wall clock.
        self._offsets: dict[int, tuple[int, int]] = {}

    def begin(self, now: Now) -> None:
        """An incarnation."""
        self.awake, self._lead, self._offsets = now.steady, now.wall - now.steady, {}

    def is_gap(self, now: Now) -> bool:
        """Whether its own timer has gone on without it."""
        return now.steady - self.awake > self._settings.missed_ms

    def is_behind(self, message: RaftMessage, incarnation: int, now: Now) -> bool:
        """Whether a peer shows that this machine's timer has stood still.

        A late message only understates that, and no peer's wrong wall clock counts by itself.
        """
        me, most = self._settings.me, now.steady + self._settings.missed_ms
        by_timer = self._by_senders_timer(message)
        is_step = by_timer is not None and by_timer <= most
        if min(now.wall, message.wall_ms) - self._lead > most and not is_step:
            return True
        timer = message.timers[me] if message.timers else None
        if timer is None or message.vector[me] != incarnation:
            return False
        return _at_least(timer) > most

    def _by_senders_timer(self, message: RaftMessage) -> int | None:
        """What our timer should have read as the message was sent, if the sender's can tell."""
        peer = message.sender
        whose, offset = self._offsets.get(peer, (None, 0))
        timer = message.timers[peer] if message.timers else None
        return timer.reading + offset if timer and whose == message.vector[peer] else None

    def learn(self, message: RaftMessage, is_recovering: bool, committed_ms: int, now: Now) -> None:
        """From a message that shows no missed time. `committed_ms` dates the last commit."""
        if is_recovering:  # so that setting a clock that has always been slow does not count
            self._lead = max(self._lead, message.wall_ms - now.steady)
        sender = message.sender
        timer = message.timers[sender] if message.timers else None
        if self._by_senders_timer(message) is not None:
            # One peer may have been rolled back with us, so a step counts once a majority has it.
            self._lead = max(self._lead, min(now.wall, message.wall_ms, committed_ms) - now.steady)
        elif timer and abs(message.wall_ms - now.wall) <= self._settings.allowance_ms:
            sent = min(message.wall_ms - self._lead, now.steady)  # however late it came
            self._offsets[sender] = message.vector[sender], sent - timer.reading
        # The newest reading is the best, unless an earlier one shows that time was missed.
        for peer, timer in enumerate(message.timers):
            if not timer or peer == self._settings.me:
                continue
            whose, reading, taken = self._readings.get(peer, (0, 0, 0))
            expected = _at_least(Timer(reading, now.steady - taken)) - self._settings.missed_ms
            is_newer = timer.reading > reading and _at_least(timer) >= expected
            if message.vector[peer] > whose or (message.vector[peer] == whose and is_newer):
                self._readings[peer] = message.vector[peer], timer.reading, now.steady - timer.age

    def timers(
        self, vector: tuple[int, ...], incarnation: int, now: Now
    ) -> tuple[Timer | None, ...]:
        """For a message with this vector. Followers hear of each other's through the leader."""
        known = self._readings | {self._settings.me: (incarnation, now.steady, now.steady)}
        timers: list[Timer | None] = [None] * len(vector)
        for replica, (whose, reading, taken) in known.items():
            if whose == vector[replica]:
                timers[replica] = Timer(reading, now.steady - taken)
        return tuple(timers)
