"""Erasing stopped packages from the store. No install relies on this: each has its own verdict."""

import asyncio
import logging
import random
from pathlib import Path

from keelmirror.client.bundles import bundled_in
from keelmirror.client.client import Client
from keelmirror.client.freshness.refusals import is_policys
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refusal
from keelmirror.install.known_stops import KnownStops, known_stops
from keelmirror.install.store import Store
from keelmirror.verify.leaves import Entry
from keelmirror.verify.records import DOUBT_BYTES

RETRY_SECONDS = 0.1


async def keep_erasing(client: Client, home: Path, max_age: float) -> None:
    """Until cancelled. A beat that doubts nothing in the store costs no request."""
    store, known, beat = Store(home), known_stops(home), asyncio.Event()
    client.listeners.append(lambda *_: beat.set())
    allowed: set[bytes] = set()
    bundled: dict[bytes, list[Target]] = {}  # what the stored packages carry, if anything
    judged_at = b""
    while True:
        await beat.wait()
        beat.clear()
        if not (head := client.head) or head.record == judged_at:
            continue
        doubts = client.doubts_since(judged_at)
        try:
            stored = set(await asyncio.to_thread(store.digests))
            cleared = {
                it for it in allowed if doubts is not None and it[:DOUBT_BYTES] not in doubts
            }
            others = await _erase_stopped(client, store, known, stored - cleared)
            for entry, inside in (await _bundled(client, others)).items():
                bundled[entry.digest] = inside
            bundled = {it: bundled[it] for it in bundled.keys() & stored}
            if doubts is None or doubts or others:
                await _erase_carriers(client, store, known, bundled)
            allowed, judged_at = stored, head.record
        except (KeelError, OSError) as error:
            logging.warning("cannot look for stopped packages in the store: %s", error)
        if doubts is None and allowed:  # then all may need proofs, so it is not done often
            await asyncio.sleep(max_age * random.uniform(0.1, 0.5))


async def keep_forgetting_ended_holds(client: Client, home: Path, max_age: float) -> None:
    """Until cancelled, or an outage would bring them back. It asks on a timer of its own, so that
    a write does not make the whole fleet ask at once.
    """
    known, asked_at = known_stops(home), b""
    while True:
        await asyncio.sleep(max_age * random.uniform(0.1, 0.5))
        if not (head := client.head) or head.record == asked_at or not client.is_fresh(head):
            continue
        try:
            if held := await asyncio.to_thread(known.holds):
                refusals = await client.verdicts(held)
                still = {held[it.position].release for it in refusals if not is_policys(it)}
                known.update({}, [it for it in held if it.release not in still])
            asked_at = head.record
        except (KeelError, OSError) as error:
            logging.warning("cannot ask whether holds have ended: %s", error)


def _is_stop(refusal: Refusal) -> bool:
    """Another caller of this home may have the right that this one lacks."""
    return refusal.cause is Cause.REVOKED and not refusal.is_restricted


async def _erase_stopped(
    client: Client, store: Store, known: KnownStops, digests: set[bytes]
) -> list[Target]:
    """Gives those that are allowed."""
    targets = await asyncio.to_thread(store.targets, digests)
    if damaged := [*digests - targets.keys()]:
        found = await client.verdicts([Target(digest=it) for it in damaged])
        await _erase(store, [damaged[it.position] for it in found if it.cause is Cause.REVOKED])
    if not targets:
        return []
    refusals, places = await client.verdicts([*targets.values()], installed=True), [*targets]
    stopped = {places[it.position]: it for it in refusals if _is_stop(it)}
    known.update({targets[digest].with_digest(digest): it for digest, it in stopped.items()})
    await _erase(store, [*stopped])
    refused = {places[it.position] for it in refusals}
    return [target for digest, target in targets.items() if digest not in refused]


async def _bundled(client: Client, allowed: list[Target]) -> dict[Entry, list[Target]]:
    files = await client.allowed(allowed, installed=True) if allowed else []
    return await bundled_in(client, (entry for each in files for entry in each))


async def _erase_carriers(
    client: Client, store: Store, known: KnownStops, bundled: dict[bytes, list[Target]]
) -> None:
    if inside := [*{it for each in bundled.values() for it in each}]:
        refusals = await client.verdicts(inside)
        stopped = {inside[it.position]: it for it in refusals if _is_stop(it)}
        known.update(stopped)
        await _erase(store, [it for it in bundled if not stopped.keys().isdisjoint(bundled[it])])


async def _erase(store: Store, digests: list[bytes]) -> None:
    while digests and not await asyncio.to_thread(store.erase, digests):
        await asyncio.sleep(RETRY_SECONDS)
