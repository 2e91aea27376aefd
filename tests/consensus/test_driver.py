"""The driver, with real files and threads and an in-process network."""

import asyncio
import sqlite3
from contextlib import closing, suppress

import pytest

from keelmirror.consensus.driver import NotAppended, ReplicatedLog, system_clocks
from keelmirror.consensus.marker_file import read_applied
from keelmirror.consensus.messages import START
from keelmirror.consensus.replica import Role
from keelmirror.consensus.settings import ReplicaSettings
from keelmirror.consensus.store import LogStore
from keelmirror.errors import BadAnswer, Damaged, KeelError, UnknownFate


class Catalog:
    def __init__(self, cluster):
        self.cluster, self.writes, self.snapshots = cluster, [], 0

    def position(self):
        return self.writes[-1].position if self.writes else START

    def opening(self):
        return b""

    async def apply(self, batch):
        self.writes += [entry for entry, _ in batch if entry.payload]

    async def load_snapshot(self, at_least):
        best = max(self.cluster.catalogs, key=Catalog.position)
        if best.position().index < at_least:
            raise KeelError("no peer has it")
        self.writes = list(best.writes)
        self.snapshots += 1

    @property
    def payloads(self):
        return [entry.payload for entry in self.writes]


class Cluster:
    def __init__(self, folder, size):
        self.folder, self.size = folder, size
        self.catalogs = [Catalog(self) for _ in range(size)]
        self.logs, self.tasks = {}, {}

    def path(self, me):
        return self.folder / f"{me}.sqlite"

    def start(self, *replicas, clocks=system_clocks, marker=None):
        for me in replicas:
            settings = ReplicaSettings(me, self.size, keep_entries=8)
            self.logs[me] = ReplicatedLog(
                settings, self.path(me), self.catalogs[me], self.send, clocks, marker
            )
            self.tasks[me] = asyncio.create_task(self.logs[me].run())

    async def stop(self, *replicas):
        for me in replicas:
            del self.logs[me]
            task = self.tasks.pop(me)
            if task.cancel():
                await asyncio.wait([task])

    def send(self, peer, data):
        if peer in self.logs:
            asyncio.get_running_loop().call_soon(self.logs[peer].receive, data)

    async def leader(self):
        await until(lambda: any(log.ready() for log in self.logs.values()))
        return next(me for me, log in self.logs.items() if log.ready())

    async def write(self, payload):
        while True:
            me = await self.leader()
            if payload in self.catalogs[me].payloads:
                return
            with suppress(NotAppended, UnknownFate):
                await self.logs[me].propose(payload, self.logs[me].ready())
                return


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


@pytest.fixture
async def boot(tmp_path):
    clusters = []

    def boot(size):
        clusters.append(Cluster(tmp_path, size))
        clusters[-1].start(*range(size))
        return clusters[-1]

    yield boot
    for cluster in clusters:
        await cluster.stop(*cluster.logs)


PAYLOADS = [b"write %d" % number for number in range(30)]


@pytest.mark.parametrize("size", [1, 3, 5])
async def test_a_first_boot_and_a_full_restart_need_no_operator(boot, size):
    cluster = boot(size)
    for payload in PAYLOADS:
        await cluster.write(payload)
    await cluster.stop(*range(size))
    cluster.start(*range(size))
    await cluster.write(b"after")
    await until(lambda: all(c.payloads == [*PAYLOADS, b"after"] for c in cluster.catalogs))


@pytest.mark.parametrize("lost", ["log", "catalog", "both"])
async def test_a_leader_that_loses_its_data_is_repaired_from_the_others(boot, lost):
    cluster = boot(3)
    for payload in PAYLOADS:
        await cluster.write(payload)
    await until(lambda: all(c.payloads == PAYLOADS for c in cluster.catalogs))
    victim = await cluster.leader()
    await cluster.stop(victim)
    if lost != "catalog":
        cluster.path(victim).write_bytes(b"noise" * 1000)
    if lost != "log":
        cluster.catalogs[victim].writes.clear()
    await cluster.write(b"meanwhile")
    cluster.start(victim)
    await until(lambda: cluster.logs[victim].status().last_index is not None)
    await until(lambda: cluster.catalogs[victim].payloads == [*PAYLOADS, b"meanwhile"])
    assert lost == "log" or cluster.catalogs[victim].snapshots


async def test_a_catalog_that_is_loaded_counts_as_applied_in_the_marker(boot, tmp_path):
    cluster = boot(3)
    await cluster.write(b"first")
    await until(lambda: all(it.payloads for it in cluster.catalogs))
    await cluster.stop(victim := (await cluster.leader() + 1) % 3)
    for payload in PAYLOADS:
        await cluster.write(payload)
    (catalog := cluster.catalogs[victim]).writes.clear()
    cluster.start(victim, marker=tmp_path / "marker")
    await until(lambda: catalog.snapshots)
    assert (read_applied(tmp_path / "marker") or START) >= catalog.position()


async def test_a_payload_planned_on_an_older_log_is_not_appended(boot):
    cluster = boot(1)
    planned_on = await cluster.logs[0].wait_ready()
    await cluster.write(b"first")
    with pytest.raises(NotAppended):
        await cluster.logs[0].propose(b"stale", planned_on)
    assert cluster.catalogs[0].payloads == [b"first"]


async def test_a_leader_without_a_majority_reports_an_unknown_fate(boot):
    cluster = boot(3)
    leader = await cluster.leader()
    await cluster.stop(*(set(range(3)) - {leader}))
    log = cluster.logs[leader]
    with pytest.raises((UnknownFate, NotAppended)):
        await log.propose(b"alone", log.ready())
    assert cluster.catalogs[leader].payloads == []


async def test_a_leader_names_the_replica_whose_clock_is_wrong(boot, caplog):
    cluster = boot(3)
    await cluster.stop(2)
    cluster.start(2, clocks=lambda: system_clocks()._replace(wall=0))
    await until(lambda: any(log.status().clocks_apart == (2,) for log in cluster.logs.values()))
    await until(lambda: "replica 2 disagree" in caplog.text)
    assert await cluster.leader() != 2


async def test_survivors_resume_once_they_are_vouched_for(boot):
    cluster = boot(3)
    await cluster.write(b"before")
    await until(lambda: all(c.payloads for c in cluster.catalogs))
    await cluster.stop(0, 1, 2)
    cluster.start(0, 1)
    await until(lambda: all(log.status().vector for log in cluster.logs.values()))
    for log in cluster.logs.values():
        status = log.status()
        assert (status.role, status.last_index, status.incarnation) == (Role.RECOVERING, None, None)
        log.vouch()
    await cluster.write(b"after")
    await until(lambda: cluster.catalogs[0].payloads == [b"before", b"after"])


async def test_a_full_disk_confirms_nothing_and_heals_when_there_is_room(boot, monkeypatch):
    cluster = boot(1)
    await cluster.write(b"before")
    log, write = cluster.logs[0], LogStore.write

    def write_with_no_room(store, save):
        store._db.execute("PRAGMA max_page_count=1")
        write(store, save)

    with monkeypatch.context() as patch:
        patch.setattr(LogStore, "write", write_with_no_room)
        with pytest.raises(UnknownFate):
            await log.propose(bytes(1 << 20), log.ready())
        assert "full" in log.status().disk_error
    await cluster.write(b"after")
    assert cluster.catalogs[0].payloads == [b"before", b"after"]


@pytest.mark.parametrize("lost", ["log", "row", "catalog"])
async def test_a_single_replica_that_lost_data_says_so_and_does_not_start(boot, lost):
    cluster = boot(1)
    for payload in PAYLOADS:
        await cluster.write(payload)
    await cluster.stop(0)
    if lost == "log":
        cluster.path(0).unlink()
    elif lost == "row":
        db = sqlite3.connect(cluster.path(0), isolation_level=None)
        db.execute("DELETE FROM log WHERE id = (SELECT max(id) FROM log)")
        db.close()
    else:
        cluster.catalogs[0].writes.clear()
    cluster.start(0)
    with pytest.raises(Damaged, match=r"keel repair.*restore a backup"):
        await cluster.tasks[0]


@pytest.mark.parametrize("data", [b"", b"\x02", b"\x01", b"\x01\x94\x00\x00\x90\x01"])
async def test_a_malformed_message_is_refused(boot, data):
    with pytest.raises(BadAnswer):
        boot(1).logs[0].receive(data)


async def test_large_entries_do_not_use_up_the_logs_free_pages(boot):
    cluster = boot(1)
    for payload in (bytes(2 << 20), b"small"):
        await cluster.write(payload)
    with closing(sqlite3.connect(cluster.logs[0]._path)) as db:
        assert db.execute("PRAGMA freelist_count").fetchone()[0] > 50
