"""What a race is run for, and one place's attempt at it."""

from abc import ABC, abstractmethod
from collections.abc import Callable

from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.wire.calls import Body


class Attempt:
    def __init__(self, place: Endpoint, patience: float, started: float) -> None:
        self.place, self.patience, self.started = place, patience, started
        self._stream: Body | None = None
        self.others: list[Body] = []  # that it has, or had, besides
        self.on_answer: Callable[[Attempt], object] = id
        self.heard = started  # or when it last got bytes
        self.counted = self.recent = 0  # bytes: all, and since the attempts were last compared
        self.is_redial = False  # beside another at the same place, whose connection may be dead
        self.may_widen = True  # to several connections, if its place is far
        self.is_opening = False  # its stream is in a part that a mirror sends without a pause
        self.lingers = False  # it awaits the time, which is still wanted once the job is done
        self.has_won = False  # it has finished the job, although its answer has yet to end

    @property
    def stream(self) -> Body | None:
        """The job sets it, so that its pace can be watched."""
        return self._stream

    @stream.setter
    def stream(self, body: Body) -> None:
        self._stream = body
        self.on_answer(self)

    def received(self) -> int:
        """Bytes since the last call."""
        total = sum(each.total_bytes for each in (self.stream, *self.others) if each)
        before, self.counted = self.counted, total
        return max(0, total - before)

    def left(self, job: "Job", anew: int) -> int:
        """The bytes that it has yet to bring, where a new attempt would have to bring so many."""
        return anew if job.resumes else max(0, anew - self.counted)


class Job(ABC):
    """Attempts may overlap, and each does only what is still left."""

    progress = 0  # rises only with what is verified, or never received before
    step_bytes = 0  # the most that an honest place has to send before `progress` rises
    resumes = True  # else each attempt has to bring all `step_bytes`
    is_large = False  # a file of which a region should fetch one copy, and not one a machine

    def bytes_left(self) -> int:
        """About how many a new attempt would have to bring."""
        return self.step_bytes

    @abstractmethod
    def done(self) -> bool: ...

    @abstractmethod
    async def attempt(self, attempt: Attempt) -> None: ...
