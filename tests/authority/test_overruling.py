"""What a person has freed stays free, and nothing else becomes so."""

import random

import pytest
from msgspec.structs import replace

from keelmirror.authority.rules.upstream import advised
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import EVERYTHING, HoldStatus, Project, Range, State
from keelmirror.wire.writes import Advise, Take
from tests.support.plans import add, hold, overrule, release

PROJECT, VERSIONS = "pkg:pypi/a", ["0.5", "1", "1.2", "1.5", "2", "2.5"]


def advise(*ranges, versions=()):
    return Advise("pypi", "a", "MAL-1", "malware", versions, ranges)


def held(offline):
    return [it for it in VERSIONS if offline.verdict(f"{PROJECT}@{it}").state is State.HELD]


@pytest.mark.parametrize(
    "before, after, expected",
    [
        (Range("1", "2"), advise(Range("1", "1.5")), []),
        (Range("1", "2"), advise(Range("1.0.0", "1.2", True), Range("1.5", "2")), []),
        (Range("1", "2"), advise(Range("1", "2", True)), ["2"]),
        (Range("1", "2"), advise(Range("", "3")), ["0.5", "2", "2.5"]),
        (Range("1", "2"), advise(versions=("1.2", "2")), ["1.2", "2"]),
        (Range("1", "2"), advise(EVERYTHING), VERSIONS),
        (Range("1"), advise(Range("1", "2")), []),
        (Range("1"), advise(Range("1"), versions=("2.5",)), ["2.5"]),
        (Range("1"), advise(Range("1", "2"), versions=("1.5",)), ["1.5"]),
        (EVERYTHING, advise(Range("1", "2")), []),
        (EVERYTHING, advise(Range("1", "2"), versions=("1.5",)), ["1.5"]),
    ],
)
def test_a_changed_range_holds_only_what_is_new(offline, before, after, expected):
    offline.write(*(Take(add("a", it).entry) for it in VERSIONS), advise(before))
    offline.write(overrule(PROJECT), after)
    assert held(offline) == expected
    assert not offline.write(after).leaves


@pytest.mark.parametrize("ranges", [(), (Range("1", "2"),)])
def test_a_version_that_is_listed_after_the_range_got_its_end_is_held(offline, ranges):
    offline.write(*(Take(add("a", it).entry) for it in VERSIONS), advise(Range("1")))
    offline.write(overrule(PROJECT), advise(Range("1", "2")))
    offline.write(advise(*ranges, versions=("1.5",)))
    assert held(offline) == ["1.5"]


def test_no_change_of_ranges_frees_what_was_not_overruled():
    def ranges():
        def one():
            start, end = sorted(dice.sample(range(8), 2))
            return Range(str(start or ""), str(end % 7 or ""), dice.random() < 0.5 and end < 7)

        return [one() for _ in range(dice.randint(1, 3))]

    def covered(project):
        versions = (str(it / 2) for it in range(16))
        return {it for it in versions if Target("pypi", "a", it).holds([project])}

    dice, blank = random.Random(1), Project("pypi", "a", upstream=True)
    for _ in range(500):
        first, op = advised(blank, advise(*ranges())), advise(*ranges())
        (ended,) = first.holds
        ended = replace(ended, status=HoldStatus.ENDED, ranges=ended.ranges or (EVERYTHING,))
        after, named = advised(replace(first, holds=(ended,)), op), covered(advised(blank, op))
        assert named - covered(first) <= covered(after) <= named
        assert covered(advised(after, op)) == covered(after)


@pytest.mark.parametrize("held_too", [False, True])
def test_a_version_is_released_from_its_projects_hold_after_one_of_its_files(offline, held_too):
    file = f"{PROJECT}@1?file_name=a-1.tar.gz"
    offline.write(add("a", "1"), add("a", "1", filename="other.whl"), add("a", "2"), hold(PROJECT))
    offline.write(*[hold(file)] * held_too, release(file))
    offline.write(replace(release(f"{PROJECT}@1"), seen=offline.version))
    assert {*offline.states(f"{PROJECT}@1").values()} == {State.ALLOWED}
    assert "2" in held(offline)


def test_a_second_attempt_ends_no_wider_hold_than_the_first(offline):
    offline.write(add("a", "1"), hold(PROJECT), hold(f"{PROJECT}@1?file_name=a-1.tar.gz"))
    op = replace(release(f"{PROJECT}@1"), seen=offline.version)
    offline.write(op)
    offline.write(op)
    assert "1" in held(offline)


@pytest.mark.parametrize(
    "changes, is_held",
    [
        ([advise(), advise(versions=("1", "2"))], True),
        ([advise(Range("2")), advise(Range("0.5"))], True),
        ([advise(Range("0.5"), versions=("1",))], False),
        ([advise(Range("1", "3")), replace(advise(Range("1", "3")), reason="reworded")], False),
    ],
)
def test_an_overruled_version_is_held_once_its_advisory_names_it_anew(offline, changes, is_held):
    offline.write(*(Take(add("a", it).entry) for it in VERSIONS), advise(Range("0.5")))
    offline.write(overrule(f"{PROJECT}@1"))
    for change in changes:
        offline.write(change)
    assert ("1" in held(offline)) == is_held


@pytest.mark.parametrize("twin", ["pkg:pypi/b@1", "pkg:pypi/b@1?file_name=b-1.tar.gz"])
@pytest.mark.parametrize(
    "between, is_held",
    [(advise(), True), (advise(versions=("3",)), True), (advise(versions=("2",)), False)],
)
def test_an_overruled_copy_is_held_once_the_advisory_names_its_bytes_anew(
    offline, twin, between, is_held
):
    """Versions 1 and 2 have its bytes."""
    files = [add(*it, seed="the same") for it in ("a1", "a2", "b1")]
    offline.write(*(Take(it.entry) for it in files), first := advise(versions=("1", "2")))
    assert offline.verdict(twin).stopped
    for op in overrule(twin), between:
        offline.write(op)
        assert not offline.verdict(twin).stopped
    offline.write(first)
    assert offline.verdict(twin).stopped == is_held


def test_a_copy_stays_overruled_while_the_advisory_names_its_own_project(offline):
    offline.write(*(Take(add(it, "1", seed="the same").entry) for it in "ab"))
    offline.write(first := advise(versions=("1",)), replace(first, project="b"))
    for op in overrule("pkg:pypi/b@1"), advise(), first:
        offline.write(op)
        assert not offline.verdict("pkg:pypi/b@1").stopped
