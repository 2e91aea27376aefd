"""Joining two catalogs: no stop is lost, and nothing that both have ended comes back."""

import random
import shutil

import pytest

from keelmirror.authority.recovery import merge_record
from keelmirror.authority.recovery.editor import Editor
from keelmirror.authority.recovery.merge import Merge, Merged, merge
from keelmirror.authority.replication.log_tail import Unconfirmed
from keelmirror.authority.rules.auditing import AuditLog
from keelmirror.authority.rules.overlay import Tally
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Objection, step_of
from keelmirror.catalog import store
from keelmirror.catalog.comparing import count_lacking, lacking_revocations
from keelmirror.config import CLUSTER_SETTINGS, SECOND_PERSON_SETTING
from keelmirror.verify.leaves import Project, State
from keelmirror.wire.writes import Advise, Set, Stop, Take
from tests.support.authority import revoke, upload
from tests.support.plans import ADMIN, NOW, ROOT, Offline, add, hold, npm, overrule, release

VERSIONS = "1", "2", "3"


class History(Offline):
    """With the audit log, by which a merge tells what each side has done."""

    def write(self, *ops, now=NOW, grant=ADMIN):
        for op in ops:
            plan = DeltaPlan(self.catalog.view(), ROOT, now)
            plan.begin(Tally())
            log, step = AuditLog(plan, "tester"), step_of(op, grant, [op])
            assert not plan.take(step)
            log.note(step)
            log.save()
            if plan.changes:
                self.put(plan.changes)

    def copy(self, name):
        folder = self.catalog.folder.with_name(name)
        shutil.copytree(self.catalog.folder, folder, symlinks=True)
        twin = object.__new__(History)
        twin.catalog = store.Catalog(folder)
        return twin

    def joined(self, other, name):
        ours, theirs = self.copy(name), other.copy(f"{name}-source")
        ours.merged = Merged()
        merge(Editor(ours.catalog, ROOT), Editor(theirs.catalog, ROOT), ours.merged)
        for each in (self, other):
            assert not count_lacking(each.catalog.view(), ours.catalog.view())
            assert not list(lacking_revocations(each.catalog.view(), ours.catalog.view()))
        return ours

    def of(self, project, versions=VERSIONS):
        return [self.verdict(f"pkg:pypi/{project}@{it}").state for it in versions]


@pytest.fixture
def first(tmp_path):
    return History(tmp_path / "first")


def both_ways(one, other):
    return one.joined(other, "one-way"), other.joined(one, "other-way")


def take(name, version, source="", **options):
    return Take(upload(name, version, **options).entry, source=source)


def advise(name, *versions, id="MAL-1"):
    return Advise("pypi", name, id, f"{id}: malware", versions)


def target_of(form):
    file = upload("a", "1").entry
    return {
        "project": "pkg:pypi/a",
        "version": "pkg:pypi/a@1",
        "file": f"pkg:pypi/a@1?file_name={file.filename}",
        "digest": f"sha256:{file.digest.hex()}",
    }[form]


@pytest.mark.parametrize("busy", [False, True])
@pytest.mark.parametrize("form", ["project", "version", "file", "digest"])
def test_a_hold_that_was_released_stays_released(first, form, busy):
    target = target_of(form)
    first.write(add("a", "1"), hold(target))
    second = first.copy("second")
    first.write(release(target))
    second.write(*[add("unrelated", "1")] * busy)
    for merged in both_ways(first, second):
        assert merged.of("a", "1") == [State.ALLOWED] and not merged.merged.held_again


@pytest.mark.parametrize("form", ["project", "version", "file", "digest"])
@pytest.mark.parametrize("last", ["hold", "release", "both at once"])
def test_the_latest_change_of_a_hold_wins(first, form, last):
    target = target_of(form)
    first.write(add("a", "1"), hold(target))
    second = first.copy("second")
    second.write(release(target), now=NOW + 1)
    second.write(hold(target), now=NOW + 5)
    first.write(release(target), now=NOW + {"hold": 2, "release": 9, "both at once": 5}[last])
    for merged in both_ways(first, second):
        assert merged.of("a", "1") == [State.ALLOWED if last == "release" else State.HELD]
        assert not (last == "release" and merged.merged.held_again)


@pytest.mark.parametrize("form", ["project", "version", "file", "digest"])
@pytest.mark.parametrize("released_at", [2, 5, 9])
def test_holding_again_counts_as_a_change_of_its_own_time(first, form, released_at):
    """It changes no file, so the audit log names none."""
    target = target_of(form)
    first.write(add("a", "1"), hold(target))
    second = first.copy("second")
    second.write(hold(target), now=NOW + 5)
    first.write(release(target), now=NOW + released_at)
    for merged in both_ways(first, second):
        assert merged.of("a", "1") == [State.ALLOWED if released_at > 5 else State.HELD]


def test_holding_a_project_again_ends_the_other_historys_earlier_exemption(first):
    first.write(add("a", "1"), hold(project := "pkg:pypi/a"))
    second = first.copy("second")
    second.write(release(project), hold(project), now=NOW + 1)
    first.write(release("pkg:pypi/a@1"), now=NOW + 2)
    second.write(hold(project), now=NOW + 5)
    for merged in both_ways(first, second):
        assert merged.of("a", "1") == [State.HELD]


def test_the_alerts_for_unconfirmed_stops_of_both_are_kept(first):
    first.write(add("a", "1"), add("b", "1"))
    second = first.copy("second")
    for history, name in ((first, "pkg:pypi/a@1"), (second, "pkg:pypi/b@1")):
        editor, found = Editor(history.catalog, ROOT), Merged()
        tail = [Unconfirmed([], [(name, "malware")], [])]
        editor.take(merge_record.holds_for(editor.plan.view, tail, found), "tester", NOW)
        editor.take(merge_record.losses(found, "tester", NOW))
    for merged in both_ways(first, second):
        warning = merge_record.warning(merged.catalog.view())
        assert "pkg:pypi/a@1" in warning and "pkg:pypi/b@1" in warning


def test_a_release_is_kept_although_the_other_history_has_changed_the_project(first):
    first.write(add("a", "1"), hold("pkg:pypi/a@1"))
    second = first.copy("second")
    first.write(release("pkg:pypi/a@1"))
    second.write(add("a", "2"), hold("pkg:pypi/a@2"), now=NOW + 5)
    for merged in both_ways(first, second):
        assert merged.of("a", "12") == [State.ALLOWED, State.HELD]


def test_the_latest_change_of_a_setting_wins(first):
    def limit(number):
        return Set(CLUSTER_SETTINGS, SECOND_PERSON_SETTING, b"%d" % number)

    first.write(limit(1))
    second = first.copy("second")
    first.write(limit(2), now=NOW + 1)
    for later, value in ((False, b"2"), (True, b"3")):
        second.write(*[limit(3)] * later, now=NOW + 2)
        for one, other in ((first, second), (second, first)):
            merged = one.joined(other, f"{later}-{one is first}").catalog.view()
            assert merged.setting(CLUSTER_SETTINGS, SECOND_PERSON_SETTING) == value


def test_a_hold_that_is_placed_while_a_merge_is_under_way_stays(first):
    first.write(add("a", "1"), hold("pkg:pypi/a@1"))
    second = first.copy("second")
    second.write(release("pkg:pypi/a@1"))
    merging = Merge(first.catalog.private_view, Editor(second.catalog, ROOT), Merged())
    for number, steps in enumerate(map(list, merging.stages())):
        if number == 1:
            first.write(Stop("hold", "pkg:pypi/a@1", "a new reason"), now=NOW + 1)
        Editor(first.catalog, ROOT).take(steps)
    assert first.of("a", "1") == [State.HELD]


def test_a_release_that_has_not_seen_a_merged_hold_does_not_end_it(first):
    first.write(add("a", "1"))
    second, seen = first.copy("second"), first.catalog.view().version
    second.write(hold("pkg:pypi/a@1"))
    merged = first.joined(second, "merged")
    merged.write(Stop("release", "pkg:pypi/a@1", seen=seen))
    assert merged.of("a", "1") == [State.HELD]


def test_an_overruling_that_both_have_stays(first):
    first.write(*(take("a", it) for it in VERSIONS), advise("a", "1"))
    first.write(overrule("pkg:pypi/a"), advise("a", "1", "2"))
    second = first.copy("second")
    first.write(advise("a", "3", id="MAL-2"))
    second.write(take("a", "4"))
    for merged in both_ways(first, second):
        merged.write(advise("a", "1", "2"))  # as intake does after every start
        assert merged.of("a") == [State.ALLOWED, State.HELD, State.HELD]


@pytest.mark.parametrize("company", ["published", "another upstream"])
def test_a_name_gets_files_from_one_source_only(first, company):
    second = first.copy("second")
    own = add if company == "published" else lambda *names: take(*names, source="company")
    first.write(own("corp", "1"))
    second.write(take("corp", "1", seed="a stranger's"), take("corp", "9"))
    ways = both_ways(first, second)
    for merged in ways if company == "published" else ways[:1]:
        assert merged.of("corp", "19") == [State.ALLOWED, State.UNLISTED]
        assert merged.verdict("pkg:pypi/corp@1").files[0].digest == upload("corp", "1").entry.digest
        assert merged.leaves("pkg:pypi/corp", Project) == first.leaves("pkg:pypi/corp", Project)
        assert len(merged.merged.dropped) == 2


def test_a_version_keeps_the_tag_that_it_was_published_with(first):
    first.write(npm("1.0.0"))
    second = first.copy("second")
    first.write(npm("2.0.0", tag="next"))
    second.write(add("unrelated", "1"))
    for merged in both_ways(first, second):
        assert merged.tags("pad") == {"latest": "1.0.0", "next": "2.0.0"}


def churn(history, chance, projects, steps):
    """Returns the versions that it has stopped anew, and that stay stopped."""
    stopped = set()
    for _ in range(steps):
        name, version = chance.choice(projects), chance.choice(VERSIONS)
        target = f"pkg:pypi/{name}" + chance.choice(["", f"@{version}"])
        named = chance.sample(VERSIONS, chance.randrange(3))
        ops = hold(target), release(target), overrule(target), advise(name, *named)
        op = chance.choices([*ops, revoke(f"pkg:pypi/{name}@{version}")], [5, 5, 3, 4, 1])[0]
        before = history.of(name)
        try:
            history.write(op)
        except Objection:
            continue
        for version, old, new in zip(VERSIONS, before, history.of(name), strict=True):
            if new is State.ALLOWED:
                stopped.discard((name, version))
            elif old is not new:
                stopped.add((name, version))
    return stopped


@pytest.mark.parametrize("seed", range(40))
def test_each_side_keeps_its_own_projects_and_all_of_its_new_stops(first, seed):
    chance, projects = random.Random(seed), ["left", "right", "both"]
    first.write(*(take(name, version) for name in projects for version in VERSIONS))
    churn(first, chance, projects, 15)
    second = first.copy("second")
    stopped = churn(first, chance, ["left", "both"], 12)
    stopped |= churn(second, chance, ["right", "both"], 12)
    for merged in both_ways(first, second):
        assert (merged.of("left"), merged.of("right")) == (first.of("left"), second.of("right"))
        assert all(merged.of(name, version) != [State.ALLOWED] for name, version in stopped)
        for states in zip(first.of("both"), second.of("both"), merged.of("both"), strict=True):
            assert (State.REVOKED in states[:2]) == (states[2] is State.REVOKED)


@pytest.mark.parametrize("seed", range(20))
def test_a_merge_that_is_broken_off_or_repeated_ends_as_a_whole_one(first, seed):
    chance, projects = random.Random(seed), ["left", "right", "both"]
    first.write(*(take(name, version) for name in projects for version in VERSIONS))
    churn(first, chance, projects, 15)
    second = first.copy("second")
    churn(first, chance, ["left", "both"], 12)
    churn(second, chance, ["right", "both"], 12)
    whole, broken = first.joined(second, "whole"), first.copy("broken")
    theirs = Editor(second.copy("theirs").catalog, ROOT)
    left = chance.randrange(30)
    for steps in map(list, Merge(broken.catalog.private_view, theirs, Merged()).stages()[:3]):
        Editor(broken.catalog, ROOT).take(steps[: max(left, 0)])
        if (left := left - len(steps)) < 0:
            break
    for again in (broken.joined(second, "again"), whole.joined(second, "repeated")):
        assert [*map(again.of, projects)] == [*map(whole.of, projects)]
