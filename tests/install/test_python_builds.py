"""Wheels beside what only the installer can build or find."""

import shutil
import sys
from hashlib import sha256

import pytest

from tests.support.cluster import running_cluster
from tests.support.packages import sdist, wheel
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


@pytest.mark.parametrize("how", ["pip", "uv", "the project"])
def test_a_wheel_does_not_overwrite_what_was_built(it, how):
    it.publish(wheel(it.dist, it.name, files={"shared.py": "binary", "own.py": "own"}))
    pins = [f"{it.name}==1.0", f"{it.name}-source==1.0"]
    if how == "the project":
        it.lock_editable(pins[0])
        wheel(it.dist, "app", "0", files={"shared.py": "built"})
    else:
        it.publish(sdist(it.dist, f"{it.name}-source", files={"shared.py": "built"}))
        (it.lock if how == "uv" else it.require)(*pins)

    def added():
        said = it.keel("install", "--json").json
        assert [(it.site / name).read_text() for name in ("shared.py", "own.py")] == [
            "built",
            "own",
        ]
        return said["added"]

    assert added() and not added()
    (it.site / "own.py").write_text("edited")
    assert added() and not added()
    shutil.rmtree(it.home / "trees")  # as a restart voids the receipts
    assert it.keel("install", NO_SCRIPTS, code=1) and (it.site / "shared.py").read_text() == "built"
    assert added()


@pytest.mark.parametrize("how", ["uv", "pip"])
def test_without_scripts_a_local_wheel_stays_if_it_is_the_installed_one(it, how):
    it.allow_unknown_files()
    data = f"{it.name}-1.0.data"
    files = {"own.py": "", f"{data}/scripts/run": "#!python\npass\n", f"{data}/data/share/a": ""}
    path = wheel(it.project, it.name, files=files, script="tool")
    it.lock(f"{it.name} @ {path.as_uri()}") if how == "uv" else it.require(f"./{path.name}")
    it.keel("install")
    assert not it.keel("install", NO_SCRIPTS).stderr and it.installed() == [f"{it.name}-1.0"]
    for other in ({"own.py": "changed"}, {}):  # a file differs, and one is too many
        wheel(it.project, it.name, files=other, script="tool")
        assert "may not be from the locked file" in it.keel("install", NO_SCRIPTS, code=1).stderr


@pytest.mark.parametrize("catalogs", ["none", "an sdist", "the same"])
def test_a_hashed_wheel_may_come_from_a_folder_of_links(it, catalogs):
    it.allow_unknown_files()
    (links := it.project / "wheels").mkdir()
    own = wheel(links, it.name, files={"own.py": ""})
    if catalogs != "none":
        it.publish(own if catalogs == "the same" else sdist(it.dist, it.name))
    digest = sha256(own.read_bytes()).hexdigest()
    it.require("-f wheels", f"{it.name}==1.0 --hash=sha256:{digest}")
    said = it.keel("install", "--json").json
    assert (it.site / "own.py").exists() and bool(said["commands"]) == (catalogs != "the same")


@pytest.mark.parametrize("state", ["unlisted", "allowed"])
def test_an_installed_local_build_stays_only_if_the_catalog_allows_it(it, state):
    it.publish(*(wheel(it.dist, it.name, version) for version in ("1.0", "1.0+gpu")))
    build = wheel(it.dist, it.name, "1.0+cpu")
    it.plain(sys.executable, "-m", "venv", "--without-pip", it.venv)
    it.plain(
        "pip", "--python", it.venv, "install", "--no-index", "-f", it.dist, f"{it.name}==1.0+cpu"
    )
    if state != "unlisted":
        it.publish(build)
    it.require(f"{it.name}==1.0")
    it.keel("install")
    assert it.installed() == [f"{it.name}-1.0+{'cpu' if state == 'allowed' else 'gpu'}"]
