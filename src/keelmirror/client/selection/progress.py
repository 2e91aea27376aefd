"""For how long a job has waited in vain, and when it is given up."""

from keelmirror.client.selection.patience import Patience
from keelmirror.wire.frames import PROGRESS_BYTES

PATIENCE = 5.0  # an attempt gets this long without progress, or half the timeout if that is more
# An answer this soon shows that its mirror is not overloaded. One that is behind waits a second.
PROMPT = 1.5
TRIES_OF_A_STEP = 4  # whose bytes put the timeout off


class Progress:
    """Bytes that are still arriving count, and so does the progress of the call's other parts."""

    def __init__(self, timeout: float, call: Patience, count: int, wasted: float, now: float):
        self._timeout, self._call, self._shared = timeout, call, call.progressed
        self._count = count
        self.since = self._latest = now - wasted  # of its own last step, and of any progress
        self.is_flowing = False  # faster than a trickle
        self._stalled = 0.0  # seconds in long silences that some progress has ended
        self._excused = 0.0  # the longest that this process has stood still since then
        self._unproved, self._flowed = 0, 0.0  # bytes since the last step, and when they last grew

    def note_bytes(self, received: int, step_bytes: int, now: float) -> None:
        """Only as many count as the job can need, or a liar could hold the call for ever."""
        before, self._unproved = self._unproved, self._unproved + received
        needed = before < TRIES_OF_A_STEP * step_bytes
        if needed and self._unproved // PROGRESS_BYTES > before // PROGRESS_BYTES:
            self._flowed = now

    def seconds_left(self, count: int, late: float, core_wait: float, now: float) -> float:
        """No wait for a core is a place's fault, nor is a suspension. Of those only the longest is
        excused: every turn of a process with too many jobs is `late`, and only the timeout takes
        work away from it.
        """
        own, suspended = core_wait, late - core_wait
        if suspended > max(PROMPT, self._excused):
            own, self._excused = late - self._excused, suspended
        self._latest, self.since = min(now, self._latest + own), min(now, self.since + own)
        if count != self._count:
            if now - self.since >= PATIENCE and not self.is_flowing:
                self._stalled += now - self.since
            self._count, self.since = count, now
            self._unproved, self._flowed, self._excused = 0, now, 0.0
        self._call.progressed = max(self._call.progressed, self._flowed)
        if self._call.progressed > self._shared:
            self._latest = max(self._latest, self._call.progressed)
        return self._latest + self._timeout - now

    def waited(self, now: float) -> float:
        """A mirror that is cut off gives the little it has after a long wait, so those add up."""
        waited = now - self.since
        return waited + self._stalled if waited > PROMPT else waited
