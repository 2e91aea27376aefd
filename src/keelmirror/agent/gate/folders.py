"""Judging the unpacked packages in the folders that a gate asks about."""

import asyncio
import time
from collections.abc import Collection, Iterator
from contextlib import suppress
from itertools import chain
from pathlib import Path

from keelmirror.agent.gate import local_wheels, outages
from keelmirror.agent.gate.answers import (
    Asker,
    Message,
    first_stop,
    sparing_installed,
    told_stop,
    told_unknown,
)
from keelmirror.agent.gate.builds import for_gate
from keelmirror.agent.gate.cached_archives import is_bystander
from keelmirror.agent.gate.download_vetting import DownloadVetting
from keelmirror.agent.gate.downloads import taker_of
from keelmirror.agent.gate.noting import note_met
from keelmirror.agent.gate.verdicts import NotKnown, Verdicts, stops_in
from keelmirror.ecosystems.pins import Holding
from keelmirror.errors import Refusal, Refused, error_lines
from keelmirror.gate.marks import BUILT
from keelmirror.install.origins import Origins, packages_in, refusal_of
from keelmirror.toolchains.installers.installer import unsafe
from keelmirror.toolchains.scan.installed_files import InstalledPackage
from keelmirror.toolchains.scan.unpacked import (
    Content,
    Unpacked,
    Unreadable,
    Unsettled,
    unpacked_in,
)


class FolderJudge:
    def __init__(self, verdicts: Verdicts, vetting: DownloadVetting, asker: Asker) -> None:
        self._verdicts, self._vetting, self._asker = verdicts, vetting, asker

    async def judge(self, question: Message) -> Message:
        """With `left`, only the packages that a command has laid or met count. Those that are
        `unjudged` it has laid, and has had no verdict on since.
        """
        since, left, unjudged = question["since"], question["left"], {*question["unjudged"]}
        laid = set(left["laid"]) if left else set()
        wanted = laid.union(left["met"]) if left else None

        def with_digests(it: Content) -> Content:
            if isinstance(it, Unsettled) and it.by_name:
                return it._replace(by_name=of_wheel(it.by_name))
            return of_wheel(it) if isinstance(it, Unpacked) else it

        def of_wheel(it: Unpacked) -> Unpacked:
            if it.holding.path.suffix != ".dist-info":
                return it
            return it._replace(
                holding=local_wheels.with_digests(self._verdicts.service, it.holding, since)
            )

        def read() -> list[list[Content]]:
            for info in (Path(it) for it in laid if it.endswith(".dist-info")):
                local_wheels.mark(self._verdicts.service, info, since)
            found = (_read(kind, at, since, wanted) for kind, at in question["folders"])
            return [[*map(with_digests, it)] for it in found]

        folders = await asyncio.to_thread(read)
        packages = [it for each in folders for it in each if isinstance(it, Unpacked)]
        note_met((it.holding.path, it.holding.pins) for it in packages if it.installed)
        in_caches = ((it.holding.path, it.holding.pins) for it in packages if not it.installed)
        note_met(in_caches, are_installed=False)
        named = [it for each in folders for it in _by_name(each)]
        pins = [pin for it in (*packages, *named) for pin in it.holding.pins]
        new = [it for it in packages if it.installed and str(it.holding.path) in laid]
        notes = self._verdicts.unjudged
        notes.notes()
        due = [
            it.holding
            for it in packages
            if it.installed and it.holding.pins
            if str(it.holding.path) in unjudged
            or notes.has_package(it.holding.path, it.holding.pins)
        ]
        install = self._asker.install_of(question) if due else None
        verdict = await self._verdicts.on(pins, install, time.time_ns() if left else since)
        cached = (it for it in packages if not it.installed)
        stopped = sparing_installed(stops_in(verdict), (it.holding for it in chain(new, cached)))
        passed = [it for it in packages if it.holding.pins and not first_stop(stopped, it.holding)]
        refusals: dict[Path, Refusal | NotKnown]
        if isinstance(verdict, NotKnown):
            service = self._verdicts.service
            start = outages.start_of_outage(service.client, since)
            installed = [it.holding for it in passed if it.installed]
            due += outages.copied_among(installed, service.client, service.home, question["spans"])
            due += (it for it in installed if outages.is_laid_since(it, start, question["spans"]))
            refusals = {it.path: verdict for it in due}
        else:
            refusals = await self._by_content(passed, new, question)
        notes.note_packages(
            it.holding for it in passed if isinstance(refusals.get(it.holding.path), NotKnown)
        )
        is_unchecked = any(isinstance(it, NotKnown) for it in (verdict, *refusals.values()))

        def told(kind: str, found: list[Content]) -> Message:
            refused = [
                (it, refusal)
                for it in (*found, *_by_name(found))
                if isinstance(it, Unpacked)
                if (refusal := first_stop(stopped, it.holding) or refusals.get(it.holding.path))
            ]
            places = {it.holding.path for it, _ in refused}
            unsettled = {it.path: it.changed for it in found if isinstance(it, Unsettled)}
            stops = [
                (
                    told_unknown(refusal, it.holding)
                    if isinstance(refusal, NotKnown)
                    else told_stop(refusal, self._asker.advised(it.holding, question))
                )
                | {"place": str(it.holding.path), "installed": it.installed}
                | {"files": [*it.files(places)], "unsettled": it in _by_name(found)}
                for it, refusal in refused
            ]
            stops += (_unreadable(it) for it in found if isinstance(it, Unreadable))
            sole = [it.holding for it in found if len(found) == 1 and isinstance(it, Unpacked)]
            is_due = any(
                self._vetting.is_due(it) or _is_from_own_store(it, question) for it in sole
            )
            holdings = (it.holding for it in found if isinstance(it, Unpacked))
            is_due = (is_due and not stops) or any(map(self._vetting.is_due_by_maven, holdings))
            return {
                "stops": stops,
                "unsettled": unsettled,
                "unchecked": is_unchecked,
                "unvetted": is_due,
                "packages": dict(_by_place(found)) if kind in BUILT else {},
            }

        record = self._verdicts.record if pins else None
        answers = [*map(told, (kind for kind, _ in question["folders"]), folders)]
        return {"folders": answers, "unchecked": is_unchecked, "record": record}

    async def _by_content(
        self, passed: list[Unpacked], new: list[Unpacked], question: Message
    ) -> dict[Path, Refusal | NotKnown]:
        """What their files or their origins say against packages whose names are not stopped."""
        since, left, found = question["since"], question["left"], dict[Path, Refusal | NotKnown]()
        paths = {it.holding.path for it in passed}
        fresh = [it.holding for it in new if it.holding.path in paths]
        if left and not left["allows unknown"]:  # a copy of what was installed is no install
            installed = {*left["installed"]}
            own = [it for it in fresh if str(it.path) in installed]
            found |= await self._of_unknown_origin(own, since)
        if restores := self._verdicts.service.restores:
            copied = {*left["laid"]} if left else {*map(str, _just_laid_by_uv([*paths], since))}
            found |= await restores.foreign_among([it.holding.path for it in passed], copied)
        for holding in (it.holding for it in new if _is_from_own_store(it.holding, question)):
            if no := await self._vetting.of_laid(holding):
                found[holding.path] = no
        builds = await self._verdicts.builds_among([it.holding for it in passed])
        if isinstance(builds, NotKnown):
            doubted = filter(self._verdicts.service.judge.may_hold_build, fresh)
            return {it.path: builds for it in doubted} | found
        return found | {it.holding.path: it.refusal for it in builds}

    async def _of_unknown_origin(
        self, laid: list[Holding], since: int
    ) -> dict[Path, Refusal | NotKnown]:
        """An installer may take a local archive from its cache unopened, or be unknown to keel."""
        service = self._verdicts.service

        def is_served(holding: Holding) -> bool:
            digests = {digest for pin in holding.pins for digest in pin.digests}
            if not digests:  # npm's notes have the digest of each local tarball
                return holding.path.suffix != ".dist-info"
            return bool(service.caches and all(map(service.caches.served_as, digests)))

        def read() -> list[InstalledPackage]:
            packages = packages_in(it for it in laid if not is_served(it))
            return [it for it in packages if local_wheels.may_be_unlisted(service, it, since)]

        packages = await asyncio.to_thread(read) if laid else []
        try:
            unknown = await Origins(service.client, service.home).unknown_among(packages)
        except Refused as error:
            return {it.place: NotKnown(error.refusals[0], {}) for it in packages}
        return {it.place: refusal_of(it) for it in unknown}

    async def vet(self, question: Message) -> Message:
        """A process is about to use a package that may be a cached download. Most packages that
        the gate asks about are only the neighbours of one, so they are not vetted before this.
        """
        kind, folder = question["using"]
        wanted, pid = None if kind == "maven" else [folder], question["by"]
        found = await asyncio.to_thread(list, _read(kind, folder, question["since"], wanted))
        is_vetted, stops = True, []
        for holding in (it.holding for it in found if isinstance(it, Unpacked) and it.holding.pins):
            if kind == "maven":
                is_vetted, (digest,) = not is_bystander(pid), holding.pins[0].digests
                is_due = self._vetting.is_due_by_maven(holding)
                refusal = (
                    await self._vetting.of_archive(holding.path, digest, pid, question["proxy"], 0)
                    if is_due
                    else None
                )
            elif _is_from_own_store(holding, question):
                refusal = await self._vetting.of_laid(holding)
            else:
                is_vetted, refusal = await self._vetting.of_unpacked(
                    holding, pid, question["proxy"]
                )
            if refusal:
                stops.append(
                    told_stop(refusal, holding) | {"place": str(holding.path), "foreign": True}
                )
        return {"stops": stops, "vetted": is_vetted, "unchecked": False}


def _just_laid_by_uv(packages: list[Path], since: int) -> Iterator[Path]:
    """It may run them at once, so its cache is compared before their first use."""
    for info in (it for it in packages if it.suffix == ".dist-info"):
        with suppress(OSError):
            if info.stat().st_ctime_ns >= since and (info / "INSTALLER").read_bytes()[:2] == b"uv":
                yield info


def _is_from_own_store(holding: Holding, question: Message) -> bool:
    """Whether it was laid during a command that has read a store of pnpm's which is not keel's."""
    with suppress(OSError):
        if question.get("own store") and not taker_of(holding.path):
            return bool(holding.path.stat().st_mtime_ns >= question["since"])
    return False


def _read(kind: str, folder: str, since: int, wanted: Collection[str] | None) -> Iterator[Content]:
    for it in unpacked_in(kind, folder, since):
        path = str(it.holding.path) if isinstance(it, Unpacked) else it.path
        if wanted is None or (path in wanted and (not isinstance(it, Unsettled) or it.by_name)):
            yield it


def _by_place(found: list[Content]) -> Iterator[tuple[str, bytes]]:
    for it in (it for it in found if isinstance(it, Unpacked) and it.holding.pins):
        package = for_gate(it.holding.pins, it.holding.way_out)
        yield from ((place, package) for place in it.folders or [str(it.holding.path)])


def _by_name(found: list[Content]) -> list[Unpacked]:
    return [it.by_name for it in found if isinstance(it, Unsettled) and it.by_name]


def _unreadable(it: Unreadable) -> Message:
    error = unsafe(it.path, f"keel cannot tell which package it is: {it.cause}", "make it readable")
    return {"code": int(error.exit_code), "lines": error_lines(error), "place": it.path}
