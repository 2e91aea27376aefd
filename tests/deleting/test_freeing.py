"""The order of freeing and of a publish that has the same bytes."""

import asyncio

import pytest

from keelmirror.authority.replication.sequencer import Sequencer, WriteJob
from keelmirror.authority.rules.payload import Payload
from keelmirror.authority.rules.steps import step_of
from keelmirror.authority.serving import freeing
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import local_topology
from keelmirror.config import CLUSTER_SETTINGS, KEEP_DELETED_SETTING
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.wire.messages import decode
from keelmirror.wire.writes import Delete, Publish, Set
from tests.authority.test_receipts import Replica
from tests.support.authority import upload
from tests.support.plans import ADMIN

WANTED, OTHER = upload("wanted"), upload("other")


class Leader(Replica):
    async def propose(self, payload, after):
        if delta := decode(payload, Payload).delta:
            await self.catalog_writer.apply([delta])
        self.reach(self.index + 1)

    async def until_freed(self, item):
        async with asyncio.timeout(60):
            while not self.catalog_writer.view().is_freed(item.entry.digest):
                await asyncio.sleep(0.01)

    def start(self, chore):
        self.tasks.append(asyncio.create_task(chore.run()))


@pytest.fixture
async def leader(tmp_path, monkeypatch):
    """It has deleted both files, and keeps deleted bytes for no time."""
    monkeypatch.setattr(freeing, "LOOK_SECONDS", 0.01)
    config = Deployment.create(tmp_path / "cluster", local_topology()).node_config("authority-0")
    leader = Leader(await CatalogWriter.open(config), tmp_path)
    leader.sequencer, leader.tasks = Sequencer(leader.catalog_writer, leader, 1), []
    leader.start(leader.sequencer)
    await leader.origin.guarded.keep([(it.entry.digest, it.content) for it in (WANTED, OTHER)])
    ops = [Publish(it.entry) for it in (WANTED, OTHER)]
    ops += [Delete(f"pkg:pypi/{it.entry.project}@1.0", 1, 0) for it in (WANTED, OTHER)]
    for op in (*ops, Set(CLUSTER_SETTINGS, KEEP_DELETED_SETTING, b"0")):
        await leader.sequencer.submit(WriteJob([step_of(op, ADMIN, [op])], who="admin"))
    leader.freer = freeing.Freer(leader.origin, lambda: leader.sequencer, lambda: False)
    yield leader
    for task in leader.tasks:
        task.cancel()


async def test_nothing_is_freed_that_a_publish_under_way_has(leader):
    with leader.origin.publishing([WANTED.entry.blob]):
        leader.start(leader.freer)
        await leader.until_freed(OTHER)
        assert not leader.catalog_writer.view().is_freed(WANTED.entry.digest)
    await leader.until_freed(WANTED)


async def test_a_later_publish_gets_no_receipt_for_bytes_that_are_about_to_be_erased(leader):
    leader.start(leader.freer)
    await leader.until_freed(WANTED)
    backing = asyncio.create_task(
        leader.copier.back(leader.sequencer, [WANTED.entry.blob], lambda: None)
    )
    await asyncio.wait([backing], timeout=0.3)
    leader.start(freeing.Eraser(leader.origin, lambda: False, lambda _: None))
    assert await backing is None  # so they are uploaded again
