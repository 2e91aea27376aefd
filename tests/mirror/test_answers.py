"""What a healthy mirror answers: in one process, in several, and over TLS."""

import asyncio
import os
import select
import time

import aiohttp
import lmdb
import pytest

from keelmirror.mirror.serve.pushing import CALM_BURST, CALM_GAP
from keelmirror.node.send_queue import STALL_SECONDS
from keelmirror.verify import stamps
from keelmirror.verify.beats import period
from keelmirror.verify.leaves import PROJECT_BYTES, State
from keelmirror.wire import frames, hints, messages
from keelmirror.wire.calls import LATE_PRIORITY, HttpError
from keelmirror.wire.frames import read_frames
from keelmirror.wire.messages import Known, Time, TimeAsk, decode
from keelmirror.wire.pushes import Push
from tests.support.blobs import on_disk
from tests.support.cluster import eventually, running_cluster
from tests.support.mirrors import LARGE, PATIENCE, File, contents, files, probing

M = "mirror-0"
BOTH = (M, "mirror-1")


@pytest.fixture(scope="module", params=[{}, {"workers": 3}, {"tls": True}], ids=str)
def running(request, tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("keel"), **request.param) as cluster:
        yield cluster


@pytest.fixture
async def probe(running):
    async with probing(running) as probe:
        yield probe


async def status(probe, path, **options):
    try:
        await probe.get(M, path, **options)
    except HttpError as error:
        return error.status
    return 200


async def test_one_round_trip_gives_a_beat_proofs_and_the_small_files(probe):
    small, large, absent = (
        [*files("trip", 300, 9000), File("trip-empty", 0)],
        File("trip-large", LARGE),
        File("trip-absent"),
    )
    await probe.publish([*small, large], BOTH)
    asked = [*small, large, absent, small[0]]
    for fetched in await asyncio.gather(*(probe.fetch(name, asked) for name in BOTH * 4)):
        answers = fetched.answers([file.key for file in asked])
        assert [len(answer.leaves) for answer in answers] == [1] * 302 + [0, 1]
        assert fetched.blobs == contents(small)
    assert (await probe.fetch(M, prove=[small[0].key])).blobs == {}
    by_digest = await probe.fetch(M, blobs=[small[1].digest, large.digest, absent.digest])
    assert by_digest.blobs == contents([small[1]]) and by_digest.proof is None


async def test_a_listing_that_the_client_has_is_not_sent_again(probe):
    file = File("listed")
    await probe.publish([file], [M])
    prefix = file.key[:PROJECT_BYTES]
    [first] = (await probe.fetch(M, prove=[prefix])).answers([prefix])
    again = await probe.fetch(M, prove=[prefix], have={prefix: first.bucket})
    assert again.proof.branches == [None]
    assert again.answers([prefix], {prefix: first}) == [first]
    await probe.stop("hold", [file], [M])
    changed = await probe.fetch(M, prove=[prefix], have={prefix: first.bucket})
    assert changed.answers([prefix])[0].leaves[-1].state is State.HELD


@pytest.mark.parametrize("size", [1000, 5 * LARGE])
async def test_a_blob_is_served_by_digest_whole_or_in_part(probe, size):
    file = File(f"ranged-{size}", size)
    await probe.publish([file], [M])
    for _ in ("missed", "cached"):
        assert await probe.get(M, file.path, headers={"Range": "bytes=10-19"}) == file.data[10:20]
        assert await probe.get(M, file.path) == file.data
        assert await probe.get(M, file.path, headers={"Range": "bytes=-7"}) == file.data[-7:]
    assert await probe.get(M, file.path, headers={"Range": "lines=1"}) == file.data
    assert await status(probe, file.path, headers={"Range": f"bytes={size}-"}) == 416
    assert await status(probe, File("never published").path) == 404
    assert await status(probe, messages.BLOB + "zz") == 404


async def test_revoked_bytes_are_never_served_again_and_leave_the_disk(probe):
    bad, good = [File("bad"), File("bad-large", LARGE)], File("good")
    await probe.publish([*bad, good], BOTH)
    for name in BOTH * 3:
        await asyncio.gather(*(probe.fetch(name, [*bad, good]) for _ in range(4)))
        await probe.get(name, bad[1].path)
    assert all(on_disk(probe.cluster.data(M), file.data) for file in bad)
    await probe.stop("revoke", bad, BOTH)
    digests = [file.digest for file in bad]
    asks = (probe.fetch(name, [*bad, good], blobs=digests) for name in BOTH * 8)
    for fetched in await asyncio.gather(*asks):
        assert fetched.blobs == contents([good])
        answers = fetched.answers([file.key for file in (*bad, good)])
        assert answers[0].leaves[0].state is State.REVOKED
    assert [await status(probe, file.path) for file in bad] == [410, 410]
    assert (
        await probe.get(M, messages.BLOB_BATCH, body=messages.Pull(digests, True)) == b"E\0\0\0\0"
    )
    for name in BOTH:
        folder = probe.cluster.data(name)
        eventually(lambda: not any(on_disk(folder, file.data) for file in bad))  # noqa: B023


async def test_held_bytes_are_kept_but_not_served_until_released(probe):
    file = File("held")
    await probe.publish([file], [M])
    await probe.fetch(M, [file], blobs=[file.digest])
    await probe.stop("hold", [file], [M])
    assert await status(probe, file.path) == 410
    assert (await probe.fetch(M, [file], blobs=[file.digest])).blobs == {}
    assert probe.held(M, [file])
    await probe.stop("release", [file], [M])
    assert (await probe.fetch(M, [file])).blobs == contents([file])


async def test_a_revocation_cuts_a_download_in_flight(probe):
    file = File("cut", 64 << 20)
    await probe.publish([file], [M])
    await probe.get(M, file.path)
    async with probe.open(M, file.path) as response:
        connection = select.poll()
        connection.register(response.connection.transport.get_extra_info("socket").fileno(), 0)
        await asyncio.sleep(0.5)  # unread, so that the buffers fill and the mirror waits
        await probe.stop("revoke", [file], [M])
        assert connection.poll(STALL_SECONDS / 2 * 1000)  # reset, with nothing more read
        with pytest.raises((aiohttp.ClientError, ConnectionError)):
            await response.read()


async def test_a_revocation_stops_a_file_late_in_a_long_batch(probe):
    batch = files("long", 60, 1 << 20)
    await probe.publish(batch, [M])
    await probe.fetch(M, batch)
    ask = messages.Ask(Known.of(1, 0), [file.key for file in batch], [], [])
    async with probe.open(M, messages.FETCH, ask) as response:
        await probe.stop("hold", batch[-1:], [M])  # a hold, so that no erasing hides the bytes
        body = await response.read()
    assert batch[-2].data in body and batch[-1].data not in body


async def test_a_stream_of_publishes_is_pushed_in_few_beats_that_leave_out_no_record(probe):
    some, pushed = files("streamed", 60), 0
    version = (await probe.publish([File("streamed")], [M])).version
    async with probe.open(M, messages.WATCH, Known.of(1, version, 1 << 14)) as response:
        began = time.monotonic()
        for file in some:
            last = (await probe.publish([file], [M])).version
        async for arrived in read_frames(response.content, PATIENCE):
            for push in (decode(content, Push) for _, content in arrived):
                versions = [record.version for record in push.records()]
                assert versions == list(range(version + 1, push.says.version + 1))
                assert not versions or push.records()[-1].hash == push.says.record
                version, pushed = push.says.version, pushed + 1
            if version >= last:
                break
    pace = min(CALM_GAP, period(probe.cluster.client_config.max_age) / 2)
    assert pushed <= CALM_BURST + 4 + (time.monotonic() - began) / pace


async def test_watchers_get_each_revocation_with_an_unbroken_chain_of_records(probe):
    some = files("watched", 3)
    version = (await probe.publish(some, [M])).version
    connected = asyncio.Barrier(21)

    async def watch():
        doubts, at = set(), version
        async with probe.open(M, messages.WATCH, Known.of(1, version, 1 << 14)) as response:
            await connected.wait()
            async for arrived in read_frames(response.content, PATIENCE):
                for push in (decode(content, Push) for _, content in arrived):
                    versions = [record.version for record in push.records()]
                    assert versions == list(range(at + 1, push.says.version + 1))
                    assert not versions or push.records()[-1].hash == push.says.record
                    at = push.says.version
                    doubts.update(*(record.doubted() for record in push.records()))
                if doubts == {file.digest[:8] for file in some}:
                    return

    async with asyncio.timeout(PATIENCE), asyncio.TaskGroup() as group:
        for _ in range(20):
            group.create_task(watch())
        await connected.wait()
        for file in some:
            await probe.stop("revoke", [file])


async def test_each_of_many_nonces_gets_a_time_and_an_index_above_every_saved_write(probe):
    outcome = await probe.publish([File("timed")])

    async def ask(nonce):
        time = decode(await probe.get(M, messages.TIME, body=TimeAsk(nonce, 1)), Time)
        return stamps.read(nonce, time.path, time.stamps, probe.root)

    readings = await asyncio.gather(*(ask(os.urandom(32)) for _ in range(100)))
    assert min(reading.index for reading in readings) >= outcome.index
    assert len(set(readings)) < 100  # some shared a stamp


@pytest.mark.parametrize("count", [0, 1, 40])
async def test_a_fetch_brings_a_hint_and_the_time_of_its_nonce(probe, count):
    some, nonce = files(f"stamped{count}", count, 500_000), os.urandom(32)
    outcome = await probe.publish([*some, File(f"stamped{count}")], [M])
    ask = messages.Ask(Known.of(1, 0), [file.key for file in some], [], [], nonce=nonce)
    for _ in ("missed", "cached"):
        async with probe.open(M, messages.FETCH, ask) as response:
            got = [it async for run in read_frames(response.content, PATIENCE) for it in run]
        assert hints.from_header(response.headers[messages.HINT_HEADER]).beat >= outcome.index
        [said] = [decode(content, Time) for kind, content in got if kind == frames.TIME]
        assert stamps.read(nonce, said.path, said.stamps, probe.root).index >= outcome.index
        assert {bytes(it) for kind, it in got if kind == frames.BLOB} == {it.data for it in some}


async def test_a_fetch_brings_its_files_when_nobody_tells_the_time(start):
    cluster, probe = await start(mirrors=1)
    await probe.publish([file := File("untimed")], [M])
    await probe.fetch(M, [file])
    for name in cluster.names("authority"):
        cluster.kill(name)
    ask = messages.Ask(Known.of(1, 0), [file.key], [], [], nonce=os.urandom(32))
    async with probe.open(M, messages.FETCH, ask) as response:
        got = dict([it async for run in read_frames(response.content, PATIENCE) for it in run])
    assert (got[frames.BLOB], got[frames.TIME]) == (file.data, b"")


@pytest.mark.parametrize("path", [messages.FETCH, messages.WATCH, messages.TIME, messages.FEED])
async def test_a_malformed_request_gets_a_clear_refusal(probe, path):
    assert await status(probe, path, body=b"\xc1 nonsense") == 400
    assert await status(probe, path, body=bytes(1 << 20) + b"!") == 413


async def test_a_mirror_that_nobody_asks_keeps_no_old_version_on_its_disk(start):
    cluster, probe = await start(mirrors=1)
    await probe.publish(some := files("once", 1), [M])
    await probe.fetch(M, blobs=[some[0].digest])
    for number in range(5):
        await probe.publish(files(f"later{number}", 1), [M])

    # LMDB reuses no page that was freed after its oldest reader began.
    with lmdb.open(str(cluster.data(M) / "catalog/current"), readonly=True) as env:
        newest = str(env.info()["last_txnid"])
        eventually(lambda: set(env.readers().split()[5::3]) <= {newest, "-"}, seconds=20)


async def test_a_hint_counts_the_downloads_that_are_not_late(start):
    _, probe = await start(mirrors=1)
    await probe.publish(some := files("counted", 1, 1000), [M])
    ask, loads = messages.Ask(Known.of(1, 0), [some[0].key], [], []), []
    for headers in ({"Priority": LATE_PRIORITY}, {}):
        async with probe.open(M, messages.FETCH, ask, headers=headers) as response:
            loads.append(hints.from_header(response.headers[messages.HINT_HEADER]).load)
    assert loads == [0, 1]
