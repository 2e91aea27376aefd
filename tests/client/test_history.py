"""What a cluster's keys have signed is never forgotten, and that includes a contradiction."""

import shutil
from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace

from keelmirror.client.freshness.link import Link
from keelmirror.client.freshness.trusted import Trusted
from keelmirror.disk import seal
from keelmirror.errors import BadAnswer
from keelmirror.trust.signing import SigningKey
from keelmirror.trust.tuf_files import make_root
from keelmirror.verify.records import Record
from keelmirror.verify.roots import Root
from tests.client.test_trusted import ask_time
from tests.support.cluster import eventually
from tests.support.fetching import publish
from tests.support.signing import (
    KEYS,
    OFFLINE,
    ROOT,
    START,
    STRANGER,
    TRUSTING,
    HandClock,
    head,
    show,
    statement,
)

NEW_KEYS = [SigningKey(bytes([number]) * 32) for number in range(20, 23)]


def after(root, keys):
    return Root(make_root(root, [OFFLINE], [key.public for key in keys])[0])


def is_fresh(trusted):
    return trusted.staleness(trusted.head) is None


def test_a_machine_that_saw_the_cluster_go_back_refuses_until_a_repair(cluster, tmp_path):
    def fetch(name, code):
        words = "fetch", f"pkg:npm/{name}@1.0.0", "--to", "out", "--timeout", 5
        return cluster.keel(*words, home="witness", code=code)

    nodes = cluster.names()
    publish(cluster, tmp_path, "bad", "good")
    cluster.down()
    for name in nodes:
        shutil.copytree(cluster.data(name), tmp_path / name, symlinks=True)
    cluster.up()
    cluster.revoke("pkg:npm/bad@1.0.0")
    eventually(lambda: fetch("bad", None).returncode == 3)

    cluster.cut_power("authority-0")
    cluster.wipe(*nodes)
    for name in nodes:
        (tmp_path / name).rename(cluster.data(name))
    cluster.up()
    publish(cluster, tmp_path, "rival")
    eventually(lambda: "keel repair" in fetch("good", None).stderr)
    for name in ("later", "latest"):
        publish(cluster, tmp_path, name)
    assert "keel repair" in fetch("bad", 4).stderr

    cluster.stop("authority-0")
    cluster.keel("repair", "--config", cluster.deployment.node_file("authority-0"))
    cluster.up()
    eventually(lambda: fetch("good", None).returncode == 0)


RIVALS = {
    "a lower version": statement(60, 4),
    "another record": statement(60, 5, record=b"x" * 32),
    "an earlier index, signed later": statement(20, 4, dated=START + 90_000),
}


@pytest.mark.parametrize("rival", RIVALS)
@pytest.mark.parametrize("seen_by", ["one process", "two processes"])
@pytest.mark.parametrize("cure", ["a repair", "new keys"])
async def test_a_contradiction_outlasts_later_beats_and_restarts(tmp_path, rival, seen_by, cure):
    clock, dated = HandClock(START + 90_000), START + 90_000
    first, second = (Trusted(TRUSTING, tmp_path, clock) for _ in range(2))
    show(first, head(statement(50, 5), KEYS[1:]))
    with suppress(BadAnswer):
        show(witness := first if seen_by == "one process" else second, head(RIVALS[rival]))
    await first.sync()
    if RIVALS[rival].index < 50:  # a date proves nothing, but the replicas' own index does
        witness.reload()
        show(witness, head(RIVALS[rival]))
        assert witness.wants_time()
        ask_time(witness, clock, dated, index=21)
        await witness.sync()
    await second.sync()

    trusted = Trusted(TRUSTING, tmp_path, clock)
    with pytest.raises(BadAnswer, match="contradict"):
        show(trusted, head(statement(99, 9, dated)))
    assert "keel repair" in trusted.staleness(trusted.head)

    if cure == "a repair":
        show(trusted, head(statement(dated, dated, dated, record=b"n" * 32)))
    else:
        roots = [(2, after(ROOT, [STRANGER, *KEYS[1:]]).raw)]
        show(trusted, head(statement(99, 9, dated, keys=2), KEYS[1:], roots))
    await trusted.sync()
    assert is_fresh(trusted) and is_fresh(Trusted(TRUSTING, tmp_path, clock))


@pytest.mark.parametrize("forked", [True, False])
async def test_a_suspicion_that_no_replica_settled_outlasts_its_process(tmp_path, forked):
    clock, own = HandClock(START + 90_000), Record(5, b"r" * 32, b"", b"")
    first = Trusted(TRUSTING, tmp_path, clock)
    show(first, head(statement(50, 5, record=own.hash)))
    show(first, head(RIVALS["an earlier index, signed later"]))
    await first.sync()

    clock.uptime += 600_000
    second = Trusted(TRUSTING, tmp_path, clock)
    ask_time(second, clock, clock.wall(), index=99)
    record = Record(6, b"r" * 32, b"x" * 32 if forked else own.hash, b"")
    with suppress(BadAnswer):
        show(second, head(statement(99, 6, clock.wall(), record=record.hash), records=[record]))
    await second.sync()
    await first.sync()

    third = Trusted(TRUSTING, tmp_path, clock)
    with suppress(BadAnswer):
        show(third, head(statement(200, 99, clock.wall())))
    assert bool(third.fork) == forked != is_fresh(third)


@pytest.mark.parametrize("then", ["its own history", "another history", "a repair"])
async def test_a_beat_without_records_leaves_a_suspicion_to_the_next(tmp_path, then):
    clock, own = HandClock(START + 90_000), Record(5, b"r" * 32, b"", b"")
    first, unaware = (Trusted(TRUSTING, tmp_path, clock) for _ in range(2))
    show(first, head(statement(50, 5, record=own.hash)))
    show(first, head(RIVALS["an earlier index, signed later"]))
    sixth = Record(6, b"r" * 32, own.hash if then == "its own history" else b"x" * 32, b"")
    seventh, dated = sixth.next(b"r" * 32, []), clock.wall()
    unlinked = head(statement(98, 6, dated, record=sixth.hash))
    with pytest.raises(BadAnswer, match="may have lost"):
        show(first, unlinked)
    ask_time(first, clock, dated, index=98)  # which any history that has overtaken would say
    show(unaware, unlinked)
    await first.sync()
    await unaware.sync()

    second = Trusted(TRUSTING, tmp_path, clock)
    assert "may have lost" in second.staleness(second.head)
    with pytest.raises(BadAnswer, match="may have lost"):
        show(second, head(says := statement(99, 7, dated, record=seventh.hash), records=[seventh]))
    if then == "a repair":
        says = statement(dated, dated, dated, record=b"n" * 32)
    with suppress(BadAnswer):
        show(second, head(says, records=[sixth, seventh]))
    await second.sync()
    first.reload()
    for trusted in (first, second, Trusted(TRUSTING, tmp_path, clock)):
        assert bool(trusted.fork) == (then == "another history") != is_fresh(trusted)


async def test_a_suspicious_client_asks_for_the_records_since_its_own_beat(tmp_path):
    link = Link(TRUSTING, tmp_path, 30, HandClock(START + 90_000))
    show(link.trusted, head(statement(50, 5)))
    show(link.trusted, head(RIVALS["an earlier index, signed later"]))
    assert link.known().version == 5 and link.known().record_bytes >= 1 << 20
    await link.close()


async def test_a_replay_from_before_a_clock_was_put_back_leaves_no_suspicion(tmp_path):
    trusted = Trusted(TRUSTING, tmp_path, clock := HandClock())
    show(trusted, head(statement(50, 5)))
    show(trusted, head(statement(20, 4, dated=START + 300_000)))
    await trusted.sync()
    clock.uptime += 600_000
    show(later := Trusted(TRUSTING, tmp_path, clock), head(statement(99, 9, clock.wall())))
    assert is_fresh(later)


@pytest.mark.parametrize("order", [1, -1])
async def test_a_beat_from_before_a_clock_was_put_back_contradicts_nothing(tmp_path, order):
    trusted = Trusted(TRUSTING, tmp_path, clock := HandClock())
    for says in (statement(20, 4, dated=START + 300_000), statement(50, 5))[::order]:
        show(trusted, head(says))
        await trusted.sync()
    ask_time(trusted, clock, START, index=50)
    await trusted.sync()
    assert is_fresh(trusted) and not trusted.wants_time()
    assert is_fresh(Trusted(TRUSTING, tmp_path, clock))


@pytest.mark.parametrize("keys", [KEYS, NEW_KEYS], ids=["renewed", "rotated"])
async def test_a_beat_under_a_root_that_was_saved_without_its_chain_is_kept(tmp_path, keys):
    third = after(second := after(ROOT, keys), keys)
    roots, trusted = [(2, second.raw), (3, third.raw)], Trusted(TRUSTING, tmp_path, HandClock())
    show(trusted, head(statement(9, 5, keys=3), keys[:2], roots))
    await trusted.sync()
    saved = trusted.saved()
    format_2 = msgspec.msgpack.encode((saved.root, saved.head, None, saved.signers))
    (trusted.folder / "trusted").write_bytes(seal(2, format_2))

    for older in (statement(8, 4), statement(99, 9)):
        upgraded = Trusted(TRUSTING, tmp_path, HandClock())
        show(upgraded, head(older))
        assert upgraded.head == saved.head and not is_fresh(upgraded)
        await upgraded.sync()
    show(upgraded, head(statement(10, 5, keys=3), keys[:2], roots))
    await upgraded.sync()
    assert is_fresh(Trusted(TRUSTING, tmp_path, HandClock()))


async def test_a_later_configuration_knows_the_saved_root_for_its_own_clusters(tmp_path):
    trusted = Trusted(TRUSTING, tmp_path, HandClock())
    show(trusted, head(statement(9)))
    await trusted.sync()
    config = replace(TRUSTING, root=after(after(ROOT, NEW_KEYS), NEW_KEYS).raw.decode())
    updated = Trusted(config, tmp_path, HandClock())
    show(updated, head(statement(10, keys=3), NEW_KEYS[:2]))
    assert is_fresh(updated)
