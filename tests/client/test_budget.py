"""The one disk budget of a home."""

import random
from functools import partial
from hashlib import sha256

import pytest
from msgspec.structs import replace

from keelmirror.agent.caches.caches import _VETTED as VETTED
from keelmirror.client.client import Client
from keelmirror.client.transfer.budget import Budget, Unit
from keelmirror.client.transfer.cache import Cache
from keelmirror.disk import locked
from keelmirror.ecosystems.targets import parse_target
from tests.support.faults import SmallDisk
from tests.support.packages import wheel

MB = 1 << 20


def publish(cluster, folder, name, sizes):
    noise = random.Random(name).randbytes
    paths = [wheel(folder, name, str(n), files={"noise": noise(it)}) for n, it in enumerate(sizes)]
    cluster.publish(*paths)
    return {f"pkg:pypi/{name}@{n}": path for n, path in enumerate(paths)}


async def test_an_install_larger_than_the_budget_works(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("keelmirror.client.transfer.downloads.IN_MEMORY_BYTES", MB)
    monkeypatch.setattr("keelmirror.client.transfer.downloads.FLUSH_BYTES", MB)
    files = publish(shared_cluster, tmp_path, "overflowing", [MB // 2] * 30 + [3 * MB] * 6)
    config = replace(shared_cluster.client_config, cache_bytes=4 * MB)
    for _ in range(2):
        async with Client(config, tmp_path / "home") as client:
            saved = await (await client.fetch([*map(parse_target, files)])).save(tmp_path / "out")
        assert [it.read_bytes() for it in saved] == [it.read_bytes() for it in files.values()]
        assert sum(it.stat().st_size for it in (tmp_path / "home").rglob("*")) < 8 * MB


@pytest.mark.parametrize("sizes", [[6 * MB], [MB // 2] * 12])
def test_the_cache_makes_room_on_a_disk_that_is_smaller_than_its_budget(cluster, tmp_path, sizes):
    disk = SmallDisk(cluster.base / "small", megabytes=24)
    try:
        cluster.prefixes["small"] = disk.prefix
        (disk.path / "others").write_bytes(bytes(6 * MB))
        for turn in range(5):
            files = publish(cluster, tmp_path, f"turn{turn}", sizes)
            cluster.keel("fetch", *files, "--to", tmp_path / "out", home="small")
        (disk.path / "more").write_bytes(bytes(MB))  # it has left room
    finally:
        disk.close()


def test_the_oldest_of_any_kind_go_first_and_the_rest_count_against_the_files(tmp_path):
    def remove(name):
        return name != "busy" and bool(units.pop(name))

    kinds = {"busy": "npm", "old": "npm", "older file": "files", "new": "npm", "file": "files"}
    units = {
        name: Unit(kind, name, 100, used, partial(remove, name))
        for used, (name, kind) in enumerate(kinds.items())
    }
    left = (budget := Budget(tmp_path, 350)).prune(units.values)
    assert [unit.name for unit in left] == ["busy", "new", "file"]
    assert budget.for_files() == 150


@pytest.mark.option(
    "cache show", "cache show --json", "cache prune", "cache prune --to", "cache prune --json"
)
def test_the_command_shows_and_prunes_without_forgetting_what_was_seen(shared_cluster, tmp_path):
    keel = partial(shared_cluster.keel, home="pruned")
    assert keel("cache", "show", "--json").json["bytes"] == 0
    files = publish(shared_cluster, tmp_path, "pruned", [MB // 2, 2 * MB])
    for _ in range(2):
        keel("fetch", *files, "--to", tmp_path / "out")
    (installers := shared_cluster.base / "pruned/run/caches" / VETTED / "npm").mkdir(parents=True)
    (installers / "entry").write_bytes(bytes(2 * MB))
    assert keel("cache", "show", "--json").json["caches"]["installers"] == 2 * MB
    assert "2.5 MiB" in keel("cache").stdout == keel("cache", "show").stdout
    assert "2.5 MiB" in keel("cache", "prune").stdout
    assert keel("cache", "prune", "--to", "0", "--json").json["bytes"] == 0
    home = shared_cluster.base / "pruned"
    assert sum(it.stat().st_size for it in home.rglob("*")) < MB and list(home.glob("*/trusted"))
    keel("fetch", *files, "--to", tmp_path / "again")
    assert len(list((tmp_path / "again").iterdir())) == 2


@pytest.mark.parametrize("reopened", [False, True])
def test_files_read_in_a_burst_outlast_those_that_were_not(tmp_path, reopened):
    def blobs(name):
        contents = (random.Random(f"{name}{n}").randbytes(10_000) for n in range(50))
        return [(sha256(it).digest(), it) for it in contents]

    cache, used, unused = Cache(tmp_path, 16 * MB), blobs("used"), blobs("unused")
    cache.put(used + unused)
    for digest, content in used:
        assert cache.read([digest]) == {digest: content}
    if reopened:
        cache.close()
        cache = Cache(tmp_path, 16 * MB)
    for step in range(60):
        cache.put(blobs(step))
    assert cache.store.missing(dict(used)) == []
    assert len(cache.store.missing(dict(unused))) == len(unused)
    cache.close()


@pytest.mark.parametrize("lock", ["lock", "spool.lock"])
def test_a_command_that_keeps_the_caches_lock_costs_others_only_the_caching(
    shared_cluster, tmp_path, lock
):
    first, *files = publish(shared_cluster, tmp_path, f"a-{lock}-x", [3 * MB, 100, 3 * MB]).items()
    home, out = tmp_path / "home", tmp_path / "out"
    shared_cluster.keel("fetch", first[0], "--to", out, home=home)
    with locked(home / "blobs" / lock):  # as a suspended command does
        shared_cluster.keel("fetch", first[0], *dict(files), "--to", out, home=home, timeout=120)
    assert all((out / path.name).read_bytes() == path.read_bytes() for _, path in files)
