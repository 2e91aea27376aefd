"""Judging the installs of a command below a gate, once they have ended."""

import asyncio
import time
from collections.abc import Iterator
from pathlib import Path

from keelmirror.agent import local_wheels
from keelmirror.agent.cache_misses import named_among
from keelmirror.agent.gate_answers import Asker, Message, told_stop
from keelmirror.agent.gate_starts import Install
from keelmirror.agent.gate_verdicts import Verdicts
from keelmirror.agent.judging import Found
from keelmirror.agent.leftovers import take_out
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.errors import Refusal, Refused, error_lines
from keelmirror.machine.installer import Destination
from keelmirror.run.installers import TOOLCHAINS


class EndJudge:
    def __init__(self, verdicts: Verdicts, asker: Asker) -> None:
        self._verdicts, self._asker = verdicts, asker

    async def judge(self, question: Message) -> Message:
        """The end of a command's installs, whatever files they were seen to open."""
        service, since = self._verdicts.service, question["since"]
        ended: list[Install] = question["installs"]

        def read() -> Iterator[Holding]:
            for each in ended:
                places = [Destination(Path(it)) for it in each["folders"]]
                for holding in TOOLCHAINS[each["ecosystem"]].installed_in(places, 0):
                    yield local_wheels.with_digests(service, holding, since)

        holdings = await asyncio.to_thread(list, read())
        stopped = await _stopped_now(self._verdicts, [pin for it in holdings for pin in it.pins])
        found = [
            Found(it, pin, stopped[pin]) for it in holdings for pin in it.pins if pin in stopped
        ]
        found = [it for it in found if f"refused {it.refusal.package}" not in question["told"]]
        kept = await asyncio.to_thread(take_out, service.home, found, since / 1e9)
        own = ((it.refusal, it.holding._replace(pins=(it.pin,))) for it in found)
        stops = [told_stop(refusal, self._asker.advised(it, question)) for refusal, it in own]
        if question["failed"] and not (stops or question["told"]):
            for each in (it for it in question["installs"] if it["is_own"]):  # no shim has told
                stops += await self._missed_in_cache(each, question)
        return {"stops": stops, "kept": kept, "unchecked": False}

    async def _missed_in_cache(self, install: Install, question: Message) -> list[Message]:
        """What it may have looked for in its cache. Only what it names sets the exit code."""
        caches = self._verdicts.service.caches
        dated = caches[install["ecosystem"]].taken_out() if caches else {}
        # Otherwise it asks the agent for the file, and is told why it is gone.
        files = [
            it
            for it, when in dated.items()
            if install["offline"] or when >= question["since"] or not it.filename
        ]
        pins = {Pin(it.release, filenames=(*filter(None, [it.filename]),)): it for it in files}
        if not (stopped := await _stopped_now(self._verdicts, [*pins])):
            return []
        named = await asyncio.to_thread(
            named_among, files, install["arguments"], Path(install["cwd"])
        )
        stops = []
        for pin in [
            it for it in stopped if pins[it] in named or (install["offline"] and not named)
        ]:
            way_out = self._asker.advised(Holding(Path(), (pin,)), question).way_out
            step = (way_out or "use another version of {name}").replace("{name}", pins[pin].project)
            reason = f"{stopped[pin].reason}; it was taken out of keel's cache"
            lines = error_lines(Refused([stopped[pin]._replace(reason=reason, next_step=step)]))
            stops.append({"code": int(stopped[pin].cause) * (pins[pin] in named), "lines": lines})
        return stops


async def _stopped_now(verdicts: Verdicts, pins: list[Pin]) -> dict[Pin, Refusal]:
    """For the end of an install, which has had fresh metadata at its start."""
    try:
        return await verdicts.on(pins, None, time.time_ns())
    except Refused:
        return verdicts.known_among(pins)
