"""A catalog of 20 million files: the start of nodes, proofs, a revocation and an import."""

import asyncio
import multiprocessing
import struct
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from hashlib import sha256
from pathlib import Path
from random import Random
from typing import Any

import click
import msgspec

from bench.compare.bulk import peak_memory, time_revocation
from bench.compare.corpus import PUBLISHED
from bench.compare.measure import cpu_seconds, row
from bench.replay.importer import publish_with
from bench.replay.plan import target_of
from bench.workload import File
from keelmirror.blobs.store import BlobStore
from keelmirror.catalog import top
from keelmirror.catalog.bulk import Loader
from keelmirror.catalog.store import Catalog
from keelmirror.catalog.view import FORMAT_SETTING
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import local_topology
from keelmirror.errors import KeelError
from keelmirror.verify import merkle
from keelmirror.verify.leaves import (
    FORMAT,
    Entry,
    Project,
    Setting,
    Value,
    encode_value,
    file_key,
    own_key,
    project_prefix,
    setting_key,
)
from keelmirror.verify.records import Record
from keelmirror.wire.messages import encode
from tests.support.authority import status
from tests.support.cluster import eventually, running_cluster

LOCKFILE = 700
HISTORIES = 1, 1, 2, 3, 4, 6, 9, 14, 30, 130  # a project's versions, by its number's last digit
Projects = Sequence[int]


def _projects(files: int) -> range:
    return range(files * len(HISTORIES) // sum(HISTORIES))


def files_of(projects: Iterable[int]) -> Iterator[File]:
    for number in projects:
        for minor in range(HISTORIES[number % len(HISTORIES)]):
            name = f"project-{number}-1.{minor}.0.tgz"
            yield File("npm", f"project-{number}", f"1.{minor}.0", name, 32, name)


def _prefix(number: int) -> bytes:
    return project_prefix("npm", f"project-{number}")


def _bucket(job: tuple[int, Projects]) -> tuple[int, bytes, bytes]:
    """A bucket's number, hash and leaves."""
    bucket, projects = job
    values: dict[bytes, Value] = {
        own_key(_prefix(n)): Project("npm", f"project-{n}") for n in projects
    }
    for file in files_of(projects):
        names = "npm", file.name, file.version, file.filename
        values[file_key(*names)] = Entry(*names, file.digest(), file.size, PUBLISHED)
    if merkle.bucket_of(key := setting_key(*FORMAT_SETTING)) == bucket:
        values[key] = Setting(*FORMAT_SETTING, b"%d" % FORMAT)
    leaves = sorted((key, encode_value(value)) for key, value in values.items())
    return bucket, merkle.merge(None, leaves, id)[merkle.HASH], encode(leaves)


def _write_blobs(folder: Path, projects: Projects) -> None:
    """In the order of their index."""
    slices = [bytearray() for _ in range(256)]
    for file in files_of(projects):
        digest = sha256(content := file.content()).digest()
        slices[digest[0]] += digest + content
    with closing(BlobStore(folder, durable=True)) as store:
        for rows in slices:
            store.put_many(sorted(struct.iter_unpack("32s32s", rows)))


def write_replica(folder: Path, files: int) -> None:
    """A cluster whose replica has these files and their bytes, though no leader has seen them."""
    data = Path(Deployment.create(folder, local_topology(mirrors=1)).node_config("authority-0").dir)
    buckets: dict[int, list[int]] = {merkle.bucket_of(setting_key(*FORMAT_SETTING)): []}
    for number in _projects(files):
        buckets.setdefault(merkle.bucket_of(_prefix(number)), []).append(number)
    with multiprocessing.get_context("fork").Pool(3) as pool:
        blobs, hashes = pool.apply_async(_write_blobs, (data / "blobs", _projects(files))), {}
        loader = Loader(data / "catalog", Record(2, b"", bytes(32), b""))
        for bucket, digest, leaves in pool.imap(_bucket, sorted(buckets.items()), 32):
            hashes[bucket] = digest
            loader.add(leaves)
        # The root is known only now, and a pass to compute it first would double the time.
        loader._record = Record(2, top.updated(top.empty_top(), hashes)[1], bytes(32), b"")
        loader.finish(b"", None)
        blobs.get()


def sample(files: int, wanted: int) -> list[File]:
    rng = Random(1)
    return [rng.choice([*files_of([n])]) for n in rng.sample(_projects(files), wanted)]


def time_import(cluster: Any, files: int, more: int) -> None:
    leader = cluster.pid(cluster.leader())
    with peak_memory(cluster) as peak:
        began, cpu = time.monotonic(), cpu_seconds([leader])
        projects = _projects(files + more)[len(_projects(files)) :]
        asyncio.run(publish_with(cluster.admin_config, files_of(projects)))
        seconds, cpu = time.monotonic() - began, cpu_seconds([leader]) - cpu
    row(f"{more:,} imported", f"{seconds:.1f} s, leader's CPU {cpu:.1f} s", f"{max(peak)} MB")


def time_start(cluster: Any, name: str, what: str) -> None:
    began = time.monotonic()
    cluster.start(name, wait=False)
    with peak_memory(cluster) as peak:
        eventually(lambda: status(cluster, name).get("serving"), 1800, f"{name} serves")
    row(what, f"serves after {time.monotonic() - began:.1f} s", f"{max(peak)} MB")


def time_fetch(cluster: Any, files: list[File], home: str) -> None:
    targets, began = [target_of(file) for file in files], time.monotonic()
    cluster.keel("fetch", *targets, "--to", out := cluster.base / f"{home}-out", home=home)
    seconds = time.monotonic() - began
    if {it.read_bytes() for it in out.rglob("*") if it.is_file()} != {f.content() for f in files}:
        raise KeelError("a fetch gave other bytes than were imported")
    with closing(Catalog(cluster.data("mirror-0") / "catalog")) as catalog:
        view, keys = catalog.view(), [target.prefix for target in targets]
        proof = view.proof(keys, [msgspec.Raw(encode(view.branch(key))) for key in keys])
    row(f"a cold fetch of {len(files)}", f"{seconds:.2f} s", f"{len(proof) // len(files)} B a file")


@click.command()
@click.option("--files", default=20_000_000, help="At least 20 for each revocation.")
@click.option("--revocations", type=click.IntRange(3 * LOCKFILE), default=150_000)
@click.option("--folder", type=click.Path(exists=True, file_okay=False), help="For data.")
def large(files: int, revocations: int, folder: str | None) -> None:
    """On one replica with a very large catalog: start a mirror, fetch, revoke, and import more."""
    with (
        tempfile.TemporaryDirectory(dir=folder) as base,
        running_cluster(Path(base).resolve(), start=False) as cluster,
    ):
        write_replica(cluster.folder, files)
        measure(cluster, files, revocations)


def measure(cluster: Any, files: int, revocations: int) -> None:
    chosen = sample(files, revocations)
    time_start(cluster, "authority-0", "the replica")
    time_start(cluster, "mirror-0", "an empty mirror")
    for number in range(3):
        time_fetch(cluster, chosen[number * LOCKFILE :][:LOCKFILE], f"home-{number}")
    releases = (str(target_of(file).release) for file in chosen)
    time_revocation(cluster, "versions revoked", chosen, releases)
    cluster.kill("mirror-0")
    time_start(cluster, "mirror-0", "a killed mirror")
    time_import(cluster, files, files // 100)
