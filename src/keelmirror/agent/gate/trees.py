"""Clearing whole node_modules trees in one pass.

A package is cleared if no release that any reader could take it for is stopped. That needs none of
the exemptions for forks and sources. Whatever is not cleared is left to the exact judges, so their
work follows the number of stops. See journal/verdicts-in-shared-memory.md.
"""

import asyncio
import os
import stat
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypedDict

from keelmirror.agent.gate.answers import Asker, Message
from keelmirror.agent.gate.downloads import taker_of
from keelmirror.agent.gate.noting import note_met
from keelmirror.agent.gate.verdicts import NotKnown, Verdicts
from keelmirror.client.freshness import installs
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.gate import marks
from keelmirror.gate.marks import MODULES
from keelmirror.gate.table import built
from keelmirror.roots import real_path
from keelmirror.toolchains.npm.installers.trees import PNP_MAPS
from keelmirror.toolchains.npm.scan.installed import STORES, stated_in
from keelmirror.toolchains.npm.scan.records import NOTES, InstallRecords

_MOST_PACKAGES = 100_000  # that are remembered
_FOR_AN_ANSWER = 1.0  # seconds, after which the exact judges wait for it
# Threads that read at once only fight for the interpreter, and keep the agent from all other work.
_READER = ThreadPoolExecutor(1, "trees")


class Cleared(TypedDict):
    stamps: dict[str, int]  # of the packages. 0 for one that has only just changed
    whole: list[str]  # folders of modules from which nothing else can be loaded


@dataclass
class _Reading:
    """Of one tree. It says nothing of verdicts, and holds for each package that keeps its stamp."""

    notes: list[int]
    stamps: dict[str, int] = field(default_factory=dict)
    stated: dict[str, Target | None] = field(default_factory=dict)
    pins: dict[str, list[Pin]] = field(default_factory=dict)
    modules: list[str] = field(default_factory=list)
    outside: set[str] = field(default_factory=set)  # the other folders that its links lead to
    is_whole: bool = True  # or it has something that only the exact judges can read


class TreeJudge:
    def __init__(self, verdicts: Verdicts, asker: Asker) -> None:
        self._verdicts, self._asker = verdicts, asker
        self._readings: dict[str, _Reading] = {}
        self._private = f"{(verdicts.service.home / 'run/caches').resolve()}/"

    async def judge_in_use(self, question: Message) -> Message:
        """A program is about to use one of its packages, and likely many. Without `may read`, only
        an earlier reading will do.
        """
        tree, package = question["tree"], question["package"]

        if not self._is_fit(tree):
            return self._answer(None)
        reading = self._readings.get(tree)
        is_current = reading and reading.stamps.get(package) == _stamp(package)
        if not (reading and is_current and reading.notes == _notes_of(tree)):
            loop = asyncio.get_running_loop()
            may_read = question["may read"]
            reading = await loop.run_in_executor(_READER, self._read, tree) if may_read else None
        if reading and not await self._is_answered(question):
            return self._answer(None)
        return self._answer(await self._clear([reading] if reading else [], question["since"]))

    async def judge_left(self, question: Message) -> Message:
        """At a command's end, with every tree that these lead to."""

        def read() -> tuple[list[_Reading], bool]:
            found, pending, linked = dict[str, _Reading](), list[str](), set[str]()
            pending += filter(self._is_fit, question["trees"])
            for tree in pending:
                if tree not in found and os.path.lexists(tree):
                    if not self._is_fit(tree):
                        return [], False
                    found[tree] = self._read(tree)
                    outside = found[tree].outside
                    linked.update(filter(marks.tree_of, outside))
                    pending += (marks.tree_of(it) or f"{it}/{MODULES}" for it in outside)
            has_all = linked <= {package for it in found.values() for package in it.stamps}
            return [*found.values()], has_all and all(it.is_whole for it in found.values())

        readings, is_whole = await asyncio.get_running_loop().run_in_executor(_READER, read)
        is_whole = is_whole and await self._is_answered(question)
        cleared = await self._clear(readings if is_whole else [], time.time_ns())
        if not (is_whole and cleared):
            return self._answer(None)
        if len(cleared["stamps"]) == sum(len(it.stamps) for it in readings):
            cleared["whole"] = [folder for it in readings for folder in it.modules]
        return self._answer(cleared)

    async def _is_answered(self, question: Message) -> bool:
        """What a command has laid takes a mirror's answer to that command."""
        if not question["has laid"]:
            return True
        with installs.part_of(self._asker.install_of(question)):
            return await self._verdicts.service.client.is_answered(_FOR_AN_ANSWER)

    def _is_fit(self, tree: str) -> bool:
        """A package in a cache must also be compared with its archive."""
        return not (tree.startswith((self._private, "/proc/")) or taker_of(Path(tree, "package")))

    def _read(self, tree: str) -> _Reading:
        reading = _read(tree, self._readings.pop(tree, None))
        if sum(len(it.stamps) for it in [*self._readings.values()]) > _MOST_PACKAGES:
            self._readings = {}
        self._readings[tree] = reading
        return reading

    async def _clear(self, readings: list[_Reading], since: int) -> Cleared | None:
        note_met(each for it in readings for each in it.pins.items())
        pins = [pin for it in readings for each in it.pins.values() for pin in each]
        if isinstance(stopped := await self._verdicts.on(pins, None, since), NotKnown):
            return None
        (unjudged := self._verdicts.unjudged).notes()
        stamps = {
            package: it.stamps[package]
            for it in readings
            for package, own in it.pins.items()
            if not (stopped and any(pin in stopped for pin in own))
            if not unjudged.has_package(package, own)
        }
        return Cleared(stamps=stamps, whole=[])

    def _answer(self, cleared: Cleared | None) -> Message:
        record = self._verdicts.record if cleared and cleared["stamps"] else None
        return {"cleared": cleared, "unchecked": False, "record": record}


def _stamp(package: str) -> int:
    return built.stamp(os.fsencode(package), True)


def _notes_of(tree: str) -> list[int]:
    found = list[int]()
    for name in (*NOTES, ".pnpm/lock.yaml", "../bun.lock"):
        with suppress(OSError):
            found += (status := os.stat(f"{tree}/{name}")).st_ino, status.st_ctime_ns
    return found


def _read(tree: str, earlier: _Reading | None) -> _Reading:
    reading, records = _Reading(_notes_of(tree)), InstallRecords()
    if real_path(tree) != tree:
        return _Reading([], is_whole=False)
    project, links = tree.rpartition("/")[0], _walk(tree, reading)
    has_own_store = os.path.exists(f"{tree}/.modules.yaml") and not os.path.isdir(f"{tree}/.pnpm")
    if has_own_store or any(os.path.lexists(f"{project}/{it}") for it in PNP_MAPS):
        reading.is_whole = False
    has_tarballs = records.has_local_tarballs(tree)
    for package in reading.stamps:
        stamp = reading.stamps[package] = reading.stamps[package] or _stamp(package)
        try:
            if earlier and stamp and earlier.stamps.get(package) == stamp:
                stated = reading.stated[package] = earlier.stated[package]
            else:
                stated = reading.stated[package] = _stated(package)
        except (OSError, KeyError):  # it cannot be read
            continue
        if not (has_tarballs and records.digests_of(package)):
            releases = {*records.releases_of(package), stated}
            reading.pins[package] = [Pin(it) for it in releases if it]
    reading.outside.update(it for it in _targets(links, reading) if os.path.isdir(it))
    members = (os.path.normpath(f"{project}/{it}") for it in marks.pnpm_members(tree))
    reading.outside.update(members)
    return reading


def _stated(package: str) -> Target | None:
    with suppress(KeelError, FileNotFoundError):  # Node loads no package whose manifest is garbled
        return stated_in(package)
    return None


def _walk(tree: str, reading: _Reading) -> list[str]:
    """Takes the stamp of each package that `marks.installed` would give. Gives the links."""
    links, pending = list[str](), [tree]

    def entries(folder: str) -> list[os.DirEntry[str]]:
        with suppress(FileNotFoundError, NotADirectoryError):
            if stat.S_ISLNK(os.lstat(folder).st_mode):
                raise OSError
            return [*os.scandir(folder)]
        return []

    for folder in pending:
        try:
            for entry in (found := entries(folder)):
                if (name := entry.name) in STORES:
                    slots = entries(entry.path)
                    reading.is_whole &= not any(it.is_symlink() for it in slots)
                    pending += (f"{it.path}/{MODULES}" for it in slots if not it.is_symlink())
                elif name[0] == "." or name == marks.LOST:
                    continue
                elif name[0] == "@":
                    pending.append(entry.path)
                elif entry.is_symlink():
                    links.append(entry.path)
                elif entry.is_dir():
                    reading.stamps[entry.path] = _stamp(entry.path)
                    pending.append(f"{entry.path}/{MODULES}")
        except OSError:
            reading.is_whole = False
        else:
            reading.modules += [folder] * bool(found)
    return links


def _targets(links: Iterable[str], reading: _Reading) -> Iterable[str]:
    """The real ones that are no packages of this tree. Most links only go up, and then down."""
    for link in links:
        with suppress(OSError):
            down = target = os.readlink(link)
            while down.startswith("../"):
                down = down[3:]
            above = link.rsplit("/", 1 + (len(target) - len(down)) // 3)[0]
            if f"{above}/{down}" not in reading.stamps and (
                (real := real_path(link)) not in reading.stamps
            ):
                yield real
