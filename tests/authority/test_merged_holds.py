"""People's holds and releases in parted histories, against the rule in the manual."""

import random
from typing import NamedTuple

import pytest

from keelmirror.authority.recovery import merge_record
from keelmirror.authority.recovery.editor import Editor
from keelmirror.authority.recovery.merge import Merged
from keelmirror.authority.replication.log_tail import Unconfirmed
from keelmirror.ecosystems.targets import parse_target
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import FORMAT, HoldStatus, State, own_key
from keelmirror.wire.writes import FinishUpgrade
from tests.authority.test_merge import both_ways, first, target_of
from tests.support.authority import upload
from tests.support.plans import NOW, ROOT, add, hold, release

__all__ = ["first"]

PROJECT, VERSION, FILE = map(target_of, ("project", "version", "file"))
SCOPES = PROJECT, VERSION, FILE, "pkg:pypi/a@2"
ACTIVE, ENDED, EXEMPT = HoldStatus.ACTIVE, HoldStatus.ENDED, HoldStatus.EXEMPT


class Change(NamedTuple):
    time: int
    scope: str
    status: HoldStatus | None  # None ends an exemption


def own_holds(history):
    view = history.catalog.view()
    return {
        (scope, it)
        for scope in SCOPES
        for leaf in view.at(own_key(parse_target(scope).prefix))
        for it in leaf.holds
    }


def decide(history, op, time):
    """What a write changes in the history that it is made in."""
    before = own_holds(history)
    history.write(op, now=NOW + time)
    return {Change(time, scope, it.status) for scope, it in own_holds(history) - before}


def is_held(changes, version):
    """Each hold is as its latest change left it. An exemption is from the wider, earlier ones."""
    name = f"{PROJECT}@{version}"
    held = False
    for scope in (PROJECT, name, f"{name}?file_name={upload('a', version).entry.filename}"):
        status = None
        for change in sorted(changes):
            if change.scope == scope and (status is not ACTIVE or change.status is ENDED):
                status = change.status
            elif scope.startswith(change.scope) and (status, change.status) == (EXEMPT, ACTIVE):
                status = None
        held = status is ACTIVE or (held and status is not EXEMPT)
    return held


def overtaken(changes, others):
    """The ends of exemptions that were made without knowing of a wider hold that stands."""
    latest = {it.scope: it for it in sorted(others) if it.status in (ACTIVE, ENDED)}
    unseen = [it.scope for it in latest.values() if it.status is ACTIVE and it not in changes]
    return {
        Change(it.time + 0.5, it.scope, None)
        for it in changes
        if it.status is EXEMPT and it.scope.startswith(tuple(unseen))
    }


def play(first, seed):
    """Histories part, decide and are merged into the first, which goes on between the merges."""
    chance, told = random.Random(seed), []
    first.write(add("a", "1"), add("a", "2"))
    histories, changes, versions = [first], [set()], [{"1", "2"}]
    for time in range(1, 16):
        at, luck = chance.randrange(len(histories)), chance.random()
        if luck < 0.2 and len(histories) < 3:
            histories.append(histories[at].copy(f"parted-{time}"))
            changes.append({*changes[at]})
            versions.append({*versions[at]})
            told.append(f"{at} parts")
        elif luck < 0.45 and at:
            histories[0] = histories[0].joined(histories.pop(at), f"merged-{time}")
            ours, theirs = changes[0], changes.pop(at)
            ours |= theirs | overtaken(ours, theirs) | overtaken(theirs, ours)
            versions[0] |= versions.pop(at)
            told.append(f"{at} is merged")
            for version in sorted(versions[0]):
                held = histories[0].of("a", [version]) == [State.HELD]
                assert held == is_held(changes[0], version), (version, held, told)
        elif luck > 0.92:
            histories[at].write(add("a", new := f"3.{time}"), now=NOW + time)
            versions[at].add(new)
            told.append(f"{at} publishes {new}")
        else:
            op = chance.choice([hold, release])(chance.choice(SCOPES))
            changes[at] |= (done := decide(histories[at], op, time))
            told += [f"{at} {op.action}s {op.target}"] * bool(done)


@pytest.mark.parametrize("seed", range(60))
def test_each_hold_ends_as_its_latest_change_left_it(first, seed):
    play(first, seed)


def test_a_release_frees_what_was_published_under_its_hold_elsewhere(first):
    first.write(add("a", "1"), hold(PROJECT))
    second = first.copy("second")
    second.write(add("a", "2"), now=NOW + 1)
    first.write(release(PROJECT), now=NOW + 2)
    for merged in both_ways(first, second):
        assert merged.of("a", "12") == [State.ALLOWED] * 2 and not merged.merged.held_again


@pytest.mark.parametrize(
    ("shared", "ours", "theirs", "state"),
    [
        ("", "H", "hr", State.HELD),
        ("h", "H", "r", State.HELD),
        ("", "h", "hr", State.ALLOWED),
        ("h", "", "r", State.ALLOWED),
        ("", "H", "hR", State.ALLOWED),
        ("", "h", "H", State.HELD),
        ("", "H", "h", State.HELD),
    ],
)
def test_a_publisher_ends_no_one_elses_hold_through_a_merge(first, shared, ours, theirs, state):
    """Each letter holds or releases: a small one as the publisher, a capital as an admin."""
    publisher, times = Grant("ci", ("read", "publish"), ("pypi/a",)), iter(range(NOW + 1, NOW + 9))

    def write(history, letters):
        for letter in letters:
            op = (hold if letter in "hH" else release)(VERSION)
            history.write(op, now=next(times), **{"grant": publisher} if letter.islower() else {})

    first.write(add("a", "1"), FinishUpgrade(FORMAT))
    write(first, shared)
    second = first.copy("second")
    write(first, ours)
    write(second, theirs)
    for merged in both_ways(first, second):
        assert merged.of("a", "1") == [state]
        if state is State.HELD:
            assert "not only its own" in merged.objection(release(VERSION), grant=publisher)


def test_a_hold_of_another_version_undoes_no_exemption(first):
    first.write(add("a", "1"), add("a", "2"), hold(PROJECT))
    second = first.copy("second")
    second.write(release(VERSION), now=NOW + 1)
    first.write(hold("pkg:pypi/a@2"), now=NOW + 2)
    for merged in both_ways(first, second):
        assert merged.of("a", "12") == [State.ALLOWED, State.HELD]


@pytest.mark.parametrize("released", [PROJECT, VERSION])
def test_a_release_from_a_projects_hold_ends_no_versions_that_it_has_not_seen(first, released):
    first.write(add("a", "1"), hold(PROJECT))
    second = first.copy("second")
    second.write(hold(VERSION), now=NOW + 1)
    first.write(release(released), now=NOW + 2)
    assert first.of("a", "1") == [State.ALLOWED]
    ways = both_ways(first, second)
    assert [it.of("a", "1") for it in ways] == [[State.HELD]] * 2
    assert ways[0].merged.held_again == [VERSION]


@pytest.mark.parametrize(("held", "exempt"), [(PROJECT, VERSION), (PROJECT, FILE), (VERSION, FILE)])
def test_an_exemption_is_from_no_hold_that_it_has_not_seen(first, held, exempt):
    first.write(add("a", "1"), hold(PROJECT))
    second = first.copy("second")
    second.write(release(PROJECT), hold(held), now=NOW + 1)
    first.write(release(exempt), now=NOW + 2)
    assert first.of("a", "1") == [State.ALLOWED]
    ways = both_ways(first, second)
    assert [it.of("a", "1") for it in ways] == [[State.HELD]] * 2
    assert VERSION in ways[0].merged.held_again


def test_nor_if_the_history_with_the_hold_lacks_that_version(first):
    first.write(add("a", "2"), hold(PROJECT))
    second = first.copy("second")
    second.write(release(PROJECT), hold(PROJECT), now=NOW + 1)
    first.write(add("a", "1"), release(VERSION), now=NOW + 2)
    assert first.of("a", "1") == [State.ALLOWED]
    assert [it.of("a", "1") for it in both_ways(first, second)] == [[State.HELD]] * 2


def test_a_second_replica_with_the_same_tail_undoes_no_release(first):
    def merge_tail():
        editor, found = Editor(first.catalog, ROOT), Merged()
        tail = [Unconfirmed([b"k" * 24], [(VERSION, "malware")], [])]
        editor.take(merge_record.holds_for(editor.plan.view, tail, found), "tester", NOW)
        editor.take(merge_record.losses(found, "tester", NOW))
        return first.of("a", "1")

    first.write(add("a", "1"))
    assert merge_tail() == [State.HELD]
    first.write(release(VERSION), now=NOW + 1)
    assert merge_tail() == [State.ALLOWED]
