"""Whatever a caller holds is bounded, and running out of something is never taken for damage."""

import asyncio
import errno
import gc
import os
import resource
import socket
import ssl
import weakref
from contextlib import AsyncExitStack, ExitStack, suppress
from urllib.parse import urlsplit

import lmdb
import pytest

from keelmirror.catalog.failures import is_exhaustion
from keelmirror.client.selection.patience import Patience
from keelmirror.errors import Damaged
from keelmirror.mirror.serve import front
from keelmirror.node.chores import outlast_exhaustion
from keelmirror.wire import messages
from keelmirror.wire.messages import Ask, Known, encode
from tests.support.cluster import eventually
from tests.support.load import client_of
from tests.support.mirrors import LARGE, File, contents, files
from tests.support.slow_link import slow_link

M0 = "mirror-0"
LIMIT = 512  # descriptors


@pytest.fixture
def call():
    """Opens a connection that sends a request, if given a path, and reads only its first byte."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as stack:

        def call(cluster, path=None, body=b""):
            caller = stack.enter_context(socket.socket())
            caller.settimeout(60)
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # small buffers
            caller.connect(("127.0.0.1", urlsplit(cluster.url(M0)).port))
            if path and (ca := cluster.client_config.ca):
                tls = ssl.create_default_context(cadata=ca)
                caller = stack.enter_context(tls.wrap_socket(caller, server_hostname="127.0.0.1"))
            if path:
                head = (
                    f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: mirror\r\n"
                    f"Authorization: Bearer {cluster.token}\r\nContent-Length: {len(body)}\r\n\r\n"
                )
                caller.sendall(head.encode() + body)
                assert caller.recv(1)
            return caller

        yield call


def batch_of(some):
    return encode(Ask(Known.of(1, 0), [file.key for file in some], [], []))


def generation(cluster, name):
    return os.readlink(cluster.data(name) / "catalog" / "current")


def catalog_of(cluster, name):
    return lmdb.open(str(cluster.data(name) / "catalog" / "current"), readonly=True)


def limit_descriptors(cluster, name, soft):
    hard = resource.prlimit(cluster.pid(name), resource.RLIMIT_NOFILE)[1]
    resource.prlimit(cluster.pid(name), resource.RLIMIT_NOFILE, (soft or hard, hard))


async def test_slow_downloads_keep_no_version_of_the_catalog_open(start, call):
    cluster, probe = await start(mirrors=1, workers=1)
    large, batch = File("large", 8 << 20), files("batch", 8, 1 << 20)
    await probe.publish([large, *batch], [M0])
    for later in files("later", 12):
        await probe.publish([later], [M0])
        call(cluster, large.path)
        call(cluster, messages.FETCH, batch_of(batch))
    with catalog_of(cluster, M0) as env:
        assert len(env.readers().splitlines()[1:]) <= 4


@pytest.mark.parametrize("name", [M0, "authority-0"])
async def test_a_full_table_of_readers_is_not_damage(start, name):
    cluster, probe = await start(mirrors=1, workers=1, max_age=10)
    before = generation(cluster, name), cluster.pid(name)
    with catalog_of(cluster, name) as env:
        readers = []
        with suppress(lmdb.ReadersFullError):
            while True:
                readers.append(env.begin())
        writing = asyncio.create_task(probe.publish([file := File("meanwhile")], [M0]))
        async with asyncio.timeout(60):
            while "READERS_FULL" not in cluster.log(name):
                with suppress(lmdb.ReadersFullError):
                    readers.append(env.begin())
                await asyncio.sleep(0.05)
        await asyncio.sleep(2)
    with suppress(Exception):  # it may have been turned away
        await writing
    eventually(lambda: cluster.get(M0, "/v1/status")[0] == 200)
    await probe.publish([file], [M0])
    assert (await probe.fetch(M0, [file])).blobs == contents([file])
    assert (generation(cluster, name), cluster.pid(name)) == before


async def test_a_mirror_without_any_descriptor_waits_and_then_serves(start):
    cluster, probe = await start(mirrors=1, workers=1, max_age=10)
    before = generation(cluster, M0), cluster.pid(M0)
    limit_descriptors(cluster, M0, 3)
    await probe.publish([file := File("meanwhile")])
    eventually(lambda: "Too many open files" in cluster.log(M0))
    await asyncio.sleep(3)
    limit_descriptors(cluster, M0, None)
    await probe.publish([File("after")], [M0])
    assert (await probe.fetch(M0, [file])).blobs == contents([file])
    assert (generation(cluster, M0), cluster.pid(M0)) == before


@pytest.mark.parametrize("tls", [False, True])
@pytest.mark.parametrize("crowd", ["silent", "idle", "large", "batch"])
async def test_more_callers_than_descriptors_lock_nobody_out(start, call, tls, crowd):
    cluster, probe = await start(mirrors=1, workers=1, tls=tls)
    small, large, batch = File("small"), File("large", 4 << 20), files("batch", 4, 1 << 20)
    await probe.publish([small, large, *batch], [M0])
    await probe.fetch(M0, batch)
    await probe.get(M0, large.path)
    limit_descriptors(cluster, M0, LIMIT)
    request = {
        "silent": (),
        "idle": (messages.STATUS,),
        "large": (large.path,),
        "batch": (messages.FETCH, batch_of(batch)),
    }[crowd]
    async with probe.open(M0, messages.WATCH, Known.of(1, 0)) as beats:
        for _ in range(LIMIT + 50):
            call(cluster, *request)
        assert (await probe.fetch(M0, [small])).blobs == contents([small])
        await asyncio.sleep(1.1)  # by which the crowd has shown itself slow
        assert await probe.get(M0, large.path) == large.data
        await beats.content.readany()
        await probe.stop("revoke", [small])
        assert await asyncio.wait_for(beats.content.readany(), 60)
    assert probe.metric(M0, "connections") < LIMIT / 2 + 1
    assert "Too many open files" not in cluster.log(M0)


async def test_downloads_end_whole_though_their_files_are_evicted(start):
    cluster, probe = await start(mirrors=1, workers=2)
    cluster.configure(M0, cache_bytes=20 << 20)
    cluster.restart(M0)
    await probe.publish(some := files("evicted", 6, 16 << 20), [M0])
    async with AsyncExitStack() as stack:
        answers = [await stack.enter_async_context(probe.open(M0, file.path)) for file in some]
        eventually(lambda: probe.metric(M0, "blobs_fetched") == 6 and len(probe.held(M0, some)) < 3)
        for file, answer in zip(some, answers, strict=True):
            assert await answer.read() == file.data
    assert probe.metric(M0, "blobs_fetched") == 6


async def test_the_end_of_a_file_is_sent_without_waiting_for_its_start(start):
    cluster, probe = await start(mirrors=1)
    await probe.publish([file := File("resumed", 40 * LARGE)], [M0])
    with slow_link(cluster.url("authority-0"), rate=1e6) as link:
        cluster.detour(M0, {"authority-0": link.url})
        rest = await probe.get(M0, file.path, headers={"Range": f"bytes={39 * LARGE}-"})
        assert rest == file.data[39 * LARGE :] and link.delivered < 30 * LARGE


async def test_a_clients_lanes_draw_no_second_copy_over_a_slow_link(start):
    cluster, probe = await start(mirrors=1)
    await probe.publish([file := File("in-lanes", 8 * LARGE)], [M0])
    with slow_link(cluster.url("authority-0"), rate=1.5e6) as link:
        cluster.detour(M0, {"authority-0": link.url})
        async with client_of(cluster, cluster.url(M0)) as client:
            large = client._fetcher.large
            assert await large.in_memory(file.entry, Patience(120), lambda *_: None) == file.data
        eventually(lambda: probe.held(M0, [file]))
        assert link.delivered < 9 * LARGE


async def test_garbage_that_has_outlived_a_collection_is_freed_too(monkeypatch):
    monkeypatch.setattr(front, "COLLECT_SECONDS", 0)
    cycle, freed = asyncio.Event(), asyncio.Event()
    cycle.itself = cycle
    weakref.finalize(cycle, freed.set)
    gc.collect()
    gc.disable()
    del cycle
    collecting = asyncio.create_task(front.collect_garbage())
    try:
        await asyncio.wait_for(freed.wait(), 60)
    finally:
        collecting.cancel()
        gc.enable()


async def test_background_work_waits_out_exhaustion_and_nothing_else(monkeypatch):
    monkeypatch.setattr("keelmirror.node.chores.RETRY_SECONDS", 0)
    short = [
        MemoryError(),
        OSError(errno.EMFILE, "files"),
        lmdb.ReadersFullError("readers"),
        lmdb.Error(f"mdb_txn_commit: {os.strerror(errno.EIO)}"),
    ]
    other = [lmdb.CorruptedError("MDB_CORRUPTED"), Damaged("flipped"), PermissionError()]
    assert not any(map(is_exhaustion, other))
    errors = iter([*short, ExceptionGroup("", short), ExceptionGroup("", [*short, *other])])

    async def chore():
        raise next(errors)

    with pytest.raises(ExceptionGroup) as raised:
        await outlast_exhaustion(chore)
    assert list(raised.value.exceptions) == other


async def test_listeners_leave_room_for_large_files(start, call):
    cluster, probe = await start(mirrors=1, workers=1)
    await probe.publish([large := File("large", LARGE)], [M0])
    limit_descriptors(cluster, M0, LIMIT)
    for _ in range(LIMIT // 2):
        if b" 200 " not in (listener := call(cluster, messages.WATCH, encode(Known.of(1, 0)))).recv(
            15
        ):
            listener.close()
    assert await probe.get(M0, large.path) == large.data
