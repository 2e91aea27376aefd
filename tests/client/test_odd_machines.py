"""Valid files arrive on a machine whose streams, clock, disk or cache are out of the ordinary."""

import asyncio
import os
import random
import shutil
import ssl
import subprocess
import time
from contextlib import closing, suppress
from datetime import timedelta
from itertools import count
from pathlib import Path

import pytest
from aiohttp import web
from msgspec.structs import replace

from keelmirror.client.client import Client
from keelmirror.client.freshness.trusted import FORMAT
from keelmirror.config import _has_host
from keelmirror.disk import locked, seal, unseal
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.ecosystems.targets import parse_target
from keelmirror.trust import certificates
from keelmirror.trust.tokens import reading_token, timing_token
from keelmirror.verify.state import Saved
from keelmirror.wire import messages
from keelmirror.wire.calls import HttpError
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Ask, Time, TimeAsk, decode, encode
from tests.support.cluster import eventually
from tests.support.faults import SmallDisk, WrongClock
from tests.support.fetching import TARGETS, fetch, files_in, publish
from tests.support.golang import module_zip
from tests.support.operating import admin
from tests.support.packages import npm_tarball

YEAR = 365 * 86_400


@pytest.mark.parametrize("redirection", ["<&-", ">&-", "2>&-", "<&- >&- 2>&-"])
def test_a_command_works_with_a_standard_stream_closed(
    shared_cluster, published, tmp_path, redirection
):
    shared_cluster.prefixes[tmp_path] = "sh", "-c", f'exec "$@" {redirection}', "sh"
    for target, code in ((TARGETS[0], 0), ("pkg:npm/absent@1.0.0", 5)):
        shared_cluster.keel("fetch", target, "--to", tmp_path / "out", home=tmp_path, code=code)
    assert len(files_in(tmp_path)) == 1


def test_files_of_one_name_are_told_apart_by_their_projects(shared_cluster, tmp_path):
    names, paths = ("example.com/a/b", "example.com/a-b"), []
    for number, name in enumerate(names):
        (folder := tmp_path / str(number)).mkdir()
        shared_cluster.publish(path := module_zip(folder, name, "v1.0.0"))
        paths.append(path)
    targets = [f"pkg:golang/{name}@v1.0.0" for name in names]
    shared_cluster.keel("fetch", *targets, "--to", tmp_path / "out")
    assert {path.read_bytes() for path in paths} <= set(files_in(tmp_path).values())


def test_a_suspended_command_holds_up_no_other(cluster, tmp_path):
    mirrors = [cluster.url("mirror-0")]
    publish(cluster, tmp_path, "early")
    fetch(cluster, mirrors, ["pkg:npm/early@1.0.0"], tmp_path)
    publish(cluster, tmp_path, "late")
    with locked(next(tmp_path.glob("home/*/trusted")).with_name("lock")):
        late = cluster, mirrors, ["pkg:npm/late@1.0.0"], tmp_path
        fetch(*late)
        assert len(files_in(tmp_path)) == 2
    fetch(*late)


@pytest.mark.mounts
def test_a_large_file_arrives_while_the_home_is_full(shared_cluster, published, tmp_path):
    mirrors = [shared_cluster.url("mirror-0")]
    with closing(SmallDisk(tmp_path / "home", 16)) as disk:
        shared_cluster.prefixes[tmp_path / "home"] = disk.prefix
        fetch(shared_cluster, mirrors, TARGETS[:1], tmp_path)
        with disk.full():
            fetch(shared_cluster, mirrors, TARGETS, tmp_path)
    assert files_in(tmp_path) == published


async def test_a_large_file_that_is_evicted_while_it_is_read_comes_once(
    shared_cluster, liar, tmp_path
):
    noise = random.Random(3).randbytes(3 * CHUNK)
    shared_cluster.publish(path := npm_tarball(tmp_path, "evicted", files={"noise": noise}))
    config = shared_cluster.client_config
    config = replace(config, mirrors=(replace(config.mirrors[0], url=liar.url),))
    async with Client(config, tmp_path / "home", timeout=120) as client:
        ((entry,),) = await client.allowed([parse_target("pkg:npm/evicted@1.0.0")])
        stream, stored = client.stream(entry), Path(client._cache.store.own_file(entry.digest))
        first = await anext(stream)
        await asyncio.to_thread(eventually, stored.exists)
        client._cache.erase([entry.digest])
        liar.requests.clear()
        assert b"".join([first, *[chunk async for chunk in stream]]) == path.read_bytes()
    assert not liar.requests[messages.BLOB + entry.digest.hex()]


def test_a_proof_that_is_too_large_is_asked_for_in_parts(shared_cluster, liar, tmp_path):
    async def refuses_much(liar, request, body):
        if request.path == messages.FETCH:
            ask = decode(body, Ask)
            return web.Response(status=413) if len(ask.files + ask.prove) > 1 else None
        return None

    targets = publish(shared_cluster, tmp_path, *(f"part-{number}" for number in range(7)))
    liar.lie = refuses_much
    fetch(shared_cluster, [liar.url], targets, tmp_path)
    assert liar.lies and len(files_in(tmp_path)) == len(targets)


def test_a_machine_without_an_agent_learns_of_an_added_mirror(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    early, late = publish(cluster, tmp_path, "early", "late")
    options = {"home": tmp_path / "home", "config": shutil.copy(cluster.client_file, tmp_path)}
    cluster.keel("fetch", early, "--to", "out", **options)
    admin(cluster, "add-mirror", "added")
    cluster.up()

    def has_learned():
        for asked in tmp_path.glob("home/*/mirrors.asked"):
            os.utime(asked, (0, 0))
        cluster.keel("fetch", early, "--to", "out", **options)
        return list(tmp_path.glob("home/*/mirrors"))

    eventually(has_learned)
    cluster.kill("mirror-0")
    cluster.keel("fetch", late, "--to", "out", **options)


@pytest.mark.parametrize("years", [-50, 3])
def test_tls_works_whatever_the_wall_clocks_show(make_cluster, tmp_path, years):
    cluster, library = make_cluster(mirrors=1, tls=True), tmp_path / "time.so"
    source = Path(__file__).with_name("shifted_time.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    for name in ("mirror-0", "machine"):
        WrongClock(cluster, name, years * YEAR)
        cluster.prefixes[name] += f"LD_PRELOAD={library}", f"SHIFT={years * YEAR}"
    cluster.restart("mirror-0")
    for name in ("first", "second"):
        cluster.keel("fetch", *publish(cluster, tmp_path, name), "--to", "out", home="machine")


@pytest.mark.parametrize(
    "flaw", ["expired", "expired, by a slow clock", "another name", "another CA"]
)
async def test_certificates_are_still_checked(tmp_path, monkeypatch, flaw):
    ca = certificates.new_ca()
    if flaw.startswith("expired"):
        monkeypatch.setattr(certificates, "NODE_LIFETIME", timedelta(days=-1))
    issuer = certificates.new_ca() if flaw == "another CA" else ca
    host = "127.0.0.2" if flaw == "another name" else "127.0.0.1"
    (tmp_path / "tls.pem").write_bytes(certificates.issue(issuer, "mirror", host))
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(tmp_path / "tls.pem")
    server = await asyncio.get_running_loop().create_server(
        asyncio.Protocol, "127.0.0.1", 0, ssl=context
    )
    now = time.time()
    caller = Caller("t", certificates.public_part(ca), signed_time=lambda: int(now * 1000))
    if flaw.endswith("slow clock"):
        monkeypatch.setattr(time, "time", lambda: now - 2 * 86400)
    with closing(server), pytest.raises(ConnectionError, match="certificate"):
        await caller.read(
            f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}", "/", patience=60
        )
    await caller.close()


@pytest.mark.parametrize("years", [0, -5], ids=["a right clock", "a slow clock"])
@pytest.mark.parametrize("path", [messages.FETCH, messages.TIME, messages.STAMP])
async def test_without_the_time_no_token_goes_to_an_expired_certificate(
    tmp_path, monkeypatch, years, path
):
    async def answer(reader, writer):
        with closing(writer), suppress(OSError, EOFError):
            heads.append((await reader.readuntil(b"\r\n\r\n")).decode())

    ca, heads, token = certificates.new_ca(), [], reading_token("t")
    monkeypatch.setattr(certificates, "NODE_LIFETIME", timedelta(days=-300))
    (tmp_path / "tls.pem").write_bytes(certificates.issue(ca, "mirror", "127.0.0.1"))
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(tmp_path / "tls.pem")
    server = await asyncio.start_server(answer, "127.0.0.1", 0, ssl=context)
    monkeypatch.setattr(time, "time", lambda now=time.time: now() + years * YEAR)
    caller = Caller(token, certificates.public_part(ca), signed_time=lambda: None)
    url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    with closing(server), pytest.raises(ConnectionError):
        await caller.read(url, path, b"", patience=60)
    await caller.close()
    shown = [it.partition("Bearer ")[2].split()[0] for it in heads]
    assert shown == [timing_token(token)] * (path != messages.FETCH) and token not in str(heads)


def test_a_fresh_machine_takes_nothing_from_a_mirror_whose_certificate_has_expired(
    make_cluster, tmp_path, monkeypatch
):
    cluster = make_cluster(mirrors=1, tls=True)
    fetching = "fetch", *publish(cluster, tmp_path, "private"), "--to", "out", "--timeout", 5
    monkeypatch.setattr(certificates, "NODE_LIFETIME", timedelta(days=-300))
    (ca,) = cluster.base.rglob("offline/ca.pem")
    pem = certificates.issue(ca.read_bytes(), "mirror-0", "127.0.0.1")
    Path(cluster.node_config("mirror-0").certificate).write_bytes(pem)
    cluster.restart("mirror-0", wait=False)
    homes = (f"machine-{it}" for it in count())

    def is_refused_for_it():
        return "expired on" in cluster.keel(*fetching, home=next(homes), code=4).output

    eventually(is_refused_for_it)


async def test_a_tokens_id_gets_the_time_and_nothing_else(cluster):
    shown, ask = timing_token(cluster.token), TimeAsk(bytes(32), 1)
    known, stranger, url = Caller(shown), Caller(timing_token("other")), cluster.url("mirror-0")
    assert (await known.call(url, messages.TIME, ask, Time, patience=60)).stamps
    for caller, path, body in (
        (stranger, messages.TIME, ask),
        (known, messages.FETCH, ask),
        (known, messages.STATUS, None),
    ):
        with pytest.raises(HttpError, match="401"):
            await caller.read(url, path, body, patience=60)
    await asyncio.gather(known.close(), stranger.close())


def test_a_python_without_names_for_newer_socket_options_uploads(cluster, tmp_path):
    """conda-forge's is built against old headers."""
    (tmp_path / "sitecustomize.py").write_text(
        "import socket\nvars(socket).pop('TCP_NOTSENT_LOWAT', 0)\n"
    )
    tarball = npm_tarball(tmp_path, "uploaded", "1.0.0")
    cluster.keel("publish", tarball, env={"PYTHONPATH": str(tmp_path)})


def test_a_beat_from_a_fast_clock_expires_no_certificate(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1, signers=0, tls=True, max_age=20)
    clock = WrongClock(cluster, "authority-0")
    cluster.restart("authority-0")
    fetching = "fetch", *publish(cluster, tmp_path, "early"), "--to", "out"
    clock.set(3 * YEAR)
    eventually(lambda: "root 1 has expired" in cluster.keel(*fetching, code=None).output)
    clock.set(0)
    cluster.keel("fetch", *publish(cluster, tmp_path, "late"), "--to", "out", "--timeout", 120)


@pytest.mark.parametrize("beat_ahead", [0, 3 * YEAR], ids=["the time", "the time and the beat"])
def test_what_a_fast_clock_left_in_a_home_expires_no_certificate(
    make_cluster, tmp_path, beat_ahead
):
    cluster, home = make_cluster(mirrors=1, signers=0, tls=True, max_age=90), tmp_path / "home"
    options = "--to", "out", "--timeout", 120
    cluster.keel("fetch", *publish(cluster, tmp_path, "early"), *options, home=home)
    (path,) = home.glob("*/trusted")
    saved, ahead = decode(unseal(FORMAT, path.read_bytes(), path), Saved), 3000 * YEAR
    head, bound = replace(saved.head, dated=saved.head.dated + 1000 * beat_ahead), saved.bound
    bound = replace(bound, time=bound.time + ahead, earliest=bound.earliest + ahead)
    path.write_bytes(seal(FORMAT, encode(replace(saved, head=head, bound=bound))))
    cluster.keel("fetch", *publish(cluster, tmp_path, "late"), *options, home=home)


@pytest.mark.parametrize("host", ["m", "m-1.example", "10.0.0.1", "a" * 63, "a" * 64, "a..b", "-"])
@pytest.mark.parametrize("port", ["", ":", ":0", ":00000", ":1", ":65535", ":65536", ":123456"])
def test_a_plain_address_is_judged_as_any_other(host, port):
    assert _has_host(f"https://{host}{port}") == _has_host(f"https://{host}{port}/path")
