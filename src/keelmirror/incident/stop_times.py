"""When targets were stopped, by the audit log."""

from collections.abc import Sequence
from typing import NamedTuple

from keelmirror.config import ClientConfig
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.incident.queries import read_log
from keelmirror.incident.review import read_stops
from keelmirror.verify.leaves import State
from keelmirror.wire.incidents import Event, LogAsk
from keelmirror.wire.installs import FOR_GOOD
from keelmirror.wire.messages import MAX_BATCH


class StoppedTime(NamedTuple):
    """A time for which a file, a version or a digest was stopped."""

    target: Target
    version: int  # of the catalog, in which it began
    start: int  # in milliseconds, of which the log has only the whole seconds
    end: int = FOR_GOOD


async def stopped_times(
    config: ClientConfig, targets: Sequence[Target], timeout: float
) -> tuple[list[StoppedTime], str]:
    """Of all that lies within some targets. The text says why the latest may be missing."""
    times, doubts = list[StoppedTime](), set[str]()
    for at in range(0, len(targets), MAX_BATCH):
        some = targets[at : at + MAX_BATCH]
        ask = LogAsk([*map(str, some)], ["revoke", "hold", "release"], limit=1 << 30)
        status, log, doubt = await read_log(config, ask, timeout)
        doubts.add(doubt if status.role == "authority" else "only a mirror has shown the log")
        times += times_in(log.events, some)
    # Where one of several holds ends, the log shows a release too.
    latest = {it.target: it for it in times}
    if (
        released := [it for it, time in latest.items() if time.end < FOR_GOOD]
    ) and config.authorities:
        verdicts = (await read_stops(config, released, timeout)).verdicts
        still = {latest[it] for it in released if verdicts[it].state in (State.HELD, State.REVOKED)}
        times = [it._replace(end=FOR_GOOD) if it in still else it for it in times]
    return list(dict.fromkeys(times)), max(doubts, default="")


def times_in(events: Sequence[Event], targets: Sequence[Target]) -> list[StoppedTime]:
    """From the newest event to the oldest. The log names each file that a stop changes, so a
    project's own hold, which may be for a range, says nothing more.
    """
    ended, current, revoked = list[StoppedTime](), dict[Target, StoppedTime](), set[Target]()
    files = {it.release: it for it in targets if it.filename}
    wider = {it for it in targets if not it.filename}
    for event in reversed(events):
        for subject in map(parse_target, event.subjects):
            if not (subject.version or subject.digest):
                continue
            if not (subject.filename or {subject, subject.whole} & wider):
                subject = files.get(subject, subject)  # only that file of it was asked about
            if event.action != "release":
                current.setdefault(subject, StoppedTime(subject, event.version, event.time * 1000))
                revoked.update([subject] * (event.action == "revoke"))
            elif subject not in revoked and (time := current.pop(subject, None)):
                ended.append(time._replace(end=event.time * 1000))
    return [*ended, *current.values()]
