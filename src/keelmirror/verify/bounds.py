"""An upper bound on the true time, which a signed answer gives and a machine's timer carries on."""

from typing import NamedTuple, Protocol

from msgspec.structs import replace

from keelmirror.verify.leaves import Packed
from keelmirror.verify.stamps import Reading

DRIFT = 0.0002  # how much slower than true time a machine's timer may run


class Clocks(Protocol):
    def boot(self) -> str: ...

    def since_boot(self) -> int: ...

    def wall(self) -> int: ...


class Moment(NamedTuple):
    """What a machine's clocks show, in milliseconds."""

    boot: str
    since_boot: int
    wall: int

    @classmethod
    def on(cls, clocks: Clocks) -> "Moment":
        return cls(clocks.boot(), clocks.since_boot(), clocks.wall())


class Bound(Packed, frozen=True):
    """When this boot was `sent` milliseconds old, the true time was from `earliest` to `time`."""

    boot: str
    sent: int
    time: int
    wall: int | None = None  # what the wall clock showed then; since format 4
    earliest: int = 0
    nearby: bool = False  # told by signers, who carry the time on by their own timers

    @classmethod
    def of(cls, reading: Reading, sent: Moment, received: Moment) -> "Bound":
        earliest = reading.earliest - (received.since_boot - sent.since_boot)
        nearby = reading.index is None
        return cls(sent.boot, sent.since_boot, reading.time, sent.wall, earliest, nearby)

    def seen_at(self, now: Moment, allowance: int) -> "Bound":
        """Takes note of a wall clock that was put back, which would hide as long a suspension."""
        wall = now.wall - (now.since_boot - self.sent)
        if self.wall is None or now.boot != self.boot or wall > self.wall - allowance // 4:
            return self
        return replace(self, wall=wall)

    def at(self, now: Moment, allowance: int) -> int | None:
        """No earlier than the true time, or None if the timer may have missed some.

        A virtual machine's timer stands still while it is suspended, and then only its wall clock
        is put right. So the wall clock is never believed, but can raise doubt.
        """
        passed = now.since_boot - self.sent
        if self.wall is None or now.boot != self.boot or passed < 0:
            return None
        missed = now.wall - self.wall - passed
        return None if missed > allowance else self._carried(now.since_boot) + max(0, missed)

    def past_step(self, now: Moment, most: int) -> "Bound | None":
        """Raised for a wall clock that has jumped ahead, unless that takes over `most`.

        After a suspension that clock has either run on or been put right, so the later time counts.
        """
        carried = self.at(now, most)
        if carried is None or now.wall - carried >= most:
            return None
        time = self.time + max(carried, now.wall) - self._carried(now.since_boot)
        return replace(self, time=time, wall=now.wall - (now.since_boot - self.sent))

    def _carried(self, since_boot: int) -> int:
        return self.time + int((since_boot - self.sent) * (1 + DRIFT)) + 1

    def joined(self, other: "Bound", allowance: int) -> "Bound":
        """The lower of two, as of the later one, unless one shows the other to be too low."""
        old, new = sorted((self, other), key=lambda each: each.sent)
        carried = old._carried(new.sent)
        if new.earliest > carried + allowance:  # both of the machine's clocks have stood still
            return new
        if new.nearby:
            passed = old.earliest + int((new.sent - old.sent) * (1 - DRIFT))
            if new.time < passed - allowance:  # both of the signers' have
                return old
            new = replace(new, earliest=max(new.earliest, passed))
        if new.sent == old.sent and old.wall is not None and new.wall is not None:
            new = replace(new, wall=min(old.wall, new.wall))
        return replace(new, time=min(new.time, carried))
