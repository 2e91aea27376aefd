"""What a replica signs, and which signatures make a beat."""

from pathlib import Path

import pytest

from keelmirror.authority.replication.alarm import Alarm
from keelmirror.authority.replication.epochs import Epochs
from keelmirror.authority.replication.machine import Machine
from keelmirror.authority.replication.member import settings_of
from keelmirror.authority.replication.signer import Signed, Signer
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.keyfiles import read_keys
from keelmirror.cluster.local import local_topology
from keelmirror.consensus.driver import LogStatus
from keelmirror.consensus.messages import LogEntry
from keelmirror.consensus.replica import Role
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.trust import signing
from keelmirror.trust.signing import SigningKey
from keelmirror.verify import beats
from keelmirror.wire.messages import decode, encode


class Replica:
    def __init__(self, catalog_writer, deployment):
        self.catalog_writer, self.sent = catalog_writer, []
        self.signer = Signer(
            catalog_writer, lambda data: self.sent.append(decode(data, Signed)), print
        )
        config = catalog_writer.config
        epochs = Epochs(catalog_writer, settings_of(config), Alarm(config))
        self.machine = Machine(
            catalog_writer, self.signer, None, epochs, lambda: LogStatus(Role.FOLLOWER)
        )
        [self.other_key] = read_keys(Path(deployment.node_config("authority-1").keys)).values()

    async def apply(self, index, signable):
        await self.machine.apply(LogEntry(index, 1, 1000, self.machine.opening()), signable)

    def hear(self, says, signature):
        self.signer.receive(encode(Signed(says, signature)))


@pytest.fixture
async def replica(tmp_path):
    deployment = Deployment.create(tmp_path / "cluster", local_topology(authorities=3))
    return Replica(await CatalogWriter.open(deployment.node_config("authority-0")), deployment)


async def test_an_inherited_entry_is_never_signed(replica):
    await replica.apply(1, signable=False)
    await replica.apply(2, signable=True)
    assert [signed.says.index for signed in replica.sent] == [2]


async def test_nothing_is_signed_below_a_beat_that_is_known_to_exist(replica):
    replica.signer.shown = 2
    await replica.apply(1, signable=True)
    assert replica.sent == []


async def test_a_beat_needs_good_signatures_of_a_majority(replica):
    await replica.apply(1, signable=True)
    [(says, own)] = [(signed.says, signed.signature) for signed in replica.sent]
    good = signing.sign_beat(says, replica.other_key)
    forged = beats.Signature(good.key, good.timestamp, own.snapshot)
    for signature in (own, signing.sign_beat(says, SigningKey(bytes(32))), forged):
        replica.hear(says, signature)
        assert replica.catalog_writer.beat is None
    replica.hear(says, good)
    assert (
        beats.verify(replica.catalog_writer.beat, replica.catalog_writer.root(), whole=True) == says
    )
