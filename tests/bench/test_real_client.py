"""Mirrors cannot tell a benchmark's cold install from a real `keel install`."""

import asyncio
import json
import re
import threading
from base64 import b64encode
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from functools import reduce
from hashlib import sha256, sha512
from itertools import count
from operator import and_
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.client.install import write_config
from bench.client.launcher import Launcher
from keelmirror.client.selection import early
from keelmirror.cluster.ports import free_ports
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.wire import messages
from tests.support.background import entered_in_background
from tests.support.cluster import eventually, running_cluster
from tests.support.packages import npm_tarball
from tests.support.upstream import running_upstream

HOST = "127.0.0.1"
NAMES = [f"package-{number}" for number in range(48)]
TRIES = 40


class Taps:
    """Stand before the mirrors, and count what reaches any of them."""

    def __init__(self):
        self.seen, self.open = Counter(), 0

    def taken(self):
        eventually(lambda: not self.open)
        seen, self.seen = self.seen, Counter()
        return seen

    async def _requests(self, near, onward):
        with closing(onward), suppress(OSError, asyncio.IncompleteReadError):
            for number in count():
                head = await near.readuntil(b"\r\n\r\n")
                # Not the bare ones that find the region, of which the slower are given up.
                self.seen["connections"] += not number
                length = re.search(rb"Content-Length: (\d+)", head)
                body = await near.readexactly(int(length[1]) if length else 0)
                what = head.split()[1].decode()
                if what == messages.FETCH:
                    ask = messages.decode(body, messages.Ask)
                    what += (
                        f" {len(ask.files)} files, {len(ask.prove)} proofs, {len(ask.blobs)} blobs"
                    )
                self.seen[what] += 1
                onward.write(head + body)

    async def _answers(self, far, back):
        with closing(back), suppress(OSError):
            while data := await far.read(1 << 16):
                back.write(data)

    @asynccontextmanager
    async def _before(self, own, port):
        taps, askers = self, {}

        async def join(near, back):
            self.open += 1
            far, onward = await asyncio.open_connection(HOST, port)
            await asyncio.gather(self._requests(near, onward), self._answers(far, back))
            self.open -= 1

        class Hints(asyncio.DatagramProtocol):
            def datagram_received(self, data, sender):
                if sender[1] == port:
                    return transport.sendto(data, askers[data[6:22]])
                taps.seen["hints"] += 1
                askers[data[6:22]] = sender
                return transport.sendto(data, (HOST, port))

        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_datagram_endpoint(Hints, local_addr=(HOST, own))
        with closing(transport):
            async with await asyncio.start_server(join, HOST, own):
                yield

    @asynccontextmanager
    async def before(self, mirrors):
        async with AsyncExitStack() as stack:
            tapped = []
            for peer, own in zip(mirrors, free_ports(len(mirrors)), strict=True):
                await stack.enter_async_context(self._before(own, int(peer.url.split(":")[2])))
                tapped.append(replace(peer, url=f"http://{HOST}:{own}"))
            yield tuple(tapped)


def write_project(folder, archives):
    root = {"name": "app", "version": "1.0.0", "dependencies": dict.fromkeys(NAMES, "1.0.0")}
    packages = {
        f"node_modules/{name}": {
            "version": "1.0.0",
            "resolved": f"https://registry.npmjs.org/{name}/-/{path.name}",
            "integrity": "sha512-" + b64encode(sha512(path.read_bytes()).digest()).decode(),
        }
        for name, path in zip(NAMES, archives, strict=True)
    }
    folder.mkdir()
    (folder / "package.json").write_text(json.dumps(root))
    lock = {"name": "app", "lockfileVersion": 3, "packages": {"": root, **packages}}
    (folder / "package-lock.json").write_text(json.dumps(lock))
    return folder


def test_a_cold_install_makes_the_connections_and_requests_of_keel_install(tmp_path):
    archives = [npm_tarball(tmp_path / "archives", name, "1.0.0") for name in NAMES]
    targets = [Target("npm", n, "1.0.0", it.name) for n, it in zip(NAMES, archives, strict=True)]
    digests = [sha256(it.read_bytes()).digest() for it in archives]
    taps, real, ours = Taps(), [], []
    with (
        running_upstream(tmp_path / "upstream") as upstream,
        running_cluster(tmp_path, mirrors=4, regions=2, **upstream.options) as cluster,
        entered_in_background(taps.before(cluster.client_config.mirrors)) as mirrors,
        Launcher() as launcher,
    ):
        cluster.publish(*archives)
        config = replace(cluster.client_config, mirrors=mirrors)
        config = write_config(config, tmp_path / "tapped.toml")
        # Load can only add hints, hedges and connections, so the least of each is the code's own.
        for number in range(TRIES):
            project = write_project(tmp_path / f"project-{number}", archives)
            cluster.keel("install", "--no-agent", home=f"m{number}", config=config, cwd=project)
            real.append(taps.taken())
            result = asyncio.run(launcher.cold(config, targets))
            assert result.served(digests)
            ours.append(taps.taken())
            if same := number >= 4 and reduce(and_, real) == reduce(and_, ours):
                break
    print(*real, "", *ours, sep="\n")
    assert same
    assert (usual := reduce(and_, ours))["connections"] and usual["hints"]
    assert sum(int(what.split()[1]) * n for what, n in usual.items() if " " in what) >= len(NAMES)
    with pytest.raises(KeelError, match="wrong bytes"):
        result.served(reversed(digests))


def stall_early_connection():
    early.connect = lambda *_: threading.Event().wait()


def test_an_early_connection_that_stalls_holds_up_no_install(tmp_path):
    archive = npm_tarball(tmp_path / "archives", "early", "1.0.0")
    with running_cluster(tmp_path, mirrors=1) as cluster, Launcher(__name__) as launcher:
        cluster.publish(archive)
        config = write_config(cluster.client_config, tmp_path / "early.toml")
        targets = [Target("npm", "early", "1.0.0", archive.name)]
        install = launcher.cold(config, targets, prepare=stall_early_connection)
        result = asyncio.run(asyncio.wait_for(install, 90))
    assert result.served([sha256(archive.read_bytes()).digest()])


def test_no_benchmark_builds_a_client_of_its_own():
    """The audit's asks what nodes hold before and after a run, and is not measured."""
    bench = Path(__file__).parents[2] / "bench"
    builders = {
        str(path.relative_to(bench))
        for path in bench.rglob("*.py")
        if re.search(r"\b(Client|run_with_client)[(,]\s*\w", path.read_text())
    }
    assert builders == {"client/install.py", "client/agent.py", "replay/audit.py"}
