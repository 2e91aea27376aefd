"""P4. A mirror that has seen a revocation never again serves or ingests the revoked bytes."""

import asyncio
import select
import shutil
import socket
import sys
from contextlib import ExitStack
from hashlib import sha256
from urllib.parse import urlsplit
from zipfile import ZipFile
from zlib import crc32

import pytest
from aiohttp import web

from keelmirror.ecosystems.archives import inspect
from keelmirror.errors import Refused
from keelmirror.wire import messages
from keelmirror.wire.calls import tls_context
from tests.support.authority import healthy
from tests.support.blobs import blob, on_disk
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.load import client_of, install, loaded, states
from tests.support.mirrors import LARGE, PATIENCE, File, contents, files
from tests.support.packages import npm_tarball, wheel, zip_bytes
from tests.support.peers import BadPeer
from tests.support.tools import VENV, js_path

A, M0, M1 = "authority-0", "mirror-0", "mirror-1"


# Never again serves.


def served_by(cluster, data):
    path = messages.BLOB + sha256(data).hexdigest()
    return [name for name in (M0, M1) if cluster.get(name, path) == (200, data)]


def revoke_everywhere(cluster, data):
    assert served_by(cluster, data) == [M0, M1]
    version = cluster.revoke(f"sha256:{sha256(data).hexdigest()}")["version"]
    for name in (M0, M1):
        healthy(cluster, name, version)


def assert_gone(cluster, data):
    path = messages.BLOB + sha256(data).hexdigest()
    assert [cluster.get(name, path)[0] for name in (M0, M1)] == [410, 410]
    eventually(lambda: not any(on_disk(cluster.data(name), data) for name in (M0, M1)))


def test_a_mirror_never_serves_revoked_bytes_again_and_erases_them(cluster, tmp_path):
    cluster.publish(path := wheel(tmp_path, "bad", files={"noise": blob("noise", 1000)[1]}))
    revoke_everywhere(cluster, data := path.read_bytes())
    assert_gone(cluster, data)
    cluster.keel("publish", path, code=None)
    cluster.restart(M0, M1)
    assert_gone(cluster, data)


def test_a_mirror_never_serves_revoked_bytes_as_another_wheels_metadata(cluster, tmp_path):
    """A zip may start with any text, so one file can be both a wheel and a METADATA."""
    bad = wheel(tmp_path, "bad")
    data = b"Metadata-Version: 2.1\nName: other\nVersion: 1.0\n\n" + bad.read_bytes()
    bad.write_bytes(data)
    other = with_metadata(wheel(tmp_path, "other"), data)
    cluster.publish(bad, other)
    revoke_everywhere(cluster, data)
    assert_gone(cluster, data)
    cluster.keel("fetch", "pkg:pypi/bad@1.0", "--to", "out", code=3)
    cluster.keel("fetch", "pkg:pypi/other@1.0", "--to", "out")
    assert (cluster.base / "out" / other.name).read_bytes() == other.read_bytes()


def with_metadata(path, metadata):
    with ZipFile(path) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    (name,) = (name for name in members if name.endswith("/METADATA"))
    path.write_bytes(zip_bytes(members | {name: metadata}))
    return path


@pytest.mark.parametrize("part", ["manifest", "metadata"])
@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_a_wheel_still_installs_once_no_mirror_serves_what_describes_it(
    shared_cluster, tmp_path, installer, part
):
    cluster, name = shared_cluster, f"{installer}_{part}"
    python = f"!=2.{crc32(name.encode())}"  # so that it shares its manifest with no other
    path = wheel(tmp_path, name, dependencies=[f"{name}_lib"], requires_python=python)
    cluster.publish(path, wheel(tmp_path, f"{name}_lib"))
    manifest, metadata = inspect(path).attachments
    revoke_everywhere(cluster, data := manifest if part == "manifest" else metadata)

    uv = VENV / "bin/uv", "pip", "install", "--python", sys.executable
    command = uv if installer == "uv" else (sys.executable, "-m", "pip", "install")
    cluster.keel("run", "--", *command, "--target", tmp_path / "site", name)
    assert (tmp_path / "site" / name).is_dir() and (tmp_path / "site" / f"{name}_lib").is_dir()
    assert served_by(cluster, data) == []


def test_an_npm_package_still_installs_once_no_mirror_serves_its_manifest(shared_cluster, tmp_path):
    cluster, app = shared_cluster, tmp_path / "app"
    path = npm_tarball(tmp_path, "described", dependencies={"described-lib": "^1"})
    cluster.publish(path, npm_tarball(tmp_path, "described-lib"))
    (manifest,) = inspect(path).attachments
    revoke_everywhere(cluster, manifest)

    app.mkdir()
    (app / "package.json").write_text("{}")
    env = {"PATH": js_path(tmp_path / "js"), "HOME": str(app)}
    cluster.keel("run", "--", "npm", "install", "described", cwd=app, env=env)
    assert {it.name for it in app.glob("node_modules/d*")} == {"described", "described-lib"}
    assert_gone(cluster, manifest)


@pytest.mark.parametrize("disk", ["backup", "empty"])
async def test_a_mirror_on_an_old_disk_never_serves_what_it_had_seen_revoked(
    start, lockfile, tmp_path, disk
):
    cluster, probe = await start(workers=2)
    bad, data = File("restored"), cluster.data(M0)
    await probe.publish([bad], [M0])
    await probe.fetch(M0, [bad])
    with loaded(cluster, lockfile, writers=1):
        cluster.pause(M0)
        shutil.copytree(data, tmp_path / "backup", symlinks=True)  # as a disk's snapshot would be
        cluster.resume(M0)
        await probe.stop("revoke", [bad], [M0])
        cluster.wipe(M0)
        if disk == "backup":
            assert on_disk((tmp_path / "backup").rename(data), bad.data)
        cluster.start(M0, wait=False)

        def first_answer():
            try:
                return (code := cluster.get(M0, bad.path)[0]) != 503 and code
            except OSError:
                return None

        assert eventually(first_answer) == 410
        eventually(lambda: not on_disk(data, bad.data))
        async with client_of(cluster, cluster.url(M0)) as client:
            await install(client, lockfile)


async def test_a_mirror_from_a_backup_serves_nothing_until_it_has_caught_up(
    start, tmp_path, request
):
    cluster, probe = await start(workers=2, max_age=360)
    bad = File("restored")
    await probe.publish([bad], [M0, M1])
    await probe.fetch(M0, [bad])
    cluster.stop(M0)
    shutil.copytree(cluster.data(M0), tmp_path / "backup", symlinks=True)
    cluster.start(M0)
    request.addfinalizer((stack := ExitStack()).close)
    valves = {name: stack.enter_context(valve_to(cluster.url(name))) for name in (A, M0)}
    cluster.detour(M1, {name: each.url for name, each in valves.items()})
    for each in valves.values():
        each.holds = "all"  # so M1 has an old, unexpired beat to offer
    await probe.stop("revoke", [bad], [M0])
    cluster.wipe(M0)
    (tmp_path / "backup").rename(cluster.data(M0))
    cluster.kill(A)
    cluster.start(M0, wait=False)
    eventually(lambda: cluster.log(M0).count("cannot follow") and answers(cluster, M0))
    for _ in range(50):
        assert cluster.get(M0, bad.path)[0] == cluster.get(M0, "/healthz")[0] == 503
        await asyncio.sleep(0.1)
    cluster.start(A)
    while (code := cluster.get(M0, bad.path)[0]) == 503:
        await asyncio.sleep(0.01)
    assert code == 410
    eventually(lambda: not on_disk(cluster.data(M0), bad.data))


@pytest.mark.parametrize("ending", ["stop", "kill"])
async def test_a_mirror_that_restarts_in_an_outage_serves_what_it_did(start, ending):
    cluster, probe = await start(mirrors=1, workers=2, max_age=900)
    good, bad = File("good"), File("bad")
    await probe.publish([good, bad], [M0])
    await probe.fetch(M0, [good, bad])
    await probe.stop("revoke", [bad], [M0])
    before = (await probe.fetch(M0)).head.beat.says
    cluster.kill(A)
    getattr(cluster, ending)(M0)
    cluster.start(M0, wait=False)
    eventually(lambda: (answers(cluster, M0) or [0])[0] == 200)
    fetched = await probe.fetch(M0, [good, bad])
    assert fetched.blobs == {good.digest: good.data}
    assert fetched.head.beat.says.index >= before.index


def answers(cluster, name):
    try:
        return cluster.get(name, "/healthz")
    except OSError:
        return None


def paused_reader(cluster, file, ending):
    """One whose buffer is so small that most of the answer stays in the mirror's kernel."""
    reader, url = socket.socket(), urlsplit(cluster.url(M0))
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    reader.settimeout(PATIENCE)
    reader.connect((url.hostname, url.port))
    if url.scheme == "https":
        context = tls_context(cluster.client_config.ca)
        reader = context.wrap_socket(reader, server_hostname=url.hostname)
    reader.sendall(
        f"GET {file.path} HTTP/1.1\r\nHost: keel\r\nConnection: {ending}\r\n"
        f"Authorization: Bearer {cluster.client_config.token}\r\n\r\n".encode()
    )
    assert b" 200 " in reader.recv(20)
    return reader


@pytest.mark.parametrize("tls", [False, True])
@pytest.mark.parametrize("ending", ["keep-alive", "close"])
async def test_a_mirror_takes_back_revoked_bytes_that_its_kernel_has_queued(start, tls, ending):
    cluster, probe = await start(mirrors=1, **({"tls": True} if tls else {}))
    bad, good = [File("queued", 200_000), File("queued-large", LARGE)], File("kept", 200_000)
    await probe.publish([*bad, good], [M0])
    for file in (*bad, good):
        await probe.get(M0, file.path)
    readers = [paused_reader(cluster, file, ending) for file in bad]
    bystander = paused_reader(cluster, good, ending)
    await asyncio.sleep(0.5)  # so that the mirror has written all that fits
    await probe.stop("revoke", bad, [M0])
    for reader in readers:
        with reader:
            (connection := select.poll()).register(reader, 0)
            assert connection.poll(PATIENCE / 3 * 1000)  # reset, with nothing more read
    with bystander:
        answer = b""
        while not answer.endswith(good.data):
            more = bystander.recv(1 << 20)
            assert more
            answer += more
        assert ending == "keep-alive" or bystander.recv(1) == b""


# Never again ingests.


async def test_a_mirror_never_asks_a_peer_for_revoked_bytes(start):
    cluster, probe = await start(mirrors=1, max_age=10)
    good, revoked, unknown = File("good"), files("revoked", 50), File("unknown")
    await probe.publish([good, *revoked])
    await probe.stop("revoke", revoked, [M0])
    held = contents([good, *revoked, unknown])

    async def bytes_for(digest):
        return held[digest]

    async with BadPeer(held, bytes_for) as peer:
        await peer.join(cluster)
        await peer.until(lambda: peer.listings >= 3)
    assert peer.asked == {good.digest}
    assert probe.held(M0, [good, *revoked, unknown]) == [good]


@pytest.mark.parametrize("size", [1000, LARGE])
async def test_a_mirror_never_ingests_bytes_that_were_revoked_on_their_way(start, size):
    cluster, probe = await start(mirrors=1, max_age=10)
    file, marker, revoked = File("racing", size), File("marker"), asyncio.Event()
    await probe.publish([file, marker], [M0])

    async def bytes_for(digest):
        await revoked.wait()
        return contents([file, marker])[digest]

    async with BadPeer([file.digest], bytes_for) as peer:
        await peer.join(cluster)
        await peer.until(lambda: peer.asked)
        await probe.stop("revoke", [file], [M0])
        await asyncio.sleep(0.3)  # so that the erase does not come last and hide a wrong copy
        peer.offered = [marker.digest]
        revoked.set()
        await peer.until(lambda: probe.held(M0, [marker]))
    assert not on_disk(cluster.data(M0), file.data)


class TricklingPeer(BadPeer):
    """It sends large blobs slowly until `go`, and notes when a reader leaves early."""

    def __init__(self, held):
        super().__init__(held, None)
        self.held, self.go, self.left = held, asyncio.Event(), asyncio.Event()

    async def get(self, request):
        self.asked.add(digest := bytes.fromhex(request.match_info["digest"]))
        response, data = web.StreamResponse(), self.held[digest]
        response.content_length = len(data)
        await response.prepare(request)
        try:
            for at in range(0, len(data), 1 << 15):
                await response.write(data[at : at + (1 << 15)])
                await asyncio.sleep(0.02 if self.go.is_set() else 1)
        except (ConnectionError, asyncio.CancelledError):
            self.left.set()
            raise
        return response


async def test_a_mirrors_repair_breaks_off_a_revoked_file_and_begins_no_other(start):
    cluster, probe = await start(mirrors=1, max_age=10)
    bad = files("repaired", 3, 4 * LARGE)
    await probe.publish(bad, [M0])
    async with TricklingPeer(contents(bad)) as peer:
        await peer.join(cluster)
        await peer.until(lambda: peer.asked)
        await probe.stop("revoke", bad, [M0])
        asked, listings = set(peer.asked), peer.listings
        peer.go.set()
        await peer.until(lambda: peer.listings > listings)
        assert peer.asked == asked and len(asked) < len(bad)
        await peer.until(peer.left.is_set)
    assert not any(on_disk(cluster.data(M0), file.data) for file in bad)


async def test_a_mirror_never_ingests_what_a_peer_kept_through_500_revocations(
    start, valve, lockfile
):
    cluster, probe = await start(workers=2)
    bad = [*files("burst", 499), File("burst-large", LARGE)]
    inward = {name: valve(cluster.url(name)) for name in (A, M0)}
    outward = valve(cluster.url(M1))
    cluster.detour(M1, {name: each.url for name, each in inward.items()})
    cluster.detour(M0, {M1: outward.url})
    await probe.publish(bad, [M0, M1])
    for name in (M0, M1):
        async with client_of(cluster, cluster.url(name), home="informed") as client:
            await install(client, bad)
        await probe.fetch(name, bad)
        await probe.get(name, bad[-1].path)

    with loaded(cluster, lockfile, cluster.url(M1), cluster.url(M0)) as load:
        cluster.pause(M1)
        for each in inward.values():
            each.holds = "news"  # or it would catch up within milliseconds of resuming
        for at in range(0, len(bad), 25):
            await probe.stop("revoke", bad[at : at + 25], [M0])
        eventually(lambda: not probe.held(M0, bad))
        async with client_of(cluster, cluster.url(M0), home="informed") as client:
            assert await states(client, bad[:1]) == ["revoked"]
        cluster.resume(M1)

        # It really does serve them, under a beat that a fresh machine still accepts.
        async with client_of(cluster, cluster.url(M1)) as client:
            await install(client, bad)
        async with client_of(cluster, cluster.url(M1), home="informed", timeout=2) as client:
            for file in (bad[0], bad[250], bad[-1]):
                with pytest.raises(Refused):
                    await install(client, [file])

        # Its peer is offered every one in repair, and has had time to act on a whole offer.
        outward.answered.clear()
        eventually(lambda: all(file.digest in outward.answered for file in bad))
        outward.asked.clear()
        eventually(lambda: messages.HOLDINGS.encode() in outward.asked)
        assert not any(file.data[:64] in outward.answered for file in bad)
        assert not probe.held(M0, bad)
        assert (await probe.fetch(M0, bad, blobs=contents(bad))).blobs == {}
        assert {cluster.get(M0, file.path)[0] for file in bad[::20] + bad[-1:]} == {410}

        load.carry_on()
        for each in inward.values():
            each.holds = None
        eventually(lambda: not probe.held(M1, bad))
    assert {cluster.get(M1, file.path)[0] for file in bad[::20] + bad[-1:]} == {410}
    for folder in (cluster.data(M0), cluster.data(M1)):
        assert not any(on_disk(folder, file.data) for file in bad[::50] + bad[-1:])
