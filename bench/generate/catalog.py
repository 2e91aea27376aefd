"""A made-up catalog and lockfiles drawn from it, with the proportions of PyPI and npm."""

import math
from array import array
from collections.abc import Iterator, Set
from dataclasses import dataclass
from itertools import accumulate, pairwise
from random import Random
from typing import Literal

from bench.generate.shapes import Shape
from bench.workload import File

MIN_SIZE = 16  # so that different seeds give different bytes
MOST_VERSIONS = 10_000
RANKS = (0, 10, 100, 1000, 10_000)


@dataclass(frozen=True)
class Registry:
    """Sizes and lockfile lengths are log-normal, each given as a median and a spread."""

    name: Literal["pypi", "npm"]
    share: float  # of all versions
    tags: tuple[str, ...]  # the ends of a version's file names
    size: tuple[float, float]
    largest: int
    length: tuple[float, float]
    lengths: tuple[int, int]
    downloads: tuple[float, ...]  # the share that goes to the projects above each of RANKS


_WHEELS = ("-cp311-abi3-manylinux2014_x86_64.whl", "-cp311-abi3-macosx_11_0_arm64.whl", ".tar.gz")
NPM = Registry(
    "npm", 0.65, (".tgz",), (6400, 1.85), 200 << 20, (850, 0.5), (20, 4500),
    (0, 0.035, 0.16, 0.58, 0.98),
)  # fmt: skip
PYPI = Registry(
    "pypi", 0.35, _WHEELS, (100_000, 2.7), 888_000_000, (102, 0.6), (24, 392),
    (0, 0.10, 0.43, 0.88, 0.995),
)  # fmt: skip


class Projects:
    """One registry's projects, most popular first. Their files take consecutive lines."""

    def __init__(self, registry: Registry, shape: Shape, first_line: int, rng: Random) -> None:
        self.registry, self.shape = registry, shape
        self.versions = array("l")
        left = total = max(1, round(shape.versions * registry.share))
        while left:
            count = min(left, MOST_VERSIONS, total // 20 + 1, int(2 * rng.paretovariate(1.1)) - 1)
            self.versions.append(count)
            left -= count
        width = len(registry.tags)
        self.starts = list(accumulate((n * width for n in self.versions), initial=first_line))
        self._weights = list(accumulate(self._popularity()))

    def _popularity(self) -> Iterator[float]:
        count = len(self.versions)
        ranks, shares = (*RANKS, max(count, RANKS[-1] + 1)), (*self.registry.downloads, 1)
        for (low, high), (before, after) in zip(pairwise(ranks), pairwise(shares), strict=True):
            span = math.log((high + 10) / (low + 10))
            for rank in range(low, min(high, count)):
                yield (after - before) / span / (rank + 10.5)

    def lockfile(self, rng: Random) -> list[int]:
        registry, width = self.registry, len(self.registry.tags)
        median, spread = registry.length
        low, high = registry.lengths
        length = min(high, max(low, median * rng.lognormvariate(0, spread)))
        most = len(self.versions) if registry is NPM else len(self.versions) // 2
        wanted = max(2, min(round(length * self.shape.lockfile_scale), most))
        chosen: dict[int, int] = {}
        while len(chosen) < wanted:
            for rank in rng.choices(
                range(len(self.versions)), cum_weights=self._weights, k=wanted - len(chosen)
            ):
                age = int(rng.expovariate(0.5)) % self.versions[rank]
                line = self.starts[rank + 1] - (age + 1) * width
                # npm installs several versions of a project side by side, and pip only one.
                chosen[line if registry is NPM else rank] = line
        return sorted(chosen.values())

    def files(self, named: Set[int], salt: int, rng: Random) -> Iterator[File]:
        registry, shape = self.registry, self.shape
        median, spread = registry.size
        for rank, count in enumerate(self.versions):
            stem = f"lib{rank}"
            name = f"@org{rank % 997}/{stem}" if registry is NPM and rank % 4 == 3 else stem
            typical = min(registry.largest, median * rng.lognormvariate(0, spread))
            line = self.starts[rank]
            for number in range(count):
                version = f"{1 + number // 100}.{number // 10 % 10}.{number % 10}"
                size = int(typical * shape.size_scale * (0.9 + 0.2 * rng.random()))
                for tag in registry.tags:
                    most = shape.max_size if line in named else shape.idle_size
                    yield File(
                        registry.name,
                        name,
                        version,
                        f"{stem}-{version}{tag}",
                        max(MIN_SIZE, min(size, most)),
                        f"{salt}.{line}",
                    )
                    line += 1


class Catalog:
    """The registries' files, and after them the extra ones that events bring."""

    def __init__(self, shape: Shape, seed: int) -> None:
        self.shape, self.seed = shape, seed
        self._rng = rng = Random(f"catalog {seed}")
        self.npm = Projects(NPM, shape, 0, rng)
        self.pypi = Projects(PYPI, shape, self.npm.starts[-1], rng)
        self.lockfiles = [
            (self.pypi if rng.random() < shape.pypi_share else self.npm).lockfile(rng)
            for _ in range(shape.lockfiles)
        ]
        self._extra: list[tuple[bool, int | None, int]] = []

    def add(self, *, late: bool, twin_of: int | None = None, size: int = 0) -> int:
        """The line of a new file, which may have the bytes of an earlier line."""
        self._extra.append((late, twin_of, size))
        return self.pypi.starts[-1] + len(self._extra) - 1

    def files(self, named: Set[int]) -> Iterator[File]:
        twins = {line for _, line, _ in self._extra}
        originals: dict[int | None, File] = {}
        for projects in (self.npm, self.pypi):
            files = projects.files(named, self.seed, self._rng)
            for line, file in enumerate(files, projects.starts[0]):
                if line in twins:
                    originals[line] = file
                yield file
        for number, (late, twin_of, given) in enumerate(self._extra):
            name, version = f"new{number % 50}", f"1.{number}.0"
            size = int(NPM.size[0] * self._rng.lognormvariate(0, 1) * self.shape.size_scale)
            size = given or max(MIN_SIZE, min(size, self.shape.max_size))
            seed = f"{self.seed}.new{number}"
            if twin := originals.get(twin_of):
                size, seed = twin.size, twin.seed
            yield File("npm", name, version, f"{name}-{version}.tgz", size, seed, late)
