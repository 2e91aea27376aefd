"""A restarted replica fetches what it lacks without first counting all that it has."""

import asyncio
import shutil
from contextlib import asynccontextmanager, closing
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.rules import lost_files
from keelmirror.authority.serving.checkpoint import FORMAT, Checked, Mark
from keelmirror.authority.serving.counting import find_lacking
from keelmirror.authority.serving.inventory import LARGE_CATALOG, BlobInventory
from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.view import View
from keelmirror.disk import unseal
from keelmirror.node.feed import follow
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.verify.leaves import Setting, encode_value
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import decode
from tests.support.authority import has_bytes, healthy, publish, status, stored, upload
from tests.support.cluster import eventually
from tests.support.plans import add

NAME, PEERS = "authority-0", ("authority-1", "authority-2")
SMALL, LARGE = upload("small"), upload("large", size=2 << 20)


@pytest.fixture
def cluster(replicas):
    """Its first replica is stopped, with a mark that covers SMALL and LARGE."""
    cluster = replicas(3)
    version = publish(cluster, [SMALL, LARGE]).version
    healthy(cluster, NAME, version)

    def marked():
        with stored(cluster, NAME) as store:
            note = store.note()
        mark = note and decode(unseal(FORMAT, note, "the mark"), Checked)
        return mark and mark.version >= version and not mark.missing

    eventually(marked, what="the mark")
    cluster.kill(NAME)
    return cluster


@asynccontextmanager
async def counting_for_ever(cluster, monkeypatch):
    """The stopped replica's stock, once it has begun a count that finds nothing and never ends."""
    began, rows = asyncio.Event(), View.rows

    def endless(view, prefix=b"", start=b""):
        if prefix:
            return rows(view, prefix, start)
        began.set()
        return iter([(b"", encode_value(Setting("", "", b"")))])

    monkeypatch.setattr(View, "rows", endless)
    config = cluster.node_config(NAME)
    catalog_writer, caller = await CatalogWriter.open(config), Caller(config.token)
    origin, peers = (
        OriginStore(catalog_writer, Path(config.dir)),
        [cluster.url(name) for name in PEERS],
    )
    inventory = BlobInventory(origin, caller, peers)
    tasks = [
        asyncio.create_task(follow(catalog_writer, caller, peers[0], 120, catalog_writer.announce))
    ]
    try:
        async with asyncio.timeout(120):
            await catalog_writer.beat_at()
            tasks.append(asyncio.create_task(inventory.run(lambda: True)))
            await began.wait()
            yield inventory
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        await caller.close()
        origin.guarded.close()


async def published(cluster, item):
    version = (await asyncio.to_thread(publish, cluster, [item])).version
    for name in PEERS:
        await asyncio.to_thread(healthy, cluster, name, version)


async def test_new_blobs_are_fetched_before_and_during_the_count(cluster, monkeypatch):
    await published(cluster, missed := upload("missed"))
    async with counting_for_ever(cluster, monkeypatch) as inventory:
        await asyncio.to_thread(eventually, partial(has_bytes, cluster, NAME, missed))
        await asyncio.to_thread(eventually, lambda: "counted again" in inventory.warning())
        await published(cluster, later := upload("later"))
        await asyncio.to_thread(eventually, partial(has_bytes, cluster, NAME, later))
        assert not inventory.whole()  # or another replica's disk could be given up on a mark's word


async def test_the_mark_does_not_vouch_for_a_version_that_is_still_unchecked(cluster, monkeypatch):
    async with counting_for_ever(cluster, monkeypatch) as inventory:
        await asyncio.to_thread(eventually, lambda: "counted again" in inventory.warning())
        checking, before = asyncio.Event(), inventory.stocked()

        async def stuck(checked):
            if checked < inventory._signed_catalog.view().version:
                checking.set()
                await asyncio.Future()
            return checked

        monkeypatch.setattr(inventory, "_check_changes", stuck)
        await published(cluster, upload("later"))
        await checking.wait()
        assert "still being counted" in inventory.warning()
        assert inventory.stocked() == before


@pytest.mark.parametrize("lost", ["*.pack", "large", "*.index*"])
async def test_a_mark_counts_for_nothing_once_files_are_lost(cluster, monkeypatch, lost):
    await published(cluster, upload("missed"))
    for path in cluster.data(NAME).glob(f"blobs/{lost}"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    async with counting_for_ever(cluster, monkeypatch) as inventory:
        assert "still being counted" in inventory.warning()


@pytest.mark.parametrize(
    "places, counts",
    [(["a", "b"], True), (["a", "b", "c"], True), (["a", "c"], False), ([], False)],
)
async def test_a_mark_counts_only_while_all_of_its_stores_stay(offline, tmp_path, places, counts):
    def mark(places):
        stores = [Mock(config=Mock(place=it)) for it in places]
        catalog = Mock(view=offline.catalog.view, config=Mock(max_age=90))
        origin = Mock(signed_catalog=catalog, store=store, stores=stores)
        origin.in_thread = asyncio.to_thread
        return Mark(origin)

    offline.write(add("a"))
    with closing(BlobStore(tmp_path / "blobs", durable=True)) as store:
        assert await mark(["a", "b"]).write(offline.version, [])
        assert bool(await mark(places).read()) == counts


def test_the_count_still_finds_a_loss_that_the_mark_hides(cluster):
    with stored(cluster, NAME) as store:
        store.erase([SMALL.entry.digest])
    cluster.start(NAME)
    healthy(cluster, NAME, 2)
    assert has_bytes(cluster, NAME, SMALL)


async def test_other_processes_find_exactly_the_blobs_that_are_lacking(replicas):
    cluster = replicas(1)
    items = [upload(f"p{number}") for number in range(600)]
    await asyncio.to_thread(publish, cluster, [*items, LARGE])
    cluster.kill(NAME)
    folders = cluster.data(NAME) / "catalog", cluster.data(NAME) / "blobs"
    assert await find_lacking(*folders) == []
    lost = {item.entry.blob for item in (*items[1:], LARGE)}
    with stored(cluster, NAME) as store:
        store.erase([blob.digest for blob in lost])
    found = await find_lacking(*folders)
    assert len(found) == len(lost) and set(found) == lost
    assert await find_lacking(*folders, files=False) == []
    assert await find_lacking(cluster.base / "no-catalog", folders[1]) is None


def test_a_large_catalogs_replica_is_whole_only_once_it_has_a_file_that_its_mark_covers(replicas):
    cluster = replicas(3)
    items = [upload("many", str(number), size=8) for number in range(LARGE_CATALOG + 1)]
    version = publish(cluster, items).version
    healthy(cluster, NAME, version)
    cluster.kill(NAME)
    with stored(cluster, NAME) as store:
        store.erase([items[7].entry.digest])
    cluster.start(NAME)
    eventually(lambda: status(cluster, NAME).get("whole"))
    assert has_bytes(cluster, NAME, items[7])


async def test_telling_of_lost_blobs_reads_no_mark(cluster, monkeypatch):
    """Each peer asks several times a second."""
    async with counting_for_ever(cluster, monkeypatch) as inventory:
        monkeypatch.setattr(lost_files, "is_lost", is_lost := Mock(return_value=True))
        inventory.lost([SMALL.entry.digest, LARGE.entry.digest])
        is_lost.reset_mock()
        assert "a restore has lost 2 blobs" in inventory.warning() and not is_lost.called
