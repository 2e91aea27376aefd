"""A merge of a history that has an index with one that has revoked it unread."""

import pytest

from keelmirror.verify.leaves import State
from keelmirror.wire.writes import Stop
from tests.authority.test_merge import History, both_ways
from tests.images.test_rules import push, state_in
from tests.support.images import image, index, layer
from tests.support.plans import NOW


@pytest.fixture
def parted(tmp_path):
    one, other, apart = (image(layer()) for _ in range(3))
    push(restored := History(tmp_path / "restored"), "a", apart)
    lost, whole = restored.copy("lost"), index(one, inner := index(other))
    for it in (one, other, inner, whole):
        push(lost, "a", it)
    return restored, lost, whole, (one, other, apart)


@pytest.mark.parametrize("was_released", [False, True])
def test_its_platforms_are_held_until_a_person_releases_them(parted, was_released):
    restored, lost, whole, images = parted
    for action in ("hold", "release") * was_released:
        lost.write(Stop(action, images[0].digest, "odd"))
    restored.write(Stop("revoke", whole.digest, "backdoor", even_unknown=True))
    for at, merged in enumerate(both_ways(restored, lost)):
        states = [state_in(merged, "a", it) for it in (whole, *images)]
        assert states == [State.REVOKED, State.HELD, State.HELD, State.ALLOWED]
        assert images[0].digest in merged.merged.held_again
        merged.write(Stop("release", images[0].digest, ""))
        again = merged.joined((lost, restored)[at], f"again-{at}")
        assert state_in(again, "a", images[0]) is State.ALLOWED


def test_an_index_that_fell_with_one_platform_spares_the_others(parted):
    _, lost, whole, images = parted
    (later := lost.copy("later")).write(Stop("revoke", images[0].digest, "backdoor"))
    for merged in both_ways(later, lost):
        states = [state_in(merged, "a", it) for it in (whole, *images)]
        assert states == [State.REVOKED, State.REVOKED, State.ALLOWED, State.ALLOWED]


@pytest.mark.parametrize("held_again", [False, True])
def test_the_release_of_an_index_outlasts_the_revocation_of_one_platform(parted, held_again):
    _, backup, whole, images = parted
    backup.write(Stop("hold", whole.digest, "suspect"))
    later = backup.copy("later")
    later.write(Stop("release", whole.digest, ""), now=NOW + 1)
    later.write(Stop("revoke", images[0].digest, "backdoor"), now=NOW + 2)
    if held_again:
        backup.write(Stop("hold", whole.digest, "suspect"), now=NOW + 3)
    for merged in both_ways(later, backup):
        assert state_in(merged, "a", images[1]) is (State.HELD if held_again else State.ALLOWED)


@pytest.mark.parametrize("name", ["", "pkg:oci/a@"])
@pytest.mark.parametrize("also_held", [None, "", "pkg:oci/a@"])
def test_a_platforms_release_ends_only_the_hold_that_it_has_seen(parted, name, also_held):
    _, backup, whole, images = parted
    later = backup.copy("later")
    later.write(Stop("hold", name + whole.digest, "suspect"), now=NOW + 1)
    later.write(Stop("release", name + images[0].digest, ""), now=NOW + 2)
    for _ in range(3):  # its versions pass the other's, as after a restore
        push(backup, "b", image(layer()))
    if also_held is not None:
        backup.write(Stop("hold", also_held + whole.digest, "suspect"), now=NOW + 3)
    for merged in both_ways(backup, later):
        states = [state_in(merged, "a", it) for it in images[:2]]
        assert states == [State.ALLOWED if also_held is None else State.HELD, State.HELD]
