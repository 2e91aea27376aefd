"""`keel install` over a Python environment that is there: what may stay, and what it may delete."""

import itertools
import os
import shutil
import sys

import pytest

from tests.support.cluster import running_cluster
from tests.support.installing import DIES_AT_A_RENAME
from tests.support.packages import sdist, wheel
from tests.support.python_projects import PythonProject, publish_wheels
from tests.support.pythons import sha256
from tests.support.stores import tree
from tests.support.tools import VENV

WORK = "the only copy"


@pytest.fixture(scope="module")
def stocked(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("keel")) as cluster:
        publish_wheels(cluster, tmp_path_factory.mktemp("wheels"))
        yield cluster


@pytest.fixture
def it(stocked, tmp_path):
    project = PythonProject(stocked, tmp_path)
    with project.stack:
        yield project


def pin(it, installer, *pins):
    it.lock(*pins) if installer == "uv" else it.require(*pins)


def make_venv(it, *options):
    it.plain(sys.executable, "-m", "venv", "--without-pip", *options, it.venv)


def test_an_environment_of_virtualenv_is_used_as_it_is(it):
    it.lock("leaf")
    it.plain(VENV / "poetry/bin/virtualenv", "--no-seed", "--python", sys.executable, it.venv)
    it.write(".venv/src/work.py", WORK)
    before = tree(it.venv)
    assert "running `" not in it.keel("install").stderr
    assert it.installed() == ["leaf-1.0"] and before.items() <= tree(it.venv).items()


def test_an_environment_whose_python_cannot_start_is_left_alone(it):
    it.lock("leaf")
    make_venv(it)
    (python := it.venv / "bin/python").unlink()
    python.write_text("#!/bin/sh\nexit 127\n")
    python.chmod(0o755)
    (it.venv / "bin/python3").unlink()
    (it.venv / "bin/python3").symlink_to("python")
    it.write(".venv/src/work.py", WORK)
    assert it.keel("install", code=None).returncode
    assert (it.venv / "src/work.py").read_text() == WORK


@pytest.mark.parametrize("line", ["leaf==1.0", "leaf"])
def test_no_environment_is_made_in_a_folder_that_holds_something_else(it, line):
    it.require(line)
    it.write(".venv/conda-meta/history", WORK)
    assert "is no virtual environment" in it.keel("install", code=1).stderr
    assert os.listdir(it.venv) == ["conda-meta"]


@pytest.mark.parametrize(
    ("laid", "own"), [("config", "config/own.ini"), ("config/own.ini", "config")]
)
def test_a_folder_and_a_file_of_one_name_do_not_replace_each_other(it, laid, own):
    it.publish(wheel(it.dist, it.name, files={f"{it.name}-1.0.data/data/{laid}": ""}))
    it.require(f"{it.name}==1.0")
    make_venv(it)
    it.write(f".venv/{own}", WORK)
    assert "is in a package's way" in it.keel("install", code=None).stderr
    assert (it.venv / own).read_text() == WORK


def test_a_package_is_not_laid_through_a_link_to_a_checkout(it):
    it.require("leaf==1.0")
    it.keel("install")
    shutil.rmtree(it.site / "leaf")
    it.write("checkout/__init__.py", WORK)
    (it.site / "leaf").symlink_to(it.project / "checkout")
    it.keel("install")
    assert (it.project / "checkout/__init__.py").read_text() == WORK


@pytest.mark.parametrize("how", ["rewritten by pytest", "below a link"])
def test_a_removed_package_is_gone(it, how):
    it.lock("leaf", "docs")
    it.keel("install")
    if how == "below a link":
        (it.venv / "lib").symlink_to((it.venv / "lib").rename(it.folder / "lib"))
    else:
        it.write(it.site / "docs/__pycache__/__init__.cpython-311-pytest-9.0.0.pyc", "")
    it.lock("leaf")
    it.keel("install")
    assert not (it.site / "docs").exists()


@pytest.mark.parametrize("then", ["moving==2.0", "leaf==1.0", "leaf"])
def test_a_kill_leaves_no_file_that_no_package_lists(it, then):
    it.require("moving==1.0")
    it.keel("install", "--no-compile")
    shutil.copytree(it.venv, old := it.folder / "old", symlinks=True)
    for last in itertools.count(1, 3):
        shutil.rmtree(it.venv)
        shutil.copytree(old, it.venv, symlinks=True)
        it.require("moving==2.0")
        dying = (sys.executable, "-c", DIES_AT_A_RENAME, last)
        code = it.plain(*dying, "install", "--no-agent", "--no-compile", code=None).returncode
        it.require(then)
        it.keel("install", "--no-compile")
        records = "".join(path.read_text() for path in it.site.glob("*.dist-info/RECORD"))
        commands = [f"bin/{path.name}" for path in it.venv.glob("bin/moving*")]
        assert [path for path in [*tree(it.site), *commands] if f"{path}," not in records] == []
        if code != 9:
            break
    assert (code, last > 4) == (0, True)


def test_a_kill_while_an_empty_folder_becomes_an_environment(it):
    it.require("leaf==1.0")
    for last in itertools.count(1, 3):
        shutil.rmtree(it.venv, ignore_errors=True)
        it.venv.mkdir()
        dying = (sys.executable, "-c", DIES_AT_A_RENAME, last)
        code = it.plain(*dying, "install", "--no-agent", code=None).returncode
        it.keel("install")
        assert it.python("import leaf; leaf.main()") == "leaf 1.0"
        if code != 9:
            break
    assert (code, last > 4) == (0, True)


@pytest.mark.parametrize("installer", ["uv", "pip"])
def test_a_revoked_wheel_is_not_taken_for_another_of_its_release(it, installer):
    def build(mark, tag):
        return wheel(it.dist, it.name, files={f"{it.name}/mark": mark}, tag=tag)

    it.publish(bad := build("revoked", "py3-none-any"))
    pin(it, installer, f"{it.name}==1.0")
    it.keel("install")
    good = build("allowed", "py2.py3-none-any")
    it.publish(good)
    it.cluster.revoke(f"sha256:{sha256(bad)}")
    (it.project / "uv.lock").unlink(missing_ok=True)
    pin(it, installer, f"{it.name}==1.0")
    it.keel("install")
    assert (it.site / it.name / "mark").read_text() == "allowed"


@pytest.mark.parametrize("installer", ["uv", "pip"])
@pytest.mark.parametrize("name", ["leaf", "source-only"])
@pytest.mark.parametrize("by", ["name", "path"])
def test_a_namesake_from_elsewhere_is_replaced(it, installer, name, by):
    path = wheel(it.dist, name, files={"stranger.py": ""})
    make_venv(it)
    it.plain("uv", "pip", "install", "--no-index", "-f", it.dist, name if by == "name" else path)
    pin(it, installer, f"{name}==1.0")
    it.keel("install")
    assert len(it.installed()) == 1 and not (it.site / "stranger.py").exists()
    assert "checked 1 package in place" in it.keel("install").stdout


@pytest.mark.parametrize("installer", ["uv", "pip"])
@pytest.mark.parametrize("damage", ["an edit with the old date", "a power cut"])
def test_a_damaged_package_is_laid_again(it, installer, damage):
    pin(it, installer, "leaf==1.0")
    it.keel("install")
    before = tree(it.site / "leaf")["__init__.py"]
    is_cut = damage == "a power cut"
    for path in (it.site / name for name in tree(it.site) if is_cut or name.endswith("t__.py")):
        status = path.stat()
        path.write_bytes(b"" if is_cut else b"#" * status.st_size)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    it.keel("install")
    assert tree(it.site / "leaf")["__init__.py"] == before


def test_wheels_that_share_a_file_both_stay(it):
    it.require("z-under==1.0")
    it.keel("install")
    it.require("z-under==1.0", "b-under==1.0")
    it.keel("install")
    assert "checked 2 packages in place" in it.keel("install").stdout


def test_a_wheel_that_is_laid_again_takes_no_file_from_one_that_stays(it):
    it.require("a-over==1.0", "z-under==1.0")
    it.keel("install")
    (it.site / "z_under/__init__.py").touch()
    it.keel("install")
    assert (it.site / "shared.py").read_text() == "over = 1\n"
    assert "checked 2 packages in place" in it.keel("install").stdout


def test_a_wheel_that_goes_takes_no_file_from_one_that_stays(it):
    for names in (["b-under", "z-under"], ["b-under"]):
        it.lock(*names)
        it.keel("install")
    assert (it.site / "shared.py").read_text() == "under = 'b-under'\n"


def test_a_folder_that_only_keeps_the_place_becomes_an_environment(it):
    it.require("leaf==1.0")
    it.write(".venv/.gitkeep", WORK)
    it.keel("install")
    assert it.installed() == ["leaf-1.0"] and (it.venv / ".gitkeep").read_text() == WORK


def test_bytecode_is_written_for_packages_that_were_there(it):
    it.lock("leaf")
    it.keel("install")
    it.keel("install", "--compile")
    assert [*it.site.glob("leaf/__pycache__/*.pyc")]


@pytest.mark.parametrize("form", ["uv.lock", "pylock.toml"])
def test_a_locked_sdist_is_judged_before_anything_changes(it, form):
    it.publish(sdist(it.dist, it.name, "1.0.0"))
    options = ["-r", form] * (form != "uv.lock")
    it.lock("moving==1.0", it.name)
    it.run("uv", "export", "--frozen", "-o", "pylock.toml")
    it.keel("install", *options)
    it.lock("moving==2.0", it.name)
    it.run("uv", "export", "--frozen", "-o", "pylock.toml")
    it.revoke()
    for more in ([], ["--ignore-scripts"]):
        assert "revoked" in it.keel("install", *options, *more, code=3).stderr
        assert "moving-1.0" in it.installed()


def test_a_merge_conflict_installs_neither_side(it):
    it.require("<<<<<<< HEAD", "leaf==1.0", "=======", "docs==1.0", ">>>>>>> branch")
    for options in ([], ["--ignore-scripts"]):
        assert it.keel("install", *options, code=None).returncode
        assert it.installed() == []


@pytest.mark.parametrize(
    ("lines", "variables", "installed"),
    [
        (["leaf"], {}, ["leaf-1.0"]),
        (["leaf", "-e ."], {}, []),
        (["leaf", "-r more.txt"], {}, []),
        (["app"], {"PIP_CONSTRAINT": "more.txt"}, []),
        (["leaf"], {"PIP_CONSTRAINT": "/dev/null"}, ["leaf-1.0"]),
        (["leaf"], {"PIP_CONSTRAINT": "requirements.txt"}, ["leaf-1.0"]),
        (["--no-binary=source-only", "source-only"], {}, []),
        ([], {"UV_REINSTALL_PACKAGE": "app"}, ["leaf-1.0"]),
        ([], {"UV_NO_BINARY_PACKAGE": "app"}, []),
    ],
)
def test_nothing_is_built_without_scripts_when_the_installer_does_it_all(
    it, lines, variables, installed
):
    it.lock_editable("leaf")
    backend = it.project / "backend.py"
    backend.write_text(f"open({str(it.folder / 'ran')!r}, 'w')\n{backend.read_text()}")
    it.write("more.txt", f"app @ {it.project.as_uri()}\n")
    it.require(*lines)
    options = ["-r", "requirements.txt"] * bool(lines)
    result = it.keel("install", "--ignore-scripts", *options, env=variables, code=None)
    assert not (it.folder / "ran").exists() and it.installed() == installed
    assert ("cannot keep it from running a build" in result.stderr) == (not installed)
    assert bool(result.returncode) == (not installed)
