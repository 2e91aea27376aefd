"""Writes that take long: large ones, slow ones, and those that are sent again much later."""

import asyncio
import os
from contextlib import nullcontext
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
from aiohttp import web
from msgspec.structs import replace

from keelmirror.authority.replication.sequencer import WriteJob, _take_part
from keelmirror.authority.rules import marking, progress
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import step_of
from keelmirror.authority.serving.writing import Writing
from keelmirror.catalog.view import View
from keelmirror.client.writer import Writer, _Attempts
from keelmirror.client.writer.leader import Leader
from keelmirror.node import server
from keelmirror.node.audit_log import read_log
from keelmirror.verify.leaves import Blob, State
from keelmirror.wire.incidents import LogAsk
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.writes import Publish, Tag, Write
from tests.support.authority import publish, revoke, upload
from tests.support.plans import ADMIN, NOW, ROOT, add, hold, npm


class Leading:
    """A sequencer without a log, whose jobs take turns."""

    def __init__(self, offline, together=1):
        self.signed_catalog, self._offline = offline.catalog, offline
        self._jobs, self._together = [], asyncio.Barrier(together)
        self.meanwhile = lambda: None

    def plan(self):
        return DeltaPlan(self.signed_catalog.view(), ROOT, NOW)

    async def await_migration(self, _):
        pass

    async def submit(self, job):
        self._jobs.append(job)
        self.meanwhile()
        await self._together.wait()
        while waiting := [it for it in self._jobs if not it.finished]:
            for each in waiting:
                self.take_part(each)
        job.index = 1

    def take_part(self, job):
        _take_part(plan := self.plan(), job)
        if plan.changes:
            self._offline.put(plan.changes)

    async def write(self, op):
        copier = MagicMock()
        copier.back = AsyncMock(return_value=Mock(holds=lambda _: True))
        return await Writing(self, copier, lambda: None, lambda: True).run(Write([op]), ADMIN, None)


async def test_holds_that_share_a_sweep_both_name_its_last_version(offline, monkeypatch):
    monkeypatch.setattr(marking, "ENTRY_FILES", 3)
    offline.write(*(add("a", str(number)) for number in range(20)))
    leading = Leading(offline, together=2)
    outcomes = await asyncio.gather(*(leading.write(hold("pkg:pypi/a")) for _ in range(2)))
    assert [it.version for it in outcomes] == [offline.version] * 2


async def test_a_revocation_that_is_sent_again_ends_the_sweep_of_its_copies(offline, monkeypatch):
    monkeypatch.setattr(marking, "ENTRY_FILES", 3)
    offline.write(add("a", seed="x"), *(add("b", str(number), seed="x") for number in range(20)))
    leading, op = Leading(offline), revoke("pkg:pypi/a@1.0")
    leading.take_part(WriteJob([step_of(op, ADMIN, ())]))
    await leading.write(op)
    assert {*offline.states("pkg:pypi/b").values()} == {State.REVOKED}


async def test_the_log_names_a_digest_and_not_the_file_that_it_describes(offline):
    metadata = Blob.of(b"Name: a")
    offline.write(Publish(replace(add("a").entry, metadata=metadata)))
    outcome = await Leading(offline).write(revoke(name := f"sha256:{metadata.digest.hex()}"))
    (event,) = (await read_log(offline.catalog.view(), LogAsk([]))).events
    assert (event.action, event.subjects, outcome.changed) == ("revoke", [name], 0)


async def test_a_tag_reads_its_project_before_the_step_that_saves_it(offline, monkeypatch):
    def meanwhile():
        offline.write(npm("1.5.0"))
        for name in ("rows", "proved"):
            monkeypatch.setattr(View, name, None)

    offline.write(npm("1.0.0"), npm("1.2.0"), npm("1.9.0-beta"))
    (leading := Leading(offline)).meanwhile = meanwhile
    await leading.write(npm("2.0.0", tag="next"))
    monkeypatch.undo()
    assert offline.tags("pad") == {"latest": "1.5.0", "next": "2.0.0"}


@pytest.mark.parametrize(
    "others, forgotten", [(progress.SLOT_WRITES - 1, False), (progress.SLOT_WRITES, True)]
)
def test_a_write_that_is_sent_again_undoes_nothing_however_many_came_since(
    make_cluster, others, forgotten
):
    async def twice(writer):
        async def attempt(url, attempts):
            await writer._send(url, Write([Tag("npm", "lib", "next", "1.0.0")]), attempts)
            for number in range(others):
                async with _Attempts(120) as other:
                    other.leader, other._id = attempts.leader, attempts._id[:2] + os.urandom(14)
                    ops = [Tag("npm", "lib", f"tag{number}" if number else "next", "2.0.0")]
                    await writer._send(url, Write(ops), other)
            return await writer._send(url, Write([Tag("npm", "lib", "next", "1.0.0")]), attempts)

        async with writer:
            return await writer._on_leader(attempt)

    async def run():
        return await twice(Writer(cluster.admin_config, 120))

    cluster = make_cluster(mirrors=1)
    publish(cluster, [upload("lib", it, ecosystem="npm") for it in ("1.0.0", "2.0.0")])
    assert [it.kind for it in asyncio.run(run()).problems] == ["unknown"] * forgotten
    assert (
        len(cluster.keel("log", "--json", "--action", "tag", "-n", "99").json["events"])
        == others + 1
    )


LONG = Write([revoke(f"sha256:{number:064x}") for number in range(5000)])


async def test_a_long_write_is_progress_and_its_ticket_runs_from_its_end():
    async with _Attempts(600) as attempts:
        attempts.leader, parts, first = Leader(1, "", 0.0), [], attempts.deadline
        async for part in attempts.body(LONG, 0):
            parts.append(part)
            await asyncio.sleep(0.001)
        write = decode(b"".join(parts), Write)
        assert write.ops == LONG.ops and write.ticket.expires == attempts.deadline > first


@pytest.mark.parametrize("pause, arrives", [(20, True), (40, False)])
async def test_a_write_may_take_any_time_while_it_keeps_coming(monkeypatch, pause, arrives):
    async def readany():
        skipped[0] += pause
        for _ in range(3):
            await asyncio.sleep(0)
        return parts.pop(0) if parts else b""

    loop, skipped, body = asyncio.get_running_loop(), [0], encode(LONG)
    parts = [body[at : at + 50_000] for at in range(0, len(body), 50_000)]
    now = loop.time()
    monkeypatch.setattr(loop, "time", lambda: now + skipped[0])
    monkeypatch.setattr(server, "connection_of", lambda _: Mock(waiting=nullcontext))
    request = Mock(content=Mock(readany=readany))
    with nullcontext() if arrives else pytest.raises(web.HTTPRequestTimeout):
        assert await server.read_message(request, Write, len(body), steady=True) == LONG
    monkeypatch.undo()
