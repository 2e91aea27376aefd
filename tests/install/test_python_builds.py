"""Wheels beside what only the installer can build or find."""

import sys

import pytest

from tests.support.cluster import running_cluster
from tests.support.packages import wheel
from tests.support.python_projects import PythonProject

NO_SCRIPTS = "--ignore-scripts"


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("keel")) as cluster:
        yield cluster


@pytest.fixture
def it(running, tmp_path):
    project = PythonProject(running, tmp_path)
    with project.stack:
        yield project


@pytest.mark.parametrize(("pin", "has_pip"), [("", False), ("", True), ("==1.0", False)])
def test_without_scripts_pip_builds_no_dependency_of_a_wheel(it, pin, has_pip):
    if has_pip:
        it.plain(sys.executable, "-m", "venv", it.venv)
    backend = '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n'
    it.write("helper/pyproject.toml", backend)
    it.write("helper/backend.py", f"open({str(it.folder / 'ran')!r}, 'w')")
    needed = f"helper @ {(it.project / 'helper').as_uri()}"
    it.publish(wheel(it.dist, it.name, dependencies=[needed]))
    it.require(f"--index-url {it.agent}/pypi/simple", it.name + pin)  # as no wheel of PyPI may
    said = it.keel("install", NO_SCRIPTS, code=1).stderr
    assert not (it.folder / "ran").exists() and "has to be built" in said
