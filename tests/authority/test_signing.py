"""What a replica signs, and which signatures make a beat."""

from pathlib import Path
from random import Random

import pytest

from keelmirror.authority.replication.alarm import Alarm
from keelmirror.authority.replication.epochs import MERGING, Epochs
from keelmirror.authority.replication.machine import Machine
from keelmirror.authority.replication.member import settings_of
from keelmirror.authority.replication.signer import Signed, Signer
from keelmirror.authority.rules.payload import Payload
from keelmirror.catalog.view import FORMAT_SETTING
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.keyfiles import read_keys
from keelmirror.cluster.local import local_topology
from keelmirror.consensus.driver import LogStatus
from keelmirror.consensus.messages import LogEntry
from keelmirror.consensus.replica import Committed, Role
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.trust import signing
from keelmirror.trust.signing import SigningKey
from keelmirror.verify import beats
from keelmirror.verify.leaves import FORMAT, Setting, setting_key
from keelmirror.verify.records import encode_delta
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
        await self.machine.apply(
            [Committed(LogEntry(index, 1, 1000, self.machine.opening()), signable)]
        )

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


def setting(index, group, name, value):
    delta = encode_delta({setting_key(group, name): Setting(group, name, value)})
    return Committed(LogEntry(index, 1, 1000, encode(Payload(FORMAT, 9000, delta))), True)


@pytest.mark.parametrize("seed", range(5))
async def test_a_batch_is_signed_as_its_entries_would_be_one_by_one(replica, tmp_path, seed):
    """Replicas cut their batches at different places, and a beat needs a majority's signatures."""
    other = Deployment.create(tmp_path / "other", local_topology(authorities=3))
    single = Replica(await CatalogWriter.open(other.node_config("authority-0")), other)
    random, batch = Random(seed), []
    for index in range(1, 30):
        beat = Committed(LogEntry(index, 1, 1000, replica.machine.opening()), index > 3)
        plain = setting(index, "group", "name", b"%d" % index)
        merging = setting(index, *MERGING, random.choice([b"1", b""]))
        upgrade = setting(index, *FORMAT_SETTING, b"%d" % random.randint(1, FORMAT))
        batch.append(random.choice([beat, plain, plain, merging, upgrade]))
        await single.machine.apply(batch[-1:])
    await replica.machine.apply(batch)
    assert [it.says for it in replica.sent] == [it.says for it in single.sent] != []
    assert replica.machine.position() == single.machine.position()
