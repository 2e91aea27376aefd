"""Noticing that a job has restored packages into a private cache.

An unpacked copy does not say which archive it came from, and a revoked digest does not say which
names it had. So each copy that is new or has changed is compared, once, with the archives of its
release that the agent has served or the gate has let a command open.
"""

import asyncio
import logging
import os
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO

from keelmirror.agent.caches import copies
from keelmirror.agent.caches.cache_damage import WRITE_BACK_SECONDS, damaged_in
from keelmirror.agent.caches.caches import Caches
from keelmirror.agent.caches.tools import changed_tools
from keelmirror.agent.caches.trash import discard
from keelmirror.agent.check.judging import Judge
from keelmirror.client.client import Client
from keelmirror.disk import replace_file
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.install.comparing import read_file
from keelmirror.toolchains import file_hashes
from keelmirror.toolchains.file_hashes import Contents
from keelmirror.toolchains.installers.linked_cache import LINKED
from keelmirror.toolchains.records import fingerprint, load_record, save_record
from keelmirror.verify.leaves import Entry

ECOSYSTEMS = "npm", "pypi"
_RELEASES_KEPT, _ARCHIVES_KEPT = 5000, 16  # of local archives, and of each release's
_MAX_TARBALL = 256 << 20
_TO_INSTALL = ".whl", ".tgz", ".tar.gz", ".tar"
_STAMP = 8  # bytes


class Restores:
    def __init__(self, caches: Caches, client: Client, judge: Judge) -> None:
        self._caches, self._client, self._judge = caches, client, judge
        self._compared: dict[Path, set[bytes]] = {}  # the stamps of each cache's sound copies
        self._looking = asyncio.Lock()
        self._undamaged, self._inspecting = set[tuple[str, bool]](), asyncio.Lock()
        self._recent = set[bytes]()
        self._denied: dict[str, str] = {}  # by ecosystem. The gate may have taken that copy out

    async def opened(self, path: Path, name: str, pins: Iterable[Pin]) -> None:
        """A command is about to read a local archive, and may cache a copy or a build of it."""
        await asyncio.to_thread(self._remember, path, name)
        for pin in pins if name.endswith(_TO_INSTALL) else ():
            if pin.release and pin.release.ecosystem in ECOSYSTEMS:
                keys = map(pin.release.with_digest, pin.digests or [b""])
                await self._caches[pin.release.ecosystem].note([], keys)

    async def foreign_among(
        self, packages: list[Path], laid: Collection[str]
    ) -> dict[Path, Refusal]:
        """For the gate, since a script may restore a cache and then start an installer by its path.

        uv's cache is looked at once a package has been installed.
        """
        top, refusals = os.path.realpath(self._caches.vetted), dict[Path, Refusal]()
        for name in ECOSYSTEMS:
            cached = [*copies.copies_among(f"{top}/{name}", map(str, packages))]
            new = [
                it
                for it in packages
                if name == "pypi" and it.suffix == ".dist-info" and str(it) in laid
            ]
            used = {*cached}
            if new:
                cached += await asyncio.to_thread(list, copies.copies_in(f"{top}/{name}"))
                names = {it.name for it in new}
                used.update(it for it in cached if os.path.basename(it) in names)
            cached = [it for it in cached if not _is_linked(it)]
            with suppress(Refused):  # without fresh metadata, installed code goes on running
                if cached and (copy := await self._foreign_in(name, True, cached, used)):
                    self.note_foreign(name, copy)
                    why = "it is in keel's cache, and came from no archive that keel has judged"
                    step = (
                        "restore nothing there, keep registries out of NO_PROXY, and run it again"
                    )
                    refusal = Refusal(copy, Cause.REVOKED, "unsafe", why, step)
                    refusals |= dict.fromkeys([*map(Path, cached), *new], refusal)
        return refusals

    async def are_sound(self, used: Collection[str]) -> bool:
        """For copies of npm packages that are about to be used."""
        used = {it for it in used if not _is_linked(it)}
        return not (used and await self._foreign_in("npm", True, used, used))

    def note_downloaded(self, ecosystem: str, stamps: Collection[bytes]) -> None:
        """No comparing is needed for what an installer has just made of what the agent sent it."""
        self._recent.update(stamps)
        self._stamps_in(self._caches.root / f"{ecosystem}.compared").update(stamps)

    def note_foreign(self, ecosystem: str, copy: str) -> None:
        """The gate has denied it, and its cache starts anew before the next command."""
        self._denied[ecosystem] = copy

    def _remember(self, path: Path, name: str) -> None:
        """What it holds, since it may be gone when its copy is found."""
        is_tarball = name.endswith((".tgz", ".tar.gz", ".tar"))
        with suppress(*file_hashes.ERRORS), path.open("rb") as file:
            if name.endswith(".whl") or (is_tarball and path.stat().st_size <= _MAX_TARBALL):
                release, new = (
                    file_hashes.of_tarball(file) if is_tarball else file_hashes.of_wheel(file)
                )
                if release and new not in (known := self._local(release)):
                    save_record(
                        self._memory(release), [new, *known][:_ARCHIVES_KEPT], _RELEASES_KEPT
                    )

    def _memory(self, release: Target) -> Path:
        return self._caches.root / "opened" / fingerprint(release.release.prefix).hex()

    def _local(self, release: Target) -> list[Contents]:
        return load_record(self._memory(release), list[Contents]) or []

    async def _discard_damaged(self, ecosystem: str, gated: bool) -> None:
        """Once, since the last agent may have ended in a power cut."""
        async with self._inspecting:
            if (ecosystem, gated) in self._undamaged:
                return
            folder = self._caches.folder_for(gated) / ecosystem
            served = self._caches[ecosystem].digests_by_name()
            if damaged := await asyncio.to_thread(
                damaged_in, folder, lambda name, digest: digest.startswith(served.get(name, b""))
            ):
                logging.warning("starting a cache anew, since %s is damaged", folder / damaged)
                await self._caches.start_anew(ecosystem, gated)
            self._undamaged.add((ecosystem, gated))

    async def check(self, ecosystem: str, gated: bool) -> None:
        if (ecosystem, gated) not in self._undamaged:
            await self._discard_damaged(ecosystem, gated)
        denied = self._denied.pop(ecosystem, None) if gated else None
        while foreign := denied or await self._foreign_in(ecosystem, gated):
            if not _is_linked(foreign):
                logging.warning("starting a cache anew, since keel did not bring %s", foreign)
                return await self._caches.start_anew(ecosystem, gated)
            # As a rule it was edited through a link, which says nothing against the others.
            gone = [Path(copies.folder_to_install(foreign) or foreign)]
            await self._caches[ecosystem].change(partial(discard, self._caches.root, gone))
        if not gated:  # nothing tells of a tool's start
            await self.discard_edited_tools(ecosystem, gated)
        return None

    async def discard_edited_tools(self, ecosystem: str, gated: bool) -> None:
        """Before an installer starts a tool, which it then lays again. A tool may add files to its
        own folder, so one that is running goes only if its archives' files have changed.
        """
        cache = self._caches.folder_for(gated) / ecosystem
        changed = await asyncio.to_thread(changed_tools, cache)
        if changed and gated:  # it may be all that shows the whole cache to be restored
            await self.check(ecosystem, gated)
        for tool, changes in changed:
            if await asyncio.to_thread(tool.is_running):
                inside = (
                    it
                    for it in copies.copies_in(str(tool.folder))
                    if it.endswith(".dist-info") or any(path.startswith(it) for path in changes)
                )
                claims = {
                    at: it for at, it in (await asyncio.to_thread(_claims, inside)).items() if it
                }
                if not await self._unmatched(claims, copies.is_unedited):
                    continue
            gone = [*tool.links, tool.folder]
            await self._caches[ecosystem].change(partial(discard, self._caches.root, gone))

    async def _foreign_in(
        self,
        ecosystem: str,
        gated: bool,
        only: Collection[str] | None = None,
        used: Collection[str] = (),
    ) -> str | None:
        """In those that are about to be `used`, each file is looked at for a change. Without the
        gate, that may be any.
        """
        if ecosystem not in ECOSYSTEMS:
            return None
        folder = self._caches.folder_for(gated) / ecosystem
        path = self._caches.root / f"{ecosystem}{'' if gated else '-ungated'}.compared"

        def stamp_of(copy: str) -> bytes:
            return copies.stamp_of(copy, with_edits=copy in used or not gated)

        def stamps() -> dict[str, bytes]:
            found = copies.copies_in(str(folder)) if only is None else only
            return {it: stamp_of(it) for it in found}

        compared, found = self._stamps_in(path), await asyncio.to_thread(stamps)
        if compared.issuperset(found.values()):
            return None
        async with self._looking:
            new = [it for it in found if found[it] not in compared]
            claims = await asyncio.to_thread(_claims, new)
            is_from = partial(copies.is_from, before_command=only is None)
            unmatched = partial(self._unmatched, is_from=is_from)
            unknown = await unmatched({it: pins for it, pins in claims.items() if pins})
            if ecosystem == "npm":
                await self._note_listed(pin for pins in unknown.values() for pin in pins)
            # A package may state another name or version than it is listed by.
            served = self._caches[ecosystem].projects() if unknown else []
            wider = {
                copy: (
                    *(Pin(it.release.whole) for it in pins if it.release),
                    *(Pin(it) for it in served if copies.is_named_after(copy, it.project)),
                )
                for copy, pins in unknown.items()
            }
            unknown = {it: unknown[it] for it in await unmatched(wider)} if wider else {}
            # One that has changed meanwhile is for the next look.
            unknown = {it: unknown[it] for it in unknown if stamp_of(it) == found[it]}
            compared.difference_update(map(copies.stamp_of, unknown))  # from before an edit
            foreign, held = await self._foreign_among(unknown, ecosystem, gated)
            if foreign:
                return foreign
            if sound := {found[it] for it in claims if it not in held}:
                compared.intersection_update(compared if only else found.values())
                compared |= sound
                # The next agent compares again what may not be on disk yet.
                self._recent |= {found[it] for it in claims if _is_recent(it)}
                with suppress(OSError):
                    replace_file(path, b"".join(compared - self._recent), sync=False)
        return None

    async def _note_listed(self, pins: Iterable[Pin]) -> None:
        """An installer that a script has exempted from the proxy may have fetched a valid file."""

        async def note(release: Target) -> None:
            with suppress(Refused):
                await self._caches["npm"].note((await self._client.allowed([release]))[0])

        await asyncio.gather(*map(note, {it.release for it in pins if it.release}))

    def _stamps_in(self, path: Path) -> set[bytes]:
        if path not in self._compared:
            data = path.read_bytes() if path.exists() else b""
            self._compared[path] = {data[at : at + _STAMP] for at in range(0, len(data), _STAMP)}
        return self._compared[path]

    async def _foreign_among(
        self, unknown: dict[str, tuple[Pin, ...]], ecosystem: str, gated: bool
    ) -> tuple[str | None, set[str]]:
        """A stopped copy is noted, so that it is taken out. Also gives those that are only held.

        Without the gate local archives go unseen, so what may be from one is judged by its name.
        """
        holdings = [Holding(Path(it), pins) for it, pins in unknown.items()]
        found = await self._judge.stopped(holdings, every_digest=False) if holdings else []
        stopped = {str(it.holding.path): it.refusal.state for it in found}
        cache = self._caches[ecosystem]
        if gated:
            names = {it.pin.release for it in found if it.pin.release}
            unnoted = (it for it in names if not any(map(cache.has_served, cache.files_of(it))))
            await cache.note([], unnoted)
            held = {it for it in stopped if stopped[it] != "revoked"}
            return next((it for it in unknown if it not in stopped), None), held
        for copy, pins in unknown.items():
            may_be_local = copy.endswith(".dist-info") or "/node_modules/" in copy
            if copy in stopped or not may_be_local or self._served(pins):
                return copy, set()
        await cache.note([], (it.release for pins in unknown.values() for it in pins if it.release))
        return None, set()

    def _served(self, pins: Iterable[Pin]) -> list[Target]:
        releases = (it.release for it in pins if it.release)
        files = (file for it in releases for file in self._caches[it.ecosystem].files_of(it))
        return [it for it in files if (it.filename or "").endswith((".tgz", ".whl"))]

    async def _unmatched(
        self, claims: dict[str, tuple[Pin, ...]], is_from: Callable[[str, Contents], bool]
    ) -> dict[str, tuple[Pin, ...]]:
        left = dict(claims)

        def compare(copy: str, archives: Iterable[Contents]) -> None:
            with suppress(*file_hashes.ERRORS):
                if copy in left and any(is_from(copy, it) for it in archives):
                    del left[copy]

        def compare_with_local() -> None:
            for copy, pins in claims.items():
                compare(
                    copy, (it for pin in pins if pin.release for it in self._local(pin.release))
                )

        def compare_with(entry: Entry, file: IO[bytes], as_recorded: bool) -> None:
            with suppress(*file_hashes.ERRORS):
                of_wheel = partial(file_hashes.of_wheel, as_recorded=as_recorded)
                contents = (file_hashes.of_tarball if entry.ecosystem == "npm" else of_wheel)(file)[
                    1
                ]
                for copy in claiming[Target.of(entry)]:
                    compare(copy, [contents])

        await asyncio.to_thread(compare_with_local)
        claiming: dict[Target, list[str]] = {}
        for copy, pins in left.items():
            for file in self._served(pins):
                claiming.setdefault(file, []).append(copy)
        files = [*claiming]
        refused = {it.position for it in await self._client.verdicts(files)} if files else ()
        files = [it for at, it in enumerate(files) if at not in refused]
        for (entry,) in await self._client.allowed(files) if files else ():
            for as_recorded in (True, False) if entry.ecosystem == "pypi" else (False,):
                if not left.keys().isdisjoint(claiming[Target.of(entry)]):
                    with (
                        suppress(Refused),
                        await read_file(self._client, entry, as_recorded) as content,
                    ):
                        await asyncio.to_thread(compare_with, entry, content, as_recorded)
        return left


def _is_linked(copy: str) -> bool:
    """Only an installer that was started by its name has that cache, and edits reach it."""
    return "".join(copy.rpartition("/run/caches/")[2].split("/")[2:3]).endswith(LINKED)


def _is_recent(copy: str) -> bool:
    with suppress(OSError):
        return os.stat(copy).st_ctime > time.time() - WRITE_BACK_SECONDS
    return True


def _claims(found: Iterable[str]) -> dict[str, tuple[Pin, ...]]:
    """One that is still being written, or cannot be read, is for the next look."""
    claims = {}
    for copy in found:
        with suppress(*file_hashes.ERRORS):
            if copies.is_settled(copy):
                claims[copy] = copies.pins_of(copy)
    return claims
