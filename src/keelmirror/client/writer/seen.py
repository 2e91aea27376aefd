"""Finding the version of the catalog that a hold, a release or `--all-versions` acts on.

Such a write names a version, and the leader lets it undo no decision of a later one. The leader's
version may come too late to show how things stood when the command started. So the command first
asks all replicas for theirs, and goes on only where both versions give the same result.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import TypeVar

from msgspec.structs import replace

from keelmirror.client.writer.leader import cancel
from keelmirror.config import ClientConfig
from keelmirror.errors import Cause, Refusal, Refused, Rejected
from keelmirror.node.health import read_status
from keelmirror.trust.tokens import reading_token
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import STATUS
from keelmirror.wire.writes import MAX_OPS, NOTHING_SEEN, PROMPT_SECONDS, AnyOp, Outcome, Stop

Op = TypeVar("Op", bound=AnyOp)
Preview = Callable[[Sequence[AnyOp]], Awaitable[Outcome]]


def lacks_version(op: AnyOp) -> bool:
    """A revocation that names its versions needs none: it means the same at any time."""
    return type(op) is Stop and (op.action != "revoke" or op.all_versions) and not op.seen


async def version_now(config: ClientConfig) -> int:
    """The highest that a replica shows, within PROMPT_SECONDS, to be from before this call. It
    needs no leader, and one that is too low only makes a command change nothing.
    """
    caller, found = Caller(reading_token(config.token), config.ca), [NOTHING_SEEN]
    began = _now()

    async def leads(url: str) -> bool:
        with suppress(*NODE_FAILURES):
            while True:
                asked = _now() - began
                said = read_status(await caller.read(url, STATUS, patience=PROMPT_SECONDS))
                if (passed := _now() - began) > PROMPT_SECONDS:  # this machine may have been paused
                    return False
                later = [(version, age) for version, age in said.recent or () if age < passed]
                found.append(min([said.version, *(version - 1 for version, _ in later)]))
                # Else a version may only seem later because this answer was slow to come back.
                if all(age <= asked for _, age in later):
                    return said.state == "leader"
        return False

    asks = [asyncio.create_task(leads(peer.url)) for peer in config.authorities]
    try:
        with suppress(TimeoutError):
            for answer in asyncio.as_completed(asks, timeout=PROMPT_SECONDS):
                if await answer:
                    break
    finally:
        await cancel(asks)
        await caller.close()
    return max(found)


async def with_versions(ops: Sequence[Op], start: int, preview: Preview) -> list[Op]:
    """The ops, such that they undo nothing that was decided after version `start`.

    Raises Refused if that changes what a release or a revocation does. A hold is urgent, so only
    the targets that were released since then give way.
    """
    read = (await preview([])).version if any(map(lacks_version, ops)) else 0
    found = [replace(op, seen=read) if lacks_version(op) else op for op in ops]
    doubted: dict[int, Stop] = {
        at: op
        for at, op in enumerate(found)
        if isinstance(op, Stop) and op.seen > start and (op.overrule or op is not ops[at])
    }
    holds = [at for at, op in doubted.items() if op.action == "hold"]
    others = [at for at, op in doubted.items() if op.action != "hold"]
    early = {at: replace(op, seen=start) for at, op in doubted.items()}
    for part in _parts(others):
        late = [doubted[at] for at in part]
        try:
            effect = _effect(late, await preview([early[at] for at in part]))
        except Rejected:  # the leader cannot tell what was published since
            effect = None
        if effect != _effect(late, outcome := await preview(late)):
            raise _too_late(late, outcome.version)
    # A release ends no more at the earlier version. A hold must be the latest, to outlast others.
    earlier = [at for at in others if doubted[at].action == "release"]
    for part in _parts(holds):
        earlier += (part[at] for at in (await preview([early[at] for at in part])).overtaken)
    for at in earlier:
        found[at] = replace(found[at], seen=start)
    return found


def _now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _parts(positions: list[int]) -> list[list[int]]:
    return [positions[at : at + MAX_OPS] for at in range(0, len(positions), MAX_OPS)]


def _effect(ops: Sequence[Stop], outcome: Outcome) -> object:
    """What depends on the version that was seen. Intake may add files between two previews."""
    if all(op.action == "revoke" for op in ops):
        return outcome.spared
    return outcome.spared, outcome.unheld, outcome.stopped, outcome.stopped_count


def _too_late(ops: Sequence[Stop], version: int) -> Refused:
    what = "a publish" if ops[0].action == "revoke" else "a hold or a release"
    subject = ops[0].target + f" and {len(ops) - 1:,} more" * (len(ops) > 1)
    reason = f"nothing was changed, since {what} may have been saved after this command started"
    step = f"look at `keel log`, and run this again; on a slow network, add --seen {version}"
    return Refused([Refusal(subject, Cause.STALE, "stale", reason, step)], version)
