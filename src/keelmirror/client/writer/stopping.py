"""Saving revocations, holds and releases, with what upstreams have of their targets."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, Refused
from keelmirror.trust.tokens import auditing_token
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.incidents import Bundlers
from keelmirror.wire.messages import encode
from keelmirror.wire.queries import UpstreamQuery
from keelmirror.wire.wants import DIGESTS, Want
from keelmirror.wire.writes import MAX_LISTED, MAX_OPS, Outcome, Stop

HASHING_SECONDS = 3  # for which a saved revocation waits until its stated digests are checked


class Sought(NamedTuple):
    found: tuple[str, ...] = ()  # in an upstream's repository that is in use
    trouble: str = ""  # why not all of those have answered


class SavedStops(NamedTuple):
    outcome: Outcome
    unasked: dict[int, str]  # by position: why its upstream could not say what it has
    bundlers: Bundlers = Bundlers()
    held: tuple[str, ...] = ()  # upstreams' projects, beside a revocation of all their versions
    sought: Sought = Sought()  # of the digests that no file has


async def save_stops(
    writer: Writer,
    config: ClientConfig,
    home: Path,
    ops: Sequence[Stop],
    *,
    preview: bool,
    start: int = 0,
) -> SavedStops:
    """In as many writes as it takes, none of which undoes a decision after version `start`."""
    if not preview:
        ops = await writer.with_versions(ops, start)
    saved = SavedStops(Outcome(), {})
    for at in range(0, len(ops), MAX_OPS):
        try:
            more = await _save(writer, config, home, ops[at : at + MAX_OPS], preview=preview)
        except KeelError as error:
            if at and not preview:
                raise KeelError(f"the first {at:,} targets were saved, but then: {error}") from None
            raise
        saved = _joined(saved, more, at)
    unknown = [it.digest for it in saved.outcome.unread_bytes if it.kind == "unknown"]
    if unknown and not preview:
        saved = saved._replace(sought=await _seek(config, home, unknown))
    if not preview and any(it.kind == "layer" for it in saved.outcome.unread_bytes):
        from keelmirror.client.writer.layers import stop_other_compressions

        outcome = await stop_other_compressions(writer, config, home, ops, saved.outcome)
        saved = saved._replace(outcome=outcome)
    if not preview and saved.outcome.changed and ops[0].action == "release":
        from keelmirror.client.writer.layers import name_stated_holds

        outcome = await name_stated_holds(writer, config, home, ops, saved.outcome)
        saved = saved._replace(outcome=outcome)
    return saved


def _joined(first: SavedStops, second: SavedStops, offset: int) -> SavedStops:
    one, other = first.outcome, second.outcome
    stopped = [replace(it, position=it.position + offset) for it in other.stopped]
    unread = [replace(it, position=it.position + offset) for it in other.unread_bytes]
    positions = {
        name: [*getattr(one, name), *(at + offset for at in getattr(other, name))]
        for name in (
            "unlisted",
            "by_name",
            "unheld",
            "blocked",
            "overtaken",
            "awaiting",
            "only_held",
        )
    }
    outcome = replace(
        other,
        version=max(one.version, other.version),
        changed=one.changed + other.changed,
        hits=(one.hits + other.hits)[:MAX_LISTED],
        twins=(one.twins + other.twins)[:MAX_LISTED],
        spared=(one.spared + other.spared)[:MAX_LISTED],
        hit_count=one.hit_count + other.hit_count,
        stopped=(one.stopped + stopped)[:MAX_LISTED],
        stopped_count=one.stopped_count + other.stopped_count,
        unread_bytes=(one.unread_bytes + unread)[:MAX_LISTED],
        **positions,
    )
    unasked = first.unasked | {at + offset: it for at, it in second.unasked.items()}
    return SavedStops(outcome, unasked, held=first.held + second.held)


async def _save(
    writer: Writer, config: ClientConfig, home: Path, ops: Sequence[Stop], *, preview: bool
) -> SavedStops:
    """The stops come first, since an upstream may be slow. Then intake lists the projects that
    the catalog lacked, so that the files which nobody has installed yet are stopped by digest too.
    """
    starts = tuple(f"pkg:{name}/" for name in config.upstreams)
    ops = [replace(op, even_unknown=True) if op.target.startswith(starts) else op for op in ops]
    first = await writer.write(ops, preview, partial=True)
    wanted = {*first.unlisted, *(at for at, op in enumerate(ops) if op.all_versions)}
    wanted.difference_update(first.own)
    if len(first.by_name) <= MAX_LISTED:  # an upstream is not asked for a whole feed's packages
        wanted.update(at for at in first.by_name if ops[at].action == "revoke")
    by_name = set(first.by_name)  # the authority knows of upstreams that this machine does not
    projects = {
        at: parse_target(ops[at].target).whole
        for at in wanted
        if ops[at].all_versions
        or ((ops[at].even_unknown or at in by_name) and ops[at].action != "release")
    }
    troubles: dict[Target, str] = {}
    outcome, holds = first, []
    if projects:
        if not preview:  # before the second write, a proposal may end or intake find a copy
            ops = [replace(op, seen=op.seen or first.version) for op in ops]
        whole = {at: it for at, it in projects.items() if ops[at].all_versions}
        # A project may have been listed before upstream got the release.
        again = [*dict.fromkeys([*whole.values(), *projects.values()])]
        troubles, upstream = await _list(config, home, writer.timeout, {*projects.values()}, again)
        # An upstream may have releases that the catalog lacks: new ones, or below `min-age`.
        holds = [
            replace(ops[at], action="hold", all_versions=False)
            for at in sorted(whole)
            if whole[at] in upstream
        ]
        outcome = await writer.write(ops, preview, partial=True)
    unread: dict[int, str] = {}
    if first.unread:
        unread = await _read_images(config, home, writer.timeout, dict(first.unread))
        ops = ops if preview else [replace(op, seen=op.seen or first.version) for op in ops]
        outcome = await writer.write(ops, preview, partial=True)
    if preview and ops[0].action == "revoke" and (files := undigested(outcome)):
        await _learn_digests(writer.config, writer.timeout, files)
        outcome = await writer.write(ops, preview, partial=True)
    if outcome is not first:
        fileless = {*outcome.unlisted, *outcome.by_name}
        arrived = outcome.hit_count - first.hit_count  # and were stopped as they were listed
        outcome = replace(
            outcome,
            changed=outcome.changed if preview else first.changed + max(outcome.changed, arrived),
            unlisted=[at for at in first.unlisted if at in fileless],
            unread_bytes=[*dict.fromkeys(outcome.unread_bytes + first.unread_bytes)],
        )
    if holds and not preview:
        held = await writer.write(holds, preview, partial=True)
        outcome = replace(outcome, version=held.version, index=held.index)
        holds = [op for at, op in enumerate(holds) if at not in held.overtaken]
    if not preview and (files := _only_stated(outcome)):
        with suppress(TimeoutError):  # their digests are held meanwhile, and intake goes on
            async with asyncio.timeout(HASHING_SECONDS):
                await _learn_digests(writer.config, writer.timeout, files)
    unasked = {at: troubles[it] for at, it in projects.items() if it in troubles} | unread
    return SavedStops(outcome, unasked, held=tuple(op.target for op in holds))


def _only_stated(outcome: Outcome) -> list[str]:
    return [str(Target.of(it)) for it in outcome.hits if it.digest and it.digest == it.disputed]


def undigested(outcome: Outcome) -> list[str]:
    return [str(Target.of(entry)) for entry in outcome.hits if not entry.digest]


async def _learn_digests(config: ClientConfig, timeout: float, files: list[str]) -> None:
    """If intake cannot, the preview says that they are not known."""
    caller = Caller(auditing_token(config.token), config.ca)
    try:
        for peer in config.intakes:
            with suppress(*NODE_FAILURES):
                await caller.read(peer.url, DIGESTS, encode(Want(files)), patience=timeout)
                return
    finally:
        await caller.close()


async def _read_images(
    config: ClientConfig, home: Path, timeout: float, images: dict[int, str]
) -> dict[int, str]:
    """Have intake read what is within them. Gives why it could not, by position."""
    from keelmirror.client.client import Client
    from keelmirror.client.writer.tags import read_images

    targets = {at: parse_target(it) for at, it in images.items()}
    async with Client(config, home, timeout=timeout) as client:
        troubles = (await read_images(client, {*targets.values()}))[1]
    return {at: troubles[it] for at, it in targets.items() if it in troubles}


async def _seek(config: ClientConfig, home: Path, digests: list[str]) -> Sought:
    """Have intake ask upstreams whether they are indexes, and hold their platforms if so."""
    from keelmirror.client.client import Client
    from keelmirror.client.writer.tags import UPSTREAM_SECONDS

    try:
        async with asyncio.timeout(UPSTREAM_SECONDS), Client(config, home) as client:
            found = await client.queries.ask(UpstreamQuery("oci", "indexes", digests))
    except TimeoutError:
        return Sought(trouble="no answer in time")
    except KeelError as error:
        return Sought(trouble=error.refusals[0].reason if type(error) is Refused else str(error))
    return Sought(msgspec.json.decode(found or b"[]", type=tuple[str, ...]))


async def _list(
    config: ClientConfig, home: Path, timeout: float, projects: set[Target], again: list[Target]
) -> tuple[dict[Target, str], set[Target]]:
    from keelmirror.client.client import Client  # slow to import, and seldom needed

    try:
        async with Client(config, home, timeout=timeout) as client:
            listed = await client.list_upstream(list(projects), again)
            return listed.troubles, listed.upstream
    except Refused as error:
        return dict.fromkeys(projects, error.refusals[0].reason), set()
