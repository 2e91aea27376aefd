"""Which faults excuse a refusal: only those that leave a client no way to fresh metadata."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from bench.history import Line, Run
from bench.workload import Fault, Kind, Role, Workload

RECOVERY_SECONDS = 10  # that a node may take to be of use again after a fault


class Span(NamedTuple):
    start: float
    end: float
    kind: Kind = "kill"
    node: int = 0

    def touches(self, line: Line, after: float = RECOVERY_SECONDS) -> bool:
        return self.start <= line.end and line.at <= self.end + after


def _while_bad(spans: Iterable[Span], begin: int, finish: int) -> Iterator[Span]:
    """Spans from when `begin` nodes are bad at once until no more than `finish` are."""
    steps = sorted(
        step
        for span in spans
        for step in ((span.start, 1, span.node), (span.end + RECOVERY_SECONDS, -1, span.node))
    )
    bad: Counter[int] = Counter()
    since = None
    for time, step, index in steps:
        bad[index] += step
        count = len(+bad)
        if since is None and count >= begin:
            since = time
        elif since is not None and count <= finish:
            yield Span(since, time)
            since = None


class Outages:
    def __init__(self, workload: Workload, run: Run, lines: Mapping[int, Line]) -> None:
        manifest, replicas = workload.manifest, run.setup.replicas
        faults = [(fault, lines[n].end) for n, fault in workload.of_type(Fault).items()]
        faults += [(fault, fault.ends) for fault in run.outside]
        self.spans: dict[Role, list[Span]] = defaultdict(list)
        self.of_client: dict[int, list[Span]] = defaultdict(list)
        for fault, end in faults:
            role, index = fault.victim(manifest, replicas)
            span = Span(fault.at, max(end, fault.at), fault.kind, index)
            self.spans[role].append(span)
            if role == "client":
                self.of_client[index].append(span)

        majority = replicas // 2 + 1
        skewed = [span for span in self.spans["authority"] if span.kind == "clock-skew"]
        # With a majority of wrong clocks there is no true time to hold a beat's date against.
        self.timeless = list(_while_bad(skewed, majority, majority - 1))
        mirrors = [span for span in self.spans["mirror"] if span.kind != "clock-skew"]
        self.general = [
            # Once a majority is lost, recovery needs an answer from every replica.
            *_while_bad(self.spans["authority"], majority, 0),
            *_while_bad(mirrors, count := len(manifest.mirror_regions), count - 1),
        ]

    def client_down(self, client: int, install: Line) -> bool:
        """Whether the client itself was stopped or cut off during the install."""
        return any(
            span.kind != "clock-skew" and span.touches(install, after=0)
            for span in self.of_client.get(client, ())
        )

    def excuse(self, client: int, install: Line) -> bool:
        return self.client_down(client, install) or any(
            span.touches(install, after=0) for span in self.general
        )
