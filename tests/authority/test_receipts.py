"""Receipts for bytes, and the collection of bytes that were never published."""

import asyncio

import pytest

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.replication.member import settings_of
from keelmirror.authority.replication.sequencer import Deposed, Sequencer, WriteJob
from keelmirror.authority.rules.payload import Payload
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import step_of
from keelmirror.authority.serving.inventory import GarbageCollector
from keelmirror.authority.serving.receipts import Backing, Copier, Receipt
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import local_topology
from keelmirror.consensus.driver import LogStatus
from keelmirror.consensus.messages import Position
from keelmirror.consensus.replica import Role
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.trust.tokens import Grant
from keelmirror.verify.beats import Beat, Statement
from keelmirror.verify.records import encode_delta
from keelmirror.wire.messages import decode
from keelmirror.wire.writes import Publish
from tests.support.authority import upload


def test_a_receipt_is_void_once_its_replica_has_restarted_or_its_time_is_up():
    status = LogStatus(Role.LEADER, vector=(5, 5, 5))
    backing = Backing(lambda: status, majority=2)
    backing.receipts = {0: [Receipt(5, 100, [])], 1: [Receipt(5, 90, []), Receipt(6, 95, [])]}
    assert backing.holds(90)
    assert not backing.holds(91)
    status = status._replace(vector=(5, 6, 5))
    assert not backing.holds(90)


class Replica:
    """A real catalog and blob store, under a log whose index the test sets."""

    def __init__(self, catalog_writer, folder):
        self.catalog_writer, self.origin = catalog_writer, OriginStore(catalog_writer, folder)
        self.copier = Copier(self.origin, None, settings_of(catalog_writer.config), self.status)
        self.collector = GarbageCollector(self.origin, self.status)
        self.incarnation, self.proposed = 1, []
        self.reach(10)

    def status(self):
        return LogStatus(
            Role.LEADER, 0, 1, self.index, self.index, self.index, self.incarnation, (1,)
        )

    def reach(self, index):
        self.index = index
        self.catalog_writer.announce(Beat(Statement(index, 0, 0, 1, b"", b"", 1), []))

    def ready(self):
        return Position(1, self.index)

    async def propose(self, payload, after):
        self.proposed.append(decode(payload, Payload).delta)
        self.reach(self.index + 1)


@pytest.fixture
async def replica(tmp_path):
    config = Deployment.create(tmp_path / "cluster", local_topology()).node_config("authority-0")
    return Replica(await CatalogWriter.open(config), tmp_path)


def adding(item):
    return step_of(Publish(item.entry), Grant("publisher", ("publish",)), ())


async def test_an_orphan_is_erased_only_when_no_receipt_can_still_count_on_it(replica):
    orphan, claimed, published = items = [upload(name) for name in ("a", "b", "c")]
    blobs, origin = [item.entry.blob for item in items], replica.origin
    await origin.guarded.keep([(item.entry.digest, item.content) for item in items])
    earlier = await replica.copier.receipt(blobs)
    await replica.collector.mark()

    replica.reach(earlier.until)
    await replica.collector.sweep()
    assert await origin.lacking(blobs) == []

    plan = DeltaPlan(replica.catalog_writer.view(), replica.catalog_writer.root(), 0)
    plan.take(adding(published))
    await replica.catalog_writer.apply([encode_delta(plan.changes)])
    assert (await replica.copier.receipt([claimed.entry.blob])).until > earlier.until
    replica.reach(earlier.until + 1)
    await replica.collector.sweep()
    assert await origin.lacking(blobs) == [orphan.entry.blob]


async def test_a_recovering_replica_gives_no_receipt(replica):
    replica.incarnation = None
    with pytest.raises(Deposed):
        await replica.copier.receipt([])


async def test_a_publish_whose_receipts_went_void_in_the_queue_is_not_proposed(replica):
    sequencer = Sequencer(replica.catalog_writer, replica, 1)
    leading = asyncio.create_task(sequencer.run())
    job = WriteJob([adding(upload("a"))], backed=lambda index: False)
    await sequencer.submit(job)
    assert (job.taken, replica.proposed) == (0, [b""])
    job.backed = lambda index: True
    await sequencer.submit(job)
    assert job.taken == 1
    assert replica.proposed[1]
    leading.cancel()
