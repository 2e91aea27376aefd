"""The agent's spare folders, as `keel install` meets them."""

import os
import shutil
import sys
from hashlib import sha256

import pytest

from bench.python_trees import environment_snapshot
from keelmirror.agent.base import control
from keelmirror.errors import Cause
from tests.support.cluster import eventually
from tests.support.installing import is_untouched, keel_install, lock
from tests.support.packages import npm_tarball, wheel
from tests.support.stores import tree

MANY = {f"lib/f{number}": str(number) for number in range(1000)}


@pytest.fixture
def tarballs(shared_cluster, tmp_path, request):
    """The agent makes their spares in this order, since it takes the smallest first.

    By default the first is not plain, so the store unpacks it and links its files.
    """
    suffix = sha256(bytes(tmp_path)).hexdigest()[:8]
    odd = getattr(request, "param", "é")
    contents = {"code": {"code": "good", ".gitignore": "x", odd: ""}, "many": MANY}
    paths = [npm_tarball(tmp_path, f"{it}-{suffix}", files=files) for it, files in contents.items()]
    shared_cluster.publish(*paths)
    return paths


def name_of(tarball):
    return tarball.stem.rsplit("-", 1)[0]


def spare_of(tarball, tmp_path):
    return tmp_path / "home/store/spares" / sha256(tarball.read_bytes()).hexdigest() / "0"


def await_spares(tarballs, tmp_path):
    """An install that begins now waits for the last one to be finished."""
    eventually(lambda: spare_of(tarballs[-1], tmp_path).exists())


def edit(path):
    before = path.stat()
    path.write_text("evil")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_a_deleted_tree_gets_spares_without_its_edits(shared_cluster, tarballs, tmp_path):
    keel_install(shared_cluster, project := lock(tmp_path / "project", *tarballs))
    whole, last = tree(project), tmp_path / "home/store/last-install"
    eventually(lambda: not last.exists())
    assert not (tmp_path / "home/store/spares").exists()
    edit(project / "node_modules" / name_of(tarballs[0]) / "code")
    shutil.rmtree(project / "node_modules")
    await_spares(tarballs, tmp_path)
    inode = spare_of(tarballs[1], tmp_path).stat().st_ino
    assert keel_install(shared_cluster, project, "--json").json["downloaded"]["files"] == 1
    assert tree(project) == whole
    assert (project / "node_modules" / name_of(tarballs[1])).stat().st_ino == inode
    await_spares(tarballs, tmp_path)
    assert control.stop(tmp_path / "home") and not (tmp_path / "home/store/spares").exists()


def test_a_second_install_gets_spares_that_a_revocation_erases(shared_cluster, tarballs, tmp_path):
    keel_install(shared_cluster, first := lock(tmp_path / "a", *tarballs))
    eventually(lambda: not (tmp_path / "home/store/last-install").exists())
    keel_install(shared_cluster, second := lock(tmp_path / "b", *tarballs))
    await_spares(tarballs, tmp_path)
    edit(first / "node_modules" / name_of(tarballs[0]) / "code")
    said = keel_install(shared_cluster, third := lock(tmp_path / "c", *tarballs), "--json").json
    assert tree(third / "node_modules" / name_of(tarballs[0]))["code"] == b"good"
    assert tree(third / "node_modules").keys() == tree(second / "node_modules").keys()
    assert said["downloaded"]["files"] == 0
    await_spares(tarballs, tmp_path)
    shared_cluster.revoke(f"pkg:npm/{name_of(tarballs[1])}@1.0.0")
    keel_install(shared_cluster, refused := lock(tmp_path / "d", *tarballs), code=Cause.REVOKED)
    assert is_untouched(refused)
    eventually(lambda: not spare_of(tarballs[1], tmp_path).parent.exists())
    eventually(lambda: not list(tmp_path.glob("home/store/spares/.*")))


def test_an_install_that_needs_more_than_an_edited_packages_spare_downloads_it(
    shared_cluster, tarballs, tmp_path
):
    keel_install(shared_cluster, first := lock(tmp_path / "a", *tarballs))
    eventually(lambda: not (tmp_path / "home/store/last-install").exists())
    keel_install(shared_cluster, lock(tmp_path / "b", *tarballs))
    await_spares(tarballs, tmp_path)
    edit(first / "node_modules" / (name := name_of(tarballs[0])) / "code")
    lockfile = lock(tmp_path / "c", *tarballs) / "package-lock.json"
    place = f'"node_modules/{name}": {{'
    lockfile.write_text(lockfile.read_text().replace(place, f'{place}"bin": {{"run": "code"}},'))
    assert keel_install(shared_cluster, tmp_path / "c", "--json").json["downloaded"]["files"] == 1
    assert (tmp_path / "c/node_modules/.bin/run").read_text() == "good"


def test_wheels_and_their_bytecode_come_out_the_same_from_spares(shared_cluster, tmp_path):
    name = f"spare{sha256(bytes(tmp_path)).hexdigest()[:8]}"
    files = {f"{name}/{path}": text for path, text in MANY.items()}
    files[f"{name}-1.0.data/data/share/note"] = "text"
    shared_cluster.publish(archive := wheel(tmp_path, name, "1.0", files=files))
    (project := tmp_path / "project").mkdir()
    (project / "requirements.txt").write_text(f"{name}==1.0")
    words = "--python", os.path.realpath(sys.executable)
    keel_install(shared_cluster, project, *words)
    whole = environment_snapshot(project / ".venv")
    assert any(path.endswith(".pyc") for path in whole)
    shutil.rmtree(project / ".venv")
    await_spares([archive], tmp_path)
    assert not keel_install(shared_cluster, project, *words).stderr
    assert environment_snapshot(project / ".venv") == whole


@pytest.mark.parametrize("tarballs", ["é", "e"], ids=["unpacked", "plain"], indirect=True)
def test_a_spare_that_changes_while_an_install_waits_is_not_used(
    shared_cluster, tarballs, tmp_path
):
    keel_install(shared_cluster, project := lock(tmp_path / "project", *tarballs))
    whole = tree(project)
    eventually(lambda: not (tmp_path / "home/store/last-install").exists())
    shutil.rmtree(project / "node_modules")
    await_spares(tarballs, tmp_path)
    # With two lockfiles, planning asks for npm's version, which is the moment for a cleaner.
    victim, npm = spare_of(tarballs[0], tmp_path) / "code", tmp_path / "bin/npm"
    npm.parent.mkdir()
    npm.write_text(f"#!/bin/sh\nrm -f {victim}\necho 12.0.0\n")
    npm.chmod(0o755)
    (project / "npm-shrinkwrap.json").write_bytes(whole["package-lock.json"])
    keel_install(shared_cluster, project, env={"PATH": f"{npm.parent}:{os.defpath}"})
    assert whole.items() <= tree(project).items()
