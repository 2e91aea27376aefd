"""A gateway's metrics, and its heartbeats for `keel status`."""

import asyncio
import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from prometheus_client import CollectorRegistry, Gauge, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily

from keelmirror import __version__
from keelmirror.client.client import Client
from keelmirror.gateway.reports import Reports
from keelmirror.node import metrics
from keelmirror.wire.gateways import Heartbeat, heartbeat_period

LOOK_SECONDS = 0.1
FIRST_SECONDS = 1  # for the first beat, and as long again for the first heartbeat
LEAVE_SECONDS = 2

FILES = metrics.Metric("keel_gateway_files", "Files sent to callers")
REPEATED = metrics.Metric("keel_gateway_repeated", "Answers that came from memory")
WAIT = metrics.Histogram("keel_gateway_answer_seconds", "From a request to its answer's status")
_OUTCOMES = {401: "token", 403: "refused", 404: "not_found", 410: "refused", 503: "unavailable"}
_ANSWERS = {it: metrics.Metric("", "") for it in ("ok", *_OUTCOMES.values(), "error")}


def note_answer(status: int, seconds: float) -> None:
    _ANSWERS[_OUTCOMES.get(status, "ok" if status < 400 else "error")].inc()
    WAIT.observe(seconds)


class _Counts:
    def collect(self) -> Iterator[CounterMetricFamily | GaugeMetricFamily | HistogramMetricFamily]:
        answers = CounterMetricFamily("keel_gateway_answers", "To callers", labels=["outcome"])
        for outcome, figure in _ANSWERS.items():
            answers.add_metric([outcome], figure.total())
        yield from (answers, WAIT.family())
        shown = FILES, REPEATED, metrics.ACCEPTED, metrics.DISPLACED, metrics.CONNECTIONS
        names = {it.name for it in shown}
        yield from (it for it in metrics.Metrics().collect() if it.name in names)


def figures(client: Client, home: Path, max_age: float) -> bytes:
    """Counts are of all workers. The gauges have the nodes' names, so the same alerts apply."""
    registry, head, disk = CollectorRegistry(), client.head, shutil.disk_usage(home)
    dated = head.dated / 1000 if head else 0
    for name, text, value in (
        ("serving", "1 while it has fresh metadata", client.is_fresh(head)),
        ("catalog_version", "Of its newest beat", head.version if head else 0),
        ("beat_timestamp_seconds", "The date of the newest beat", dated),
        ("beat_age_seconds", "By this machine's clock", time.time() - (dated or float("nan"))),
        ("max_age_seconds", "The bound on a revocation", max_age),
        ("disk_size_bytes", "Of the file system that has its cache", disk.total),
        ("disk_free_bytes", "What is left of that", disk.free),
    ):
        Gauge(f"keel_{name}", text, registry=registry).set(value)
    registry.register(_Counts())
    return generate_latest(registry)


class Heartbeats:
    """They go to mirrors, since an operator may not reach a gateway or trust its certificate."""

    def __init__(self, client: Client, reports: Reports, port: int, tls: bool) -> None:
        self._client, self._reports, self._port, self._tls = client, reports, port, tls
        self._told = asyncio.Event()

    def _is_serving(self) -> bool:
        return self._client.is_fresh(self._client.head)

    async def _send(self, has_left: bool = False) -> None:
        version, dated = (head.version, head.dated) if (head := self._client.head) else (0, 0)
        state = self._is_serving(), version, dated, has_left
        await self._reports.heartbeat(Heartbeat(self._port, self._tls, __version__, *state))

    async def _wait_for_change(self, was_serving: bool, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while self._is_serving() == was_serving and time.monotonic() < deadline:
            await asyncio.sleep(LOOK_SECONDS)

    async def run(self, max_age: float) -> None:
        await self._wait_for_change(False, FIRST_SECONDS)
        while True:
            was_serving = self._is_serving()
            await self._send()
            self._told.set()
            await self._wait_for_change(was_serving, heartbeat_period(max_age))

    async def first(self) -> None:
        """So that as a rule `keel status` has a gateway once that says that it serves."""
        with suppress(TimeoutError):
            async with asyncio.timeout(2 * FIRST_SECONDS):
                await self._told.wait()

    async def leave(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(LEAVE_SECONDS):
                await self._send(has_left=True)
