"""Judging the crates in Cargo's cache in batches."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

from keelmirror.agent.gate.answers import Asker, Message, told_stop
from keelmirror.agent.gate.verdicts import Verdicts
from keelmirror.ecosystems.cargo.names import release_named
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Refused

_MOST_AT_ONCE = 5000
_SECONDS = 1.0  # for entries that have just been proved


async def allowed_crates(verdicts: Verdicts, asker: Asker, question: Message) -> Message:
    """Those that were served, and are locked if anything is. `gate/crates.py` compares them."""
    client, caches = verdicts.service.client, verdicts.service.caches
    if not (caches and client.is_fresh(client.head)):
        return {"crates": {}, "unchecked": False}
    cache, locks = caches["cargo"], asker.locked_above(question["pid"])
    wanted = [pin.release for it in locks for pin in it.pins if pin.release] or cache.projects()
    files = [it for each in wanted for it in cache.files_of(each)][:_MOST_AT_ONCE]
    with suppress(KeelError, TimeoutError):
        refused = await verdicts.unlisted_among(files)
        files = [it for it in files if it not in refused]
        async with asyncio.timeout(_SECONDS):
            entries = [it for each in await client.allowed(files) for it in each] if files else []
        pins = {Pin(Target.of(it).release, (it.digest,), installed=True): it for it in entries}
        stopped = await verdicts.on([*pins], None, question["since"])
        clear = (it for pin, it in pins.items() if pin not in stopped)
        crates = {f"{it.project}-{it.version}".lower(): it.digest for it in clear}
        return {"crates": crates, "unchecked": False, "record": pins and verdicts.record}
    return {"crates": {}, "unchecked": False}


async def judge_used_crates(verdicts: Verdicts, question: Message) -> Message:
    """By their names, since a stop takes a crate out of keel's cache."""
    pins = [Pin(it) for it in map(release_named, question["used crates"]) if it]
    try:
        stopped, is_unchecked = await verdicts.on(pins, None, time.time_ns()), False
    except Refused:
        stopped, is_unchecked = verdicts.known_among(pins), True
    step = "run `cargo update -p {name}`, and build again"
    stops = [told_stop(no, Holding(Path("this build"), (it,), step)) for it, no in stopped.items()]
    return {"stops": stops, "unchecked": is_unchecked}
