"""Naming the allowed crates of keel's cache in a batch. `gate/crates.py` compares them."""

import asyncio
from contextlib import suppress

from keelmirror.agent.gate.answers import Asker, Message
from keelmirror.agent.gate.verdicts import Verdicts
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

_MOST_AT_ONCE = 5000
_SECONDS = 1.0  # for entries that have just been proved


async def allowed_crates(verdicts: Verdicts, asker: Asker, question: Message) -> Message:
    """Those that were served, and are locked if anything is. By the names of their folders."""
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
