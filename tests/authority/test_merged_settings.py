"""Restrictions, the policy and waivers in a merge."""

import ast
import importlib
import itertools
import random
from pathlib import Path

import msgspec
import pytest

import keelmirror
from keelmirror.authority.recovery.merged_settings import RULES
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.policy import WAIVERS, applied
from keelmirror.authority.rules.policy_changes import pass_of
from keelmirror.catalog.comparing import LEFT_OUT
from keelmirror.config import CLUSTER_SETTINGS, DATE_SUFFIX
from keelmirror.mirror.sync.unmerged import lacking_writes
from keelmirror.trust.restrictions import RESTRICTED_SETTING
from keelmirror.verify.leaves import Setting, State, setting_key
from keelmirror.wire.policy import Policy
from keelmirror.wire.writes import ApplyPolicy, Publish, Set, Take, Waive
from tests.authority.test_merge import History
from tests.support.authority import upload
from tests.support.plans import NOW

A, B = "a" * 64, "b" * 64
PAY, HR = "npm/@acme/pay-", "npm/@acme/hr-"
_serial = itertools.count()


@pytest.fixture
def backup(tmp_path):
    return History(tmp_path / "catalog")


def fork(history):
    return history.copy(f"copy-{next(_serial)}")


def both_ways(first, second):
    return [a.joined(b, f"merged-{next(_serial)}") for a, b in ((first, second), (second, first))]


def restrict(history, restrictions, time, date=None):
    value = msgspec.json.encode(restrictions)
    dated = Set(CLUSTER_SETTINGS, RESTRICTED_SETTING + DATE_SUFFIX, b"%d" % (date or time))
    history.write(Set(CLUSTER_SETTINGS, RESTRICTED_SETTING, value), dated, now=NOW + time)


def restricted(history):
    return {prefix: [*it] for prefix, it in history.catalog.view().restrictions.items()}


@pytest.mark.parametrize(
    ("base", "lost", "since", "merged", "is_contested"),
    [
        ({}, {PAY: []}, {HR: [A]}, {PAY: [], HR: [A]}, False),
        ({PAY: [A]}, {}, {PAY: [A], HR: []}, {PAY: [A], HR: []}, True),
        ({PAY: []}, {PAY: [A]}, {PAY: [], HR: []}, {PAY: [], HR: []}, True),
        ({PAY: [A]}, {PAY: [A], HR: []}, {}, {HR: []}, False),
        ({PAY: [A]}, {PAY: []}, {PAY: [A], HR: []}, {PAY: [], HR: []}, False),
        ({PAY: [A]}, {PAY: []}, {PAY: [A, B]}, {PAY: [B]}, True),
        ({PAY: [A]}, {PAY: []}, {}, {PAY: []}, True),
        ({}, {PAY: [A]}, {PAY: []}, {PAY: []}, True),
    ],
)
def test_restrictions_merge_by_prefix(backup, base, lost, since, merged, is_contested):
    if base:
        restrict(backup, base, 1)
    restrict(mirror := fork(backup), lost, 2)
    restrict(backup, since, 3)
    for each in both_ways(backup, mirror):
        assert restricted(each) == merged
        assert any(PAY in it for it in each.merged.losses()) == is_contested
        assert restricted(each.joined(mirror, f"again-{next(_serial)}")) == merged


def test_a_resent_restriction_is_no_later_change(backup):
    restrict(mirror := fork(backup), {PAY: [A], HR: []}, 1)
    restrict(mirror, {PAY: []}, 2)
    restrict(backup, {PAY: [A], HR: []}, 3, date=1)
    assert [restricted(it) for it in both_ways(backup, mirror)] == [{PAY: []}] * 2
    restrict(backup, {PAY: [A], HR: [B]}, 4)
    assert [restricted(it)[PAY] for it in both_ways(backup, mirror)] == [[]] * 2


@pytest.mark.parametrize("seed", range(12))
def test_no_merge_opens_what_the_last_word_has_closed(backup, seed):
    """Three histories act on the prefixes, and are merged in any order."""
    chance, times = random.Random(seed), itertools.count(1)
    closed = {}  # by a prefix and a holder: whether the last command on it has closed it

    def may_read(state, prefix, holder):
        return holder in state.get(prefix, [holder])

    def act(history):
        before, prefix = restricted(history), chance.choice([PAY, HR, "pypi/x"])
        state = {it: holders for it, holders in before.items() if it != prefix}
        if chance.random() < 0.8:
            state[prefix] = sorted(chance.sample([A, B], chance.randrange(3)))
        if state != before:
            restrict(history, dict(sorted(state.items())), next(times))
        for holder in (A, B):
            if state.get(prefix) != before.get(prefix) and may_read(state, prefix, holder):
                closed[prefix, holder] = False
            elif may_read(before, prefix, holder) and not may_read(state, prefix, holder):
                closed[prefix, holder] = True

    sides = [backup]
    for _ in range(4):
        for _ in range(chance.randrange(4)):
            act(chance.choice(sides))
        sides.append(fork(sides.pop(0)) if len(sides) == 3 else fork(chance.choice(sides)))
        if chance.random() < 0.4:
            sides[0] = sides[0].joined(sides[1], f"merged-{next(_serial)}")
    chance.shuffle(sides)
    merged = sides[0]
    for other in sides[1:]:
        merged = merged.joined(other, f"merged-{next(_serial)}")
    assert not any(may_read(restricted(merged), *it) for it in closed if closed[it])


def policy_of(history):
    return applied(Overlay(history.catalog.view())).policy


@pytest.mark.parametrize(
    ("lost", "since", "time", "merged"),
    [
        ({"deny_licenses": ("AGPL", "GPL")}, None, 0, {"deny_licenses": ("AGPL", "GPL")}),
        ({"min_age": 9}, {"deny_licenses": ()}, 3, {"deny_licenses": (), "min_age": 9}),
        (
            {"deny_severity": "high"},
            {"deny_licenses": ("X",)},
            3,
            {"deny_severity": "high", "deny_licenses": ("X",)},
        ),
        ({"min_age": 9}, {"min_age": 2}, 3, {"min_age": 2}),
        ({"min_age": 9}, {"min_age": 2}, 2, {"min_age": 9}),
        ({"deny_severity": "low"}, {"deny_severity": "high"}, 2, {"deny_severity": "low"}),
    ],
)
def test_the_policy_merges_rule_by_rule(backup, lost, since, time, merged):
    base = {"min_age": 5, "deny_licenses": ("GPL",)}
    backup.write(ApplyPolicy(Policy(**base)), now=NOW + 1)
    (mirror := fork(backup)).write(ApplyPolicy(Policy(**base | lost)), now=NOW + 2)
    if since:
        backup.write(ApplyPolicy(Policy(**base | since)), now=NOW + time)
    for each in both_ways(backup, mirror):
        assert policy_of(each) == Policy(**base | merged)
        assert bool(each.merged.contested) == (time == 2)
        assert pass_of(Overlay(each.catalog.view())).start == b""


@pytest.mark.parametrize("denied", [("AGPL", "GPL"), ("AGPL",)])
def test_an_earlier_change_loosens_no_policy_that_was_applied_since(backup, denied):
    backup.write(ApplyPolicy(Policy(deny_licenses=("AGPL",))), now=NOW + 1)
    (mirror := fork(backup)).write(ApplyPolicy(Policy()), now=NOW + 2)
    backup.put({setting_key(*LEFT_OUT): Setting(*LEFT_OUT, b"mirror")})
    backup.write(ApplyPolicy(Policy(deny_licenses=denied)), now=NOW + 3)
    for each in both_ways(backup, mirror):
        assert policy_of(each).deny_licenses == denied and each.merged.contested


def test_a_file_that_was_not_read_for_the_policy_is_held_until_it_is(backup):
    (mirror := fork(backup)).write(Publish(upload("late").entry))
    backup.write(ApplyPolicy(Policy(deny_licenses=("AGPL",))))
    merged = backup.joined(mirror, "merged")
    assert merged.verdict("pkg:pypi/late@1.0").state is State.HELD


def waived(history):
    return sum(map(bool, history.catalog.view().settings(WAIVERS).values()))


@pytest.fixture
def young(backup):
    backup.write(ApplyPolicy(Policy(min_age=10**6)), Take(upload("young").entry))
    return "pkg:pypi/young@1.0"


def test_the_end_of_a_waiver_stands_and_so_does_a_new_one(backup, young):
    backup.write(Waive(young, 3600, "a hotfix"))
    (mirror := fork(backup)).write(Waive(young, 0, "done"))
    assert [waived(it) for it in both_ways(backup, mirror)] == [0, 0]
    (later := fork(mirror)).write(Waive(young, 3600, "another"))
    assert [waived(it) for it in both_ways(later, mirror)] == [1, 1]


def test_a_person_ends_a_waiver_that_only_the_other_history_has(backup, young):
    (mirror := fork(backup)).write(Waive(young, 3600, "a hotfix"))
    backup.write(Publish(upload("later").entry), Waive(young, 0, "done"))
    assert [waived(it) for it in both_ways(backup, mirror)] == [0, 0]


def test_a_mirror_that_cannot_be_merged_names_the_settings_that_only_it_has(backup, young):
    backup.write(Waive(young, 3600, "a hotfix"))
    mirror = fork(backup)

    def change(history):
        restrict(history, {PAY: []}, 1)
        history.write(ApplyPolicy(Policy(min_age=10**6, deny_licenses=("AGPL",))))
        history.write(Waive(young, 0, "done"))

    def lacking():
        return [*lacking_writes(mirror.catalog.view(), backup.catalog.view())]

    change(mirror)
    assert lacking() == [
        f"restrict {PAY}",
        "apply the policy with deny-licenses AGPL",
        f"end the waiver of {young}",
    ]
    change(backup)
    assert lacking() == []


def test_every_group_that_the_source_saves_has_a_rule():
    root, groups = Path(keelmirror.__file__).parent, set()
    for path in root.glob("authority/**/*.py"):
        name = ".".join(path.relative_to(root.parent).with_suffix("").parts)
        for call in (it for it in ast.walk(ast.parse(path.read_text())) if type(it) is ast.Call):
            if getattr(call.func, "attr", "") == "put_setting":
                first = getattr(call.args[0], "value", call.args[0])
                if type(first) is ast.Name and first.id.isupper():
                    value = getattr(importlib.import_module(name), first.id)
                    groups.add(value[0] if type(value) is tuple else value)
    assert len(groups) > 15 and groups <= RULES.keys()
