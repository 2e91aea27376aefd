"""KEEL_SITE: machines take large files from each other, and trust each other with nothing."""

import asyncio
import json
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from hashlib import sha256
from http.client import HTTPConnection, IncompleteRead

import pytest
from aiohttp import web

from keelmirror.agent.base import control
from keelmirror.client.sharing.site.connections import dial, may_dial, new_identity, read_word
from keelmirror.client.sharing.site.swarm import MACHINE_LANES
from keelmirror.cluster.ports import free_ports
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.errors import BadAnswer
from keelmirror.wire.calls import HttpError
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import encode
from keelmirror.wire.site import ANNOUNCE, CONTENT, WORD, Address, Announce, Hello, Introduction
from tests.support.agent import RunningAgent
from tests.support.background import entered_in_background
from tests.support.cluster import KEEL, eventually
from tests.support.installing import installed, keel_install, lock
from tests.support.packages import npm_tarball
from tests.support.slow_link import slow_link

CHUNKS = 13
CUT = (EOFError, ConnectionError)


class Site:
    """A new package, and homes that reach one mirror through a counting link."""

    def __init__(self, cluster, folder, link):
        self.cluster, self.folder, self.link = cluster, folder, link
        self.name = name = f"p{sha256(bytes(folder)).hexdigest()[:8]}"
        noise = random.Random(name).randbytes(CHUNKS * CHUNK - CHUNK // 2)
        self.path = npm_tarball(folder / "made", name, files={"noise": noise})
        cluster.publish(self.path)
        self.content, self.target = self.path.read_bytes(), f"pkg:npm/{name}@1.0.0"
        self.digest = sha256(self.content).digest()
        self.env = {"KEEL_SITE": name, "KEEL_MIRRORS": link.url}

    def fetch(self, home, timeout=280, code=0, env=None, **options):
        words = "fetch", f"--timeout={timeout}", f"--to={self.folder / home}-out", self.target
        env = self.env | {"KEEL_MACHINE": f"machine-{home}"} | (env or {})
        result = self.cluster.keel(*words, home=self.folder / home, env=env, code=code, **options)
        got = [it.read_bytes() for it in self.folder.glob(f"{home}-out/*")]
        assert got == ([] if code else [self.content])
        return result

    def config(self, line):
        (path := self.folder / "client.toml").write_text(
            f"{line}\n{self.cluster.client_file.read_text()}"
        )
        return path

    async def announce(self, address=None, token=None, **fields):
        nobody = Address("127.0.0.1", free_ports(1)[0], bytes(32))
        stay = 900 * bool(address)
        said = Announce(self.name, self.digest, address or nobody, bytes(32), stay, **fields)
        caller = Caller(token or self.cluster.token)
        try:
            url = self.cluster.url("mirror-0")
            return await caller.call(url, ANNOUNCE, said, Introduction, patience=60)
        finally:
            await caller.close()

    async def greet(self, contact, **changes):
        """A connection to a peer, and the chunks that it has."""
        reader, writer = await dial(contact.address)
        fields = {"digest": self.digest, "dated": contact.dated, "ticket": contact.ticket}
        hello = encode(Hello(**fields | changes, back=None))
        writer.write(WORD.pack(len(hello)) + hello)
        try:
            return reader, writer, {await read_word(reader) for _ in range(await read_word(reader))}
        except BaseException:
            writer.close()
            raise

    def holder(self):
        """The contact of a peer that offers the whole file, if there is one."""

        async def find():
            for contact in (await self.announce(peers=8)).peers:
                with suppress(*CUT, BadAnswer):
                    _, writer, chunks = await self.greet(contact)
                    writer.close()
                    if len(chunks) == CHUNKS:
                        return contact
            return None

        with ThreadPoolExecutor() as pool:
            return pool.submit(asyncio.run, find()).result()

    def seed(self, **options):
        """`keel fetch` leaves an agent that offers the file."""
        self.fetch("first", **options)
        contact, self.link.delivered = eventually(self.holder), 0
        return contact


def site_of(cluster, folder):
    with slow_link(cluster.url("mirror-0")) as link:
        try:
            yield Site(cluster, folder, link)
        finally:
            for run in folder.glob("*/run"):
                control.stop(run.parent)


@pytest.fixture
def site(shared_cluster, tmp_path):
    yield from site_of(shared_cluster, tmp_path)


@pytest.fixture
def brief_site(make_cluster, tmp_path):
    yield from site_of(make_cluster(max_age=15, mirrors=1), tmp_path)


class FalsePeer:
    """It claims every chunk, and answers a request with what `answer` gives."""

    def __init__(self, answer):
        self.answer, self.heard, self.asked = answer, b"", threading.Event()

    async def _converse(self, reader, writer):
        with closing(writer), suppress(OSError, EOFError, asyncio.CancelledError):
            self.heard += await reader.readexactly(await read_word(reader))
            writer.write(b"".join(map(WORD.pack, [CHUNKS, *range(CHUNKS)])))
            while True:
                number = await read_word(reader)
                self.asked.set()
                writer.write(self.answer(number))

    @asynccontextmanager
    async def serving(self, site):
        context, certificate = new_identity()
        server = await asyncio.start_server(self._converse, "127.0.0.1", 0, ssl=context)
        with closing(server):
            port = server.sockets[0].getsockname()[1]
            await site.announce(Address("127.0.0.1", port, certificate))
            yield self


def test_fetch_and_install_take_it_from_another_machines_agent(site):
    site.seed()
    site.fetch("second")
    assert site.link.delivered < CHUNK
    project = lock(site.folder / "project", site.path)
    keel_install(site.cluster, project, "--timeout=280", "--no-agent", env=site.env)
    assert installed(project) == {site.name: "1.0.0"} and site.link.delivered < CHUNK
    who = site.cluster.keel("who", "--json", site.target, code=None).json
    assert "machine-second" in json.dumps(who)
    site.fetch("elsewhere", env={"KEEL_SITE": "another"})
    assert site.link.delivered > len(site.content)


def test_an_agent_streams_it_from_a_peer_while_no_mirror_sends_it(site, liar):
    async def withhold(liar, request, body):
        return web.Response(status=502) if site.digest.hex() in request.path else None

    site.seed()
    liar.lie = withhold
    agent = RunningAgent(site.cluster, site.folder / "agent", site.env | {"KEEL_MIRRORS": liar.url})
    assert agent.get(f"/npm/{site.name}/-/{site.path.name}").body == site.content


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_crowd_outlasts_the_machine_that_was_fetching_for_it(site, fault):
    site.link.rate = CHUNK
    env = site.cluster.environment(site.folder / "victim") | site.env
    words = "fetch", f"--to={site.folder}/victim-out", site.target
    with subprocess.Popen([*KEEL, *words], env=env) as victim, ThreadPoolExecutor() as pool:
        try:
            eventually(lambda: site.link.delivered > CHUNK)
            others = [pool.submit(site.fetch, home, 30) for home in "abc"]
            eventually(lambda: site.link.delivered > 5 * CHUNK)
            victim.send_signal(fault)
            site.link.rate = float("inf")
            for other in others:
                other.result()
        finally:
            victim.kill()


def test_peers_that_lie_or_stay_silent_cost_only_time_and_see_no_token(site):
    lies = (
        lambda number: WORD.pack(CONTENT + number) + bytes(CHUNK),
        lambda number: WORD.pack(CONTENT + number + 1) + bytes(CHUNK),
        lambda number: WORD.pack(CONTENT - 1),
        lambda number: b"",
    )
    peers = [FalsePeer(lie) for lie in lies]
    with ExitStack() as stack:
        for peer in peers:
            stack.enter_context(entered_in_background(peer.serving(site)))
        site.fetch("a", timeout=120)
    assert all(peer.asked.is_set() and b"keel" not in peer.heard for peer in peers)


@pytest.mark.parametrize("status", [200, 404])
def test_a_tracker_that_gives_nothing_or_is_of_an_earlier_release_costs_only_time(
    site, liar, status
):
    async def lie(liar, request, body):
        nothing = web.Response(status=status, body=encode(Introduction([], None, 0)))
        return nothing if request.path == ANNOUNCE else None

    liar.lie = lie
    site.fetch("a", timeout=30, env={"KEEL_MIRRORS": liar.url})
    assert liar.lies


async def test_a_peer_serves_only_with_a_ticket_that_a_mirror_gave_for_that_file(site):
    port = free_ports(1)[0]
    contact = site.seed(env={"KEEL_SITE_ADDRESS": f"127.0.0.1:{port}"})
    assert port <= contact.address.port < port + 8
    for change in ({"ticket": os.urandom(32)}, {"dated": contact.dated + 1}, {"digest": bytes(32)}):
        with pytest.raises(CUT):
            await site.greet(contact, **change)
    with pytest.raises(HttpError, match="401"):
        await site.announce(token="keel_unknown", peers=1)
    with pytest.raises(BadAnswer, match="another machine"):
        await dial(Address(contact.address.host, contact.address.port, bytes(32)))


async def test_a_stop_cuts_a_transfer_between_peers_and_keeps_to_the_upload_limit(site):
    contact = site.seed(config=site.config(f"site-upload-bytes = {CHUNK}"))
    reader, writer, _ = await site.greet(contact)
    with closing(writer):
        began, received = time.monotonic(), 0
        writer.write(WORD.pack(0) * 1000)
        assert await read_word(reader) == CONTENT
        assert await reader.readexactly(CHUNK) == site.content[:CHUNK]
        revoking = asyncio.create_task(asyncio.to_thread(site.cluster.revoke, site.target))
        with suppress(*CUT):
            async with asyncio.timeout(120):
                while part := await reader.read(CHUNK):
                    received += len(part)
        assert received <= CHUNK * (1 + time.monotonic() - began)
        await revoking
    with pytest.raises(CUT):
        await site.greet(contact)
    with pytest.raises(HttpError, match="410"):
        await site.announce(peers=1)


def test_a_download_from_peers_ends_with_the_refusal_when_its_file_is_revoked(site):
    with (
        entered_in_background(FalsePeer(lambda number: b"").serving(site)) as peer,
        ThreadPoolExecutor() as pool,
    ):
        site.link.rate_of_each = 20_000
        fetching = pool.submit(site.fetch, "a", code=3)
        eventually(peer.asked.is_set)
        site.cluster.revoke(site.target, reason="caught in flight")
        assert "caught in flight" in fetching.result().output


def test_tickets_expire_and_a_peer_without_a_fresh_beat_serves_nothing(brief_site):
    def is_refused(contact):
        async def ask():
            with suppress(*CUT):
                (await site.greet(contact))[1].close()
                return False
            return True

        return asyncio.run(ask())

    first = (site := brief_site).seed()
    eventually(lambda: is_refused(first))
    second = eventually(site.holder)
    site.cluster.kill("authority-0")  # so no beat comes by which that ticket could expire
    eventually(lambda: is_refused(second), seconds=120)


@pytest.mark.parametrize("address", ["host.example:7000", ":80", "0.0.0.0:7000", "7000"])
def test_a_wrong_address_is_named(shared_cluster, tmp_path, address):
    words, env = ("fetch", f"--to={tmp_path}", "pkg:npm/a@1.0.0"), {"KEEL_SITE_ADDRESS": address}
    assert "KEEL_SITE_ADDRESS" in shared_cluster.keel(*words, env=env, code=2).stderr


def test_which_addresses_count_as_a_peers():
    special = "127.0.0.1", "::1", "::ffff:127.0.0.1", "fe80::1", "0.0.0.0", "224.0.0.1", "name"
    assert may_dial("192.0.2.2", "192.0.2.1")
    assert not any(may_dial(host, "192.0.2.1") for host in special)


def test_a_hold_of_one_name_cuts_no_download_of_the_same_bytes_under_another(site):
    (file := site.folder / "weights").write_bytes(content := site.content[::-1])
    for version in "12":
        site.cluster.keel("publish", file, "--as", f"pkg:generic/{site.name}@{version}")
    agent = RunningAgent(site.cluster, site.folder / "agent", site.env)
    site.link.rate_of_each = 300_000

    def begin(version):
        connection = stack.enter_context(closing(HTTPConnection("127.0.0.1", agent.port, 240)))
        connection.request("GET", f"/generic/{site.name}/{version}/weights")
        return stack.enter_context(connection.getresponse())

    with ExitStack() as stack:
        held = begin(1)
        site.link.rate_of_each = 20_000
        allowed = begin(2)
        site.cluster.keel("hold", "--reason=a test", f"pkg:generic/{site.name}@1")
        with pytest.raises((IncompleteRead, ConnectionError)):
            held.read()
        site.link.rate_of_each = float("inf")
        assert allowed.read() == content


def test_a_machine_fetches_only_a_few_spans_of_all_its_files_at_once(site, liar):
    targets = [f"pkg:generic/{site.name}@{number}" for number in range(6)]
    for target in targets:
        (file := site.folder / "weights").write_bytes(site.content[: 9 * CHUNK] + target.encode())
        site.cluster.keel("publish", file, "--as", target)
    waiting, counts = set(), []

    async def delay(liar, request, body):
        if "lane" in request.query:
            waiting.add(id(request))
            counts.append(len(waiting))
            await asyncio.sleep(1)
            waiting.remove(id(request))

    liar.lie = delay
    words = "fetch", "--timeout=280", f"--to={site.folder}/out", *targets
    site.cluster.keel(*words, home=site.folder / "a", env=site.env | {"KEEL_MIRRORS": liar.url})
    assert max(counts) <= MACHINE_LANES
