"""Installs whose store fills its disk, or whose store or tree is damaged."""

import os
from contextlib import closing
from hashlib import sha256

import pytest

from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.faults import SmallDisk
from tests.support.installing import installed, keel_install, lock
from tests.support.packages import npm_tarball
from tests.support.stores import tree


def published(cluster, folder, count):
    """The names of so many new packages, and a project that locks them."""
    names = [f"p{sha256(bytes(folder)).hexdigest()[:8]}-{it}" for it in range(count)]
    paths = [npm_tarball(folder / "dist", name) for name in names]
    cluster.publish(*paths)
    return names, lock(folder / "project", *paths)


@pytest.mark.mounts
def test_a_first_install_that_fills_the_disk_leaves_room_for_its_state(shared_cluster, tmp_path):
    names, project = published(shared_cluster, tmp_path, 60)
    with closing(SmallDisk(home := tmp_path / "home", 1)) as disk:
        (disk.path / "ballast").write_bytes(bytes(850 << 10))
        shared_cluster.prefixes[home] = disk.prefix
        try:
            shared_cluster.keel("install", "--no-agent", project, home=home)
        finally:
            del shared_cluster.prefixes[home]
    assert installed(project) == dict.fromkeys(names, "1.0.0")


@pytest.mark.parametrize("eraser", ["install", "agent"])
def test_damage_keeps_no_revoked_package_from_being_erased(shared_cluster, tmp_path, eraser):
    (name,), project = published(shared_cluster, tmp_path, 1)
    shared_cluster.keel("install", "--no-agent", project, home=(home := tmp_path / "home"))
    (stored,) = home.glob("store/*.tgz")
    with stored.open("r+b") as file:
        file.write(b"\0\3bad")
    os.mkfifo(stored.with_stem("a" * 64))
    shared_cluster.revoke(f"pkg:npm/{name}@1.0.0")
    if eraser == "agent":
        RunningAgent(shared_cluster, home)
    else:
        shared_cluster.keel("install", "--no-agent", project, home=home, code=3)
    eventually(lambda: not stored.exists())


def test_an_edit_is_found_while_there_seems_to_be_nothing_to_do(shared_cluster, tmp_path):
    names, project = published(shared_cluster, tmp_path, 5)
    keel_install(shared_cluster, project)
    whole = tree(project)
    for name in names:
        (project / "node_modules" / name / "added.js").touch()
        assert "installed 1 package, checked 4" in keel_install(shared_cluster, project).stdout
        assert tree(project) == whole
