"""An advisory that names a Maven snapshot holds its builds, and their bytes under other names."""

import pytest

from keelmirror.verify.leaves import Range, State
from keelmirror.wire.writes import Advise, Publish, Take
from tests.support.plans import add, digest_of, overrule

SNAPSHOT = "pkg:maven/g/a@1-SNAPSHOT"
BUILDS = [
    Take(add("g/a", it, ecosystem="maven", filename=f"a-{it}.jar").entry)
    for it in ("1-20240101.000000-1", "1-20240102.000000-2", "2-20240102.000000-1")
]
NAMINGS = [{"versions": ("1-SNAPSHOT",)}, {"ranges": (Range("0.5", "1"),)}]


def advise(**scope):
    return Advise("maven", "g/a", "MAL-1", "malware", **scope)


def held(offline):
    by_name = [offline.state(it) is State.HELD for it in BUILDS]
    assert by_name == [offline.verdict(digest_of(it)).stopped for it in BUILDS]
    return by_name


@pytest.mark.parametrize("scope", NAMINGS)
@pytest.mark.parametrize("end", [advise(), overrule(SNAPSHOT), overrule("pkg:maven/g/a")])
def test_builds_are_held_for_as_long_as_their_snapshot_is(offline, scope, end):
    offline.write(BUILDS[0], BUILDS[2])
    offline.write(advise(**scope))
    offline.write(BUILDS[1])
    assert held(offline) == [True, True, False]
    offline.write(end)
    assert held(offline) == [False] * 3


@pytest.mark.parametrize("scope", NAMINGS)
def test_overruling_lasts_for_later_builds_until_the_record_is_issued_anew(offline, scope):
    offline.write(BUILDS[0], advise(**scope))
    offline.write(overrule("pkg:maven/g/a@1-20240101.000000-1"), overrule(SNAPSHOT))
    offline.write(*BUILDS[1:])
    assert held(offline) == [False] * 3
    offline.write(advise())
    offline.write(advise(**scope))
    assert held(offline) == [True, True, False]


def test_builds_that_are_published_here_are_not_held(offline):
    offline.write(*(Publish(it.entry) for it in BUILDS))
    offline.write(advise(**NAMINGS[0]))
    assert {*offline.states("pkg:maven/g/a").values()} == {State.ALLOWED}
