"""Finding the version that the catalog had when a command started, however long it has waited."""

import time
from collections.abc import Awaitable, Callable

from keelmirror.wire.writes import AnyOp, Outcome, Stop

PROMPT_SECONDS = 0.25  # a slower answer says too little of when it was given
ATTEMPTS = 3


def now() -> float:
    """In seconds. It goes on while the machine sleeps."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def is_undated(op: AnyOp) -> bool:
    """A revocation that names its versions means the same at any time."""
    return type(op) is Stop and (op.action != "revoke" or op.all_versions) and not op.seen


async def version_at(started: float, ask: Callable[[], Awaitable[Outcome]], yields: bool) -> int:
    """`ask` sends an empty write. Only a leader that a majority still follows can answer one.

    A hold or a release `yields` to what may have come later. A revocation would spare too much.
    """
    for _ in range(ATTEMPTS):
        asked = now()
        outcome = await ask()
        ages = outcome.least_ages if yields else outcome.decided
        given = max(asked, (answered := now()) - PROMPT_SECONDS)
        if given == asked or all(answered - age < started for _, age in ages):
            break
    later = [version - 1 for version, age in ages if given - age > started]
    return max(min([outcome.version, *later]), 1)  # 0 would leave it undated
