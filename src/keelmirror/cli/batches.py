"""Saving more revocations or releases than one write takes, and reporting them as one."""

import uvloop
from msgspec.structs import replace

from keelmirror.cli import outcomes
from keelmirror.cli.progress import progress
from keelmirror.cli.report import Partial, count, finish, note, say
from keelmirror.client.stopping import Saved, save_stops
from keelmirror.client.writer import Writer
from keelmirror.config import home_path, load_client_config
from keelmirror.errors import KeelError
from keelmirror.wire.writes import MAX_OPS, Outcome, Stop

LISTED = 1000  # as in one write's outcome


def save_all(
    ops: list[Stop], verb: str, extra: dict[str, object], as_json: bool, timeout: float
) -> None:
    with progress(f"Saving {count(len(ops), 'target')}"):
        saved = uvloop.run(_write(ops, timeout))
    outcome, shortfalls = saved.outcome, list(outcomes.shortfalls(ops, saved, preview=False))
    title = f"{verb} nothing"
    if extent := outcomes.extent(ops, outcome):
        title = f"{verb} {extent} ({outcome.changed:,} changed), in version {outcome.version}"
    fields, lines = outcomes.fields(ops, outcome) | extra, outcomes.lines(title, ops, outcome)
    if not shortfalls:
        return finish(as_json, fields, *lines)
    if not as_json:
        say(*lines)
    raise Partial(shortfalls, fields)


async def _write(ops: list[Stop], timeout: float) -> Saved:
    saved = Saved(Outcome(), {})
    async with Writer(config := load_client_config(to="write"), timeout=timeout) as writer:
        for at in range(0, len(ops), MAX_OPS):
            batch = ops[at : at + MAX_OPS]
            try:
                more = await save_stops(writer, config, home_path(), batch, preview=False)
            except KeelError:
                note(*[f"keel: the first {at:,} of {len(ops):,} targets were saved"] * bool(at))
                raise
            saved = _joined(saved, more, at)
        await writer.spread(saved.outcome)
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
        hits=(one.hits + other.hits)[:LISTED],
        hit_count=one.hit_count + other.hit_count,
        stopped=(one.stopped + stopped)[:LISTED],
        stopped_count=one.stopped_count + other.stopped_count,
        **positions,
    )
    return Saved(outcome, first.unasked | {at + offset: it for at, it in second.unasked.items()})
