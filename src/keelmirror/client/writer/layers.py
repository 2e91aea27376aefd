"""Stopping the other compressions of layers that the leader could not unpack, and intake can."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.generic import UBIQUITOUS
from keelmirror.ecosystems.linked import digest_in, in_any_compression, version_of
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import KeelError
from keelmirror.wire.queries import UNPACKED, UpstreamQuery
from keelmirror.wire.writes import MAX_OPS, MAX_REASON, Outcome, Stop, Unread

SECONDS = 900  # for all of a command's layers. Their own stops are saved by then


async def stop_other_compressions(
    writer: Writer, config: ClientConfig, home: Path, ops: Sequence[Stop], outcome: Outcome
) -> Outcome:
    """What it does not reach stays among the outcome's unread bytes."""

    async def reach(layer: Unread) -> None:
        nonlocal outcome
        query = UpstreamQuery("oci", UNPACKED, [layer.digest])
        while (unpacked := await client.queries.ask(query)) == b"":
            pass
        if not unpacked:
            return
        if unpacked not in UBIQUITOUS:
            op = replace(ops[layer.position], seen=ops[layer.position].seen or saved_at)
            has_prefixes = Unread(layer.position, "prefixes", layer.digest) in outcome.unread_bytes
            if op.action == "revoke" and not (has_prefixes or layer.position in outcome.awaiting):
                op = replace(op, target=version_of(in_any_compression(unpacked)))
            else:
                op = Stop("hold", op.target, op.reason, seen=op.seen)  # intake has recorded it
            saved = await writer.write([op], False, partial=True)
            if any(it.kind == "layer" for it in saved.unread_bytes):
                return
            awaiting = sorted({*outcome.awaiting, *[layer.position] * bool(saved.awaiting)})
            outcome = replace(outcome, version=saved.version, index=saved.index, awaiting=awaiting)
        outcome = replace(outcome, unread_bytes=[it for it in outcome.unread_bytes if it != layer])

    saved_at = outcome.version
    with suppress(TimeoutError, KeelError):
        async with asyncio.timeout(SECONDS), Client(config, home) as client:
            for layer in [it for it in outcome.unread_bytes if it.kind == "layer"]:
                with suppress(KeelError):
                    await reach(layer)
    for layer in [it for it in outcome.unread_bytes if it.stated]:
        with suppress(KeelError):
            outcome = await _hold_stated(writer, ops[layer.position], layer, outcome)
    return outcome


async def _hold_stated(writer: Writer, op: Stop, layer: Unread, outcome: Outcome) -> Outcome:
    """Only held, since a publisher could state the diff ID of a layer that everybody needs."""
    reason = f"said to be {layer.digest} when unpacked: {op.reason}"[:MAX_REASON]
    holds = [Stop("hold", it, reason, even_unknown=True) for it in layer.stated]
    saved = await writer.write(holds, False, partial=True)
    unread = [replace(it, held=True) if it == layer else it for it in outcome.unread_bytes]
    return replace(outcome, version=saved.version, index=saved.index, unread_bytes=unread)


async def name_stated_holds(
    writer: Writer, config: ClientConfig, home: Path, ops: Sequence[Stop], outcome: Outcome
) -> Outcome:
    """After a release. They are not ended with it, since another layer may need the same hold."""
    places = [at for at, op in enumerate(ops) if digest_in(op.target)][:MAX_OPS]
    holds, kept = [Stop("hold", ops[at].target, "a preview") for at in places], list[Unread]()
    with suppress(KeelError):  # the release is saved
        unread = (await writer.write(holds, True, partial=True)).unread_bytes if holds else []
        for layer in (it for it in unread if it.stated):
            async with Client(config, home, timeout=writer.timeout) as client:
                await client.refresh(current=True)
                stops = await client.verdicts([*map(parse_target, layer.stated)], seeks_stops=True)
            if held := tuple(it.package for it in stops if it.state == "held"):
                at = places[layer.position]
                kept.append(replace(layer, position=at, stated=held, held=True))
    return replace(outcome, unread_bytes=[*outcome.unread_bytes, *kept])
