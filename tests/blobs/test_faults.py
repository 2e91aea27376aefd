"""The blob store under crashes, full disks, flipped bits and many writers."""

import hashlib
import os
import random
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from hashlib import sha256

import pytest

from keelmirror.blobs.index import Index
from keelmirror.blobs.store import INLINE_LIMIT, BlobStore
from keelmirror.disk import seal
from keelmirror.errors import KeelError
from tests.support.blobs import blob, blobs, on_disk

PRELUDE = """
import hashlib, itertools, os, pathlib, resource, sys
from keelmirror.blobs.store import *
from tests.support.blobs import *
folder = pathlib.Path(sys.argv[1])
"""


def start(script, *arguments):
    command = [sys.executable, "-c", PRELUDE + script, *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def digests_of(items):
    return [digest for digest, _ in items]


def filled(folder, items):
    store = BlobStore(folder, durable=True)
    store.put_many(items)
    store.close()
    return BlobStore(folder, durable=True)


def flip(path, position, bit=0):
    with path.open("r+b") as file:
        byte = os.pread(file.fileno(), 1, position)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1 << bit]), position)


def scrub(store):
    damaged, resume = store.scrub(max_bytes=50_000)
    while resume:
        more, resume = store.scrub(resume, max_bytes=50_000)
        damaged += more
    return damaged


WRITER = """
store = BlobStore(folder, durable=True)
for step in itertools.count():
    items = blobs(20, 3000, f"{sys.argv[2]} {step}")
    items.append(blob(f"{sys.argv[2]} {step} large", INLINE_LIMIT + 1))
    store.put_many(items)
    print(*(digest.hex() for digest, _ in items), flush=True)
"""


def test_killing_a_writer_loses_nothing_confirmed_and_leaves_no_false_claim(tmp_path):
    confirmed = []
    for run in range(6):
        with start(WRITER, tmp_path, run) as writer:
            for _ in range(2):
                confirmed += map(bytes.fromhex, writer.stdout.readline().split())
            with pytest.raises(subprocess.TimeoutExpired):
                writer.wait(run * 0.003)
            writer.kill()
        store = BlobStore(tmp_path, durable=True)
        assert store.missing(confirmed) == []
        assert set(scrub(store)).isdisjoint(confirmed)
        store.close()
    assert len(confirmed) == 6 * 2 * 21


def test_a_durable_store_syncs_the_bytes_before_the_index_names_them(tmp_path, monkeypatch):
    store = filled(tmp_path, blobs(1, 10))
    events, fsync, change = [], os.fsync, Index.change

    def record_fsync(fd):
        events.append(os.readlink(f"/proc/self/fd/{fd}"))
        fsync(fd)

    def record_change(index, **changes):
        events.append("index")
        change(index, **changes)

    store.usage()
    monkeypatch.setattr(os, "fsync", record_fsync)
    monkeypatch.setattr(Index, "change", record_change)
    store.put_many([blob("small", 100)])
    assert events == [str(tmp_path / "1.pack"), "index"]
    events.clear()
    digest, data = blob("large", INLINE_LIMIT + 1)
    store.put_many([(digest, data)])
    assert digest.hex() in events[0]
    assert events[1:] == [*map(str, store.path(digest).parents[:3]), "index"]


def test_an_erase_also_finds_what_a_killed_writer_left(tmp_path):
    store = filled(tmp_path, blobs(1, 10))
    script = """
from keelmirror.blobs.index import Index
store = BlobStore(folder, durable=True)
digest, data = blob("bad", 500)
store.spool(digest, 500).write(data)
Index.change = lambda *_, **__: os._exit(9)
store.put_many([(digest, data)])
"""
    with start(script, tmp_path) as writer:
        assert writer.wait() == 9
    digest, data = blob("bad", 500)
    assert store.missing([digest]) and on_disk(tmp_path, data)
    store.erase([digest])
    assert not on_disk(tmp_path, data)


def test_a_full_disk_is_a_clear_error_and_the_store_works_afterwards(tmp_path):
    script = """
store = BlobStore(folder, durable=True)
old = blobs(10, 1000)
store.put_many(old)
resource.setrlimit(resource.RLIMIT_FSIZE, (200_000, -1))
batches = [blobs(100, 10_000, "pack"), blobs(9000, 4, "index"), [blob("l", INLINE_LIMIT + 1)]]
for items in batches:
    try:
        store.put_many(items)
    except DiskTrouble as error:
        print(error)
    assert len(store.missing(digest for digest, _ in items)) == len(items)
    assert store.read(old[0][0]) == old[0][1]
resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))
for items in [*batches, old]:
    store.put_many(items)
    digests = [digest for digest, _ in items]
    assert store.verify(digests) == store.missing(digests) == []
"""
    with start(script, tmp_path) as process:
        errors = process.stdout.read().splitlines()
        assert process.wait() == 0
    assert len(errors) == 3
    assert all(error.startswith(f"cannot store files in {tmp_path}") for error in errors)


def test_a_scrub_drops_exactly_the_blobs_with_flipped_bits(tmp_path):
    items = [*blobs(100, 995), blob("large", INLINE_LIMIT + 1)]
    store = filled(tmp_path, items)
    flip(tmp_path / "1.pack", 10_500)  # content
    flip(tmp_path / "1.pack", 20_003)  # length
    flip(store.path(items[100][0]), 77)
    hit = digests_of([items[10], items[20], items[100]])
    assert sorted(scrub(store)) == sorted(hit)
    assert store.missing(digests_of(items)) == hit
    store.put_many(items)
    assert scrub(store) == store.missing(digests_of(items)) == []


@pytest.mark.parametrize("seed", [*range(25), 231, 1087, 1377, 1461])
def test_flipped_bits_in_the_index_lose_no_blob(tmp_path, seed):
    items = [*blobs(300, 50), blob("large", INLINE_LIMIT + 1)]
    store = filled(tmp_path, items)
    [index] = tmp_path.glob("*.index")
    chance = random.Random(seed)
    for _ in range(chance.choice([1, 5, 50])):
        flip(index, chance.randrange(index.stat().st_size), chance.randrange(8))
    assert scrub(store) == []
    assert [store.read(digest) for digest, _ in items[:-1]] == [data for _, data in items[:-1]]
    store.put_many(blobs(5, 50, "more"))
    assert scrub(store) == store.missing(digests_of(items)) == []


@pytest.mark.parametrize("name", ["*.index", "state"])
@pytest.mark.parametrize("content", [None, b"", b"garbage" * 1000], ids=["gone", "empty", "junk"])
def test_a_rebuilt_index_has_every_blob_but_the_erased_ones(tmp_path, name, content):
    items = [*blobs(20, 50), blob("empty", 0), blob("large", INLINE_LIMIT + 1)]
    store = filled(tmp_path, items)
    store.erase([items[3][0]])
    store.close()
    [path] = tmp_path.glob(name)
    path.unlink()
    if content is not None:
        path.write_bytes(content)
    store = BlobStore(tmp_path, durable=True)
    assert store.missing(digests_of(items)) == [items[3][0]]
    assert store.usage().blobs == len(items) - 1


@pytest.mark.parametrize("position", range(5))
def test_a_rebuild_reads_past_a_damaged_header(tmp_path, position):
    items = blobs(100, 995)
    store = filled(tmp_path, items)
    flip(tmp_path / "1.pack", 20_000 + position)
    (tmp_path / "state").unlink()
    assert store.missing(digests_of(items)) == [items[20][0]]


def test_a_cut_off_pack_only_makes_blobs_missing(tmp_path):
    items = blobs(100, 995)
    store = filled(tmp_path, items)
    os.truncate(tmp_path / "1.pack", 50_500)
    assert store.missing(digests_of(items)) == digests_of(items[50:])
    store.put_many(items)
    assert scrub(store) == store.missing(digests_of(items)) == []


def test_a_store_of_another_format_is_refused_and_left_alone(tmp_path):
    store = filled(tmp_path, blobs(1, 10))
    (tmp_path / "state").write_bytes(seal(2, bytes(16)))
    before = sorted(tmp_path.iterdir())
    with pytest.raises(KeelError, match="has format 2"):
        store.put_many(blobs(2, 10))
    assert sorted(tmp_path.iterdir()) == before


def test_processes_that_share_a_small_cache_read_only_right_bytes(tmp_path):
    script = """
store = BlobStore(folder, durable=False, budget=300_000)
hits = 0
for step in range(60):
    items = blobs(10, 3000, str((step * int(sys.argv[2])) % 23))
    store.put_many(items)
    store.touch([items[0][0]])
    for digest, data in items:
        assert (found := store.read(digest)) in (None, data)
        hits += found is not None
assert hits
"""
    for process in [start(script, tmp_path, number) for number in range(1, 5)]:
        with process:
            assert process.wait() == 0
    store = BlobStore(tmp_path, durable=False, budget=300_000)
    assert scrub(store) == []
    assert 0 < store.usage().bytes <= 300_000


def test_threads_can_share_one_store(tmp_path):
    store = BlobStore(tmp_path, durable=False)

    def work(number):
        items = blobs(20, 1000, str(number % 30))
        store.put_many(items)
        return all(hashlib.sha256(store.read(digest)).digest() == digest for digest, _ in items)

    with ThreadPoolExecutor(6) as pool:
        assert all(pool.map(work, range(90)))
    assert store.usage() == (600, 600 * 1005)


def test_a_scrub_finds_what_damage_in_the_index_log_has_hidden(tmp_path):
    store = BlobStore(tmp_path / "first", durable=False, budget=16 << 20)
    store.put_many(blobs(1, 100, "earlier"))
    log = next(store.folder.glob("*.index-wal"))
    intact = log.stat().st_size
    for name, hidden in ("large", blobs(1, INLINE_LIMIT + 1)), ("packs", blobs(9, 400_000)):
        store.put_many(hidden)
        copy = shutil.copytree(store.folder, tmp_path / name)  # as a crash leaves it
        with (copy / log.name).open("r+b") as file:
            file.seek(intact + 100)
            file.write(b"damage")
        with closing(BlobStore(copy, durable=False)) as again:
            digests = [digest for digest, _ in hidden]
            assert again.missing(digests) == digests
            again.scrub()
            again.erase(digests)
        assert not any(on_disk(copy, data) for _, data in hidden)
        store.erase(digests)
        intact = log.stat().st_size
    store.close()


@pytest.mark.parametrize("position", [1, 2])
def test_a_rebuild_wipes_a_blob_that_it_cannot_index(tmp_path, position):
    some = blobs(3, 1000)
    with closing(BlobStore(tmp_path, durable=False)) as store:
        store.put_many(some)
    with (tmp_path / "1.pack").open("r+b") as file:
        file.seek(position * 1005)
        file.write(b"?")
    next(tmp_path.glob("*.index")).unlink()
    with closing(BlobStore(tmp_path, durable=False)) as store:
        assert store.missing(digest for digest, _ in some) == [some[position][0]]
    assert not on_disk(tmp_path, some[position][1])


@pytest.mark.parametrize("durable", [True, False])
def test_a_record_torn_by_a_cut_stays_missing_while_the_others_return(tmp_path, durable):
    items = blobs(5, 1000)
    with closing(BlobStore(tmp_path, durable=durable)) as store:
        store.put_many(items)
    os.truncate(next(tmp_path.glob("*.pack")), 2500)
    with closing(BlobStore(tmp_path, durable=durable)) as store:
        store.put_many(items[3:])
        assert store.missing(digest for digest, _ in items) == [items[2][0]]
        store.put_many(items)
        assert [bytes(store.read(digest)) for digest, _ in items] == [data for _, data in items]


@pytest.mark.parametrize("bit", range(32))
@pytest.mark.parametrize("erased", [True, False])
def test_a_flipped_length_costs_a_rebuild_no_other_blob(tmp_path, bit, erased):
    """It may lead into another blob, an erased one's zeros, or the zeros that end a pack."""
    items, gone = blobs(20, 995), [blob("gone", 100_000)] * erased
    store = filled(tmp_path, [*items[:10], *gone, *items[10:]])
    store.erase(digests_of(gone))
    flip(tmp_path / "1.pack", 3004 - bit // 8, bit % 8)
    (tmp_path / "state").unlink()
    store.erase(
        list(set(store.digests()) - set(digests_of(items)))
    )  # as a replica's collector does
    assert scrub(store) == []
    assert store.missing(digests_of(items)) == [items[3][0]]


@pytest.mark.parametrize("bit", range(32))
@pytest.mark.parametrize("kind", ["even", "headers"])
def test_a_flipped_length_that_looks_right_costs_a_rebuild_no_other_blob(tmp_path, bit, kind):
    """It may end at a later record, or bare content that reads as a header and ends in zeros."""
    items = blobs(20, 1019)  # with its header, a power of two
    if kind == "headers":
        content = items[3][1][:500] + b"B" + (20_000).to_bytes(4) + items[3][1][500:]
        items[3] = sha256(content).digest(), content
    store = filled(tmp_path, items)
    flip(tmp_path / "1.pack", 3 * 1024 + 4 - bit // 8, bit % 8)
    (tmp_path / "state").unlink()
    store.erase(list(set(store.digests()) - set(digests_of(items))))
    assert scrub(store) == []
    assert store.missing(digests_of(items)) == [items[3][0]]
