"""Judging the crates in Cargo's cache in batches."""

import asyncio
from contextlib import suppress

from keelmirror.agent.gate.answers import Asker, Message
from keelmirror.agent.gate.builds import for_gate
from keelmirror.agent.gate.noting import note_batch
from keelmirror.agent.gate.verdicts import NotKnown, Verdicts
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

_MOST_AT_ONCE = 5000
_WAY_OUT = "run `cargo update -p {name}`"
_SECONDS = 1.0  # for entries that have just been proved


async def allowed_crates(verdicts: Verdicts, asker: Asker, question: Message) -> Message:
    """Those that were served, and are locked if anything is. `gate/crates.py` compares them."""
    client, caches = verdicts.service.client, verdicts.service.caches
    if not (caches and client.is_fresh(client.head)):
        return {"crates": {}, "unchecked": False}
    cache, locks = caches["cargo"], asker.locked_above(question["pid"])
    locked = [pin.release for it in locks for pin in it.pins if pin.release]
    wanted = locked or cache.projects()
    files = [it for each in wanted for it in cache.files_of(each)][:_MOST_AT_ONCE]
    with suppress(KeelError, TimeoutError):
        refused = await verdicts.unlisted_among(files)
        files = [it for it in files if it not in refused]
        async with asyncio.timeout(_SECONDS):
            entries = [it for each in await client.allowed(files) for it in each] if files else []
        pins = {Pin(Target.of(it).release, (it.digest,), installed=True): it for it in entries}
        stopped = await verdicts.on([*pins], None, question["since"])
        if isinstance(stopped, NotKnown):
            return {"crates": {}, "unchecked": False}
        named = {f"{it.project}-{it.version}".lower(): pin for pin, it in pins.items()}
        named = {name: pin for name, pin in named.items() if pin not in stopped}
        note_batch(named.values(), are_locked=bool(locked))
        return {
            "crates": {name: pin.digests[0] for name, pin in named.items()},
            "packages": {name: for_gate([pin], _WAY_OUT) for name, pin in named.items()},
            "unchecked": False,
            "record": pins and verdicts.record,
        }
    return {"crates": {}, "unchecked": False}
