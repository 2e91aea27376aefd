"""The events of a workload: installs that arrive in an open loop, writes, and probes of them."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import asdict
from itertools import accumulate, chain
from pathlib import Path
from random import Random

from bench.generate import faults
from bench.generate.catalog import Catalog
from bench.generate.shapes import Shape
from bench.workload import (
    REGIONS,
    Event,
    Fault,
    Install,
    Publish,
    Revoke,
    write_json,
    write_lines,
)

BURST_BATCH = 10  # files in each of a burst's writes
REPAIRED = 0.9  # of the installs after a revocation, those that no longer ask for the file
HOTTEST_AT = 0.25  # of the run


class Traffic:
    def __init__(self, catalog: Catalog, rng: Random) -> None:
        self.catalog, self.shape, self.rng = catalog, catalog.shape, rng
        self.events: list[Event] = []
        self.revoked_at: dict[int, float] = {}
        # The last clients are never reset, so that they still have a file when it is revoked.
        spare = min(self.shape.clients - 1, max(2, self.shape.clients // 50))
        self.users = range(self.shape.clients - spare)
        self.keepers = range(self.shape.clients - max(1, spare), self.shape.clients)

    def _arrivals(self, per_s: float, start: float = 0, stop: float = 1) -> Iterator[float]:
        at = self.shape.seconds * start
        while per_s and (at := at + self.rng.expovariate(per_s)) < self.shape.seconds * stop:
            yield at

    def _probe(self, at: float, line: int, client: int | None = None) -> None:
        cold = client is None
        self.events.append(
            Install(at, self.rng.choice(self.users) if client is None else client, cold, [line])
        )

    def publishes(self) -> None:
        for at in self._arrivals(self.shape.publishes_per_s, stop=0.95):
            lines = [self.catalog.add(late=True) for _ in range(self.rng.choice((1, 1, 3, 20)))]
            self.events.append(Publish(at, lines))
            for delay in (-1, 0.3, 5):
                self._probe(at + delay, lines[0])

    def ranked(self) -> list[int]:
        return [it for it, _ in Counter(chain.from_iterable(self.catalog.lockfiles)).most_common()]

    def victims(self) -> list[int]:
        """Malware is mostly in little-used files. Revoking hot ones would fail most installs."""
        ranked = self.ranked()
        self.rng.shuffle(victims := ranked[max(1, len(ranked) * 3 // 4) :])
        return victims

    def revocations(self) -> None:
        shape, victims = self.shape, self.victims()
        if shape.revoke_hottest:
            self._revoke(shape.seconds * HOTTEST_AT, self.ranked()[:1])
        burst, victims = victims[: shape.burst], victims[shape.burst :]
        span = min(faults.BURST_SECONDS, shape.seconds / 10)
        for first in range(0, len(burst), BURST_BATCH):
            at = shape.seconds * faults.BURST_AT + span * first / len(burst)
            self._revoke(at, burst[first : first + BURST_BATCH])
        times = self._arrivals(shape.revocations_per_s, 0.1, 0.9)
        for at, line in zip(times, victims, strict=False):
            self._revoke(at, [line])

    def _revoke(self, at: float, lines: list[int]) -> None:
        rng, line, deadline = self.rng, lines[0], self.shape.deadline_seconds
        self.events.append(Revoke(at, lines))
        self.revoked_at |= dict.fromkeys(lines, at)
        keeper = rng.choice(self.keepers)
        self._probe(at * rng.uniform(0.5, 0.9), line, keeper)
        for delay in (0.2, 1, deadline / 3, deadline + 3):
            self._probe(at + delay, line, keeper)
            self._probe(at + delay, line)
        if rng.random() < 0.3:  # the same bytes under other names, one old and one new
            old, new = (self.catalog.add(late=late, twin_of=line) for late in (False, True))
            self.events.append(Publish(at + 1, [new]))
            for twin in (old, new):
                self._probe(at + 2, twin)
                self._probe(at + deadline + 3, twin)

    def installs(self) -> None:
        shape, rng, lockfiles = self.shape, self.rng, self.catalog.lockfiles
        weights = [(rank + 10) ** -0.7 for rank in range(len(lockfiles))]
        mean = sum(w * len(each) for w, each in zip(weights, lockfiles, strict=True)) / sum(weights)
        popular = list(accumulate(weights))
        busy = list(
            accumulate(
                rng.lognormvariate(0, 0.7) * (1.5 if client % shape.mirrors % REGIONS == 0 else 1)
                for client in self.users
            )
        )
        doomed = [self.revoked_at.keys() & each for each in lockfiles]
        repaired: dict[tuple[int, int], list[int]] = {}
        latest: dict[int, int] = {}  # the lockfile that each client has in its cache
        known: list[int] = []
        for at in self._arrivals(shape.files_per_s / mean):
            cold = not known or rng.random() < shape.cold_share
            (number,) = rng.choices(range(len(lockfiles)), cum_weights=popular)
            if cold:
                (client,) = rng.choices(self.users, cum_weights=busy)
                latest[client] = number
                known.append(client)
            else:
                client = rng.choice(known)
                number = latest[client] if rng.random() < 0.8 else number
            files = lockfiles[number]
            gone = {line for line in doomed[number] if self.revoked_at[line] <= at}
            if gone and len(files) - len(gone) > 1 and rng.random() < REPAIRED:
                if (key := (number, len(gone))) not in repaired:
                    repaired[key] = [line for line in files if line not in gone]
                files = repaired[key]
            self.events.append(Install(at, client, cold, files))


def generate(name: str, shape: Shape, seed: int, folder: Path) -> None:
    """Write a workload. The same arguments give the same bytes."""
    catalog = Catalog(shape, seed)
    traffic = Traffic(catalog, Random(f"traffic {seed}"))
    traffic.publishes()
    traffic.revocations()
    traffic.installs()
    events = [*traffic.events, *faults.schedule(shape, Random(f"faults {seed}"))]
    write(name, catalog, events, folder)


def write(name: str, catalog: Catalog, events: list[Event], folder: Path, **more: object) -> None:
    """`more` has further keys of the manifest, which are left out where they are empty."""
    shape = catalog.shape
    for event in events:
        event.at = round(event.at, 4)
    events = sorted((e for e in events if 0 <= e.at < shape.seconds), key=lambda e: e.at)
    lists = {id(e.files): e.files for e in events if not isinstance(e, Fault)}

    folder.mkdir(parents=True, exist_ok=True)
    write_lines(folder / "catalog.jsonl", catalog.files(set().union(*lists.values())))
    write_lines(folder / "events.jsonl", events)
    manifest = {"format": 1, "name": name, "seed": catalog.seed, **asdict(shape)}
    write_json(folder / "manifest.json", manifest | {key: it for key, it in more.items() if it})
