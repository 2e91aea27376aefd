"""Open bugs of undoing an install, and of `keel check`."""

import pytest

from tests.install.test_build_hooks import it, running, upstream
from tests.install.test_failures import with_script, with_sdist
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel

__all__ = ["it", "running", "upstream"]


@pytest.mark.known_bug("install-scripts-see-the-replaced-packages")
def test_a_script_that_copies_node_modules_gets_no_revoked_release_that_was_replaced(it):
    with_script(it, "true", "")
    it.keel("install")
    it.cluster.revoke(f"pkg:npm/{it.name}@1.0.0", "--wait")
    with_script(it, "cp -r node_modules copy", "", version="2.0.0")
    it.keel("install")
    copied = {str(file): file.read_text() for file in (it.project / "copy").rglob("index.js")}
    assert any("2.0.0" in text for text in copied.values())
    expect_fixed(not any("1.0.0" in text for text in copied.values()), copied)


@pytest.mark.known_bug("install-undo-fails-beside-a-rebuilt-project")
def test_a_build_that_fails_leaves_the_environment_of_a_project_that_is_a_package(it):
    it.add_sdist(source := f"{it.name}source")
    it.publish(with_sdist(it, source, "2.0", fails=True))
    it.lock_project(f"{source}==1.0")
    it.keel("install")
    it.lock_project(f"{source}==2.0")
    said = it.keel("install", code=1).stderr
    assert "no header" in said
    expect_fixed((it.site / f"{source}.py").exists(), said)


@pytest.mark.known_bug("install-scripts-exit-code-removes-the-tree")
def test_node_modules_stays_if_a_script_exits_with_a_code_that_keel_uses_too(it):
    with_script(it, "exit 6", "")
    said = it.keel("install", code=6)
    expect_fixed((it.project / "node_modules" / it.name).exists(), said.output)


@pytest.mark.known_bug("install-undo-clears-build-of-revoked-backend")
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
    expect_fixed(said.returncode or not (it.site / "app.had").exists(), said.output)


@pytest.mark.known_bug("install-undo-forgets-what-it-puts-back")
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
    expect_fixed(not said.returncode, said.output)


@pytest.mark.known_bug("install-failed-python-build-leaves-node-modules-unbuilt")
def test_a_python_build_that_fails_leaves_node_modules_built(it):
    for major in "12":
        it.publish(with_sdist(it, it.name, f"{major}.0", fails=major == "2"))
        with_script(it, f"touch node_modules/{it.name}/built", "", version=f"{major}.0.0")
        it.lock(f"{it.name}=={major}.0")
        said = it.keel("install", code=int(major == "2"))
    expect_fixed((it.project / "node_modules" / it.name / "built").exists(), said.output)


@pytest.mark.known_bug("install-fails-when-backend-runs-npm-ci")
def test_a_backend_may_run_npm_ci_in_a_project_with_both_lockfiles(it):
    with_script(it, "true", "")
    it.lock_project()
    it.write("hook.py", "import subprocess; subprocess.run(['npm', 'ci'], check=True)")
    said = it.keel("install", code=None)
    expect_fixed(not said.returncode, said.output)
