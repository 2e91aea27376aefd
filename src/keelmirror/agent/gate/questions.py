"""The agent's side of the gate: taking each question to its judge, and telling of changes."""

import asyncio
import logging
import marshal
import os
import random
import socket
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from functools import partial

from keelmirror.agent.base.access import peer_pid
from keelmirror.agent.base.callers import Process
from keelmirror.agent.base.control import Folder
from keelmirror.agent.gate.answers import Asker, Message, told_stop
from keelmirror.agent.gate.archives import ArchiveJudge
from keelmirror.agent.gate.builds import judge_read
from keelmirror.agent.gate.cached_packages import CacheJudge
from keelmirror.agent.gate.crates import allowed_crates
from keelmirror.agent.gate.download_vetting import DownloadVetting
from keelmirror.agent.gate.ends import EndJudge
from keelmirror.agent.gate.folders import FolderJudge
from keelmirror.agent.gate.mount_views import sees_as
from keelmirror.agent.gate.noting import NotedVerdicts, noted
from keelmirror.agent.gate.outputs import judge_written, note_built
from keelmirror.agent.gate.own_copies import note_unpacked
from keelmirror.agent.gate.starts import Start, is_installing
from keelmirror.agent.gate.trees import TreeJudge
from keelmirror.agent.gate.verdicts import Source, Verdicts
from keelmirror.agent.gate.yarns_zips import judge_zips
from keelmirror.agent.state.commands import Command, Commands
from keelmirror.agent.state.guard import CacheWatcher
from keelmirror.agent.state.service import Service
from keelmirror.client.freshness import installs
from keelmirror.ecosystems.pins import Holding
from keelmirror.errors import Refused, error_lines
from keelmirror.gate.line import HEAD, SOCKET, encoded
from keelmirror.gate.marks import DAEMON

_Judges = dict[str, Callable[[Message], Awaitable[Message]]]  # by the key that a question has

_LEAST_PAUSE = 0.5  # seconds, between two changes of which a gate is told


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
        self._asker, self._judges = Asker(commands), dict[Source, _Judges]()
        self._talks = set[asyncio.Task[None]]()
        self._next_telling = 0.0  # when gates may next hear of a change that doubts no listed file
        self._told_at = 0.0
        self._denied = deque[tuple[int, Message]](maxlen=100)  # to daemons, and when
        self._daemons = deque[int](maxlen=100)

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
        if "script" in question:
            start = Start(question["script"], question["by"])
            return {"needs launcher": await start.needs_launcher(None, has_launcher=False)}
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
                (judge,) = (it for key, it in self._judges_of(service).items() if key in question)
                answer = await noted(self._commands, question, judge(question))
        except Exception as error:
            logging.exception("judging a file failed")
            return {"error": f"the agent could not judge it: {error!r}"}
        record = answer.get("record") or (head and head.record)  # the gate is told of what follows
        client = service.client  # without a fresh beat there is no deadline, and that word ends it
        lasts = max(0.0, client.fresh_for(head if client.is_fresh(head) else client.head))
        return answer | {"record": None if answer["unchecked"] else record, "lasts": lasts}

    def _judges_of(self, service: Source) -> _Judges:
        self._judges = {key: it for key, it in self._judges.items() if not key.is_closed}
        if service not in self._judges:
            vetting = DownloadVetting(verdicts := NotedVerdicts(service))
            folders = FolderJudge(verdicts, vetting, self._asker)
            trees = TreeJudge(verdicts, self._asker)
            self._judges[service] = {
                "cache": CacheJudge(verdicts, self._asker).judge,
                "unpacked": partial(note_unpacked, verdicts),
                "zips": partial(judge_zips, verdicts, self._asker),
                "crates": partial(allowed_crates, verdicts, self._asker),
                "read": partial(judge_read, verdicts),
                "before scripts": self._asker.before_scripts,
                "tree": trees.judge_in_use,
                "trees": trees.judge_left,
                "folders": folders.judge,
                "using": folders.vet,
                "archive": ArchiveJudge(verdicts, vetting, self._asker).judge,
                "starting": partial(self._start, verdicts),
                "installs": EndJudge(verdicts, self._asker).judge,
                "built": partial(note_built, verdicts),
                "written": partial(judge_written, verdicts),
            }
        return self._judges[service]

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
        line, pid = question["starting"], question["by"]
        start, found = Start(line, pid), None
        has_launcher = question["launched"] and self._launches(start, pid)
        is_launched = has_launcher and not start.builds
        install = self._asker.install_of(question) if has_launcher else installs.moment()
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
            if start.installer and start.runs_tool and (restores := verdicts.service.restores):
                with suppress(Refused):  # without fresh metadata, what is installed goes on running
                    await restores.discard_edited_tools(start.installer.ecosystem, gated=True)
            if start.builds:
                found = await start.refusal_to_build(verdicts, install, question["since"])
        except Refused as error:
            found = error.refusals[0], Holding(start.call.program, ())
        described = None if found else await asyncio.to_thread(start.as_install, verdicts.service)
        if described and not is_launched and self._commands:
            with suppress(OSError):  # it has been killed
                below = Command(Process(pid), False, call=start.call, installer=start.installer)
                below.install = install if start.installs else installs.NO_INSTALL
                for each in self._commands.above(below.process):
                    each.below.append(below)  # so that a refused download sets the exit code
        if DAEMON in line:
            self._daemons.append(pid)
        return {
            "stops": [told_stop(*found)] if found else [],
            "unchecked": False,
            "mark": verdicts.service.withheld.mark,
            "caught up": catches_up,
            "needs launcher": await start.needs_launcher(found and found[0], has_launcher),
            "installs": start.installs,
            "builds": start.installer.ecosystem if start.installer and start.builds else "",
            "install": described,
        }

    def _launches(self, start: Start, pid: int) -> bool:
        """Or a launcher's script has replaced itself by that installer."""
        with suppress(OSError):
            above = self._commands.above(Process(pid))[:1] if self._commands else ()
            return any(it.installer is start.installer for it in above)
        return False

    def _verb_above(self, pid: int) -> str:
        with suppress(OSError):
            return self._commands.verb_above(Process(pid)) if self._commands else ""
        return ""

    def _refused_to_daemons(self, mark: int) -> Iterator[Message]:
        for pid in set(self._daemons):
            for it in self._service_of(pid).withheld.since(mark, pid)[0]:
                if it.state in ("revoked", "held"):
                    yield {"code": int(it.cause), "lines": error_lines(Refused([it]))}


def _paths_in(question: Message) -> Iterator[str]:
    """Those that the agent would read for its answer."""
    yield from (at for _, at in question.get("folders", ()))
    yield from question.get("trees", ())
    yield from (question[it] for it in ("tree", "cache", "zips") if it in question)
    yield from question.get("using", ())[1:]
    yield from (at for it in question.get("installs", ()) for at in it["folders"])
    yield from map(os.path.dirname, (*question.get("built", ()), *question.get("written", ())))
    if "archive" in question:
        yield os.path.dirname(question["archive"])
    if "starting" in question:
        with suppress(OSError):
            yield os.readlink(f"/proc/{question['by']}/cwd")
