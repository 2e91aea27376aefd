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


@pytest.mark.known_bug("check-passes-pin-in-a-variable-named-python")
def test_check_finds_a_revoked_pin_whatever_its_variable_is_called(it):
    it.publish(wheel(it.dist, it.name), wheel(it.dist, good := f"{it.name}good"))
    it.cluster.revoke(f"pkg:pypi/{it.name}@1.0", "--wait")

    def check(name, code):
        call = f'setup(install_requires=["{good}==1.0"], extras_require={{"shell": [{name}]}})'
        it.write("setup.py", f'from setuptools import setup\n{name} = "{it.name}==1.0"\n{call}\n')
        return it.keel("check", ".", code=code)

    check("SHELL", 3)
    said = check("IPYTHON", None)
    expect_fixed(said.returncode == 3, said.output)
