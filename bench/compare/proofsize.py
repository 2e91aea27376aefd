"""How many bytes of metadata a cold install takes, as the catalog grows."""

import tempfile
from array import array
from functools import cache
from itertools import accumulate
from pathlib import Path
from random import Random
from statistics import mean

import click
import msgspec

from bench.compare.corpus import generated, leaf_of, load_catalog, project_leaves
from bench.compare.measure import row, spread
from bench.generate.catalog import Projects
from keelmirror.catalog.store import Catalog
from keelmirror.verify import proofs
from keelmirror.verify.leaves import project_prefix
from keelmirror.wire.frames import HEADER
from keelmirror.wire.messages import decode, encode

FILES = 700
LOCKFILES = 10
HEAD_BYTES = 1600  # at most: a beat with five signatures, and the tail of records


def _lockfile(projects: Projects, rng: Random) -> list[int]:
    while len(lines := projects.lockfile(rng)) < FILES:
        pass
    return rng.sample(lines, FILES)


def _lengthen_popular_histories(projects: Projects) -> None:
    """Give the most popular tenth of the projects the longest histories, in no further order."""
    counts, tenth, rng = (
        sorted(projects.versions, reverse=True),
        len(projects.versions) // 10,
        Random(0),
    )
    for first, part in ((0, counts[:tenth]), (tenth, counts[tenth:])):
        projects.versions[first : first + len(part)] = array("l", rng.sample(part, len(part)))
    projects.starts = list(accumulate(projects.versions, initial=0))


def _bytes_a_file(versions: int, busy: bool) -> tuple[int, list[float]]:
    catalog, rng = generated(versions, 0), Random(0)
    npm = catalog.npm
    if busy:
        _lengthen_popular_histories(npm)
    lockfiles = [_lockfile(npm, rng) for _ in range(LOCKFILES)]
    named, bucket = set().union(*lockfiles), cache(lambda *names: project_prefix(*names)[:2])
    chosen = {n: file for n, file in enumerate(npm.files(frozenset(), 0, Random(0))) if n in named}
    # Any other bucket is one hash in a proof whatever it holds, so only these are filled.
    asked = {bucket(file.ecosystem, file.name) for file in chosen.values()}
    files = [f for f in catalog.files(frozenset()) if bucket(f.ecosystem, f.name) in asked]
    with tempfile.TemporaryDirectory() as folder:
        load_catalog(Path(folder), [*map(leaf_of, files), *project_leaves(files)])
        view, sizes = Catalog(Path(folder)).view(), []
        for lockfile in lockfiles:
            keys = [leaf_of(chosen[line])[0] for line in lockfile]
            proof = view.proof(keys, [msgspec.Raw(encode(view.branch(key))) for key in keys])
            answers = proofs.verify(view.record.root, keys, decode(proof, proofs.Proof), {})
            if not all(answer.leaves for answer in answers):
                raise click.ClickException("a file is missing from the catalog")
            sizes.append((HEAD_BYTES + len(proof)) / FILES + HEADER)
    return catalog.pypi.starts[-1], sizes


@click.command()
@click.option(
    "--versions", type=click.IntRange(50_000), multiple=True, default=(2_000_000, 11_765_000)
)
def metadata(versions: list[int]) -> None:
    """Bytes for each file of a cold install of 700: beat, proof, entry and framing."""
    row("popular projects", "files in the catalog", "bytes a file", "against the first")
    for busy in (False, True):
        results = [_bytes_a_file(count, busy) for count in versions]
        for files, sizes in results:
            growth = mean(sizes) / mean(results[0][1])
            kind = "have more versions" if busy else "are like any other"
            row(kind, f"{files:,}", spread(sizes, 0), f"{growth:.2f}")
