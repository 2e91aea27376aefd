"""A stopped package that an earlier install has left, and that nothing needs, stops no install."""

import os
import sys
import tarfile

import pytest

from bench.trees import snapshot
from tests.install.test_other_lockfiles import locked
from tests.install.test_what_stays import it, site, unpack, with_environment
from tests.support.js_projects import write_files
from tests.support.packages import sdist, wheel
from tests.support.paths import Trial

__all__ = ["it", "site"]


def copied(trial):
    """The names of the files in all the copies that keel has kept."""
    names = set()
    for path in trial.home.glob("taken-out/*.tar"):
        with tarfile.open(path) as archive:
            names.update(map(os.path.basename, archive.getnames()))
    return names


def with_leftover(it, **options):
    it.publish(wheel(it.dist, it.name, "1.0.0", script=it.name, **options))
    it.require(f"{it.name}==1.0.0")
    it.keel("install")
    it.revoke()


@pytest.mark.parametrize("line", ["a wheel", "an sdist", "no pin"])
@pytest.mark.parametrize("options", [[], ["--no-agent"]])
def test_one_that_no_requirement_names_is_taken_out(it, line, options):
    with_leftover(it)
    other = f"{it.name}other"
    it.publish((sdist if line == "an sdist" else wheel)(it.dist, other))
    unpack(wheel(it.dist, mine := f"{it.name}mine"), it.site)
    it.publish(it.dist / f"{mine}-1.0-py3-none-any.whl")
    it.require(other if line == "no pin" else f"{other}==1.0")
    said = it.keel("install", "--json", *options)
    assert f"took out {it.victim}, which is revoked" in said.stderr
    assert f"{it.name}==1.0.0" in said.json["removed"]
    assert it.installed() == [f"{mine}-1.0", f"{other}-1.0"]
    assert not (it.site / it.name).exists() and not (it.venv / "bin" / it.name).exists()
    assert {"__init__.py", "RECORD", it.name} <= copied(it)
    it.keel("check", ".")


@pytest.mark.parametrize("why", ["pinned", "a dependency", "another refusal"])
def test_a_refused_install_leaves_it_where_it_was(site, it, why):
    with_leftover(it)
    other = f"{it.name}other"
    it.publish(wheel(it.dist, other, dependencies=[it.name] * (why == "a dependency")))
    it.require(f"{it.name}==1.0.0" if why == "pinned" else f"{other}==1.0")
    if why == "another refusal":
        site.cluster.revoke(f"pkg:pypi/{other}@1.0")
    before = snapshot(it.venv)
    assert "took out" not in it.keel("install", code=3).stderr
    after = snapshot(it.venv)
    assert before.items() <= after.items() and not copied(it)
    assert after == before or why == "a dependency"  # which pip has added before it was refused


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_a_file_that_another_package_has_too_is_not_lost(it, is_overwritten):
    it.publish(wheel(it.dist, mine := f"{it.name}mine", files={"space/__init__.py": "# same\n"}))
    it.require(f"{mine}==1.0")
    it.keel("install")
    with_leftover(it, files={"space/__init__.py": "# bad\n" if is_overwritten else "# same\n"})
    it.publish(wheel(it.dist, f"{it.name}other"))
    it.require(f"{it.name}other==1.0")
    it.keel("install", code=3 if is_overwritten else 0)
    assert (it.site / "space/__init__.py").exists()
    assert (it.site / it.name).exists() == is_overwritten


def test_another_environment_on_the_import_path_is_never_changed(it):
    with_environment(it)
    it.plain(sys.executable, "-m", "venv", "--without-pip", other := it.dist / "other")
    it.publish(bad := wheel(it.dist, it.name, "1.0.0"))
    unpack(bad, folder := other / it.site.relative_to(it.venv))
    (it.site / "more.pth").write_text(f"{folder}\n")
    it.revoke()
    assert it.victim in it.keel("install", code=3).stderr
    assert (folder / it.name).exists()


def test_without_room_for_a_copy_it_stays_and_is_refused(it):
    with_leftover(it)
    (it.home / "taken-out").touch()
    it.require()
    said = it.keel("install", code=3).stderr
    assert "cannot keep a copy" in said and it.victim in said and (it.site / it.name).exists()


@pytest.fixture
def trial(site, tmp_path):
    with (trial := Trial(site.cluster, tmp_path, "npm")).stack:
        yield trial


LINKERS = [
    ("bun", {"bunfig.toml": '[install]\nlinker = "isolated"\n'}),
    ("bun", {"bunfig.toml": '[install]\nlinker = "hoisted"\n'}),
    ("yarn1", {}),
]


@pytest.mark.parametrize(("installer", "files"), LINKERS)
def test_one_that_bun_or_yarn_has_left_is_taken_out(site, trial, installer, files):
    write_files(trial.project, files)
    tool = f"{locked(trial, installer).name}-tool"
    trial.keel("install")
    site.cluster.keel("hold", "--reason", "a test", victim := f"pkg:npm/{tool}@1.0.0")
    trial.keel("install", "--omit=dev")
    assert not [*trial.project.glob(f"node_modules/**/{tool}*")]
    assert installer != "bun" or "package.json" in copied(trial)
    site.cluster.keel("release", victim)
    trial.keel("install")
    trial.plain("node", "-e", f"require('{tool}')")


@pytest.mark.parametrize(("installer", "files"), LINKERS)
def test_one_that_bun_or_yarn_needs_is_refused_and_stays(trial, installer, files):
    write_files(trial.project, files)
    js = locked(trial, installer)
    trial.keel("install", "--omit=dev")
    trial.revoke()
    before = snapshot(trial.project)
    assert trial.victim in trial.keel("install", "--omit=dev", code=3).stderr
    assert snapshot(trial.project) == before and js.name in str(before)


@pytest.mark.parametrize(
    ("installer", "files"),
    [
        ("yarn4", {".yarnrc.yml": "nodeLinker: pnpm\n"}),
        ("yarn4", {".yarnrc.yml": "nodeLinker: node-modules\n"}),
        *LINKERS[:2],
    ],
)
def test_one_that_the_lockfile_has_dropped_does_not_stay(site, trial, installer, files):
    write_files(trial.project, files)
    js = locked(trial, installer)
    trial.keel("install")
    (js.project / "node_modules").rename(kept := trial.dist / "node_modules")
    js.manifest({js.name: "1.0.0"})
    trial.run(*js.install)
    js.delete("node_modules")
    kept.rename(js.project / "node_modules")  # as after `git pull`
    site.cluster.revoke(f"pkg:npm/{js.name}-tool@1.0.0")
    trial.keel("install")
    assert js.versions() and not [*js.project.glob(f"node_modules/**/{js.name}-tool*")]
