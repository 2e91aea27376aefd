"""A mirror's further processes. They serve and fetch, and end the moment the main one does."""

import asyncio
import gc
import logging
import os
import shutil
import signal
import socket
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import cast

import msgspec
import uvloop

from keelmirror.blobs.store import BlobStore
from keelmirror.config import NodeConfig
from keelmirror.mirror.fill.dispatch import Dispatcher
from keelmirror.mirror.fill.distances import measure_distances
from keelmirror.mirror.fill.misses import Misses
from keelmirror.mirror.owners import Owners
from keelmirror.mirror.serve.front import Front
from keelmirror.mirror.tasks import Tasks
from keelmirror.mirror.worker_link import Methods, News, RemoteFillRequests, WorkerLink
from keelmirror.node import metrics
from keelmirror.node.chores import outlast_exhaustion
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.node.process import LOG_FORMAT
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.node.starvation import StretchingLoop
from keelmirror.node.tls import Loop
from keelmirror.node.watchdog import START_SECONDS, WEDGED_SECONDS, watch_loop
from keelmirror.wire.hints import Hint

log = logging.getLogger(__name__)

RESTART_SECONDS = 1
LAST_WRITE_SECONDS = 5  # for the access log, before a worker ends
RESERVE_BYTES = 4 << 30
SWITCH_SECONDS = 0.0005
YOUNG_OBJECTS = 20_000


def open_blobs(signed_catalog: SignedCatalog) -> GuardedBlobStore:
    # The store's thread needs the GIL some twenty times for a write, and would wait 5 ms for each.
    sys.setswitchinterval(SWITCH_SECONDS)
    # A request makes thousands of objects that die with it. Front collects on a timer too.
    gc.set_threshold(YOUNG_OBJECTS)
    config = signed_catalog.config
    # A cache that filled the disk would keep the catalog from taking the next revocation.
    disk = shutil.disk_usage(config.dir).total
    least = min(RESERVE_BYTES, disk // 10)

    def reserve() -> int:
        """After a restore, a second catalog has to fit beside the first."""
        return max(least, signed_catalog.catalog.data.stat().st_size * 5 // 4)

    folder = Path(config.dir) / "blobs"
    budget = min(config.cache_bytes, disk)  # which sizes the packs, of which the newest stays
    store = BlobStore(folder, durable=False, budget=budget, reserve=reserve)
    return GuardedBlobStore(signed_catalog, store)


class Workers:
    """The main process's side: starts them, starts them again, and tells them the news."""

    def __init__(
        self,
        guarded: GuardedBlobStore,
        dispatcher: Dispatcher,
        methods: Methods,
        front: Front,
        tasks: Tasks,
    ) -> None:
        self._guarded, self._dispatcher, self._methods = guarded, dispatcher, methods
        self._front, self._tasks = front, tasks
        config = self._config = guarded.signed_catalog.config
        self.count = (config.workers or len(os.sched_getaffinity(0))) - 1
        self._links: set[WorkerLink] = set()
        self._news = News(None, False, [])

    def tell(self, news: News) -> None:
        self._news = news
        for link in self._links:
            link.send(news)

    async def run(self) -> None:
        if not self.count:
            return
        shared = metrics.share(self.count + 1)
        try:
            async with asyncio.TaskGroup() as group:
                for row in range(1, self.count + 1):
                    group.create_task(outlast_exhaustion(partial(self._keep_one, shared, row)))
        finally:
            os.close(shared)

    async def _keep_one(self, shared: int, row: int) -> None:
        while True:
            log.error("a worker ended with code %d", await self._run_one(shared, row))
            self._guarded.on_doubt()  # a damaged catalog can crash its reader
            await asyncio.sleep(RESTART_SECONDS)

    async def _run_one(self, shared: int, row: int) -> int:
        ours, theirs = socket.socketpair()
        link = WorkerLink(*await asyncio.open_unix_connection(sock=ours))
        with theirs:
            command = sys.executable, "-P", "-m", __name__, str(shared), str(row)
            process = await asyncio.create_subprocess_exec(
                *command, stdin=theirs.fileno(), pass_fds=[shared]
            )
        watch = self._tasks.start(_kill_when_silent(link, process))
        try:
            link.send(self._config)  # not on the command line: it holds a token
            link.send(self._news)
            self._links.add(link)
            own: Methods = {
                "small": partial(self._dispatcher.small, link),
                "large": partial(self._dispatcher.large, link),
                "erase_again": self._guarded.erase_again,
            }
            await link.serve({**self._methods, **own}, self._tasks)
        finally:
            watch.cancel()
            self._links.discard(link)
            self._dispatcher.forget(link)
            link.close()
            try:
                with suppress(TimeoutError):
                    async with asyncio.timeout(LAST_WRITE_SECONDS):
                        await process.wait()
            finally:
                with suppress(ProcessLookupError):
                    process.kill()
                code = await process.wait()
                self._guarded.erase_again(0)  # it may have had no time to ask for that
                self._front.installs.lose_those_of(row)
                self._front.access_log.lose(metrics.UNWRITTEN.take(row))
                metrics.UNWRITTEN_SINCE.take(row)
        return code


async def _kill_when_silent(link: WorkerLink, process: asyncio.subprocess.Process) -> None:
    """A frozen worker still gets its share of the connections, and of the misses.

    This counts its own ticks, so that a pause of the whole mirror counts as one second.
    """
    left = START_SECONDS

    async def ping() -> None:
        nonlocal left
        while True:
            async for _ in link.call("ping", bool):
                left = WEDGED_SECONDS
            await asyncio.sleep(1)

    async with asyncio.TaskGroup() as group:
        pinging = group.create_task(ping())
        while left:
            left -= 1
            await asyncio.sleep(1)
        pinging.cancel()
    log.error("killing a worker that does not answer")
    with suppress(ProcessLookupError):
        process.kill()
    link.close()


async def _work() -> None:
    watch_loop()
    link = WorkerLink(*await asyncio.open_unix_connection(sock=socket.socket(fileno=os.dup(0))))
    config = msgspec.msgpack.decode(await link.read(), type=NodeConfig)
    cast(Loop, asyncio.get_running_loop()).ca = config.ca
    signed_catalog, ranks, tasks = SignedCatalog(config), Owners(config), Tasks()
    guarded, caller = open_blobs(signed_catalog), signed_catalog.caller(any_clock=True)
    guarded.on_overtaken = partial(link.notify, "erase_again")
    misses = Misses(guarded, caller, ranks, tasks, partial(link.notify, "wrote"))
    front = Front(guarded, RemoteFillRequests(link, tasks), ranks, caller)
    ready = asyncio.Event()
    hint: Hint | None = None
    front.server.hint = lambda: hint

    def on_news(news: News) -> None:
        nonlocal hint
        hint, signed_catalog.bound = news.hint, news.bound
        if news.beat:
            front.announce(news.beat)
            ranks.follow(signed_catalog.view())
        front.serving, front.warnings = news.serving, news.warnings
        front.access_log.gaps, front.relaying = news.gaps, news.relaying
        front.receiving, front.resumed, ranks.feeder = news.receiving, news.resumed, news.feeder
        if news.serving:
            ready.set()

    async def serve() -> None:
        # Only now, or it could answer 503 after another process has said that the mirror is up.
        await ready.wait()
        async with front.server.listening(shared=True):
            await front.run()

    async with asyncio.TaskGroup() as group:
        serving = group.create_task(serve())
        tasks.start(measure_distances(ranks))
        pong = partial(asyncio.sleep, 0, True)
        methods: Methods = {"small": misses.small, "large": misses.large, "ping": pong}
        await link.serve(methods, tasks, on_news)
        front.serving = False
        serving.cancel()
        with suppress(TimeoutError):
            async with asyncio.timeout(LAST_WRITE_SECONDS):
                await front.flush()
        os._exit(0)  # the port must be free for the next start


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format=LOG_FORMAT)
    # The main process gets these too, and a worker has to write its access log before it ends.
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)
    metrics.join(*map(int, sys.argv[1:]))
    gc.freeze()
    with suppress(asyncio.IncompleteReadError):
        uvloop.run(_work(), loop_factory=StretchingLoop)
