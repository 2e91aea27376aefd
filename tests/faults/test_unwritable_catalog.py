"""Catalogs whose every row is sound, and that cannot be written."""

import struct
import subprocess
from pathlib import Path

import pytest

from tests.support.authority import healthy, publish, revoke, upload, write
from tests.support.cluster import eventually

PAGE = 4096
FREE_LIST, TABLES, TRANSACTION = 80, 128, 144  # offsets in each of LMDB's two meta pages
A, M = "authority-0", "mirror-0"


def data_file(cluster, name):
    return (cluster.data(name) / "catalog/current/data.mdb").resolve()


def spoil_root(path, tree, filling):
    with path.open("r+b") as file:
        metas = file.read(PAGE), file.read(PAGE)
        newest = max(metas, key=lambda page: struct.unpack_from("Q", page, TRANSACTION))
        (root,) = struct.unpack_from("q", newest, tree)
        assert root > 1
        file.seek(root * PAGE)
        file.write(filling * PAGE)


def with_history(make_cluster, **options):
    cluster = make_cluster(mirrors=1, signers=0, **options)
    for name in ("good", "bad"):
        publish(cluster, [upload(name)])
    version = write(cluster, revoke("pkg:pypi/bad@1.0")).version
    for name in cluster.names():
        healthy(cluster, name, version)
    return cluster


def goes_on(cluster):
    version = publish(cluster, [upload("later")]).version
    for name in cluster.names():
        healthy(cluster, name, version)
    cluster.keel("fetch", "pkg:pypi/good@1.0", "pkg:pypi/later@1.0", "--to", "out")
    cluster.keel("fetch", "pkg:pypi/bad@1.0", "--to", "out", code=3)


@pytest.mark.parametrize(("replicas", "filling"), [(1, b"\0"), (3, b"\0"), (1, b"\x02")])
def test_nodes_heal_from_a_damaged_free_list(make_cluster, replicas, filling):
    cluster = with_history(make_cluster, authorities=replicas)
    cluster.kill(A, M)
    for name in (A, M):
        spoil_root(data_file(cluster, name), FREE_LIST, filling)
    cluster.start(A, M, wait=False)
    goes_on(cluster)


@pytest.mark.parametrize("name", [A, M])
def test_a_node_outlasts_a_failed_write_of_the_meta_page(make_cluster, tmp_path, name):
    library, trigger = tmp_path / "failing.so", tmp_path / "trigger"
    source = Path(__file__).with_name("failing_meta_write.c")
    build = "cc", "-shared", "-fPIC", f'-DTRIGGER="{trigger}"', source, "-o", library, "-ldl"
    subprocess.run(build, check=True)
    cluster = with_history(make_cluster)
    cluster.prefixes[name] = "env", f"LD_PRELOAD={library}"
    cluster.restart(name)
    trigger.touch()
    publish(cluster, [upload("struck")])
    eventually(lambda: not trigger.exists())
    goes_on(cluster)


@pytest.mark.mounts
@pytest.mark.parametrize("file", ["data.mdb", "lock.mdb"])
def test_a_catalog_that_may_not_be_opened_is_left_as_it_is(make_cluster, file):
    cluster = with_history(make_cluster, authorities=3)
    cluster.down()
    files = {name: data_file(cluster, name).with_name(file) for name in cluster.names()}
    for name, path in files.items():
        path.chmod(0o400)
        cluster.prefixes[name] = "unshare", "--map-user=4321", "--map-group=4321"  # not root
    cluster.start(*files, wait=False)
    for name, path in files.items():
        eventually(lambda name=name: not cluster.local.running([name], guards=True), 30)
        assert "Permission denied" in cluster.log(name)
        path.chmod(0o600)
    cluster.start(*files)
    goes_on(cluster)


def test_a_damaged_catalog_is_set_aside_while_no_other_node_has_sent_one(make_cluster):
    cluster = with_history(make_cluster)
    cluster.down()
    spoil_root(data_file(cluster, M), TABLES, b"\0")
    damaged = data_file(cluster, M).read_bytes()
    cluster.start(M, wait=False)
    aside = cluster.data(M) / "catalog/damaged/data.mdb"
    eventually(aside.exists, 30)
    assert aside.read_bytes() == damaged
    cluster.start(A)
    goes_on(cluster)
