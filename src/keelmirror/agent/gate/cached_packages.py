"""Clearing the packages in keel's caches for Bun and Yarn 1 in batches, as both read every file."""

import asyncio
import os
import re
import time
from collections.abc import Collection
from contextlib import suppress
from itertools import islice

from keelmirror.agent.caches import copies
from keelmirror.agent.gate.answers import Asker, Message
from keelmirror.agent.gate.trees import Cleared
from keelmirror.agent.gate.verdicts import NotKnown, Verdicts
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refused
from keelmirror.gate import marks
from keelmirror.gate.table import built
from keelmirror.toolchains.npm.installers.bun_links import COPIED, packages_in
from keelmirror.toolchains.scan.unpacked import Unpacked, unpacked_in

_REMEMBERED, _MOST_AT_ONCE = 100_000, 5000
_HASHES = re.compile(r"(-[0-9a-f]{40}|-undefined)?(-integrity)?$")


class CacheJudge:
    def __init__(self, verdicts: Verdicts, asker: Asker) -> None:
        self._verdicts, self._asker = verdicts, asker
        self._pins: dict[int, tuple[Pin, ...]] = {}  # by each copy's stamp

    async def judge(self, question: Message) -> Message:
        """`own` has the copies that the installer has itself just put there. With `locked` all
        that its lockfile names are judged too, and without one all if it `may read`. Once
        the command `has ended`, no earlier verdict will do.
        """
        service, cache, own = self._verdicts.service, question["cache"], {*question["own"]}
        if not (service.caches and service.restores):
            return {"cleared": None, "unchecked": False}
        top = f"{os.path.realpath(service.caches.vetted)}/npm"
        stamps, pins = dict[str, int](), dict[str, tuple[Pin, ...]]()
        locked = self._asker.locked_above(question["pid"]) if question["locked"] else []
        releases = {pin.release for it in locked for pin in it.pins if pin.release}

        def read() -> None:
            others = _copies_in(cache, releases) if releases or question["may read"] else []
            wanted = {question["package"], *own, *others[:_MOST_AT_ONCE]}
            for copy in filter(copies.is_copy, wanted):
                stamp = built.stamp(os.fsencode(copy), copy not in own)
                if stamp and (found := self._pins_of(copy, stamp)):
                    stamps[copy], pins[copy] = stamp, found

        with suppress(Refused, OSError):
            if cache.startswith(f"{top}/"):
                await asyncio.to_thread(read)
                every = [pin for it in pins.values() for pin in it]
                since = time.time_ns() if question.get("has ended") else question["since"]
                stopped = await self._verdicts.on(every, None, since)
                if isinstance(stopped, NotKnown):
                    return {"cleared": None, "unchecked": False}
                clear = {at: it for at, it in stamps.items() if stopped.keys().isdisjoint(pins[at])}
                if await service.restores.are_sound(clear):
                    record = self._verdicts.record if every else None
                    cleared = Cleared(stamps=clear, whole=[])
                    return {"cleared": cleared, "unchecked": False, "record": record}
        return {"cleared": None, "unchecked": False}

    def _pins_of(self, copy: str, stamp: int) -> tuple[Pin, ...]:
        """None for a copy that cannot be read."""
        if not (pins := self._pins.get(stamp, ())):
            found = unpacked_in("npm", copy, 0)
            pins = (*(pin for it in found if isinstance(it, Unpacked) for pin in it.holding.pins),)
            self._pins = self._pins if len(self._pins) < _REMEMBERED else {}
            self._pins[stamp] = pins
        return pins


def _copies_in(cache: str, locked: Collection[Target]) -> list[str]:
    """Those that are named after these releases, or else all. It only guesses at what is read."""
    if cache.endswith(f"/{COPIED}"):
        names = {f"{it.project}@{it.version}" for it in locked}
        found = (it for it in packages_in(cache) if not names or it.partition("@@")[0] in names)
        return [f"{cache}/{it}" for it in found]
    names = {f"npm-{it.project.replace('/', '-')}-{it.version}" for it in locked}
    slots = os.listdir(cache)
    slots = [it for it in slots if not names or _HASHES.sub("", it) in names]
    return [
        it for slot in slots for it in islice(marks.installed(f"{cache}/{slot}/node_modules"), 1)
    ]
