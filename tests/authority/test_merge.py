"""Joining two catalogs: no stop is lost, and nothing that both have ended comes back."""

import random
import shutil

import pytest

from keelmirror.authority.auditing import AuditLog
from keelmirror.authority.editor import Editor
from keelmirror.authority.merge import Merged, merge
from keelmirror.authority.overlay import Tally
from keelmirror.authority.plan import DeltaPlan
from keelmirror.authority.steps import Objection, step_of
from keelmirror.catalog import store
from keelmirror.catalog.comparing import count_lacking, lacking_revocations
from keelmirror.verify.leaves import Project, State
from keelmirror.wire.writes import Advise, Take
from tests.support.authority import revoke, upload
from tests.support.plans import ADMIN, NOW, ROOT, Offline, add, hold, npm, overrule, release

VERSIONS = "1", "2", "3"


class History(Offline):
    """With the audit log, by which a merge tells what each side has done."""

    def write(self, *ops):
        for op in ops:
            plan = DeltaPlan(self.catalog.view(), ROOT, NOW)
            plan.begin(Tally())
            log, step = AuditLog(plan, "tester"), step_of(op, ADMIN, [op])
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


@pytest.mark.parametrize("busy", [False, True])
@pytest.mark.parametrize("form", ["project", "version", "file", "digest"])
def test_a_hold_that_was_released_stays_released(first, form, busy):
    file = upload("a", "1").entry
    target = {
        "project": "pkg:pypi/a",
        "version": "pkg:pypi/a@1",
        "file": f"pkg:pypi/a@1?file_name={file.filename}",
        "digest": f"sha256:{file.digest.hex()}",
    }[form]
    first.write(add("a", "1"), hold(target))
    second = first.copy("second")
    first.write(release(target))
    second.write(*[add("unrelated", "1")] * busy)
    for merged in both_ways(first, second):
        assert merged.of("a", "1") == [State.ALLOWED] and not merged.merged.held_again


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
