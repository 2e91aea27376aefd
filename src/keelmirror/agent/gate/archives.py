"""Judging an archive that a process below a gate is about to open."""

import asyncio
import os
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path

from keelmirror.agent.base.callers import Process
from keelmirror.agent.gate import local_repositories, local_wheels, outages, unknown_archives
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
from keelmirror.agent.gate.outputs import is_download
from keelmirror.agent.gate.project_caches import may_be_yarns, unlisted, would_be_deleted
from keelmirror.agent.gate.verdicts import NotKnown, Verdicts, stops_in
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin, digest_of
from keelmirror.toolchains.maven.registry.stopped_poms import without_its_pom
from keelmirror.toolchains.npm.scan.unpacked import repacked_in
from keelmirror.toolchains.opened import stated_by, way_out_of
from keelmirror.toolchains.pypi.scan import wheel_digests

_BESIDE_FILES, _BESIDE_BYTES = 250, 16 << 20  # of the archives that are judged along with one
_ANOTHER = "use another version of {name}"
_RUN_IN_PLACE = (".jar", ".zip", ".egg")


class ArchiveJudge:
    def __init__(self, verdicts: Verdicts, vetting: DownloadVetting, asker: Asker) -> None:
        self._verdicts, self._vetting, self._asker = verdicts, vetting, asker
        self._misses = Counter[Path]()  # archives in each folder that needed a round trip

    async def judge(self, question: Message) -> Message:
        path = named = Path(question["archive"])
        try:
            if not os.path.samefile(path, question["open"]):
                raise FileNotFoundError
        except FileNotFoundError:  # it has no name here
            path = Path(question["open"])
        except PermissionError:  # the gate's descriptors cannot be seen
            pass
        if lacking := without_its_pom(named, lambda: time.time() - Process(question["by"]).age):
            return {"stops": [told_stop(lacking, Holding(named, ()))], "unchecked": False}
        is_new = question["new"]
        service, reader = self._verdicts.service, question["by"]
        digest = await asyncio.to_thread(digest_of, path)
        served = service.caches and service.caches.served_as(digest)
        if served and await self._verdicts.is_served(digest):
            package = for_gate([Pin(served.release, (digest,), local=True)], _ANOTHER)
            return {"unchecked": False, "package": package}

        def read() -> tuple[Pin, ...]:
            is_known = unknown_archives.note_origin(service, named, digest, reader, is_new)
            if is_new:
                local_repositories.note_if_built(service.home, named, digest, reader)
            if path.suffix == ".whl":
                wheel_digests.remember(
                    local_wheels.memory_of(service), path, is_new and not is_known
                )
            return _pins(
                path, digest, is_new, _running_in(question["by"]) if path.suffix == ".zip" else None
            )

        pins = await asyncio.to_thread(read)
        holding = Holding(named, pins, way_out_of(named))
        to_install = named.suffix not in _RUN_IN_PLACE and any(it.release for it in pins)
        beside = [] if is_new or self._verdicts.has_all(pins) else await self._beside(path)
        install = self._asker.install_of(question) if to_install else None
        verdict = await self._verdicts.on([*pins, *beside], install, question["since"])
        failure = verdict.why if isinstance(verdict, NotKnown) else None
        is_npms = any(it.release and it.release.ecosystem == "npm" for it in pins)
        if failure and is_npms and named.suffix == ".zip":
            start = outages.start_of_outage(service.client, question["since"])
            to_install = not outages.runs_from_earlier_map(named, reader, start, question["spans"])
        refusal = first_stop(sparing_installed(stops_in(verdict), [holding] * to_install), holding)
        is_due = failure and (to_install or is_download(self._verdicts, path, digest, question))
        if isinstance(verdict, NotKnown) and is_due and not refusal:
            told = told_unknown(verdict, holding) | {"is download": not to_install}
            ends = await asyncio.to_thread(would_be_deleted, named, pins, reader)
            return {"stops": [told], "unchecked": True, "ends": ends}
        if not (refusal or failure or is_new):
            refusal = await unlisted(self._verdicts.service.client, named, pins, question["by"])
        if not (refusal or failure):
            refusal = await self._vetting.of_archive(
                named, digest, reader, question["proxy"], question["since"], is_new
            )
        is_local = not is_new and unknown_archives.may_be_local_package(service, named, pins)
        if is_local and not (refusal or question["allows unknown"]):
            refusal = await unknown_archives.refusal_if_unknown(
                service, holding, path, digest, reader
            )
        if (restores := self._verdicts.service.restores) and not refusal:
            await restores.opened(path, named.name, pins)
            if named.suffix == ".zip":  # Yarn's
                refusal = (await restores.foreign_among([named], ())).get(named)
        caches = self._verdicts.service.caches if named.suffix == ".jar" else None
        if refusal and caches and (original := caches.served_as(digest)):  # this may be a copy
            refusal = refusal._replace(package=str(original.release))
        if refusal and is_new and refusal.package.startswith("sha256:"):  # a download, most likely
            stated = await asyncio.to_thread(stated_by, path, False)
            if release := next((it.release for it in stated if it.release), None):
                refusal = refusal._replace(reason=f"{refusal.reason}; it calls itself {release}")
        stops = [told_stop(refusal, self._asker.advised(holding, question))] if refusal else []
        answer = {"stops": stops, "unchecked": bool(failure), "record": self._verdicts.record}
        answer["package"] = for_gate(pins, holding.way_out)
        if bool(stops) and await asyncio.to_thread(would_be_deleted, named, pins, question["by"]):
            return answer | {"ends": True}
        if is_local or may_be_yarns(named) or self._vetting.may_vet(named):
            return answer | {"only for": "bystanders" if is_bystander(question["by"]) else "reader"}
        return answer

    async def _beside(self, path: Path) -> list[Pin]:
        """From the second archive of a folder on, ever more of the others share its round trip."""
        if len(self._misses) > _BESIDE_FILES:
            self._misses.clear()
        misses, self._misses[path.parent] = self._misses[path.parent], self._misses[path.parent] + 1

        def read() -> Iterator[Pin]:
            room = _BESIDE_BYTES << min(misses, 4)
            with suppress(OSError), os.scandir(path.parent) as entries:
                alike = (Path(it.path) for it in entries if it.name.endswith(path.suffix))
                for other in islice(alike, _BESIDE_FILES << min(misses, 8)):
                    with suppress(*READ_ERRORS):
                        if (size := other.stat().st_size) <= min(room, _BESIDE_BYTES):
                            pins = _pins(other, digest_of(other), False)
                            room -= 0 if self._verdicts.has_all(pins) else size
                            yield from pins

        return await asyncio.to_thread(list, read()) if misses and path.suffix else []


def _running_in(pid: int) -> Path | None:
    """The folder of a process, unless it is an install, which has yet to write its lockfile."""
    with suppress(OSError):
        process = Process(pid)
        is_install = process.installer and process.installer.installs(process.call)
        return None if is_install else process.call.cwd
    return Path("/")


def _pins(path: Path, digest: bytes, is_new: bool, cwd: Path | None = None) -> tuple[Pin, ...]:
    stated = stated_by(path, is_new, cwd)
    stated += tuple(Pin(None, (it,), local=True) for it in repacked_in(path, cwd)) if cwd else ()
    return stated if any(digest in it.digests for it in stated) else (Pin(None, (digest,)), *stated)
