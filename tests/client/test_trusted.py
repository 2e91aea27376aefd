"""The client's trusted state: rollback, freeze, wrong clocks, crashes and shared folders."""

import os
import random
import subprocess
import sys
import time
from contextlib import nullcontext
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from keelmirror.client.freshness.trusted import StoredFacts, Trusted
from keelmirror.disk import locked, seal
from keelmirror.errors import BadAnswer
from keelmirror.trust.signing import SigningKey
from keelmirror.trust.tuf_files import make_root
from keelmirror.verify.bounds import Moment
from keelmirror.verify.facts import finding
from keelmirror.verify.leaves import Entry
from keelmirror.verify.roots import Root
from tests.support.signing import (
    CONFIG,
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
    time_answer,
)

HOURS_16 = 16 * 3_600_000


def ask_time(trusted, clock, true_time, delay=0, index=1):
    nonce, sent = os.urandom(32), Moment.on(clock)
    clock.uptime += delay
    trusted.take_time(nonce, sent, [], time_answer(nonce, [true_time] * 2, index).stamps, [])


def is_fresh(trusted):
    return trusted.staleness(trusted.head) is None


async def test_a_restarted_client_never_goes_back_to_an_older_beat(tmp_path):
    first = Trusted(CONFIG, tmp_path, HandClock())
    show(first, head(statement(9, 5)))
    await first.sync()
    second = Trusted(CONFIG, tmp_path, HandClock())
    show(second, head(statement(8, 4)))
    assert second.head == statement(9, 5)


async def test_a_beat_that_does_not_verify_is_neither_used_nor_saved(tmp_path):
    trusted = Trusted(CONFIG, tmp_path, HandClock())
    show(trusted, head(statement(1)))
    with pytest.raises(BadAnswer):
        show(trusted, head(statement(99, 9), [KEYS[0], STRANGER]))
    await trusted.sync()
    assert Trusted(CONFIG, tmp_path, HandClock()).head == statement(1)


@pytest.mark.parametrize("later", [statement(10, 4), statement(10, 5, record=b"x" * 32)])
def test_a_later_beat_cannot_undo_a_version(tmp_path, later):
    trusted = Trusted(CONFIG, tmp_path, HandClock())
    show(trusted, head(statement(9, 5)))
    with pytest.raises(BadAnswer, match="contradict"):
        show(trusted, head(later))


async def test_keys_that_a_new_root_dropped_sign_nothing_even_after_a_restart(tmp_path):
    kept = [STRANGER, KEYS[1], KEYS[2]]
    root = make_root(ROOT, [OFFLINE], [key.public for key in kept])[0]
    trusted = Trusted(CONFIG, tmp_path, HandClock())
    show(trusted, head(statement(2, 2, keys=2), kept[:2], roots=[(2, root)]))
    await trusted.sync()
    for keys in (1, 2):
        with pytest.raises(BadAnswer):
            show(Trusted(CONFIG, tmp_path, HandClock()), head(statement(3, 3, keys=keys)))


def test_the_clients_own_limit_holds_whatever_a_beat_claims(tmp_path):
    clock = HandClock()
    trusted = Trusted(TRUSTING, tmp_path, clock)
    show(trusted, head(statement(1, lifetime=10**9)))
    clock.uptime = 84_999
    assert is_fresh(trusted)
    clock.uptime = 85_000
    assert not is_fresh(trusted)


def test_an_expired_root_is_stale(tmp_path):
    trusted = Trusted(TRUSTING, tmp_path, HandClock(ROOT.expires_ms))
    show(trusted, head(statement(1, dated=ROOT.expires_ms)))
    assert "root 1 has expired" in trusted.staleness(trusted.head)


def test_an_unsynchronised_wall_clock_is_never_believed(tmp_path):
    clock = HandClock()  # it agrees with a frozen mirror's beat, 16 hours after that was made
    trusted = Trusted(CONFIG, tmp_path, clock)
    show(trusted, head(statement(1)))
    assert not is_fresh(trusted)
    ask_time(trusted, clock, START + HOURS_16)
    assert not is_fresh(trusted)
    show(trusted, head(statement(2, dated=START + HOURS_16)))
    assert is_fresh(trusted)


def test_holding_back_the_answer_to_a_nonce_does_not_slow_the_time(tmp_path):
    clock = HandClock()
    trusted = Trusted(CONFIG, tmp_path, clock)
    show(trusted, head(statement(1)))
    ask_time(trusted, clock, START, delay=86_000)
    assert not is_fresh(trusted)


async def test_a_bound_on_the_time_is_shared_but_does_not_outlive_the_boot(tmp_path):
    clock = HandClock()
    trusted = Trusted(CONFIG, tmp_path, clock)
    show(trusted, head(statement(1)))
    ask_time(trusted, clock, START)
    await trusted.sync()
    assert is_fresh(Trusted(CONFIG, tmp_path, clock))
    assert not is_fresh(Trusted(CONFIG, tmp_path, HandClock(boot="second")))


@pytest.mark.parametrize("source", ["nonce", "trust-clock"])
def test_a_beat_from_beyond_the_bound_shows_that_the_bound_is_wrong(tmp_path, source):
    clock = HandClock()
    trusted = Trusted(replace(CONFIG, trust_clock=source == "trust-clock"), tmp_path, clock)
    if source == "nonce":
        ask_time(trusted, clock, START)
    show(trusted, head(statement(1, dated=START + 600_000)))  # as after restoring a VM
    clock.uptime += 600_000
    assert not is_fresh(trusted)
    assert trusted.wants_time()


async def test_a_client_with_damaged_state_needs_the_current_index_first(tmp_path):
    clock = HandClock()
    trusted = Trusted(TRUSTING, tmp_path, clock)
    show(trusted, head(statement(9, 5)))
    await trusted.sync()
    path = trusted.folder / "trusted"
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    trusted = Trusted(TRUSTING, tmp_path, clock)
    show(trusted, head(statement(8, 4)))
    ask_time(trusted, clock, START, index=9)
    assert not is_fresh(trusted)
    await trusted.sync()
    show(trusted, head(statement(9, 5)))
    assert is_fresh(trusted)
    await trusted.sync()
    assert is_fresh(Trusted(TRUSTING, tmp_path, clock))


async def test_a_slower_process_does_not_save_over_a_newer_beat(tmp_path):
    slow, quick = (Trusted(CONFIG, tmp_path, HandClock()) for _ in range(2))
    show(slow, head(statement(1)))
    show(quick, head(statement(2, 2)))
    await quick.sync()
    await slow.sync()
    assert Trusted(CONFIG, tmp_path, HandClock()).head.index == 2
    slow.reload()
    assert slow.head.index == 2


SAVER = """
import asyncio, itertools, pathlib, sys
from msgspec.structs import replace
from keelmirror.client.freshness.trusted import Trusted
from tests.support.signing import *

async def main():
    trusted = Trusted(replace(CONFIG, root=sys.argv[2]), pathlib.Path(sys.argv[1]), HandClock())
    for index in itertools.count(trusted.head.index if trusted.head else 1):
        show(trusted, head(statement(index)))
        await trusted.sync()
        print(index, flush=True)

asyncio.run(main())
"""


def test_processes_killed_while_saving_lose_no_beat_that_they_had_saved(tmp_path, pytestconfig):
    rng = random.Random(3)
    command = [sys.executable, "-c", SAVER, tmp_path, CONFIG.root]
    for _ in range(3):
        savers = [
            subprocess.Popen(command, stdout=subprocess.PIPE, cwd=pytestconfig.rootpath)
            for _ in range(3)
        ]
        saved = [int(saver.stdout.readline()) for saver in savers]
        for saver in savers:
            time.sleep(rng.uniform(0, 0.05))
            saver.kill()
            saved += map(int, saver.communicate()[0].split())
        assert Trusted(CONFIG, tmp_path, HandClock()).head.index >= max(saved)


def forged_roots():
    """Two roots of another operator's keys, under this cluster's public id."""
    thief = SigningKey(b"t" * 32)
    stand_in = SimpleNamespace(raw=ROOT.raw, cluster=ROOT.cluster, version=0)
    first = Root(make_root(stand_in, [thief], [STRANGER.public])[0])
    return first, Root(make_root(first, [thief], [STRANGER.public])[0])


@pytest.mark.parametrize("keys", [1, 2])
async def test_what_another_configuration_saved_counts_for_nothing(tmp_path, keys):
    clock, (first, second) = HandClock(), forged_roots()
    other = Trusted(replace(TRUSTING, root=first.raw.decode()), tmp_path, clock)
    says = statement(99, 5, keys=keys)
    show(other, head(says, [STRANGER], roots=[(2, second.raw)] * (keys - 1)))
    await other.sync()
    (facts := StoredFacts(other)).advance(says, says, [])
    facts.learn(
        says, [(key := b"k" * 24, finding(key, [Entry("npm", "a", "1", "a", b"d" * 32, 1)], says))]
    )
    facts.save()
    assert StoredFacts(other).get(key)

    trusted = Trusted(TRUSTING, tmp_path, clock)
    assert (trusted.root.raw, trusted.head) == (ROOT.raw, None)
    show(trusted, head(statement(8, 5)))
    assert not is_fresh(trusted), "the other state may have replaced a later beat"
    ask_time(trusted, clock, START, index=8)
    assert is_fresh(trusted)
    await trusted.sync()
    assert is_fresh(again := Trusted(TRUSTING, tmp_path, clock))
    assert not StoredFacts(again).get(key)


async def test_a_saved_root_counts_by_its_chain_and_only_so(tmp_path):
    roots, clock = [ROOT], HandClock()
    for _ in range(3):
        roots.append(Root(make_root(roots[-1], [OFFLINE], [key.public for key in KEYS])[0]))
    trusted = Trusted(TRUSTING, tmp_path, clock)
    show(trusted, head(statement(9, keys=4), roots=[(it.version, it.raw) for it in roots]))
    await trusted.sync()
    for configured in roots:
        again = Trusted(replace(TRUSTING, root=configured.raw.decode()), tmp_path, clock)
        assert again.root.version == 4 and is_fresh(again)

    without = msgspec.msgpack.encode(replace(trusted.saved(), ancestors=()))
    (trusted.folder / "trusted").write_bytes(seal(2, without))
    old = Trusted(TRUSTING, tmp_path, clock)
    show(old, head(statement(8)))
    assert old.root.version == 1 and not is_fresh(old)


def test_an_index_that_one_key_inflated_lasts_only_until_the_next_answer(tmp_path):
    trusted = Trusted(CONFIG, tmp_path, clock := HandClock())
    show(trusted, head(statement(9)))
    ask_time(trusted, clock, START, index=1 << 45)
    assert not trusted.is_current(0)
    ask_time(trusted, clock, START, index=9)
    assert trusted.is_current(0)


@pytest.mark.parametrize("seed", range(3))
async def test_what_is_saved_beside_a_held_lock_is_never_lost(tmp_path, seed):
    chance = random.Random(seed)
    writers = [Trusted(TRUSTING, tmp_path, HandClock()) for _ in range(3)]
    reader, newest = Trusted(TRUSTING, tmp_path, HandClock()), 1
    show(writers[0], head(statement(newest)))
    await writers[0].sync()
    for step in range(12):
        writer, index = chance.choice(writers), step * 3 + chance.randint(1, 9)
        show(writer, head(statement(index)))
        is_held, before = chance.random() < 0.7, (reader.folder / "trusted").read_bytes()
        with locked(reader.folder / "lock") if is_held else nullcontext():
            await writer.sync()
            if is_held:  # its holder wakes, and saves what it had read
                (reader.folder / "trusted").write_bytes(before)
        newest = max(newest, index)
        reader.reload()
        assert reader.head.index == Trusted(TRUSTING, tmp_path, HandClock()).head.index == newest
        assert len([*reader.folder.glob("trusted.d/*")]) <= 1
    show(reader, head(statement(99)))
    await reader.sync()
    assert not [*reader.folder.glob("trusted.d/*")]
