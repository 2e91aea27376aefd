"""A change of a tree is whole or undone, and no code is ever left without its release's record."""

import itertools
import os
import random
import shutil
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import eventually, running_cluster
from tests.support.installing import DIES_AT_A_RENAME, installed, lock
from tests.support.packages import npm_tarball, wheel
from tests.support.python_projects import PythonProject
from tests.support.upstream import running_upstream

AS_A_USER = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] * (not os.getuid())
QUICKLY = ("install", "--no-agent", "--no-compile")
# With "layered", no folder can be renamed, as in a lower layer of a container's image.
FAILS_AT_A_RENAME = """
import errno, itertools, os, sys
from keelmirror.cli import main
last, disk, counter = int(sys.argv.pop(1)), sys.argv.pop(1), itertools.count()
def hook(event, paths):
    if event == "os.rename" and "/project/" in str(paths[0]):
        if next(counter) == last:
            raise OSError(errno.EIO, "Input/output error")
        if disk == "layered" and os.path.isdir(paths[0]):
            raise OSError(errno.EXDEV, "Invalid cross-device link")
sys.addaudithook(hook)
main()
"""
NAMES_WHAT_IT_SYNCS = """
import os
from keelmirror.cli import main
def fsync(fd):
    if "/project/" in os.readlink(f"/proc/self/fd/{fd}"):
        os.write(2, b"%d " % os.fstat(fd).st_ino)
os.fsync = fsync
main()
"""
# Each staged source gets the same date, as when two installs fall in one second.
IN_THE_SAME_SECOND = """
import os, sys
from keelmirror.cli import main
def hook(event, paths):
    if event == "os.rename" and str(paths[0]).endswith(".py"):
        os.utime(paths[0], (1e9, 1e9))
sys.addaudithook(hook)
main()
"""
NOT_PLAIN = {"settings.py": "CHECKS = 1", "é": ""}  # so the store keeps the wheel unpacked
# Overwrites the stored file that has some text, once the install has come to a certain step.
DAMAGES_THE_STORE = """
import glob, os, sys
from keelmirror.cli import main
step, word = sys.argv.pop(1), sys.argv.pop(1)
def hook(event, arguments):
    if event == step and word in str(arguments):
        for path in glob.glob(os.environ["KEEL_HOME"] + "/store/*/[0-9]"):
            with open(path, "r+b") as file:
                if file.read() == b"CHECKS = 1":
                    os.pwrite(file.fileno(), b"CHECKS = 0", 0)
sys.addaudithook(hook)
main()
"""


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("site")
    with (
        running_upstream(folder / "upstream") as upstream,
        running_cluster(folder / "cluster", mirrors=1, **upstream.options) as cluster,
    ):
        yield upstream, cluster


@pytest.fixture
def it(site, tmp_path):
    project = PythonProject(site[1], tmp_path)
    with project.stack:
        yield project


def two_releases(it):
    """The first is installed, and the second is asked for."""
    for version in ("1.0.0", "2.0.0"):
        files = {f"{name}.py": f"print({version!r})" for name in ("one", "two", f"v{version[0]}")}
        it.publish(wheel(it.dist, it.name, version, files=files, script="tool"))
    it.require(f"{it.name}==1.0.0")
    it.keel(*QUICKLY)
    it.require(f"{it.name}==2.0.0")


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


def give_away(folder):
    folder.chmod(0o555) if os.getuid() else os.chown(folder, 1234, 1234)


def test_revoked_code_is_found_after_a_kill_at_any_step(it):
    two_releases(it)
    shutil.copytree(it.venv, old := it.folder / "old", symlinks=True)
    it.revoke()
    for last in itertools.count(1):
        shutil.rmtree(it.venv)
        shutil.copytree(old, it.venv, symlinks=True)
        it.plain(sys.executable, "-c", DIES_AT_A_RENAME, last, *QUICKLY, code=9)
        left = [path.stem for path in it.site.glob("*.py") if "1.0.0" in path.read_text()]
        if not left:
            break
        assert it.victim in it.keel("check", it.venv, code=3).stderr
        assert not it.run(it.venv / "bin/python", "-c", f"import {left[0]}", code=3).stdout
    assert last > 4
    it.keel(*QUICKLY)
    it.keel("check", it.venv)
    assert [path.name for path in it.site.glob("*-info")] == [f"{it.name}-2.0.0.dist-info"]


@pytest.mark.parametrize("disk", ["plain", "layered"])
@pytest.mark.parametrize("kind", ["pypi", "npm"])
def test_an_error_at_any_step_leaves_the_tree_as_it_was(it, kind, disk):
    if kind == "pypi":
        two_releases(it)
    else:
        old, new = ([npm_tarball(it.dist, it.name + n, f"{v}.0.0") for n in "abc"] for v in "12")
        it.publish(*old, *new)
        it.keel(*QUICKLY, cwd=lock(it.project, *old))
        lock(it.project, *new)
    before, last, steps = contents(it.project), 0, random.Random(7)
    failing = (sys.executable, "-c", FAILS_AT_A_RENAME)
    while (said := it.plain(*failing, last, disk, *QUICKLY, code=None)).returncode:
        assert "Input/output error" in said.stderr and contents(it.project) == before, last
        last += steps.randint(1, 2 if disk == "plain" else 6)
    assert last > 5
    assert it.installed() == [f"{it.name}-2.0.0"] or {*installed(it.project).values()} == {"2.0.0"}


@pytest.mark.parametrize("bytecode", ["--compile", "--no-compile"])
@pytest.mark.parametrize("where", ["the site", "the package"])
def test_another_users_bytecode_holds_up_no_install(it, where, bytecode):
    two_releases(it)
    for source in it.site.rglob("*.py"):
        os.utime(source, (1e9, 1e9))
    it.plain(it.venv / "bin/python", "-Ec", f"import one, {it.name}")
    give_away((it.site if where == "the site" else it.site / it.name) / "__pycache__")
    it.revoke()
    for _ in range(3):
        it.plain(*AS_A_USER, *it.cluster.program, "install", "--no-agent", bytecode)
        assert it.python("import one") == "2.0.0" and not (it.site / "v1.py").exists()
    for cache in it.venv.rglob("__pycache__"):
        cache.chmod(0o755)
    it.keel("install")
    assert not [*it.venv.glob(".keel*")]


@pytest.mark.parametrize("meanwhile", ["an install into venv", "a deletion"])
def test_staged_files_are_not_lost_unnoticed(site, it, meanwhile):
    upstream, go = site[0], threading.Event()
    quick, slow = (f"{it.name}{word}" for word in ("quick", "slow"))
    for name in (quick, slow):
        upstream.add_python(name)
    it.keel("fetch", f"pkg:pypi/{quick}@1.0", "--to", it.dist)
    it.write("tools.txt", f"{quick}==1.0")
    it.plain(sys.executable, "-m", "venv", "--without-pip", "venv")
    it.require(f"{quick}==1.0", f"{slow}==1.0")
    upstream.twists[f"/files/{slow}.*"] = lambda said: go.wait(120) and said
    with ThreadPoolExecutor() as threads:
        first = threads.submit(it.keel, *QUICKLY, "--timeout", "120", code=None)
        try:
            eventually(lambda: any(it.project.glob(".keel-staging*/tree")))
            (staging,) = it.project.glob(".keel-staging*")
            if meanwhile == "a deletion":
                shutil.rmtree(staging)
                (staging / "tree").mkdir(parents=True)
            else:
                it.keel(*QUICKLY, "-r", "tools.txt", env={"VIRTUAL_ENV": "venv"})
                assert staging.exists()
        finally:
            go.set()
    if meanwhile == "a deletion":
        assert "was deleted during the install" in first.result().stderr and not it.venv.exists()
    else:
        assert it.installed() == [f"{quick}-1.0", f"{slow}-1.0"]


def test_an_edit_through_a_hard_link_reaches_no_bytecode(it):
    it.publish(wheel(it.dist, it.name, files=NOT_PLAIN))
    it.require(f"{it.name}==1.0")
    it.keel(*QUICKLY)
    first = (it.site / "settings.py").rename(it.folder / "settings.py")
    shutil.rmtree(it.venv)
    editing = (sys.executable, "-c", DAMAGES_THE_STORE, "subprocess.Popen", "'compile'")
    said = it.plain(*editing, "install", "--no-agent", code=None)
    assert first.read_text() == "CHECKS = 0"
    if said.returncode:  # the edit came before the copy
        assert "changed during the install" in said.stderr
    else:
        assert it.python("import settings; print(settings.CHECKS)") == "1"
        shutil.rmtree(it.venv)
    first.write_text("CHECKS = 1")
    it.keel("install", "--no-agent")
    assert it.python("import settings; print(settings.CHECKS)") == "1"


def test_damage_to_a_wheel_that_was_just_unpacked_reaches_no_tree(it):
    it.publish(wheel(it.dist, it.name, files=NOT_PLAIN))
    it.require(f"{it.name}==1.0")
    damaging = (sys.executable, "-c", DAMAGES_THE_STORE, "subprocess.Popen", "'compile'")
    said = it.plain(*damaging, "install", "--no-agent", code=1).stderr
    assert "changed during the install" in said and not it.venv.exists()
    it.keel("install", "--no-agent")
    assert (it.site / "settings.py").read_text() == "CHECKS = 1"


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_a_new_environment_is_repaired_after_a_power_cut(it, installer):
    it.publish(wheel(it.dist, it.name))
    (it.lock if installer == "uv" else it.require)(f"{it.name}==1.0")
    synced = it.plain(sys.executable, "-c", NAMES_WHAT_IT_SYNCS, *QUICKLY).stderr.split()
    for path in it.venv.rglob("*"):
        if path.is_file() and not path.is_symlink() and str(path.stat().st_ino) not in synced:
            path.write_text("")
    assert "Verified" in it.keel(*QUICKLY).stdout
    script = f". .venv/bin/activate && python -c 'import {it.name}; {it.name}.main()'"
    assert it.plain("sh", "-c", script).stdout == f"{it.name} 1.0\n"


@pytest.mark.parametrize("bytecode", ["--compile", "--no-compile"])
def test_old_bytecode_that_python_would_still_run_undoes_the_upgrade(it, bytecode):
    two_releases(it)
    os.utime(it.site / "one.py", (1e9, 1e9))
    it.plain(it.venv / "bin/python", "-Ec", "import one")
    give_away(cache := it.site / "__pycache__")
    install = (*AS_A_USER, sys.executable, "-c", IN_THE_SAME_SECOND, "install", "--no-agent")
    assert f"remove {cache}" in it.plain(*install, bytecode, code=1).stderr
    assert it.installed() == [f"{it.name}-1.0.0"]
    cache.chmod(0o755)
    shutil.rmtree(cache)
    it.plain(*install, bytecode)
    assert it.python("import one") == "2.0.0"
