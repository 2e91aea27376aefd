"""Saving revocations, holds and releases, with what upstreams have of their targets."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, Refused
from keelmirror.wire.writes import MAX_LISTED, MAX_OPS, Outcome, Stop


class Saved(NamedTuple):
    outcome: Outcome
    unasked: dict[int, str]  # by position: why its upstream could not say what it has


async def save_stops(
    writer: Writer, config: ClientConfig, home: Path, ops: Sequence[Stop], *, preview: bool
) -> Saved:
    """In as many writes as it takes."""
    saved = Saved(Outcome(), {})
    for at in range(0, len(ops), MAX_OPS):
        try:
            more = await _save(writer, config, home, ops[at : at + MAX_OPS], preview=preview)
        except KeelError as error:
            if at and not preview:
                raise KeelError(f"the first {at:,} targets were saved, but then: {error}") from None
            raise
        saved = _joined(saved, more, at)
    return saved


def _joined(first: Saved, second: Saved, offset: int) -> Saved:
    one, other = first.outcome, second.outcome
    stopped = [replace(it, position=it.position + offset) for it in other.stopped]
    positions = {
        name: [*getattr(one, name), *(at + offset for at in getattr(other, name))]
        for name in ("unlisted", "by_name", "unheld", "blocked")
    }
    outcome = replace(
        other,
        version=max(one.version, other.version),
        changed=one.changed + other.changed,
        hits=(one.hits + other.hits)[:MAX_LISTED],
        hit_count=one.hit_count + other.hit_count,
        stopped=(one.stopped + stopped)[:MAX_LISTED],
        stopped_count=one.stopped_count + other.stopped_count,
        **positions,
    )
    return Saved(outcome, first.unasked | {at + offset: it for at, it in second.unasked.items()})


async def _save(
    writer: Writer, config: ClientConfig, home: Path, ops: Sequence[Stop], *, preview: bool
) -> Saved:
    """The stops come first, since an upstream may be slow. Then intake lists the projects that
    the catalog lacked, so that the files which nobody has installed yet are stopped by digest too.
    """
    starts = tuple(f"pkg:{name}/" for name in config.upstreams)
    ops = [replace(op, even_unknown=True) if op.target.startswith(starts) else op for op in ops]
    first = await writer.write(ops, preview, partial=True)
    positions = {*first.unlisted, *(at for at, op in enumerate(ops) if op.all_versions)}
    projects = {
        at: parse_target(ops[at].target).whole
        for at in positions
        if ops[at].even_unknown and ops[at].action != "release"
    }
    if not projects:
        return Saved(first, {})
    troubles = await _list(config, home, writer.timeout, set(projects.values()))
    second = await writer.write(ops, preview, partial=True)
    fileless = {*second.unlisted, *second.by_name}
    arrived = 0 if preview else second.hit_count - first.hit_count  # stopped as they were listed
    outcome = replace(
        second,
        changed=second.changed if preview else first.changed + max(second.changed, arrived),
        unlisted=[at for at in first.unlisted if at in fileless],
    )
    return Saved(outcome, {at: troubles[it] for at, it in projects.items() if it in troubles})


async def _list(
    config: ClientConfig, home: Path, timeout: float, projects: set[Target]
) -> dict[Target, str]:
    from keelmirror.client.client import Client  # slow to import, and seldom needed

    try:
        async with Client(config, home, timeout=timeout) as client:
            return await client.list_upstream(list(projects))
    except Refused as error:
        return dict.fromkeys(projects, error.refusals[0].reason)
