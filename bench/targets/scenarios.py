"""The workloads by which the fleet's targets are measured."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import permutations
from pathlib import Path
from random import Random
from typing import Any, Literal

from bench.generate.catalog import Catalog
from bench.generate.shapes import NAMED, Shape
from bench.generate.traffic import Traffic, write
from bench.workload import REGIONS, Fault, Install, Kind, Link, Revoke

MOST_FILES = 1000
BEGINS = 3  # seconds of calm before the trouble
BURST, BURST_SECONDS = 500, 5
SLOW_BYTES_PER_S = 1_000_000
FLAP_SECONDS = 1
LARGE_BYTES, STALL_BYTES, TRICKLE_BYTES_PER_S = 2_500_000, 100_000, 50_000
HANDSHAKE_BYTES = 4000
SYNC_SECONDS, POPULAR_RANK = 2, 1000
FULL_REGION = 20  # mirrors
REPLICAS = 5
WRITE_SECONDS = 0.25
CROWD, CROWD_PER_S, CROWD_FILES = 32_000, 5000, 200  # fresh machines, at the fleet's size
CROWD_SECONDS = CROWD / CROWD_PER_S
MIRROR_BYTES_PER_S = 1_250_000_000


class Script:
    """A workload in the making."""

    def __init__(self, shape: Shape, seed: int, home_mirrors: int = 0) -> None:
        """The busiest region is filled up to `home_mirrors`."""
        self.shape, self._rng = shape, Random(f"target {seed}")
        self._catalog = catalog = Catalog(shape, seed)
        catalog.lockfiles = [
            sorted(self._rng.sample(each, min(len(each), MOST_FILES))) for each in catalog.lockfiles
        ]
        self._traffic, self._links = Traffic(catalog, self._rng), list[Link]()
        self.timed_from: float = 0
        self._home = [*range(0, shape.mirrors, REGIONS)]
        extra = max(0, home_mirrors - len(self._home))
        self._mirrors = range(shape.mirrors + extra)
        self._home += self._mirrors[shape.mirrors :]
        self._settings: dict[str, object] = {"extra_mirrors": extra}

    def _revoke(self, moments: Iterable[float], lines: Iterable[int] = ()) -> None:
        """Each is a write of its own."""
        for at, line in zip(moments, lines or self._traffic.victims(), strict=False):
            self._traffic.events.append(Revoke(at, [line]))
            self._traffic.revoked_at[line] = at

    def burst(self, seconds: float) -> None:
        self._revoke(BEGINS + seconds * number / BURST for number in range(BURST))
        self.timed_from = BEGINS

    def rush(self) -> None:
        """Every client makes a cold install during the burst, of files that it spares."""
        revoked = self._traffic.revoked_at
        for client in self._traffic.users:
            files = [it for it in self._rng.choice(self._catalog.lockfiles) if it not in revoked]
            at = BEGINS + self._rng.uniform(0, BURST_SECONDS)
            self._traffic.events.append(Install(at, client, True, files))

    def _share(self, share: float) -> range:
        """Of the mirrors, rounded up. Each region loses one before any loses two."""
        return range(math.ceil(len(self._mirrors) * share))

    def _strike(self, kind: Kind, mirrors: Iterable[int]) -> None:
        seconds = self.shape.seconds - BEGINS
        self._traffic.events += (Fault(BEGINS, kind, "mirror", it, seconds) for it in mirrors)
        self.timed_from = BEGINS

    def tenth(self, how: Literal["kill", "pause", "slow", "flap"]) -> None:
        self.burst(BURST_SECONDS)
        self.rush()
        if how == "slow":
            names, seconds = (
                (f"mirror-{it}" for it in self._share(0.1)),
                self.shape.seconds - BEGINS,
            )
            self._links += (Link(BEGINS, seconds, name, SLOW_BYTES_PER_S) for name in names)
        elif how == "flap":
            turns = range(BEGINS, int(self.shape.seconds), 2 * FLAP_SECONDS)
            self._traffic.events += (
                Fault(at, "pause", "mirror", it, FLAP_SECONDS)
                for at in turns
                for it in self._share(0.1)
            )
        else:
            self._strike(how, self._share(0.1))

    def fresh_machines(self) -> None:
        """The crowd and the links shrink with the workload, so the crowd exceeds them as much."""
        shape, fleet, rng, traffic = self.shape, NAMED["fleet"], self._rng, self._traffic
        scale = shape.files_per_s / fleet.files_per_s
        rate = MIRROR_BYTES_PER_S * scale * shape.size_scale * fleet.mirrors / shape.mirrors
        self._links += (Link(0, shape.seconds, f"mirror-{it}", round(rate)) for it in self._mirrors)
        self.burst(BURST_SECONDS)
        self._strike("kill", self._share(0.1)[::2])
        self._strike("pause", self._share(0.1)[1::2])
        spared = (
            [it for it in each if it not in traffic.revoked_at] for each in self._catalog.lockfiles
        )
        lockfiles = [sorted(rng.sample(it, min(len(it), CROWD_FILES))) for it in spared]
        clients = [it for it in traffic.users if it % shape.mirrors % REGIONS == 0]
        for _ in range(round(CROWD * scale)):
            at = BEGINS + rng.uniform(0, CROWD_SECONDS)
            traffic.events.append(Install(at, rng.choice(clients), True, rng.choice(lockfiles)))

    def lose_busiest_region(self) -> None:
        self._strike("kill", self._home)

    def _limit_connections(
        self, mirrors: Iterable[int], share: float, after: int, rate: int
    ) -> None:
        seconds, self.timed_from = self.shape.seconds - BEGINS, BEGINS
        self._links += (
            Link(BEGINS, seconds, f"mirror-{it}", rate, "", share, after) for it in mirrors
        )

    def slow_busiest_region(self, after: int, rate: int) -> None:
        """Its mirrors still answer hints, and every lockfile has one large file."""
        large = self._catalog.add(late=False, size=LARGE_BYTES)
        self._catalog.lockfiles = [[*it[: MOST_FILES - 1], large] for it in self._catalog.lockfiles]
        self._limit_connections(self._home, 1, after, rate)

    def slow_disks(self) -> None:
        """Each second a file is revoked that caches hold, since erasing it takes a sync."""
        self._settings["mirror_sync_seconds"] = SYNC_SECONDS
        moments = range(1, int(self.shape.seconds))
        self._revoke(moments, self._traffic.ranked()[POPULAR_RANK:])

    def dead_connections(self) -> None:
        """As behind a load balancer that gives a tenth of them to a frozen mirror."""
        self._settings["one_address"] = True
        self._limit_connections(self._mirrors, 0.1, HANDSHAKE_BYTES, 0)

    def burst_while_frozen(self) -> None:
        self.burst(0)
        self._strike("pause", self._share(1 / 6))

    def _connect_only(self, at: float, until: float, hub: int, others: Iterable[int]) -> None:
        """Cut all links between replicas, but those of one with some others."""
        kept = [{hub, other} for other in others]
        self._links += (
            Link(at, until - at, f"authority-{one}", 0, f"authority-{other}")
            for one, other in permutations(range(REPLICAS), 2)
            if {one, other} not in kept
        )

    def split(self) -> None:
        """First only replica 0 reaches a majority. Then only 4 does, whose log is behind."""
        middle = (BEGINS + self.shape.seconds) / 2
        self._connect_only(BEGINS, middle, 0, (1, 2, 3))
        self._connect_only(middle, self.shape.seconds, 4, (1, 2))
        self._revoke(n * WRITE_SECONDS for n in range(int(self.shape.seconds / WRITE_SECONDS)))

    def save(self, name: str, folder: Path) -> None:
        self._traffic.installs()
        events = self._traffic.events
        write(name, self._catalog, events, folder, slow_links=self._links, **self._settings)


@dataclass(frozen=True)
class Scenario:
    about: str
    script: Callable[[Script], None] = lambda _: None
    figure: Literal["cold", "slowest", "revocation", "write"] = "cold"
    seconds: float = 15
    clients: int = 120
    files_per_s: float = 25_000
    warm: int = 1
    home_mirrors: int = 0
    agent_share: float = 0.2  # of the clients' cores
    size_scale: float = NAMED["fleet"].size_scale
    max_size: int = NAMED["fleet"].max_size
    pypi_share: float = Shape.pypi_share

    def shape(self, **numbers: Any) -> Shape:
        own: dict[str, Any] = {"size_scale": self.size_scale, "pypi_share": self.pypi_share}
        return Shape(max_size=self.max_size, **own | numbers)


SCENARIOS = {
    "calm": Scenario("Cold installs, with no fault."),
    "dead": Scenario(
        "Cold installs, in a burst of revocations and a rush, with a tenth of the mirrors killed.",
        lambda script: script.tenth("kill"),
        seconds=12,
    ),
    "frozen": Scenario(
        "As `dead`, with those mirrors frozen.", lambda script: script.tenth("pause"), seconds=12
    ),
    "slow": Scenario(
        "As `dead`, with those mirrors sending 1 MB/s.",
        lambda script: script.tenth("slow"),
        seconds=12,
    ),
    "flapping": Scenario(
        "As `dead`, with those mirrors frozen in every other second.",
        lambda script: script.tenth("flap"),
        seconds=12,
        home_mirrors=FULL_REGION,
    ),
    "region": Scenario(
        "Cold installs, as the busiest region's mirrors are killed.", Script.lose_busiest_region
    ),
    "region-stalled": Scenario(
        "Cold installs with a large file, as the busiest region's answers stop after 100 kB.",
        lambda script: script.slow_busiest_region(STALL_BYTES, 0),
        seconds=25,
        home_mirrors=FULL_REGION,
    ),
    "region-slow": Scenario(
        "As `region-stalled`, with each connection carrying 50 kB/s.",
        lambda script: script.slow_busiest_region(0, TRICKLE_BYTES_PER_S),
        seconds=25,
        home_mirrors=FULL_REGION,
    ),
    "slow-disks": Scenario(
        "The slowest cold install, from empty caches on disks that take 2 s to sync.",
        Script.slow_disks,
        "slowest",
        seconds=25,
        warm=0,
        home_mirrors=FULL_REGION,
    ),
    "dead-connection": Scenario(
        "The slowest cold install behind one address, where a tenth of the connections die.",
        Script.dead_connections,
        "slowest",
        seconds=25,
    ),
    "burst": Scenario(
        "Cold installs of npm's files, as fresh machines exceed one region's links for 6.4 s,"
        " in a burst of revocations, with a tenth of the mirrors killed or frozen.",
        Script.fresh_machines,
        seconds=25,
        files_per_s=1250,
        size_scale=0.2,
        max_size=1 << 30,
        pypi_share=0,
    ),
    "empty": Scenario("Cold installs, from mirrors with empty caches.", warm=0),
    "reach": Scenario(
        "From 500 revocations at once, beside the leader, until clients hold them.",
        lambda script: script.burst(0),
        "revocation",
        seconds=8,
        clients=1200,
        agent_share=0.7,
    ),
    "reach-frozen": Scenario(
        "As `reach`, with a sixth of the mirrors frozen.",
        Script.burst_while_frozen,
        "revocation",
        seconds=20,
        clients=1200,
        agent_share=0.7,
    ),
    "split": Scenario(
        "The longest wait of a write, while replicas reach each other only through one of them.",
        Script.split,
        "write",
        seconds=23,
        clients=24,
        files_per_s=500,
        warm=0,
    ),
}
