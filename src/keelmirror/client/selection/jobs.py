"""What a race is run for, and one place's attempt at it."""

from abc import ABC, abstractmethod
from dataclasses import dataclass, field

from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.wire.calls import Body


@dataclass(eq=False)
class Attempt:
    place: Endpoint
    patience: float
    started: float
    stream: Body | None = None  # the job sets it, so that its pace can be watched
    others: list[Body] = field(default_factory=list)  # that it has, or had, besides
    heard: float = 0  # when it began, or last got bytes
    counted: int = 0
    recent: int = 0  # bytes since its pace was last taken
    lingers: bool = False  # it awaits the time, which is still wanted once the job is done
    has_won: bool = False  # it has finished the job, although its answer has yet to end

    def received(self) -> int:
        """Bytes since the last call."""
        total = sum(each.total_bytes for each in (self.stream, *self.others) if each)
        before, self.counted = self.counted, total
        return max(0, total - before)


class Job(ABC):
    """Attempts may overlap, and each does only what is still left."""

    progress = 0  # rises only with what is verified, or never received before
    step_bytes = 0  # the most that an honest place has to send before `progress` rises
    is_large = False  # a file of which a region should fetch one copy, and not one a machine

    def bytes_left(self) -> int:
        """About how many a new attempt would have to bring."""
        return self.step_bytes

    @abstractmethod
    def done(self) -> bool: ...

    @abstractmethod
    async def attempt(self, attempt: Attempt) -> None: ...
