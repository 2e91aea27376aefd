"""Holds have owners: a file is held while any covers it, and ending one ends no other."""

import tempfile
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from keelmirror.authority.rules import marking
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Objection, step_of
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import Entry, FileRole, Range, State
from keelmirror.wire.writes import Advise, Removal, Stop, Take
from tests.support.authority import revoke, upload
from tests.support.plans import ADMIN, NOW, ROOT, Offline, add, digest_of, hold, overrule, release

PROJECT = "pkg:pypi/a"
EVERYTHING = Range("")


def take(version, name="a", **options):
    return Take(upload(name, version, **options).entry)


def advise(*versions, ranges=(), id="MAL-1", name="a"):
    return Advise("pypi", name, id, f"{id}: malware", versions, tuple(ranges))


def held(offline, *versions):
    return [it for it in versions if offline.verdict(f"{PROJECT}@{it}").state is State.HELD]


def test_the_runbooks_hold_and_release_leave_what_intake_holds(offline):
    offline.write(*map(take, "1234"), advise("1", ranges=[Range("2", "3")]))
    offline.write(Removal(f"{PROJECT}@3", "removed upstream"), hold(PROJECT))
    assert held(offline, *"12345") == [*"12345"]
    offline.write(release(PROJECT))
    offline.write(release(PROJECT))
    assert held(offline, *"12345", "2.5") == [*"123", "2.5"]


@pytest.mark.parametrize("target", [f"{PROJECT}@1", f"{PROJECT}@1?file_name=a-1.tar.gz", PROJECT])
def test_ending_a_persons_hold_never_ends_an_advisorys_however_often_it_is_sent(offline, target):
    offline.write(take("1"), advise("1"), hold(target))
    for each in (target, target, f"{PROJECT}@1" if target != PROJECT else target):
        offline.write(release(each))
        assert offline.verdict(f"{PROJECT}@1")[:2] == (State.HELD, "MAL-1: malware")


def test_releasing_a_project_and_then_its_version_leaves_an_advisorys_hold(offline):
    offline.write(take("1"), advise("1"), hold(PROJECT))
    offline.write(release(PROJECT), release(f"{PROJECT}@1"))
    assert held(offline, "1") == ["1"]


def test_a_second_persons_hold_keeps_the_first_ones_reason(offline):
    offline.write(add("a"), hold(PROJECT), Stop("hold", PROJECT, "licence"), hold(PROJECT))
    assert offline.verdict(f"{PROJECT}@1.0").reason == "licence; suspect"


def test_an_advisory_refuses_a_publish_until_someone_who_may_overrule_claims_the_name(offline):
    seen = Take(replace(take("98").entry, state=State.SEEN))
    offline.write(seen, advise("99", ranges=[Range("2")]), add("a", "1"))
    assert "MAL-1: malware" in offline.objection(add("a", "2"))
    claim, publisher = replace(add("a", "2"), claim=True), Grant("ci", ("publish",))
    assert "lacks the scope revoke" in offline.objection(claim, grant=publisher)
    offline.write(claim)
    offline.write(add("a", "3"), grant=publisher)
    assert "these bytes are held" in offline.objection(add("a", "4", seed="a-98.tar.gz"))
    assert held(offline, *"1234", "98", "99") == ["4", "98", "99"]
    offline.write(Stop("revoke", f"{PROJECT}@100", "public", even_unknown=True), advise())
    assert offline.verdict(f"{PROJECT}@100").state is State.REVOKED
    assert not offline.verdict(digest_of(seen)).stopped


def test_a_reserved_name_is_claimed(offline):
    offline.write(replace(advise(ranges=[EVERYTHING]), reserved=True), add("a", "1"))
    assert held(offline, *"12") == ["2"]


def test_a_release_never_ends_an_advisorys_hold(offline):
    offline.write(file := take("1"), advise("1"), release(f"{PROJECT}@1"), release(digest_of(file)))
    assert held(offline, "1") == ["1"]


def test_a_withdrawn_advisory_ends_only_its_own_hold(offline):
    offline.write(*map(take, "123"), advise("1", "2", "3"), advise("1", id="MAL-2"))
    offline.write(hold(f"{PROJECT}@2"), advise())
    assert held(offline, *"123") == [*"12"]


def test_a_person_overrules_an_advisory_for_one_version_and_no_later_one(offline):
    offline.write(*map(take, "12"), advise(ranges=[EVERYTHING]), overrule(f"{PROJECT}@1"))
    offline.write(advise(ranges=[Range("0.1")]), take("1", filename="late.whl"))
    assert held(offline, *"123") == [*"23"]
    offline.write(advise("1", id="MAL-2"))
    assert held(offline, "1") == ["1"]


def test_an_overruled_advisory_holds_what_it_comes_to_name_and_no_more(offline):
    offline.write(*map(take, "123"), advise("1", "2"), hold(f"{PROJECT}@2"))
    offline.write(overrule(PROJECT), advise("1"))
    assert held(offline, *"123") == ["2"]
    offline.write(advise("1", "3"))
    assert held(offline, *"123") == [*"23"]


def test_overruling_every_version_leaves_out_one_that_is_named_later(offline):
    offline.write(*map(take, "123"), advise("1", ranges=[EVERYTHING]), overrule(PROJECT))
    offline.write(advise("1", "2", ranges=[EVERYTHING]))
    assert held(offline, *"123") == ["2"]


def test_an_overruling_leaves_what_the_advisory_came_to_name_after_the_review(offline):
    offline.write(*map(take, "12"), advise("1"))
    reviewed = offline.version
    offline.write(advise("1", "2"))
    offline.write(replace(overrule(PROJECT), seen=reviewed))
    assert "2" in held(offline, "2")


def test_a_revocation_on_an_advisorys_word_spares_what_is_published_here(offline):
    offline.write(ours := add("b", seed="x"), copy := take("1", seed="x"), advise("1"))
    assert "published here" in offline.objection(replace(revoke(digest_of(ours)), advised=True))
    offline.write(replace(revoke(f"{PROJECT}@1"), advised=True))
    assert (offline.state(ours), offline.state(copy)) == (State.ALLOWED, State.REVOKED)
    assert not offline.catalog.view().tombstone(ours.entry.digest)


def test_no_step_takes_longer_for_the_advisories_that_a_project_has(offline):
    offline.write(*(take(str(number)) for number in range(1, 501)))
    ranges = [Range(f"{number}.1", f"{number}.2") for number in range(1000)]
    plan = DeltaPlan(offline.catalog.view(), ROOT, NOW)
    assert plan.take(step_of(advise(ranges=[*ranges, Range("0")]), ADMIN, ()))
    assert plan.tally.changed * len(ranges) < 50_000
    offline.write(advise(ranges=[*ranges, Range("0")]))
    assert set(offline.states(PROJECT).values()) == {State.HELD}
    plan = DeltaPlan(offline.catalog.view(), ROOT, NOW)
    plan.take(step_of(take("501"), ADMIN, ()))
    assert plan.files > len(ranges) / 20


def test_a_sweep_of_a_few_files_does_not_cut_an_earlier_one_short(offline, monkeypatch):
    monkeypatch.setattr(marking, "ENTRY_FILES", 2)
    offline.write(*map(take, versions := "123456789"))
    last = [entry.version for entry in offline.leaves(PROJECT, Entry)][-3:]
    plan = DeltaPlan(offline.catalog.view(), ROOT, NOW)
    plan.take(step_of(hold(PROJECT), ADMIN, ()))
    offline.put(plan.changes)
    offline.write(advise(*last))
    assert held(offline, *versions) == [*versions]


def test_a_version_that_is_exempt_from_a_projects_hold_is_not_from_the_next(offline):
    offline.write(add("a", "1"), add("a", "2"), hold(PROJECT), release(f"{PROJECT}@1"))
    assert held(offline, *"12") == ["2"]
    offline.write(hold(PROJECT))
    assert held(offline, *"12") == [*"12"]


def test_an_advisory_stops_the_bytes_under_every_name_until_it_ends(offline):
    named, twin, late = take("1", seed="x"), take("1", "b", seed="x"), take("1", "c", seed="x")
    offline.write(named, twin, advise("1"))
    offline.write(late)
    assert offline.verdict(digest_of(twin)).state is State.HELD
    assert {offline.state(it) for it in (named, twin, late)} == {State.HELD}
    assert offline.catalog.view().blob(twin.entry.digest)[0] is State.HELD
    offline.write(advise())
    assert {offline.state(it) for it in (named, twin, late)} == {State.ALLOWED}
    assert not offline.verdict(digest_of(twin)).stopped


def test_overruling_an_advisory_by_digest_frees_the_bytes_too(offline):
    offline.write(file := take("1"), advise("1"))
    offline.write(overrule(digest_of(file)))
    assert not held(offline, "1") and not offline.verdict(digest_of(file)).stopped


def test_held_bytes_are_freed_only_by_their_digest(offline):
    offline.write(file := add("a"), hold(digest_of(file)))
    offline.write(release(PROJECT), release(f"{PROJECT}@1.0"))
    assert offline.state(file) is State.HELD
    offline.write(release(digest_of(file)))
    assert offline.state(file) is State.ALLOWED


def test_a_shared_file_is_stopped_with_its_version_and_elsewhere_by_digest(offline, monkeypatch):
    monkeypatch.setattr(type(ecosystem("pypi")), "role", lambda self, entry: FileRole.SHARED)
    revoked, advised, other = (take(version, seed="x") for version in "123")
    offline.write(revoked, advised, other, advise("2"))
    assert offline.write(revoke(f"{PROJECT}@1")).hit_names == {Target.of(revoked.entry)}
    states = [offline.state(it) for it in (revoked, advised, other)]
    assert states == [State.REVOKED, State.HELD, State.ALLOWED]
    assert offline.catalog.view().blob(other.entry.digest)[0] is State.ALLOWED
    offline.write(revoke(digest_of(other)))
    assert offline.state(other) is State.REVOKED


def test_a_manifest_stays_while_any_file_that_has_it_can_be_released(offline):
    shared = upload("manifest").entry.blob
    one, other = (replace(add(name).entry, manifest=shared) for name in "ab")
    offline.write(*(replace(add("x"), entry=it) for it in (one, other)))
    offline.write(revoke(f"{PROJECT}@1.0"), hold("pkg:pypi/b"))
    assert offline.catalog.view().blob(shared.digest)[0] is State.HELD


def test_the_next_leader_finishes_a_sweep_that_was_cut_short(offline, monkeypatch):
    monkeypatch.setattr(marking, "ENTRY_FILES", 3)
    versions = [str(number) for number in range(1, 11)]
    offline.write(*(add("a", version) for version in versions))
    plan = DeltaPlan(offline.catalog.view(), ROOT, NOW)
    assert plan.take(step_of(hold(PROJECT), ADMIN, ()))
    offline.put(plan.changes)
    assert len(held(offline, *versions)) == 3
    while steps := (plan := DeltaPlan(offline.catalog.view(), ROOT, NOW)).left_over():
        plan.take(*steps)
        offline.put(plan.changes)
    assert held(offline, *versions) == versions


_NAME, _VERSION = st.sampled_from("ab"), st.sampled_from("123")
_FILES = st.builds(
    lambda name, version, file, seed: take(version, name, filename=file, seed=seed),
    *(_NAME, _VERSION, st.sampled_from("xy"), st.sampled_from("pqrs")),
)
_RELEASES = st.builds("pkg:pypi/{}@{}".format, _NAME, _VERSION)
_TARGETS = st.one_of(
    st.builds("pkg:pypi/{}".format, _NAME),
    _RELEASES,
    _RELEASES.map("{}?file_name=x".format),
    _FILES.map(digest_of),
)
_OPS = st.one_of(
    _FILES,
    _FILES,
    st.builds(hold, _TARGETS),
    st.builds(Stop, st.just("release"), _TARGETS, overrule=st.booleans()),
    st.builds(revoke, _TARGETS),
    st.builds(Removal, _RELEASES, st.sampled_from(["", "removed"])),
    st.builds(
        lambda name, id, versions, ranges: advise(*versions, ranges=ranges, id=id, name=name),
        *(_NAME, st.sampled_from("MN"), st.lists(_VERSION, max_size=2, unique=True)),
        st.sampled_from([[], [], [EVERYTHING], [Range("2")]]),
    ),
)


@settings(derandomize=True, max_examples=150, deadline=None, database=None)
@given(st.lists(_OPS, min_size=10, max_size=30), st.sampled_from([1, 2000]))
def test_each_files_state_is_always_what_its_stops_say(ops, files_in_a_version):
    with tempfile.TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
        patch.setattr(marking, "ENTRY_FILES", files_in_a_version)
        offline, before = Offline(Path(folder)), {}
        for op in ops:
            try:
                offline.write(op)
            except Objection:
                continue
            leaves = [leaf for _, leaf in offline.catalog.view().leaves()]
            files = [leaf for leaf in leaves if type(leaf) is Entry]
            for file in files:
                ruling = Target.of(file).with_digest(file.digest).ruling(leaves)
                assert file.state is (ruling.state if ruling.stopped else State.ALLOWED)
                twins = [it for it in files if it.digest == file.digest]
                by_name = {it.id for twin in twins for it in Target.of(twin).holds(leaves)}
                by_bytes = {it.id for it in Target(digest=file.digest).holds(leaves)}
                assert by_name - {""} == by_bytes - {""} or file.state is State.REVOKED
            if type(op) is Stop and op.action == "hold":
                named = filter(parse_target(op.target).names, files)
                assert all(file.state is not State.ALLOWED for file in named)
            if type(op) is not Stop:  # intake ends no person's hold, and revokes nothing new
                for file in files:
                    old = before.get(Target.of(file), file)
                    assert ("suspect" in old.reason) <= (file.state is not State.ALLOWED)
            before = {Target.of(file): file for file in files}
        offline.catalog.close()


def test_a_revocation_on_an_advisorys_word_spares_a_named_upstreams_file(offline):
    theirs, copy = replace(take("1", "b", seed="x"), source="team"), take("1", seed="x")
    offline.write(theirs, copy, advise("1"), replace(revoke(f"{PROJECT}@1"), advised=True))
    assert offline.state(copy) is State.REVOKED
    assert not offline.catalog.view().tombstone(theirs.entry.digest)


def test_an_advisory_reaches_bytes_that_were_learnt_after_their_revocation(offline):
    copy, original = take("1", seed="x"), take("1", "b", seed="x")
    offline.write(copy, take("2", "b"))
    for op in (revoke("pkg:pypi/b@1"), original, release(digest_of(copy))):
        offline.write(op)
    assert not held(offline, "1")
    offline.write(advise("1", name="b"))
    assert held(offline, "1")
    offline.write(advise(name="b"))
    assert not held(offline, "1")


@pytest.mark.parametrize(
    "later",
    [
        [replace(advise("1", name="b"), reason="MAL-1: in other words")],
        [advise("1", name="b", id="MAL-2"), advise(name="b")],
    ],
    ids=["reworded", "replaced"],
)
def test_a_copy_stays_held_when_the_advisory_of_a_spared_file_changes(offline, later):
    ours, original = add("ours", "1", seed="x"), take("1", "b", seed="x")
    offline.write(ours, original, take("1", seed="x"), advise("1", name="b"))
    for op in (replace(revoke("pkg:pypi/b@1"), advised=True), *later):
        offline.write(op)
        assert held(offline, "1") and offline.state(ours) is State.ALLOWED
