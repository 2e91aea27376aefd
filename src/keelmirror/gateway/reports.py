"""Telling a mirror who is about to be sent what, so that `keel who` names a gateway's callers."""

import asyncio
from collections import defaultdict, deque

from keelmirror.client.freshness.link import Link, Until
from keelmirror.client.selection.jobs import Attempt
from keelmirror.toolchains.registry.interface import Problem
from keelmirror.wire.gateways import MAX_CALLERS, SERVED, GatewayCaller, Heartbeat, Report

REPORT_BYTES = 512 << 10
_CALLER_BYTES = 3200  # the most that one takes, besides its token


class Reports:
    """One report is under way at a time, and downloads that wait together share the next."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._waiting: deque[tuple[GatewayCaller, bytes, asyncio.Future[None]]] = deque()
        self._noted = asyncio.Event()

    def tell(self, caller: GatewayCaller, digest: bytes) -> asyncio.Future[None]:
        """Done once a mirror has it. Raises a 503 if none takes it within the timeout."""
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiting.append((caller, digest, future))
        self._noted.set()
        return future

    async def heartbeat(self, said: Heartbeat) -> None:
        """No download waits for it."""
        await self._send(Report(self._link.machine, [], said))

    async def run(self) -> None:
        while await self._noted.wait():
            self._noted.clear()
            while self._waiting:
                report, futures = self._batch()
                trouble = await self._send(report)
                while trouble and self._waiting:  # or they would wait for two timeouts
                    futures.append(self._waiting.popleft()[2])
                for future in [it for it in futures if not it.cancelled()]:
                    if trouble:
                        future.set_exception(Problem(503, trouble))
                    else:
                        future.set_result(None)

    def _batch(self) -> tuple[Report, list[asyncio.Future[None]]]:
        served: defaultdict[GatewayCaller, list[bytes]] = defaultdict(list)
        futures, room = [], REPORT_BYTES
        while self._waiting and room > 0 and len(served) < MAX_CALLERS:
            caller, digest, future = self._waiting.popleft()
            room -= len(digest) + (0 if caller in served else _CALLER_BYTES + len(caller.token))
            served[caller].append(digest)
            futures.append(future)
        joined = [(caller, b"".join(digests)) for caller, digests in served.items()]
        return Report(self._link.machine, joined), futures

    async def _send(self, report: Report) -> str:
        """Why no mirror took it, or nothing."""
        link, taken = self._link, list[bytes]()

        async def send(attempt: Attempt) -> None:
            url, patience = attempt.place.url, attempt.patience
            taken.append(await link.caller.read(url, SERVED, report, patience=patience))

        race = link.race(Until(lambda: bool(taken), send), lambda _: True)
        await race.run()
        return "" if taken else f"no mirror takes the record of downloads: {race.trouble()}"
