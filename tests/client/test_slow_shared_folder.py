"""The event loop goes on while a download waits for the shared folder."""

import asyncio
import os
import threading
from hashlib import sha256
from types import SimpleNamespace

import pytest

from keelmirror.client.sharing import shared_cache
from keelmirror.client.sharing.shared_folder import INNER, SharedFolder
from keelmirror.client.transfer.cache import Cache, HeldFile
from keelmirror.client.transfer.downloads import Downloads

CALLS = "__enter__", "read", "lock", "adding", "count"
CONTENTS = {sha256(it).digest(): it for it in (b"one", b"two", b"three")}
FILES = [SimpleNamespace(digest=digest, size=len(it)) for digest, it in CONTENTS.items()]


class Kept(Downloads):
    def __init__(self):
        super().__init__()
        self.files = {}

    def lacks(self, wanted):
        return wanted.digest not in self.files

    async def find(self, wanted):
        pass

    def add(self, wanted, content):
        self.files[wanted.digest] = content

    def flush(self):
        pass


async def fetch(files, downloads):
    for it in files:
        downloads.add(it, CONTENTS[it.digest])


def stored(folder):
    files = (it for it in (folder / INNER).iterdir() if len(it.name) == 64)
    return {bytes.fromhex(it.name): it.read_bytes() for it in files}


@pytest.fixture
def cache(tmp_path, monkeypatch):
    monkeypatch.setattr(shared_cache, "HUNG_SECONDS", 60)
    return shared_cache.SharedCache(tmp_path, 1 << 30, timeout=3600)


def needs_a_turn(monkeypatch, name):
    """The call returns only once the event loop has run."""
    loop, real = asyncio.get_running_loop(), getattr(SharedFolder, name)

    def slow(*args, **options):
        loop.call_soon_threadsafe((turned := threading.Event()).set)
        turned.wait()
        return real(*args, **options)

    monkeypatch.setattr(SharedFolder, name, slow)


@pytest.mark.parametrize("call", CALLS)
async def test_small_files_hold_up_no_other_request(cache, tmp_path, monkeypatch, call):
    needs_a_turn(monkeypatch, call)
    await cache.obtain(FILES, first := Kept(), fetch)
    assert first.files == stored(tmp_path) == CONTENTS
    await cache.obtain(FILES, second := Kept(), None)
    assert second.files == CONTENTS


@pytest.mark.parametrize("call", CALLS)
async def test_a_large_file_holds_up_no_other_request(cache, tmp_path, monkeypatch, call):
    async def take_from(chunks):
        assert not [it async for it in chunks]

    needs_a_turn(monkeypatch, call)
    (source := tmp_path / "source").write_bytes(b"one")
    file = HeldFile.of(os.open(source, os.O_RDONLY))
    job = SimpleNamespace(entry=FILES[0], take_from=take_from, done=lambda: False, file=file)
    async with cache.sharing(job):
        pass
    assert stored(tmp_path) == {FILES[0].digest: b"one"}


async def test_erasing_holds_up_no_other_request(cache, tmp_path, monkeypatch, caplog):
    await cache.obtain(FILES, Kept(), fetch)
    needs_a_turn(monkeypatch, "__enter__")
    (own := Cache(tmp_path / "home", 1 << 20)).shared = cache
    own.erase([FILES[0].digest])  # as a refusal does
    assert FILES[0].digest in stored(tmp_path) and not caplog.text
    await asyncio.to_thread(cache.finish_erasing)
    own.close()
    assert stored(tmp_path).keys() == {it.digest for it in FILES[1:]}


async def test_bytes_beyond_the_bound_are_written_before_more_come(cache, tmp_path, monkeypatch):
    async def checked(files, downloads):
        await fetch(files, downloads)
        assert stored(tmp_path) == CONTENTS

    monkeypatch.setattr(shared_cache, "UNWRITTEN_BYTES", 0)
    monkeypatch.setattr(shared_cache, "BLOCKING_SECONDS", 60)
    await cache.obtain(FILES, Kept(), checked)


async def test_making_room_holds_up_no_other_request(cache, monkeypatch):
    needs_a_turn(monkeypatch, "__enter__")
    monkeypatch.setattr(SharedFolder, "prune", lambda folder, budget, size: pruned.append(size))
    pruned = []
    await cache.make_room(1 << 60)
    assert pruned == [1 << 60]


async def test_a_folder_that_falls_behind_goes_without_files(cache, tmp_path, monkeypatch):
    monkeypatch.setattr(shared_cache, "UNWRITTEN_BYTES", 1)
    needs_a_turn(monkeypatch, "adding")
    await cache.obtain(FILES, kept := Kept(), fetch)
    assert kept.files == CONTENTS and stored(tmp_path) == {FILES[0].digest: b"one"}
