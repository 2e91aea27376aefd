"""Judging the installs of a command below a gate, once they have ended."""

import asyncio
import time
from collections.abc import Iterator
from pathlib import Path

from keelmirror.agent.check.judging import Found
from keelmirror.agent.gate import local_wheels
from keelmirror.agent.gate.answers import Asker, Message, sparing_installed, told_stop
from keelmirror.agent.gate.cache_misses import got_by, is_frozen, named_among
from keelmirror.agent.gate.leftovers import take_out
from keelmirror.agent.gate.starts import Install
from keelmirror.agent.gate.verdicts import NotKnown, Verdicts, stops_in
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Refusal, Refused, error_lines
from keelmirror.run.installers import TOOLCHAINS
from keelmirror.toolchains.installers.installer import Destination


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
        stopped = sparing_installed(stopped)  # what the command has laid is judged apart
        found = [
            Found(it, pin, stopped[pin]) for it in holdings for pin in it.pins if pin in stopped
        ]
        clear = (it._replace(pins=(*(p for p in it.pins if p not in stopped),)) for it in holdings)
        builds = await self._verdicts.builds_among([*clear])
        found += () if isinstance(builds, NotKnown) else builds  # they are installed
        found = [it for it in found if f"refused {it.refusal.package}" not in question["told"]]
        kept = await asyncio.to_thread(take_out, service.home, found, since / 1e9)
        own = ((it.refusal, it.holding._replace(pins=(it.pin,))) for it in found)
        stops = [told_stop(refusal, self._asker.advised(it, question)) for refusal, it in own]
        if question["failed"] and not (stops or question["told"]):
            for each in (it for it in question["installs"] if it["is_own"]):  # no shim has told
                unresolved = self._unresolved(each, each["mark"], question)
                stops += await self._missed_in_cache(each, unresolved, question)
        return {"stops": stops, "kept": kept, "unchecked": False}

    def _unresolved(self, install: Install, mark: int, question: Message) -> set[str]:
        """The releases that listings have left out for a tool, if nothing took their place. A tool
        that has started keeps its exit code, and so does one that lacks anything else.
        """
        refused, left_out = self._verdicts.service.withheld.since(mark, question["pid"])
        if not install["runs_tool"] or question["has installed"] or refused:
            return set()
        releases = {it.package for it in left_out}
        return {it for it in releases if not got_by(question["met"], parse_target(it))}

    async def _missed_in_cache(
        self, install: Install, unresolved: set[str], question: Message
    ) -> list[Message]:
        """What it may have looked for in its cache. Only what it names, or could not resolve, sets
        the exit code.
        """
        caches = self._verdicts.service.caches
        dated = caches[install["ecosystem"]].taken_out() if caches else {}
        needed = {it for it in dated if str(it.release) in unresolved}
        # Otherwise it asks the agent for the file, and is told why it is gone.
        files = [
            it
            for it, when in dated.items()
            if install["offline"] or when >= question["since"] or not it.filename
        ]
        files += needed
        pins = {Pin(it.release, filenames=(*filter(None, [it.filename]),)): it for it in files}
        if not (stopped := await _stopped_now(self._verdicts, [*pins])):
            return []
        named = needed | await asyncio.to_thread(
            named_among, files, install["arguments"], Path(install["cwd"])
        )
        may_need_any = install["offline"] and not (named or is_frozen(install["arguments"]))
        stops = []
        for pin in (it for it in stopped if pins[it] in named or may_need_any):
            way_out = self._asker.advised(Holding(Path(), (pin,)), question).way_out
            step = (way_out or "use another version of {name}").replace("{name}", pins[pin].project)
            step = stopped[pin].step_or(step)
            reason = f"{stopped[pin].reason}; it was taken out of keel's cache"
            lines = error_lines(Refused([stopped[pin]._replace(reason=reason, next_step=step)]))
            stops.append({"code": int(stopped[pin].cause) * (pins[pin] in named), "lines": lines})
        return stops


async def _stopped_now(verdicts: Verdicts, pins: list[Pin]) -> dict[Pin, Refusal]:
    """For the end of an install, which has had fresh metadata at its start."""
    return stops_in(await verdicts.on(pins, None, time.time_ns()))
