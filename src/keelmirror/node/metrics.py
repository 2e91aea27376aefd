"""Counters, gauges and histograms that add up over all of a node's processes.

A scrape reaches any one of a mirror's workers, so each keeps its figures in a row of shared memory.
"""

import mmap
import os
import tempfile
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import accumulate

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily

ROW = 128  # figures
WAITS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0)

_all: list["Metric"] = []
_table = memoryview(bytearray(8 * ROW)).cast("q")
_row = _table[:ROW]


class Metric:
    def __init__(self, name: str, text: str, *, gauge: bool = False) -> None:
        self.name, self.text, self.gauge, self.column = name, text, gauge, len(_all)
        _all.append(self)

    def inc(self, amount: int = 1) -> None:
        _row[self.column] += amount

    @contextmanager
    def track_inprogress(self) -> Iterator[None]:
        self.inc()
        try:
            yield
        finally:
            self.inc(-1)

    def take(self, row: int) -> int:
        """Read and clear the figure of a worker that has ended."""
        value, _table[row * ROW + self.column] = _table[row * ROW + self.column], 0
        return value

    def set(self, value: int) -> None:
        _row[self.column] = value

    def by_process(self) -> memoryview:
        return _table[self.column :: ROW]

    def total(self) -> int:
        return sum(self.by_process())


class ByCause:
    def __init__(self, name: str, text: str, causes: str) -> None:
        self._name, self._text = name, text
        self.of = {cause: Metric("", "") for cause in causes.split()}

    def family(self) -> CounterMetricFamily:
        family = CounterMetricFamily(self._name, self._text, labels=["cause"])
        for cause, figure in self.of.items():
            family.add_metric([cause], figure.total())
        return family


class Histogram:
    def __init__(self, name: str, text: str) -> None:
        self._name, self._text = name, text
        self._microseconds, *self._buckets = (Metric("", "") for _ in range(len(WAITS) + 2))

    def observe(self, seconds: float) -> None:
        self._microseconds.inc(int(seconds * 1e6))
        self._buckets[bisect_left(WAITS, seconds)].inc()

    def family(self) -> HistogramMetricFamily:
        counts = accumulate(it.total() for it in self._buckets)
        buckets = list(zip([*map(str, WAITS), "+Inf"], counts, strict=True))
        total = self._microseconds.total() / 1e6
        return HistogramMetricFamily(self._name, self._text, buckets, total)


# All in one place, so that every process gives each the same column.
SERVED = Metric("keel_blobs_served", "Blobs sent to clients and nodes")
FETCHED = Metric("keel_blobs_fetched", "Blobs that this mirror got from other nodes")
SHED = Metric("keel_requests_shed", "Downloads turned away with Retry-After")
UNRECORDED = Metric("keel_requests_unrecorded", "Downloads that `keel who` will not know of")
UNWRITTEN = Metric("keel_requests_unwritten", "Downloads not in the access log yet", gauge=True)
UNWRITTEN_SINCE = Metric("", "", gauge=True)  # when the oldest of those was noted (monotonic ns)
REPORTS_DROPPED = Metric("keel_reports_dropped", "Messages with install reports that were not kept")
REPORTS_UNWRITTEN_SINCE = Metric("", "", gauge=True)  # as UNWRITTEN_SINCE
ACCEPTED = Metric("keel_connections_accepted", "Callers let in: with TLS, handshakes")
DISPLACED = Metric("keel_connections_displaced", "Idle or slow connections closed to make room")
CONNECTIONS = Metric("keel_connections", "Open connections", gauge=True)
DOWNLOADS = Metric(
    "keel_downloads", "Being answered, but for hedges, retries and guests", gauge=True
)
FOLLOWERS = Metric("keel_followers", "Open feeds of the catalog to other nodes", gauge=True)
WATCHERS = Metric("keel_watchers", "Open streams of beats", gauge=True)
OLD_WATCHERS = Metric("", "", gauge=True)  # those that cannot read this release's format
MISSED = Metric("keel_blobs_missed", "Blobs that were not here when they were asked for")
SENT_BYTES = Metric("keel_sent_bytes", "Of blobs, to clients and nodes")
FETCHED_BYTES = Metric("keel_fetched_bytes", "Of blobs that this mirror got from other nodes")
ANSWER_WAIT = Histogram("keel_answer_seconds", "From a request for files to its answer's end")
QUEUE_WAIT = Histogram("keel_queue_seconds", "Of callers, before a handshake or a download's turn")
_STATUSES = {401: "token", 403: "scope", 410: "stopped", 426: "too_old", 502: "no_source"}
_STATUSES |= {503: "busy"}
_REFUSED = ByCause("keel_requests_refused", "Requests turned away", " ".join(_STATUSES.values()))
DENIED = ByCause("keel_files_denied", "Asked for, and proved not allowed", "revoked held unlisted")


def note_status(status: int) -> None:
    if cause := _STATUSES.get(status):
        _REFUSED.of[cause].inc()


def share(processes: int) -> int:
    """Move the figures to shared memory, and return its descriptor for workers to `join`."""
    with tempfile.TemporaryFile(dir="/dev/shm") as file:
        fd = os.dup(file.fileno())
    os.write(fd, bytes(_row).ljust(8 * ROW * processes, b"\0"))
    _use(fd, 0)
    return fd


def join(fd: int, row: int) -> None:
    """Take over a row. A worker's counters outlive it, and its gauges do not."""
    _use(fd, row)
    for figure in _all:
        if figure.gauge:
            _row[figure.column] = 0


def _use(fd: int, row: int) -> None:
    global _table, _row
    _table = memoryview(mmap.mmap(fd, 0)).cast("q")
    _row = _table[row * ROW : (row + 1) * ROW]


def is_shared() -> bool:
    return isinstance(_table.obj, mmap.mmap)


class Metrics:
    """A collector for prometheus_client."""

    def collect(self) -> Iterator[CounterMetricFamily | GaugeMetricFamily | HistogramMetricFamily]:
        yield from (it.family() for it in (ANSWER_WAIT, QUEUE_WAIT, _REFUSED, DENIED))
        for figure in (it for it in _all if it.name):
            family = GaugeMetricFamily if figure.gauge else CounterMetricFamily
            yield family(figure.name, figure.text, value=figure.total())
