"""Clearing the zips in one of Yarn's caches in a batch. Any that is left is judged by itself."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path

from keelmirror.agent.gate.answers import Asker, Message
from keelmirror.agent.gate.noting import note_batch
from keelmirror.agent.gate.verdicts import NotKnown, Verdicts
from keelmirror.ecosystems.pins import READ_ERRORS, Pin, digest_of
from keelmirror.errors import Refused
from keelmirror.toolchains.npm.scan.installed import CACHED
from keelmirror.toolchains.opened import stated_by

_MOST_AT_ONCE = 5000


async def judge_zips(verdicts: Verdicts, asker: Asker, question: Message) -> Message:
    """Gives each one's path, device, inode, size and ctime, if any program may open it."""
    service, folder = verdicts.service, question["zips"]
    releases = (pin.release for it in asker.locked_above(question["pid"]) for pin in it.pins)
    locked = {(it.project.replace("/", "-"), it.version) for it in releases if it}
    found = dict[tuple[str, int, int, int, int], tuple[Pin, ...]]()

    def read() -> None:
        named = filter(None, map(CACHED.fullmatch, os.listdir(folder)))
        paths = [f"{folder}/{it[0]}" for it in named if not locked or it.groups() in locked]
        for path in paths[:_MOST_AT_ONCE]:
            with suppress(*READ_ERRORS):
                it = os.lstat(path)
                if stated := stated_by(file := Path(path), False):
                    key = path, it.st_dev, it.st_ino, it.st_size, it.st_ctime_ns
                    found[key] = *stated, Pin(None, (digest_of(file),))

    with suppress(Refused, OSError):
        await asyncio.to_thread(read)
        pins = [pin for it in found.values() for pin in it]
        stopped = await verdicts.on(pins, None, question["since"])
        if isinstance(stopped, NotKnown):
            return {"cleared": [], "unchecked": False}
        unlisted = await verdicts.unlisted_among({it[0].release for it in found.values()})
        clear = [key for key, it in found.items() if stopped.keys().isdisjoint(it)]
        clear = [it for it in clear if found[it][0].release not in unlisted]
        private = f"{os.path.realpath(service.home)}/run/caches/vetted/npm/"
        cached = [it[0] for it in clear if it[0].startswith(private)]
        if not (cached and service.restores) or await service.restores.are_sound(cached):
            if not locked:  # or else the project's map has them
                note_batch((found[it][0] for it in clear), are_locked=False)
            return {"cleared": clear, "unchecked": False, "record": pins and verdicts.record}
    return {"cleared": [], "unchecked": False}
