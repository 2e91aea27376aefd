"""What a time signer's key counts for, and when a signer uses it."""

import pytest
from msgspec.structs import replace

from keelmirror.client.freshness.trusted import Trusted
from keelmirror.errors import BadAnswer
from keelmirror.signer.timekeeper import Timekeeper
from keelmirror.trust.signing import SigningKey, sign_stamp
from keelmirror.trust.tuf_files import make_root
from keelmirror.verify.bounds import Moment
from keelmirror.verify.roots import Root
from keelmirror.verify.stamps import Reading
from keelmirror.verify.state import RENEW_MS
from tests.support.signing import CONFIG, KEYS, OFFLINE, START, HandClock, head, show, statement

SIGNERS = [SigningKey(bytes([number]) * 32) for number in range(10, 14)]


def root_with(signers, previous=None, offline=OFFLINE):
    publics = [[key.public for key in signers]]
    return make_root(previous, [offline], [key.public for key in KEYS], signers=publics)[0]


ROOT = root_with(SIGNERS[:3])


@pytest.fixture
def clock():
    return HandClock()


@pytest.fixture
def trusted(tmp_path, clock):
    return Trusted(replace(CONFIG, root=ROOT.decode()), tmp_path, clock)


def tell(trusted, signers=SIGNERS[:2], time=START, sent=0, nearby=True):
    stamps = [sign_stamp(bytes(32), time, 7, key) for key in signers]
    trusted.take_time(bytes(32), Moment("first", sent, START + sent), [], stamps, [], nearby=nearby)


def test_signers_give_the_time_and_nothing_else(trusted):
    with pytest.raises(BadAnswer):
        show(trusted, head(statement(9), SIGNERS[:3]))
    with pytest.raises(BadAnswer):
        tell(trusted, nearby=False)
    tell(trusted)
    show(trusted, head(statement(9)))
    assert not trusted.staleness(trusted.head)
    assert not trusted.is_current(0) and trusted.current_index == 0


def test_a_client_that_lost_its_state_still_needs_the_replicas(trusted):
    trusted.forgot = True
    tell(trusted)
    show(trusted, head(statement(9)))
    assert trusted.staleness(trusted.head) and trusted.wants_time()


def test_an_answer_renews_the_bound_even_if_it_is_no_lower(trusted, clock):
    tell(trusted)
    clock.uptime += 2 * RENEW_MS
    assert trusted.wants_time()
    tell(trusted, time=START + 3 * RENEW_MS, sent=clock.uptime)
    assert not trusted.wants_time()


@pytest.mark.parametrize(("signers", "kept"), [(SIGNERS, True), (SIGNERS[1:], False)])
def test_a_root_that_retires_a_signers_key_voids_the_bound(trusted, signers, kept):
    tell(trusted)
    show(trusted, head(statement(1, keys=2), roots=[(2, root_with(signers, Root(ROOT)))]))
    assert (trusted.now() is not None) == kept


def test_a_bound_from_another_roots_signers_counts_for_nothing(trusted, tmp_path, clock):
    """Anyone can make a root with this cluster's replicas, and signers of their own."""
    foreign = root_with(SIGNERS[2:], offline=SIGNERS[3]).decode()
    other = Trusted(replace(CONFIG, root=foreign), tmp_path, clock)
    tell(other, SIGNERS[2:])
    trusted.take_saved(other.saved())
    assert trusted.now() is None


def test_a_signer_carries_the_replicas_time_through_an_outage_and_no_longer(clock):
    keeper = Timekeeper(clock, 90)
    assert keeper.now() is None
    sent = keeper.moment()
    clock.uptime += 3000  # a late answer only raises the bound
    keeper.take(sent, Reading(500, 1, 500))
    clock.uptime, clock.offset = 90_000, 0
    assert 90_500 <= keeper.now() < 90_600
    clock.uptime = 180_001
    assert keeper.now() is None


@pytest.mark.parametrize("error", [-3_600_000, -5000, 0, 5000, 20_000, 3_600_000])
@pytest.mark.parametrize("step", [2001, 5000, 25_000, 30_001, 3_600_000])
def test_a_signer_whose_timer_may_have_stood_still_signs_no_time_that_has_passed(error, step):
    keeper = Timekeeper(clock := HandClock(START + error), 90)
    keeper.take(keeper.moment(), Reading(START, 1, START))
    clock.offset += step
    # Its wall clock has run on through a suspension, or has been put right after one.
    possible = max(START + step, clock.wall())
    if step > 30_000 or error > 30_000:
        assert keeper.now() is None
    else:
        assert possible <= keeper.now() < possible + 100
    keeper.take(keeper.moment(), Reading(possible, 1, possible))
    assert keeper.now() > possible - 1
