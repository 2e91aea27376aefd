"""A machine whose clocks have missed some time installs nothing that was revoked meanwhile."""

import subprocess
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from keelmirror.client.freshness.trusted import FORMAT
from keelmirror.disk import seal, unseal
from keelmirror.verify.forks import Fork, Suspicion
from keelmirror.verify.state import Saved
from keelmirror.wire.messages import decode, encode
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.faults import HOUR, WrongClock
from tests.support.fetching import publish
from tests.support.liar import Replays, lying_mirror
from tests.support.slow_link import slow_link

MAX_AGE, BAD, HOME = 15, "pkg:npm/bad@1.0.0", "machine"


@pytest.fixture
def cluster(make_cluster, tmp_path):
    made = make_cluster(mirrors=1, max_age=MAX_AGE)
    publish(made, tmp_path, "bad")
    return made


@pytest.fixture
def mirror(cluster):
    """It still relays the time once it is frozen."""
    with lying_mirror(cluster) as liar:
        liar.lie = Replays()
        yield liar


def fetch(cluster, url, code, *, home=HOME, **env):
    words = "fetch", BAD, "--to", cluster.base / "out", "--timeout", 30 if code == 0 else 3
    return cluster.keel(*words, home=home, env={"KEEL_MIRRORS": url, **env}, code=code)


def revoke_unseen(cluster, mirror):
    """Returns once the deadline has passed, with the moment at which the mirror froze."""
    mirror.lie.frozen, frozen = True, time.monotonic()
    cluster.revoke(BAD)
    time.sleep(MAX_AGE)
    return frozen


def test_a_machine_that_was_suspended_refuses_with_no_mirror_in_reach(cluster, mirror):
    clock = WrongClock(cluster, HOME)
    fetch(cluster, mirror.url, 0)
    suspended = revoke_unseen(cluster, mirror)
    clock.set(0, timer=suspended - time.monotonic())
    fetch(cluster, cluster.spare_url(), 4)


def test_an_agent_that_was_suspended_does_not_go_by_its_silent_connections(cluster, valve):
    clock, link = WrongClock(cluster, HOME), valve(cluster.url("mirror-0"))
    agent, path = (
        RunningAgent(cluster, HOME, {"KEEL_MIRRORS": link.url}),
        "/npm/bad/-/bad-1.0.0.tgz",
    )
    assert agent.get(path).status == 200
    link.holds, suspended = "all", time.monotonic()
    cluster.revoke(BAD)
    time.sleep(MAX_AGE)
    clock.set(0, timer=suspended - time.monotonic())
    assert agent.get(path).status == 412
    link.holds = None
    eventually(lambda: agent.get(path).status == 403)


def test_a_nonce_shows_that_both_clocks_have_stood_still(cluster, mirror):
    clock = WrongClock(cluster, HOME)
    fetch(cluster, mirror.url, 0)
    suspended = revoke_unseen(cluster, mirror)

    def wake():
        missed = suspended - time.monotonic()
        clock.set(missed, timer=missed)
        return fetch(cluster, mirror.url, None).returncode

    eventually(lambda: wake() == 4)  # a busy machine may be too slow for the brief check
    fetch(cluster, cluster.spare_url(), 4)


def test_a_slow_clock_is_not_believed_on_the_kernels_word(cluster, mirror, tmp_path):
    library, source = tmp_path / "clock.so", Path(__file__).with_name("synchronised_clock.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    fetch(cluster, mirror.url, 0, home="other")
    frozen = revoke_unseen(cluster, mirror)
    WrongClock(cluster, HOME, int(frozen - time.monotonic()))
    fetch(cluster, mirror.url, 4, LD_PRELOAD=str(library))


def test_a_fast_replica_nearby_does_not_outvote_a_sound_one_far_away(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1, signers=0)
    publish(cluster, tmp_path, "bad")
    WrongClock(cluster, "authority-1", HOUR)
    cluster.restart("authority-1")
    with slow_link(cluster.url("authority-2"), round_trip=0.5) as far:
        cluster.detour("mirror-0", {"authority-2": far.url})
        fetch(cluster, cluster.url("mirror-0"), 0)


def test_a_replicas_clock_that_is_put_back_is_no_second_history(cluster, tmp_path):
    def installs_under_a_beat_from(hours):
        words = "fetch", BAD, "--to", cluster.base / "out", "--timeout", 3, "--json"
        said = cluster.keel(*words, home=HOME, code=None)
        return not said.returncode and round((said.json["dated"] - time.time()) / HOUR) == hours

    cluster.stop("authority-0")
    clock = WrongClock(cluster, "authority-0", HOUR)
    cluster.start("authority-0")
    eventually(lambda: installs_under_a_beat_from(1))
    clock.set(0)
    publish(cluster, tmp_path, "later")
    eventually(lambda: installs_under_a_beat_from(0))


def test_a_misdated_beat_is_cleared_without_any_records(cluster, tmp_path):
    def fetch():
        words = "fetch", BAD, "--to", cluster.base / "out", "--timeout", 10
        return cluster.keel(*words, home=tmp_path / HOME, code=None)

    def stored():
        (path,) = (tmp_path / HOME).glob("*/trusted")
        return path, decode(unseal(FORMAT, path.read_bytes(), path), Saved)

    def state_from(hours):
        saved = not fetch().returncode and stored()[1]
        return saved and round((saved.head.dated / 1000 - time.time()) / HOUR) == hours and saved

    def suspect(dated):
        """As if it had met that beat, so long ago that no mirror has the records since."""
        fork = Fork.of(right.head, fast, right.signers)
        suspicion = Suspicion(fork, dated, head=replace(right.head, version=0), is_overtaken=True)
        state = replace(right, suspicion=suspicion, bound=None)
        stored()[0].write_bytes(seal(FORMAT, encode(state)))

    cluster.stop("authority-0")
    clock = WrongClock(cluster, "authority-0", HOUR)
    cluster.start("authority-0")
    fast = eventually(lambda: state_from(1), 120).head
    cluster.stop("authority-0")
    clock.set(0)
    cluster.start("authority-0")
    right = eventually(lambda: state_from(0), 120)
    publish(cluster, tmp_path, "later")
    clock.set(2 * HOUR)  # so that the suspect beat's date has passed
    eventually(lambda: state_from(2), 120)
    suspect(fast.dated)
    eventually(lambda: state_from(2), 120)
    suspect(fast.dated + 1000 * HOUR // 2)  # which this history has never signed
    eventually(lambda: "may have lost saved writes" in fetch().stderr, 120)
    assert fetch().returncode == 4
