"""What pruning takes of a catalog, by each ecosystem's way of counting."""

import itertools

import pytest
from msgspec.structs import replace

from keelmirror.authority.rules import lost_files
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.serving.choosing import Chooser
from keelmirror.wire.deleting import Choose
from keelmirror.wire.writes import Delete, Notice, Publish, Stop
from tests.authority.test_merge import History
from tests.support.authority import upload
from tests.support.plans import NOW, ROOT

PROJECTS = {"maven": "com.acme/lib", "golang": "acme.example/lib"}
ENDS = {"maven": (".pom", ".jar"), "golang": (".mod", ".zip")}
DAY = 86400


class Project:
    def __init__(self, folder, kind):
        self.history, self.kind = History(folder / "catalog"), kind
        self.name, self.times = PROJECTS.get(kind, "lib"), itertools.count(NOW - 1000 * DAY, DAY)

    def files(self, version, ends=None):
        stem = version if self.kind == "golang" else f"lib-{version}"
        names = (stem + it for it in ends or ENDS.get(self.kind, [".tgz"]))
        return [upload(self.name, version, ecosystem=self.kind, filename=it).entry for it in names]

    def publish(self, versions, ends=None):
        for version in versions.split():
            self.history.write(*map(Publish, self.files(version, ends)), now=next(self.times))

    def take_in(self, dates, now):
        """As an import does, in the order of the files' names."""
        for at, (version, date) in enumerate(sorted(dates.items())):
            files = (replace(it, inspected=True) for it in self.files(version))
            self.history.write(*(Publish(it, dated=date) for it in files), now=now + 100 * at)

    def purl(self, version):
        return f"pkg:{self.kind}/{self.name}@{version}"

    def pruned(self, keep, **more):
        rows = Chooser(self.history.catalog.view(), Choose(keep=keep, **more)).rows()
        taken = (it.target for it in rows if it and it.fate == "taken")
        return {it.rpartition("@")[2].replace("%2B", "+") for it in taken}


def builds(base, numbers):
    return " ".join(f"{base}-20240102.0304{n:02}-{n}" for n in numbers)


def commits(numbers):
    return " ".join(f"v1.1.1-0.2024010203040{n}-abcdef12345{n}" for n in numbers)


@pytest.mark.parametrize(
    ("kind", "published", "keep", "taken"),
    [
        ("pypi", "1.3 1.4 1.5.dev1 1.5a1 1.5rc1", 2, "1.3 1.5.dev1"),
        ("pypi", "1.0 2.0 1.1 1.2", 2, "1.0"),
        ("pypi", "1.0 1.1", 0, "1.0 1.1"),
        ("pypi", "1+cpu 1+cu118 2+cpu 2+cu118 2+cu121", 1, "1+cpu 1+cu118"),
        ("pypi", "1 2 3+build.1 3+build.2 3+build.3", 2, "1 3+build.1"),
        ("npm", "1.0.0 1.1.0 2.0.0-a.1 2.0.0-a.2", 1, "1.0.0 2.0.0-a.1"),
        ("cargo", "1.0.0 1.1.0 2.0.0-a.1 2.0.0-a.2", 1, "1.0.0 2.0.0-a.1"),
        ("golang", "v1.0.0 v1.1.0 v1.2.0-rc.1 v1.2.0-rc.2", 1, "v1.0.0 v1.2.0-rc.1"),
        ("golang", f"v0.9.0 v1.0.0 v1.1.0 {commits([1, 2, 3])}", 2, f"v0.9.0 {commits([1])}"),
        ("golang", "v1.0.0 v1.1.0 v2.0.0+incompatible", 1, "v1.0.0"),
        ("maven", "1.0 1.1 2.0-M1 2.0-RC1", 1, "1.0 2.0-M1"),
        ("maven", f"1 2 3 {builds(4, [1, 2, 3])}", 2, f"1 {builds(4, [1])}"),
        ("maven", f"{builds(1, [1])} {builds(2, [1, 2, 3])}", 2, builds(2, [1])),
        ("maven", f"{builds(1, [1, 2])} 1 2", 2, builds(1, [1, 2])),
        ("generic", "9 3 2 1", 2, "9 3"),
    ],
)
def test_versions_count_as_their_users_count_them(tmp_path, kind, published, keep, taken):
    (project := Project(tmp_path, kind)).publish(published)
    assert project.pruned(keep) == {*taken.split()}


def test_the_last_build_of_each_classifier_stays(tmp_path):
    project = Project(tmp_path, "maven")
    project.publish(builds(1, [1, 2]), (".pom", "-osx.jar"))
    project.publish(builds(1, [3, 4]), (".pom", "-linux.jar"))
    assert project.pruned(1) == {*builds(1, [1, 3]).split()}


def lose(project, file):
    plan = DeltaPlan(project.history.catalog.view(), ROOT, NOW)
    for step in lost_files.marking([file.digest]):
        plan.take(step)
    project.history.put(plan.changes)


SPOILERS = {
    "revoked": lambda it, file: it.history.write(
        Stop("revoke", f"sha256:{file.digest.hex()}", "x")
    ),
    "held": lambda it, file: it.history.write(Stop("hold", f"sha256:{file.digest.hex()}", "x")),
    "deleted": lambda it, file: it.history.write(
        Delete(f"{it.purl(file.version)}?file_name={file.filename}", 1, 0)
    ),
    "lost": lose,
}


@pytest.mark.parametrize("how", SPOILERS)
@pytest.mark.parametrize("kind", ["maven", "golang"])
def test_a_version_without_its_code_takes_no_place(tmp_path, kind, how):
    (project := Project(tmp_path, kind)).publish("v1.0.0 v1.1.0 v1.2.0 v1.3.0")
    SPOILERS[how](project, project.files("v1.3.0")[-1])
    assert project.pruned(2) == {"v1.0.0"}


def test_nor_does_a_deploy_that_was_cut_off(tmp_path):
    (project := Project(tmp_path, "maven")).publish("1 2 3")
    project.publish("4", [".jar"])
    project.publish("5", [".pom", "-sources.jar"])
    assert project.pruned(2) == {"1"}


@pytest.mark.parametrize(("kind", "keep"), [("pypi", 2), ("cargo", 2), ("npm", 1)])
def test_a_yanked_version_takes_no_place_and_the_one_before_a_deprecated_stays(
    tmp_path, kind, keep
):
    (project := Project(tmp_path, kind)).publish("1.0.0 2.0.0 3.0.0" + " 4.0.0" * (keep - 1))
    project.history.write(Notice(kind, "lib", f"{keep + 2}.0.0", "broken"))
    assert project.pruned(keep) == {"1.0.0"}


@pytest.mark.parametrize("dates", ["none", "of copying", "true"])
def test_the_order_of_an_import_says_nothing(tmp_path, dates):
    project, versions = Project(tmp_path, "pypi"), [f"1.{n}" for n in range(12)]
    start = NOW - 100 * DAY
    given = {
        "none": dict.fromkeys(versions, 0),
        "of copying": {it: start + 5 * at for at, it in enumerate(sorted(versions))},
        "true": {it: start + DAY * at for at, it in enumerate(versions)},
    }
    project.take_in(given[dates], NOW - DAY)
    assert project.pruned(3) == {*versions[:-3]}
    project.history.write(*map(Publish, project.files("1.0.1")))
    assert project.pruned(3) == {*versions[:-2]}


def test_an_imports_own_dates_count(tmp_path):
    project, order = Project(tmp_path, "pypi"), ["1.0", "2.0", "2.1", "3.0", "1.1"]
    project.take_in({it: NOW - DAY * (50 - at) for at, it in enumerate(order)}, NOW)
    assert project.pruned(2) == {"1.0", "2.0", "2.1"}


def test_nothing_is_pruned_of_a_project_that_got_a_stop_since_the_choice(tmp_path):
    (project := Project(tmp_path, "pypi")).publish("1 2")
    op = Delete(project.purl("1"), 1, project.history.version, prunes=True)
    project.history.write(Stop("revoke", project.purl("2"), "bad"), op)
    assert project.pruned(0) == {"1"}


def test_a_publish_between_imported_versions_puts_neither_side_behind_it(tmp_path):
    """It may have come during one import, or between two."""
    project = Project(tmp_path, "pypi")
    project.take_in({"1.0": 0, "1.1": 0}, NOW - 900)
    for number in range(3):
        project.history.write(*map(Publish, project.files(f"1.2.dev{number}")), now=NOW - 700)
    project.take_in(dict.fromkeys(("2.0", "2.1", "2.2"), 0), NOW - 600)
    assert project.pruned(3) == {"1.0", "1.1"}
