"""Taking a commit back: what scripts see meanwhile, when it is done, and what counts afterwards."""

from contextlib import closing

import pytest

from bench.python_trees import environment_snapshot
from bench.trees import differences
from tests.install.test_build_hooks import it, running, upstream
from tests.install.test_failures import with_script, with_sdist
from tests.support.faults import SmallDisk
from tests.support.packages import wheel

__all__ = ["it", "running", "upstream"]


def test_a_script_that_copies_node_modules_gets_no_revoked_release_that_was_replaced(it):
    with_script(it, "true", "")
    it.keel("install")
    it.cluster.revoke(f"pkg:npm/{it.name}@1.0.0", "--wait")
    with_script(it, "cp -r node_modules copy", "", version="2.0.0")
    it.keel("install")
    copied = {str(file): file.read_text() for file in (it.project / "copy").rglob("index.js")}
    assert any("2.0.0" in text for text in copied.values())
    assert not any("1.0.0" in text for text in copied.values()), copied


@pytest.mark.parametrize("code", [1, 2, 6])
def test_node_modules_stays_if_its_own_script_fails(it, code):
    with_script(it, f"exit {code}", "")
    said = it.keel("install", code=code)
    assert (it.project / "node_modules" / it.name).exists(), said.output


def test_a_build_with_a_stopped_input_stays_refused_after_an_install_is_undone(it):
    it.publish(wheel(it.dist, it.name))
    it.add_sdist(source := f"{it.name}source")
    it.lock_project(requires=[it.name])
    it.keel("install")
    it.cluster.revoke(f"pkg:pypi/{it.name}@1.0", "--wait")
    it.keel("agent", "--stop")
    it.keel("install", "--ignore-scripts", code=3)
    it.lock_project(source, requires=[it.name])
    assert it.keel("install", code=None).returncode
    it.lock_project(requires=[it.name])
    said = it.keel("install", "--ignore-scripts", code=None)
    assert said.returncode or not (it.site / "app.had").exists(), said.output


def test_a_build_that_fails_leaves_the_environment_of_a_project_that_is_a_package(it):
    it.add_sdist(source := f"{it.name}source")
    it.publish(with_sdist(it, source, "2.0", fails=True))
    it.lock_project(f"{source}==1.0")
    it.keel("install")
    it.lock_project(f"{source}==2.0")
    said = it.keel("install", code=1).stderr
    assert "no header" in said
    assert (it.site / f"{source}.py").exists(), said


def test_an_environment_that_is_put_back_counts_as_before(it):
    names = it.name, f"{it.name}other"
    for name in names:
        it.add_sdist(name)
        it.publish(with_sdist(it, name, "2.0", fails=name == it.name))
    for version, code in (("1.0", 0), ("2.0", 1)):
        it.lock(*(f"{name}=={version}" for name in names))
        it.keel("install", code=code)
    it.lock(*(f"{name}==1.0" for name in names))
    said = it.keel("install", "--ignore-scripts", code=None)
    assert not said.returncode, said.output


def test_a_python_build_that_fails_leaves_node_modules_built(it):
    for major in "12":
        it.publish(with_sdist(it, it.name, f"{major}.0", fails=major == "2"))
        with_script(it, f"touch node_modules/{it.name}/built", "", version=f"{major}.0.0")
        it.lock(f"{it.name}=={major}.0")
        said = it.keel("install", code=int(major == "2"))
    assert (it.project / "node_modules" / it.name / "built").exists(), said.output


@pytest.mark.parametrize("more", [[], ["--no-agent"]])
def test_a_failed_script_leaves_its_tree_and_puts_the_environment_back(it, more):
    it.publish(*(with_sdist(it, it.name, version, fails=False) for version in ("1.0", "2.0")))
    for major, code in (("1", 0), ("2", 4)):
        with_script(it, f"exit {code}", "", version=f"{major}.0.0")
        it.lock(f"{it.name}=={major}.0")
        it.keel("install", *more, code=code)
    assert "2.0.0" in (it.project / "node_modules" / it.name / "index.js").read_text()
    assert f"{it.name}-1.0" in it.installed() and f"{it.name}-2.0" not in it.installed()


@pytest.mark.mounts
def test_an_environment_is_put_back_from_a_home_on_another_disk(it):
    it.add_sdist(source := f"{it.name}source")
    it.publish(with_sdist(it, source, "2.0", fails=True))
    with closing(SmallDisk(it.folder / "disk", 400)) as disk:
        env = {"KEEL_HOME": str(it.folder / "disk/keel")}
        keel = *disk.prefix, "env", "-C", it.project, *it.cluster.program
        it.lock_project(f"{source}==1.0")
        it.keel("agent", "--stop")
        try:
            it.plain(*keel, "install", env=env)
            before = environment_snapshot(it.venv)
            it.plain(*keel, "agent", "--stop", env=env)
            it.lock_project(f"{source}==2.0")
            it.keel("agent", "--stop")
            assert "no header" in it.plain(*keel, "install", env=env, code=1).stderr
        finally:
            it.plain(*keel, "agent", "--stop", env=env)
    assert not differences(before, environment_snapshot(it.venv))
