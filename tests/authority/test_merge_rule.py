"""The rule for merges in spec/consensus.md: cases that broke it, and random histories."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from keelmirror.authority.recovery import merge_record
from keelmirror.authority.recovery.editor import Editor
from keelmirror.authority.recovery.merge import Merge, Merged
from keelmirror.authority.replication.log_tail import unconfirmed
from keelmirror.authority.rules.auditing import AuditLog
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Objection, StopStep
from keelmirror.config import CLUSTER_SETTINGS, DATE_SUFFIX, SECOND_PERSON_SETTING
from keelmirror.ecosystems.targets import parse_target
from keelmirror.mirror.sync.unmerged import lacking_writes
from keelmirror.trust.policy import SIGN_IN_SETTING
from keelmirror.trust.tokens import LOGIN_SETTINGS, Grant, login_slot
from keelmirror.verify.leaves import (
    HoldSource,
    HoldStatus,
    Project,
    Release,
    Setting,
    State,
    setting_key,
)
from keelmirror.verify.records import DOUBT_BYTES
from keelmirror.wire.writes import Notice, Publish, Set, Stop, Tag
from tests.authority.test_merge import advise, both_ways, first, take
from tests.support.authority import revoke, upload
from tests.support.plans import NOW, ROOT, add, hold, npm, overrule, release

__all__ = ["first"]

ALLOWED, HELD, REVOKED = State.ALLOWED, State.HELD, State.REVOKED


def copy_of(op, name, version="1"):
    """A publish of the same bytes under another name."""
    return Publish(replace(upload(name, version).entry, digest=op.entry.digest, size=op.entry.size))


def propose(history, name, now=NOW):
    """What the leader makes of a revocation that needs a second person."""
    plan, target = DeltaPlan(history.catalog.view(), ROOT, now), parse_target(name)
    log = AuditLog(plan, "tester")
    plan.take(
        step := StopStep(Stop("hold", name, "malware", proposer="ann"), target, target.prefix)
    )
    log.note(step)
    log.save()
    history.put(plan.changes)


def notice_of(history, version):
    return next((it.notice for it in history.leaves(f"pkg:npm/pad@{version}", Release)), None)


@pytest.mark.parametrize("then", [[], [advise("a")], [overrule("pkg:pypi/a")]])
def test_nothing_that_concerns_an_advisory_ends_a_persons_hold(first, then):
    first.write(take("a", "1"), take("a", "2"), hold("pkg:pypi/a"), release("pkg:pypi/a"))
    second = first.copy("second")
    second.write(hold("pkg:pypi/a"), now=NOW + 1)
    first.write(advise("a", "2"), *then, now=NOW + 2)
    assert [it.of("a", "1") for it in both_ways(first, second)] == [[HELD]] * 2


def test_nor_does_it_make_an_exemption_outlast_a_later_hold(first):
    first.write(take("a", "1"), hold("pkg:pypi/a"), release("pkg:pypi/a@1"))
    second = first.copy("second")
    second.write(hold("pkg:pypi/a"), now=NOW + 1)
    first.write(advise("a", "1"), overrule("pkg:pypi/a@1"), now=NOW + 2)
    assert [it.of("a", "1") for it in both_ways(first, second)] == [[HELD]] * 2


@pytest.mark.parametrize("other", [add("a", "2"), Stop("hold", "pkg:pypi/a@1", "odd")])
def test_a_revocation_that_awaits_a_second_person_still_does(first, other):
    first.write(bad := add("a", "1"), copy_of(bad, "copy"), hold("pkg:pypi/a@1"))
    second = first.copy("second")
    propose(second, "pkg:pypi/a@1", NOW + 1)
    first.write(other, now=NOW + 2)
    for merged in both_ways(first, second):
        merged.write(hold("pkg:pypi/a"), now=NOW + 3)
        assert [it.proposer for it in merged.leaves("pkg:pypi/a@1", Release)[0].holds] == ["ann"]
        assert merged.of("copy", "1") == [HELD]


def test_a_copy_that_a_review_has_spared_stays(first):
    first.write(bad := take("a", "1"), copy_of(bad, "ours"))
    second = first.copy("second")
    second.write(advise("a", "1"), Stop("revoke", "pkg:pypi/a@1", "malware", advised=True))
    for merged in both_ways(first, second):
        assert merged.of("a", "1") + merged.of("ours", "1") == [REVOKED, ALLOWED]
        merged.write(revoke("pkg:pypi/a@1"))  # a person's own word still reaches it
        assert merged.of("ours", "1") == [REVOKED]


def test_bytes_that_only_the_merge_puts_in_a_revoked_version_are_held_and_not_erased(first):
    first.write(add("a", "1"), shared := add("ours", "1"))
    second = first.copy("second")
    second.write(revoke("pkg:pypi/a@1"))
    first.write(Publish(replace(copy_of(shared, "a").entry, filename="a-1.zip")))
    for merged in both_ways(first, second):
        assert {*merged.states("pkg:pypi/a@1").values()} == {REVOKED}
        assert merged.of("ours", "1") == [HELD]
        assert f"sha256:{shared.entry.digest.hex()}" in merged.merged.held_again


def test_a_withdrawn_advisory_holds_no_copy_again(first):
    first.write(bad := take("a", "1"), advise("a", "1"))
    first.write(replace(bad, entry=copy_of(bad, "copy").entry))
    second = first.copy("second")
    first.write(advise("a"), now=NOW + 1)
    second.write(take("a", "2"), now=NOW + 2)
    for merged in both_ways(first, second):
        assert merged.of("a", "1") + merged.of("copy", "1") == [ALLOWED] * 2


def test_a_tag_and_a_notice_go_to_the_history_that_changed_them(first):
    first.write(npm("1.0.0", tag="latest"), Notice("npm", "pad", "1.0.0", "do not use"))
    second = first.copy("second")
    second.write(npm("2.0.0", tag="latest"), now=NOW + 1)
    first.write(Notice("npm", "pad", "1.0.0", None), now=NOW + 2)
    for merged in both_ways(first, second):
        assert (merged.tags("pad"), notice_of(merged, "1.0.0")) == ({"latest": "2.0.0"}, None)
        assert not merged.merged.losses()


def test_a_tag_and_a_notice_that_are_set_to_what_they_were_count_as_changed(first):
    restated = (
        Tag("npm", "pad", version="1.0.0", tag="latest"),
        Notice("npm", "pad", "2.0.0", "do not use"),
    )
    first.write(npm("1.0.0"), npm("2.0.0"), *restated)
    second = first.copy("second")
    second.write(
        Tag("npm", "pad", version="2.0.0", tag="latest"),
        Notice("npm", "pad", "2.0.0", None),
        Notice("npm", "pad", "1.0.0", "old"),
        now=NOW + 1,
    )
    first.write(*restated, Notice("npm", "pad", "1.0.0", None), now=NOW + 2)
    for merged in both_ways(first, second):
        assert merged.tags("pad") == {"latest": "1.0.0"}
        assert [notice_of(merged, it) for it in ("1.0.0", "2.0.0")] == [None, "do not use"]


@pytest.mark.parametrize("plain_at", [1, 3])
def test_a_merge_makes_no_version_latest_that_neither_history_did(first, plain_at):
    first.write(npm("1.0.0"))
    second = first.copy("second")
    second.write(npm("1.1.0"), now=NOW + plain_at)
    first.write(npm("2.0.0", tag="next"), now=NOW + 2)
    for merged in both_ways(first, second):
        assert merged.tags("pad") == {"latest": "1.1.0", "next": "2.0.0"}


def test_a_tag_that_a_repeated_publish_states_counts_as_changed(first):
    first.write(good := npm("1.0.0", tag="stable"))
    (second := first.copy("second")).write(npm("2.0.0", tag="stable"), now=NOW + 1)
    first.write(good, now=NOW + 2)
    assert [it.tags("pad")["stable"] for it in both_ways(first, second)] == ["1.0.0"] * 2


def test_a_backport_takes_latest_from_no_higher_version(first):
    first.write(npm("1.0.0"))
    (second := first.copy("second")).write(npm("2.0.0", tag="latest"), now=NOW + 1)
    first.write(npm("1.0.1"), now=NOW + 2)
    assert [it.tags("pad") for it in both_ways(first, second)] == [{"latest": "2.0.0"}] * 2


def test_the_change_of_a_tag_that_gives_way_is_listed(first):
    first.write(npm("1.0.0"), npm("2.0.0"))
    second = first.copy("second")
    second.write(Tag("npm", "pad", version="1.0.0", tag="next"), now=NOW + 1)
    first.write(Tag("npm", "pad", version="2.0.0", tag="next"), now=NOW + 2)
    for merged in both_ways(first, second):
        [line] = merged.merged.losses()
        assert merged.tags("pad")["next"] == "2.0.0"
        assert line.endswith("the tag next of pkg:npm/pad, set to '1.0.0'")


def test_a_resent_setting_keeps_its_first_date(first):
    def limit(number, date):
        names = SECOND_PERSON_SETTING, SECOND_PERSON_SETTING + DATE_SUFFIX
        return [
            Set(CLUSTER_SETTINGS, a, b"%d" % b) for a, b in zip(names, (number, date), strict=True)
        ]

    second = first.copy("second")
    second.write(*limit(100, 1), *limit(0, 2), now=NOW + 1)
    first.write(*limit(100, 1), now=NOW + 2)
    for merged in both_ways(first, second):
        assert merged.catalog.view().setting(CLUSTER_SETTINGS, SECOND_PERSON_SETTING) == b"0"


def test_no_line_of_the_other_history_stays_above_later_writes(first):
    first.write(add("a", "1"))
    second = first.copy("second")
    second.write(*(add("b", str(number)) for number in range(20)))
    merged = first.joined(second, "merged")
    merged.write(revoke("pkg:pypi/a@1"))
    view = merged.catalog.view()
    assert view.at(next(view.acts())[1])[0].action == "revoke"


PUBLIC = [take(name, version) for name in "ab" for version in "12"]
FILES = [*((name, version) for name in "ab" for version in "12"), ("ours", "1"), ("copy", "1")]
PADS = "1.0.0", "2.0.0"


def persons_holds(history):
    """By target: whether it is active, and its proposer."""
    targets = {f"pkg:pypi/{name}{it}" for name, version in FILES for it in ("", f"@{version}")}
    return {
        target: it
        for target in targets
        for leaf in history.leaves(target, Release if "@" in target else Project)
        for it in leaf.holds
        if it.source is HoldSource.PERSON and it.status is HoldStatus.ACTIVE
    }


def values(history):
    tags = history.leaves("pkg:npm/pad", Project)[0].tags
    return {it: tags.get(it) for it in "xy"} | {it: notice_of(history, it) for it in PADS}


def any_write(history, chance, now):
    """Returns the values that it has changed, and the holds that it has placed or ended."""
    name, version = chance.choice(FILES)
    exact = f"pkg:pypi/{name}@{version}"
    target, holds, before = (
        chance.choice([exact, exact[:-2]]),
        persons_holds(history),
        values(history),
    )
    ops = {
        hold(target): 5,
        release(target): 6,
        overrule(target): 2,
        advise(chance.choice("ab"), *chance.sample("12", chance.randrange(3))): 5,
        revoke(exact): 0.5,
        Stop("revoke", exact, "malware", advised=True): 1,
        None: 1,
        Tag(
            "npm", "pad", version=chance.choice([*PADS, None]), tag=(tag := chance.choice("xy"))
        ): 3,
        Notice("npm", "pad", pad := chance.choice(PADS), chance.choice([None, f"at {now}"])): 3,
    }
    [op] = chance.choices(list(ops), ops.values())
    if (type(op) is Tag and op.version == before[tag]) or (
        type(op) is Notice and op.text == before[pad]
    ):
        return {}
    try:
        history.write(op, now=now) if op else propose(history, exact, now)
    except Objection:
        return {}
    after = persons_holds(history)
    decided = {it: after.get(it) for it in holds | after if holds.get(it) != after.get(it)}
    return decided | dict(values(history).items() - before.items())


@pytest.mark.parametrize("seed", range(40))
def test_random_histories_are_merged_by_the_rule_in_both_orders_twice_and_in_parts(first, seed):
    chance = random.Random(seed)
    first.write(*PUBLIC, copy_of(PUBLIC[0], "ours"), *map(npm, PADS))
    first.write(replace(PUBLIC[2], entry=copy_of(PUBLIC[2], "copy").entry))
    for time in range(10):
        any_write(first, chance, NOW + time)
    latest, histories = values(first) | persons_holds(first), (first, first.copy("second"))
    for time in range(10, 34):
        latest |= any_write(chance.choice(histories), chance, NOW + time)

    def states(history):
        return [history.of(name, version)[0] for name, version in FILES]

    def tombstones(*histories):
        return {digest for it in histories for digest in it.catalog.view().tombstones()}

    def outcome(history):
        return states(history), values(history), persons_holds(history).keys()

    ways = both_ways(*histories)
    for merged in ways:
        assert values(merged).items() <= latest.items()
        assert persons_holds(merged).keys() == {
            it for it in latest if it[:4] == "pkg:" and latest[it]
        }
        assert tombstones(merged) == tombstones(*histories)
        for *parted, state in zip(*map(states, (*histories, merged)), strict=True):
            assert (REVOKED in parted) == (state is REVOKED)
    broken, left = first.copy("broken"), chance.randrange(25)
    theirs = Editor(histories[1].copy("theirs").catalog, ROOT)
    for steps in map(list, Merge(broken.catalog.private_view, theirs, Merged()).stages()):
        Editor(broken.catalog, ROOT).take(steps[:left])
        if (left := left - len(steps)) < 0:
            break
    for name, again in {"again": broken, "repeated": ways[0]}.items():
        assert outcome(again.joined(histories[1], name)) == outcome(ways[0])


def test_a_namesake_that_a_merge_drops_is_doubted(first):
    second = first.copy("second")
    first.write(stranger := take("corp", "9"))
    second.write(add("corp", "1"))
    view = first.joined(second, "merged").catalog.view()
    records = map(view.record_of, range(first.version + 1, view.version + 1))
    assert any(stranger.entry.digest[:DOUBT_BYTES] in it.doubted() for it in records)


def test_a_version_that_a_revocation_of_all_could_not_see_is_held(first):
    first.write(add("a", "1"))
    second = first.copy("second")
    second.write(add("a", "2"), now=NOW + 1)
    first.write(Stop("revoke", "pkg:pypi/a@1", "malware", all_versions=True), now=NOW + 2)
    second.write(add("a", "3"), now=NOW + 3)
    for merged in both_ways(first, second):
        assert merged.of("a") == [REVOKED, HELD, ALLOWED]
        assert "pkg:pypi/a@2" in merged.merged.held_again


def test_a_revocation_at_the_end_of_a_log_holds_its_copies_too(first):
    first.write(bad := add("a", "1"), copy_of(bad, "copy"))
    (second := first.copy("second")).write(revoke("pkg:pypi/a@1"))
    editor, delta = Editor(first.catalog, ROOT), second.catalog.view().delta(second.version)
    tail = [unconfirmed(editor.plan.view, delta)]
    editor.take(merge_record.holds_for(editor.plan.view, tail, Merged()), "tester", NOW)
    assert first.of("a", "1") + first.of("copy", "1") == [HELD] * 2


def test_rules_for_signing_in_that_a_merge_brings_end_the_earlier_sign_ins(first):
    (second := first.copy("second")).write(Set(CLUSTER_SETTINGS, SIGN_IN_SETTING, b"{}"))
    login = LOGIN_SETTINGS, login_slot("0" * 64)
    grants = msgspec.json.encode({"0" * 64: Grant("job", ("publish",), expires=NOW + 60)})
    first.put({setting_key(*login): Setting(*login, grants)})
    assert first.joined(second, "merged").catalog.view().setting(*login) == b"{}"


def test_a_release_is_remembered_past_a_wider_hold(first):
    first.write(add("a", "1"))
    (second := first.copy("second")).write(hold(version := "pkg:pypi/a@1"), now=NOW + 1)
    for target in version, "pkg:pypi/a":
        first.write(hold(target), release(target), now=NOW + 2)
    assert [it.of("a", "1") for it in both_ways(first, second)] == [[ALLOWED]] * 2


@pytest.mark.parametrize("was_revoked", [False, True])
def test_no_earlier_release_or_revocation_gets_a_version_past_one_of_all(first, was_revoked):
    first.write(add("a", "1"), *[revoke("pkg:pypi/a@1")] * was_revoked)
    earlier = [] if was_revoked else [hold("pkg:pypi/a@2"), release("pkg:pypi/a@2")]
    (second := first.copy("second")).write(add("a", "2"), *earlier, now=NOW + 1)
    first.write(Stop("revoke", "pkg:pypi/a@1", "malware", all_versions=True), now=NOW + 2)
    assert [it.of("a", "12") for it in both_ways(first, second)] == [[REVOKED, HELD]] * 2


@pytest.mark.parametrize("held", ["pkg:pypi/a", "pkg:pypi/a@2"])
def test_nor_does_an_exemption_of_its_file(first, held):
    first.write(add("a", "1"))
    exempted = hold(held), release("pkg:pypi/a@2?file_name=a-2.tar.gz")
    (second := first.copy("second")).write(add("a", "2"), *exempted, now=NOW + 1)
    first.write(Stop("revoke", "pkg:pypi/a@1", "malware", all_versions=True), now=NOW + 2)
    assert second.of("a", "2") == [ALLOWED]
    assert [it.of("a", "12") for it in both_ways(first, second)] == [[REVOKED, HELD]] * 2


def test_a_node_that_is_not_merged_names_a_hold_that_was_renewed(first):
    first.write(add("a", "1"), hold("pkg:pypi/a"), release("pkg:pypi/a@1"))
    (node := first.copy("node")).write(hold("pkg:pypi/a"))
    assert [*lacking_writes(node.catalog.view(), first.catalog.view())] == ["hold pkg:pypi/a"]
