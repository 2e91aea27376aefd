"""The agent's side of the gate: reading what a folder or an archive holds, and judging it."""

import asyncio
import logging
import marshal
import os
import random
import socket
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Any

from keelmirror.agent import local_wheels
from keelmirror.agent.access import peer_pid
from keelmirror.agent.cache_misses import named_among
from keelmirror.agent.cached_archives import is_bystander
from keelmirror.agent.callers import Process
from keelmirror.agent.commands import Command, Commands
from keelmirror.agent.control import Folder
from keelmirror.agent.download_vetting import DownloadVetting
from keelmirror.agent.downloads import taker_of
from keelmirror.agent.gate_starts import Install, Start, is_installing
from keelmirror.agent.gate_verdicts import Source, Verdicts
from keelmirror.agent.guard import CacheWatcher
from keelmirror.agent.judging import Found
from keelmirror.agent.leftovers import take_out
from keelmirror.agent.mount_views import sees_as
from keelmirror.agent.project_caches import may_be_yarns, unlisted, would_be_deleted
from keelmirror.agent.service import Service
from keelmirror.client import installs
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin, digest_of
from keelmirror.errors import Refusal, Refused, error_lines
from keelmirror.gate.line import HEAD, SOCKET, encoded
from keelmirror.gate.marks import DAEMON
from keelmirror.machine.installer import Destination, unsafe
from keelmirror.machine.maven.stopped_poms import without_its_pom
from keelmirror.machine.npm.unpacked import repacked_in
from keelmirror.machine.opened import stated_by, way_out_of
from keelmirror.machine.pypi import wheel_digests
from keelmirror.machine.unpacked import Content, Unpacked, Unreadable, Unsettled, unpacked_in
from keelmirror.run.installers import TOOLCHAINS

Message = dict[str, Any]

_BESIDE_FILES, _BESIDE_BYTES = 250, 16 << 20  # of the archives that are judged along with one
_LEAST_PAUSE = 0.5  # seconds, between two changes of which a gate is told
_RUN_IN_PLACE = (".jar", ".zip", ".egg")


async def serve_gates(
    folder: Folder, service_of: Callable[[int], Service], guard: CacheWatcher
) -> None:
    """Until cancelled."""
    installs.begin(installs.NO_INSTALL)  # running what is installed needs no mirror's answer
    loop = asyncio.get_running_loop()
    server = GateServer(service_of, guard.commands, lambda pid: guard.check(service_of(pid)))
    with folder.listen(SOCKET) as listener:
        listener.setblocking(False)
        try:
            while True:
                try:
                    connection, _ = await loop.sock_accept(listener)
                except OSError:  # out of descriptors
                    await asyncio.sleep(0.1)
                    continue
                await server.accept(connection)
        finally:
            server.close()


class GateServer:
    def __init__(
        self,
        service_of: Callable[[int], Source],
        commands: Commands | None,
        vet_caches: Callable[[int], Awaitable[None]] | None = None,
    ) -> None:
        """Both functions take the id of a process, whose command has settings of its own."""
        self._service_of, self._commands, self._vet_caches = service_of, commands, vet_caches
        self._verdicts: dict[Source, Verdicts] = {}
        self._vettings: dict[Verdicts, DownloadVetting] = {}
        self._talks = set[asyncio.Task[None]]()
        self._next_telling = 0.0  # when gates may next hear of a change that doubts no listed file
        self._told_at = 0.0
        self._denied = deque[tuple[int, Message]](maxlen=100)  # to daemons, and when
        self._daemons = deque[int](maxlen=100)
        self._misses = Counter[Path]()  # archives in each folder that needed a round trip

    async def accept(self, connection: socket.socket) -> None:
        streams = await asyncio.open_unix_connection(sock=connection)
        self._talks.add(talk := asyncio.create_task(self._converse(*streams)))
        talk.add_done_callback(self._talks.discard)

    def close(self) -> None:
        for talk in self._talks:
            talk.cancel()

    async def _converse(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Only this user can reach the socket."""
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            try:
                while True:
                    length = int.from_bytes(await reader.readexactly(HEAD))
                    question = marshal.loads(await reader.readexactly(length))
                    if "changes" in question:
                        await self._await_change(question["changes"], reader, peer_pid(writer))
                        return writer.write(encoded({}))
                    writer.write(encoded(await self._answer(question)))
            finally:
                writer.close()
        return None

    async def _answer(self, question: Message) -> Message:
        if not question:  # whether the agent still answers
            return {}
        if "installing" in question:
            return {"installing": [*filter(is_installing, question["installing"])]}
        if "denied" in question:
            self._denied.append((time.time_ns(), question["denied"]))
            return {}
        if since := question.get("denied since"):
            denied = (it for when, it in self._denied if when >= since)
            return {"stops": [*denied, *self._refused_to_daemons(question["mark"])]}
        if not sees_as(question["gate"], question["mounts"], _paths_in(question)):
            return {"unseen": True}
        service = self._service_of(question["pid"] or question["gate"])
        head = service.client.head
        try:
            with service.in_use():
                judge = self._archive if "archive" in question else self._folders
                judge = self._start if "starting" in question else judge
                judge = self._installed if "installs" in question else judge
                judge = self._use if "using" in question else judge
                answer = await judge(self._verdicts_of(service), question)
        except Exception as error:
            logging.exception("judging a file failed")
            return {"error": f"the agent could not judge it: {error!r}"}
        record = answer.get("record") or (head and head.record)  # the gate is told of what follows
        return answer | {"record": None if answer["unchecked"] else record}

    def _verdicts_of(self, service: Source) -> Verdicts:
        for closed in [it for it in self._verdicts if it.is_closed]:
            del self._vettings[self._verdicts.pop(closed)]
        if service not in self._verdicts:
            verdicts = self._verdicts[service] = Verdicts(service)
            self._vettings[verdicts] = DownloadVetting(verdicts)
        return self._verdicts[service]

    async def _await_change(
        self, record: bytes | None, reader: asyncio.StreamReader, gate: int
    ) -> None:
        """A change that doubts listed files is told at once. After any other, gates would ask only
        about what is unlisted, so those are told sparingly: or the fleet would ask at each write.
        """
        service, gone = self._service_of(gate), asyncio.ensure_future(reader.read(1))
        client, beat = service.client, asyncio.Event()
        began = time.monotonic()

        def on_beat(*_: object) -> None:
            beat.set()

        client.listeners.append(on_beat)
        gone.add_done_callback(on_beat)
        try:
            await asyncio.wait([gone], timeout=_LEAST_PAUSE)
            while not gone.done() and service is self._service_of(gate):
                beat.clear()
                if record and not client.is_fresh(client.head):  # no archive may be installed now
                    return
                if client.head and client.head.record != record and client.is_fresh(client.head):
                    if not record or client.doubts_since(record) != set():
                        return
                    if (now := time.monotonic()) >= self._next_telling:
                        pause = service.config.max_age * random.uniform(0.1, 0.5)
                        self._told_at, self._next_telling = now, now + pause
                    if self._told_at >= began:  # all the gates that were waiting then are told
                        return
                with suppress(TimeoutError):
                    async with asyncio.timeout(1):
                        await beat.wait()
        finally:
            client.listeners.remove(on_beat)
            gone.cancel()

    async def _start(self, verdicts: Verdicts, question: Message) -> Message:
        """An install may take all from a cache, so it needs fresh metadata to start."""
        install, line, pid = self._install_of(question), question["starting"], question["by"]
        start, found = Start(line, pid), None
        is_launched = question["launched"] and not start.builds and self._launches(start, pid)
        catches_up = start.installs and not (is_launched or start.builds)
        try:
            is_delegate = b"\0publish\0" in line and self._verb_above(pid) == "publish"
            await start.check(question["proxy"], is_launched or is_delegate)
            if start.installs and not is_launched:
                await verdicts.require_fresh(install)
            if catches_up:
                await verdicts.catch_up()
            if catches_up and self._vet_caches:
                await self._vet_caches(question["pid"] or question["gate"])
            if start.builds:
                found = await start.refusal_to_build(verdicts, install, question["since"])
        except Refused as error:
            found = error.refusals[0], Holding(start.call.program, ())
        described = None if found else await asyncio.to_thread(start.as_install, verdicts.service)
        if described and not is_launched and self._commands:
            with suppress(OSError):  # it has been killed
                below = Command(Process(pid), False, call=start.call, installer=start.installer)
                for each in self._commands.above(below.process):
                    each.below.append(below)  # so that a refused download sets the exit code
        if DAEMON in line:
            self._daemons.append(pid)
        return {
            "stops": [_told(*found)] if found else [],
            "unchecked": False,
            "mark": verdicts.service.withheld.mark,
            "caught up": catches_up,
            "installs": start.installs,
            "install": described,
        }

    def _launches(self, start: Start, pid: int) -> bool:
        """Or a launcher's script has replaced itself by that installer."""
        with suppress(OSError):
            above = self._commands.above(Process(pid))[:1] if self._commands else ()
            return any(it.installer is start.installer for it in above)
        return False

    async def _installed(self, verdicts: Verdicts, question: Message) -> Message:
        """The end of a command's installs, whatever files they were seen to open."""
        service, since = verdicts.service, question["since"]
        ended: list[Install] = question["installs"]

        def read() -> Iterator[Holding]:
            for each in ended:
                places = [Destination(Path(it)) for it in each["folders"]]
                for holding in TOOLCHAINS[each["ecosystem"]].installed_in(places, 0):
                    yield local_wheels.with_digests(service, holding, since)

        holdings = await asyncio.to_thread(list, read())
        stopped = await _stopped_now(verdicts, [pin for it in holdings for pin in it.pins])
        found = [
            Found(it, pin, stopped[pin]) for it in holdings for pin in it.pins if pin in stopped
        ]
        found = [it for it in found if f"refused {it.refusal.package}" not in question["told"]]
        kept = await asyncio.to_thread(take_out, service.home, found, since / 1e9)
        own = ((it.refusal, it.holding._replace(pins=(it.pin,))) for it in found)
        stops = [_told(refusal, self._advised(it, question)) for refusal, it in own]
        if question["failed"] and not (stops or question["told"]):
            for each in (it for it in question["installs"] if it["is_own"]):  # no shim has told
                stops += await self._missed_in_cache(verdicts, each, question)
        return {"stops": stops, "kept": kept, "unchecked": False}

    async def _missed_in_cache(
        self, verdicts: Verdicts, install: Install, question: Message
    ) -> list[Message]:
        """What it may have looked for in its cache. Only what it names sets the exit code."""
        caches = verdicts.service.caches
        dated = caches[install["ecosystem"]].taken_out() if caches else {}
        # Otherwise it asks the agent for the file, and is told why it is gone.
        files = [
            it
            for it, when in dated.items()
            if install["offline"] or when >= question["since"] or not it.filename
        ]
        pins = {Pin(it.release, filenames=(*filter(None, [it.filename]),)): it for it in files}
        if not (stopped := await _stopped_now(verdicts, [*pins])):
            return []
        named = await asyncio.to_thread(
            named_among, files, install["arguments"], Path(install["cwd"])
        )
        stops = []
        for pin in [
            it for it in stopped if pins[it] in named or (install["offline"] and not named)
        ]:
            way_out = self._advised(Holding(Path(), (pin,)), question).way_out
            step = (way_out or "use another version of {name}").replace("{name}", pins[pin].project)
            reason = f"{stopped[pin].reason}; it was taken out of keel's cache"
            lines = error_lines(Refused([stopped[pin]._replace(reason=reason, next_step=step)]))
            stops.append({"code": int(stopped[pin].cause) * (pins[pin] in named), "lines": lines})
        return stops

    def _verb_above(self, pid: int) -> str:
        with suppress(OSError):
            return self._commands.verb_above(Process(pid)) if self._commands else ""
        return ""

    def _refused_to_daemons(self, mark: int) -> Iterator[Message]:
        for pid in set(self._daemons):
            for it in self._service_of(pid).withheld.since(mark, pid)[0]:
                if it.state in ("revoked", "held"):
                    yield {"code": int(it.cause), "lines": error_lines(Refused([it]))}

    async def _folders(self, verdicts: Verdicts, question: Message) -> Message:
        """With `left`, only the packages that a command has laid or met count."""
        since, left = question["since"], question["left"]
        laid = set(left["laid"]) if left else set()
        wanted = laid.union(left["met"]) if left else None

        def with_digests(it: Content) -> Content:
            if not (isinstance(it, Unpacked) and it.holding.path.suffix == ".dist-info"):
                return it
            return it._replace(
                holding=local_wheels.with_digests(verdicts.service, it.holding, since)
            )

        def read() -> list[list[Content]]:
            for info in (Path(it) for it in laid if it.endswith(".dist-info")):
                local_wheels.mark(verdicts.service, info, since)
            found = (_read(kind, at, since, wanted) for kind, at in question["folders"])
            return [[*map(with_digests, it)] for it in found]

        folders = await asyncio.to_thread(read)
        packages = [it for each in folders for it in each if isinstance(it, Unpacked)]
        pins = [pin for it in packages for pin in it.holding.pins]
        new = [it for it in packages if it.installed and str(it.holding.path) in laid]
        failure = None
        try:
            stopped = await verdicts.on(
                pins, self._install_of(question) if new else None, time.time_ns() if left else since
            )
        except Refused as error:
            stopped, failure = verdicts.known_among(pins), error.refusals[0]
        unjudged = {it.holding.path: failure for it in new if it.holding.pins}
        if (restores := verdicts.service.restores) and not failure:
            clear = [it for it in packages if it.holding.pins and not _first(stopped, it.holding)]
            unjudged |= await restores.foreign_among([it.holding.path for it in clear], laid)
        for holding in (it.holding for it in new if not failure):
            if _is_from_own_store(holding, question) and (
                no := await self._vettings[verdicts].of_laid(holding)
            ):
                unjudged[holding.path] = no

        def told(found: list[Content]) -> Message:
            refused = [
                (it, refusal)
                for it in found
                if isinstance(it, Unpacked)
                if (refusal := _first(stopped, it.holding) or unjudged.get(it.holding.path))
            ]
            places = {it.holding.path for it, _ in refused}
            stops = [
                _told(refusal, self._advised(it.holding, question))
                | {"place": str(it.holding.path), "installed": it.installed}
                | {"files": [*it.files(places)]}
                for it, refusal in refused
            ]
            stops += (_unreadable(it) for it in found if isinstance(it, Unreadable))
            unsettled = dict(it for it in found if isinstance(it, Unsettled))
            sole = [it.holding for it in found if len(found) == 1 and isinstance(it, Unpacked)]
            is_due = any(
                self._vettings[verdicts].is_due(it) or _is_from_own_store(it, question)
                for it in sole
            )
            holdings = (it.holding for it in found if isinstance(it, Unpacked))
            is_due = (is_due and not stops) or any(
                map(self._vettings[verdicts].is_due_by_maven, holdings)
            )
            return {
                "stops": stops,
                "unsettled": unsettled,
                "unchecked": bool(failure),
                "unvetted": is_due,
            }

        record = verdicts.record if pins else None
        return {"folders": list(map(told, folders)), "unchecked": bool(failure), "record": record}

    async def _use(self, verdicts: Verdicts, question: Message) -> Message:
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
                is_due = self._vettings[verdicts].is_due_by_maven(holding)
                refusal = (
                    await self._vettings[verdicts].of_archive(holding.path, digest, pid, 0)
                    if is_due
                    else None
                )
            elif _is_from_own_store(holding, question):
                refusal = await self._vettings[verdicts].of_laid(holding)
            else:
                is_vetted, refusal = await self._vettings[verdicts].of_unpacked(
                    holding, question["by"]
                )
            if refusal:
                stops.append(
                    _told(refusal, holding) | {"place": str(holding.path), "foreign": True}
                )
        return {"stops": stops, "vetted": is_vetted, "unchecked": False}

    async def _archive(self, verdicts: Verdicts, question: Message) -> Message:
        path = named = Path(question["archive"])
        try:
            if not os.path.samefile(path, question["open"]):
                raise FileNotFoundError
        except FileNotFoundError:  # it has no name here
            path = Path(question["open"])
        except PermissionError:  # the gate's descriptors cannot be seen
            pass
        if lacking := without_its_pom(named, lambda: time.time() - Process(question["by"]).age):
            return {"stops": [_told(lacking, Holding(named, ()))], "unchecked": False}
        is_new = question["new"]
        if await verdicts.is_served(digest := await asyncio.to_thread(digest_of, path)):
            return {"unchecked": False}

        def read() -> tuple[Pin, ...]:
            if path.suffix == ".whl":
                wheel_digests.remember(local_wheels.memory_of(verdicts.service), path, is_new)
            return _pins(
                path, digest, is_new, _running_in(question["by"]) if path.suffix == ".zip" else None
            )

        pins = await asyncio.to_thread(read)
        holding = Holding(named, pins, way_out_of(named))
        to_install = named.suffix not in _RUN_IN_PLACE and any(it.release for it in pins)
        beside = [] if is_new or verdicts.has_all(pins) else await self._beside(verdicts, path)
        try:
            install = self._install_of(question) if to_install else None
            stopped, failure = await verdicts.on([*pins, *beside], install, question["since"]), None
        except Refused as error:
            stopped, failure = verdicts.known_among(pins), error.refusals[0]
        refusal = _first(stopped, holding) or (failure if to_install else None)
        if not (refusal or failure or is_new):
            refusal = await unlisted(verdicts.service.client, named, pins, question["by"])
        if not (refusal or failure):
            reader, since = question["by"], question["since"]
            refusal = await self._vettings[verdicts].of_archive(
                named, digest, reader, since, is_new
            )
        if (restores := verdicts.service.restores) and not refusal:
            await restores.opened(path, named.name, pins)
            if named.suffix == ".zip":  # Yarn's
                refusal = (await restores.foreign_among([named], ())).get(named)
        caches = verdicts.service.caches if named.suffix == ".jar" else None
        if refusal and caches and (original := caches.served_as(digest)):  # this may be a copy
            refusal = refusal._replace(package=str(original.release))
        if refusal and is_new and refusal.package.startswith("sha256:"):  # a download, most likely
            stated = await asyncio.to_thread(stated_by, path, False)
            if release := next((it.release for it in stated if it.release), None):
                refusal = refusal._replace(reason=f"{refusal.reason}; it calls itself {release}")
        stops = [_told(refusal, self._advised(holding, question))] if refusal else []
        answer = {"stops": stops, "unchecked": bool(failure), "record": verdicts.record}
        if bool(stops) and await asyncio.to_thread(would_be_deleted, named, pins, question["by"]):
            return answer | {"ends": True}
        if may_be_yarns(named) or self._vettings[verdicts].may_vet(named):
            return answer | {"only for": "bystanders" if is_bystander(question["by"]) else "reader"}
        return answer

    def _advised(self, holding: Holding, question: Message) -> Holding:
        """An npm package that is locked comes back until the lockfile is mended."""
        ours = {it.release for it in holding.pins if it.release and it.release.ecosystem == "npm"}
        with suppress(OSError):
            above = self._commands.above(Process(question["pid"])) if self._commands else ()
            for lock in (lock for it in above if it.plan for lock in it.plan.locked):
                if any(it.release in ours for it in lock.pins):
                    return holding._replace(way_out=lock.way_out)
        return holding

    def _install_of(self, question: Message) -> int:
        """All that one command installs shares one answer of a mirror's."""
        with suppress(OSError):
            if self._commands and (above := self._commands.above(Process(question["pid"]))):
                return max(it.install for it in above)
        return installs.moment()

    async def _beside(self, verdicts: Verdicts, path: Path) -> list[Pin]:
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
                            room -= 0 if verdicts.has_all(pins) else size
                            yield from pins

        return await asyncio.to_thread(list, read()) if misses and path.suffix else []


def _is_from_own_store(holding: Holding, question: Message) -> bool:
    """Whether it was laid during a command that has read a store of pnpm's which is not keel's."""
    with suppress(OSError):
        if question.get("own store") and not taker_of(holding.path):
            return bool(holding.path.stat().st_mtime_ns >= question["since"])
    return False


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


def _read(kind: str, folder: str, since: int, wanted: Collection[str] | None) -> Iterator[Content]:
    for it in unpacked_in(kind, folder, since):
        path = str(it.holding.path) if isinstance(it, Unpacked) else it.path
        if wanted is None or (path in wanted and not isinstance(it, Unsettled)):
            yield it


def _paths_in(question: Message) -> Iterator[str]:
    """Those that the agent would read for its answer."""
    yield from (at for _, at in question.get("folders", ()))
    yield from question.get("using", ())[1:]
    yield from (at for it in question.get("installs", ()) for at in it["folders"])
    if "archive" in question:
        yield os.path.dirname(question["archive"])
    if "starting" in question:
        with suppress(OSError):
            yield os.readlink(f"/proc/{question['by']}/cwd")


async def _stopped_now(verdicts: Verdicts, pins: list[Pin]) -> dict[Pin, Refusal]:
    """For the end of an install, which has had fresh metadata at its start."""
    try:
        return await verdicts.on(pins, None, time.time_ns())
    except Refused:
        return verdicts.known_among(pins)


def _unreadable(it: Unreadable) -> Message:
    error = unsafe(it.path, f"keel cannot tell which package it is: {it.cause}", "make it readable")
    return {"code": int(error.exit_code), "lines": error_lines(error), "place": it.path}


def _first(stopped: dict[Pin, Refusal], holding: Holding) -> Refusal | None:
    return next((stopped[it] for it in holding.pins if it in stopped), None)


def _told(refusal: Refusal, holding: Holding) -> Message:
    if refusal.state in ("revoked", "held"):
        pin = next((it for it in holding.pins if it.release), None)
        way_out = holding.way_out.replace(
            "{name}", pin.release.project if pin and pin.release else "it"
        )
        refusal = refusal._replace(
            reason=f"{refusal.reason}; it is in {holding.path}", next_step=way_out
        )
    return {"code": int(refusal.cause), "lines": error_lines(Refused([refusal]))}
