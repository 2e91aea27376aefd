"""Importing a large catalog, and then revoking or deleting a part of it in one call."""

import asyncio
import multiprocessing
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, redirect_stdout, suppress
from functools import partial
from io import StringIO
from pathlib import Path
from random import Random
from typing import Any

import click

from bench.compare.measure import cpu_seconds, row, spread
from bench.generate.catalog import Catalog as Generated
from bench.generate.shapes import Shape
from bench.replay.importer import publish_with, upload_of
from bench.replay.plan import target_of
from bench.workload import File
from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.store import Catalog
from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Entry, State
from keelmirror.wire.writes import Stop
from tests.support import authority
from tests.support.cluster import eventually, running_cluster

IMPORTERS = 4
URGENT_GAP = 0.1
_FILES: list[File] = []  # shared with forked workers


def cluster_options(command: Any) -> Any:
    for option in (
        click.option("--replicas", default=3),
        click.option("--mirrors", default=2),
        click.option("--folder", type=click.Path(exists=True, file_okay=False), help="For data."),
    ):
        command = option(command)
    return command


@contextmanager
def new_cluster(folder: str | None, replicas: int, mirrors: int) -> Iterator[Any]:
    with (
        tempfile.TemporaryDirectory(dir=folder) as base,
        _quiet_cluster(Path(base).resolve(), authorities=replicas, mirrors=mirrors) as cluster,
    ):
        yield cluster


@contextmanager
def _quiet_cluster(base: Path, **options: int) -> Iterator[Any]:
    manager = running_cluster(base, **options)
    cluster = manager.__enter__()
    try:
        yield cluster
    finally:
        with redirect_stdout(StringIO()):  # the nodes' logs
            manager.__exit__(None, None, None)


@click.command()
@click.option("--versions", default=2_000_000)
@click.option("--revocations", default=150_000, help="In each of two calls.")
@click.option("--seed", type=int, help="By default a new one.")
@click.option(
    "--keep",
    type=click.Path(file_okay=False, resolve_path=True, path_type=Path),
    help="Only import, into this new folder. Later runs only revoke, each in a copy of it.",
)
@click.option("--rewrite", is_flag=True, help="Then also time the rewriting of the entries.")
@cluster_options
def bulk(
    versions: int,
    revocations: int,
    seed: int | None,
    keep: Path | None,
    rewrite: bool,
    replicas: int,
    mirrors: int,
    folder: str,
) -> None:
    """Time an import, and `keel revoke --from` with urgent revocations behind it."""
    seed = Random().randrange(1 << 30) if seed is None else seed
    if keep is None:
        _generate(versions, seed)
        with new_cluster(folder, replicas, mirrors) as cluster:
            _import(cluster, seed)
            _revoke_both_ways(cluster, Random(seed).sample(_FILES, 2 * revocations), rewrite)
    elif not keep.exists():
        _generate(versions, seed)
        with _quiet_cluster(keep / "live", authorities=replicas, mirrors=mirrors) as cluster:
            _import(cluster, seed)
            cluster.down()
        (keep / "live").rename(keep / "imported")
        (keep / "generated").write_text(f"{versions} {seed}")
    else:
        shutil.copytree(keep / "imported", keep / "live", symlinks=True)
        try:
            with _quiet_cluster(keep / "live") as cluster:
                _generate(*map(int, (keep / "generated").read_text().split()))
                os.sync()
                _outwait_start(cluster)
                _revoke_both_ways(cluster, Random(seed).sample(_FILES, 2 * revocations), rewrite)
        finally:
            shutil.rmtree(keep / "live")


@click.command()
@click.option("--versions", default=2_000_000)
@click.option("--deletions", default=150_000, help="Versions, by name and then of one project.")
@click.option("--seed", type=int, help="By default a new one.")
@cluster_options
def deleting(
    versions: int, deletions: int, seed: int | None, replicas: int, mirrors: int, folder: str
) -> None:
    """Time `keel delete`, `keel prune` and the freeing, with urgent revocations behind them."""
    _generate(versions, seed := Random().randrange(1 << 30) if seed is None else seed)
    with new_cluster(folder, replicas, mirrors) as cluster:
        _import(cluster, seed)
        by_version = {str(target_of(file).release): file for file in _FILES}
        names = Random(seed).sample(list(by_version), deletions)
        (listed := cluster.base / "targets.txt").write_text("\n".join(names))
        keel = partial(cluster.keel, timeout=900)
        _time_beside_urgent(cluster, "all listed", lambda: keel("list"))
        _time_beside_urgent(
            cluster, f"{deletions:,} deleted", lambda: keel("delete", "--yes", "--from", listed)
        )
        deleted = [by_version[it] for it in names]
        _check_state(cluster.data(cluster.names()[-1]), deleted, State.DELETED)

        builds = [authority.upload("nightly", str(n), size=20) for n in range(deletions + 1)]
        for at in range(0, len(builds), 50_000):
            authority.publish(cluster, builds[at : at + 50_000])
        words = "prune", "pypi/nightly", "--keep=1", "--yes"
        _time_beside_urgent(cluster, f"{deletions:,} of one project pruned", lambda: keel(*words))

        def free() -> None:
            keel("admin", "keep-deleted", "0", "--dir", cluster.folder)
            for name in cluster.names("authority"):
                with authority.stored(cluster, name) as store:
                    while len(store.missing(digests)) < len(digests):
                        time.sleep(2)

        digests = [it.entry.digest for it in builds[:-1]] + [it.digest() for it in deleted]
        _time_beside_urgent(cluster, "both erased on every replica", free)


def _time_beside_urgent(cluster: Any, what: str, work: Callable[[], object]) -> None:
    _settle(cluster)
    with ThreadPoolExecutor(1) as thread, peak_memory(cluster) as peak:
        began, running = time.monotonic(), thread.submit(work)
        waits = asyncio.run(_urgent_waits(cluster.admin_config, running))
        running.result()
        seconds = time.monotonic() - began
    _settle(cluster)
    waited = f"{len(waits)} urgent ones waited {spread(waits, 2)} s"
    row(what, f"{seconds:.1f} s", waited, f"{max(peak)} MB")


def _generate(versions: int, seed: int) -> None:
    _FILES[:] = Generated(Shape(versions=versions, lockfiles=0), seed).files(frozenset())


def _outwait_start(cluster: Any) -> None:
    """A node that starts on a large catalog audits it, and a replica goes through its blobs."""

    def auditing(name: str) -> bool:
        pid = cluster.pid(name)
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            with suppress(OSError):  # it has just ended
                if b"catalog.bulk" in Path(f"/proc/{child}/cmdline").read_bytes():
                    return True
        return False

    def counted(name: str) -> bool:
        return bool(authority.status(cluster, name).get("whole"))

    eventually(lambda: all(map(counted, cluster.names("authority"))), 600, "blobs are counted")
    eventually(lambda: not any(map(auditing, cluster.names())), 600, "audits have ended")


def _revoke_both_ways(cluster: Any, chosen: list[File], rewrite: bool) -> None:
    by_digest, by_version = chosen[: len(chosen) // 2], chosen[len(chosen) // 2 :]
    time_revocation(
        cluster, "digests revoked", by_digest, (f"sha256:{f.digest().hex()}" for f in by_digest)
    )
    versions = [str(target_of(file).release) for file in by_version]
    time_revocation(cluster, "versions revoked", by_version, versions)
    if rewrite:
        _time_rewriting(cluster, chosen)
    time_revocation(cluster, "versions revoked again", by_version, versions)
    others = Random(len(versions)).sample(_FILES, len(versions))
    time_revocation(
        cluster, "versions previewed", [], (str(target_of(f).release) for f in others), "--dry-run"
    )


def _time_rewriting(cluster: Any, files: list[File]) -> None:
    folder, began = cluster.data(cluster.names()[-1]), time.monotonic()
    with closing(Catalog(folder / "catalog")) as catalog, ThreadPoolExecutor(1) as thread:
        running = thread.submit(eventually, lambda: not catalog.view().has_pending, 900)
        waits = asyncio.run(_urgent_waits(cluster.admin_config, running))
        running.result()
    seconds = time.monotonic() - began
    _check_state(folder, files, State.REVOKED)
    row(
        f"rewritten in {seconds:.0f} s more",
        f"{len(waits)} urgent ones waited {spread(waits, 2)} s",
    )


def _import(cluster: Any, seed: int) -> None:
    _FILES.sort(key=lambda file: target_of(file).prefix)
    leader = cluster.pid(cluster.leader())
    with multiprocessing.get_context("fork").Pool(IMPORTERS) as pool, peak_memory(cluster) as peak:
        began, cpu = time.monotonic(), cpu_seconds([leader])
        pool.map(partial(_import_part, cluster.admin_config), range(IMPORTERS))
        seconds, cpu = time.monotonic() - began, cpu_seconds([leader]) - cpu
        _settle(cluster)
        settled = time.monotonic() - began
    with multiprocessing.get_context("fork").Pool() as pool:
        folders = [cluster.data(name) for name in cluster.names("authority")]
        pool.map(partial(_check_imported, folders), range(0, len(_FILES), 20_000))
    row(
        f"import of {len(_FILES):,} files, seed {seed}",
        f"saved in {seconds:.1f} s, {seconds / len(_FILES) * 1e6:.0f} us a file",
        f"on all nodes in {settled:.1f} s",
        f"leader's CPU {cpu:.0f} s",
        f"{max(peak)} MB",
    )


def _import_part(config: ClientConfig, part: int) -> None:
    start, stop = (len(_FILES) * each // IMPORTERS for each in (part, part + 1))
    asyncio.run(publish_with(config, _FILES[start:stop]))


def _check_imported(folders: list[Path], start: int) -> None:
    files = _FILES[start : start + 20_000]
    _check_state(folders[0], files, State.ALLOWED)
    digests = [upload_of(file).entry.digest for file in files]
    for folder in folders:
        with closing(BlobStore(folder / "blobs", durable=False)) as store:
            eventually(lambda: not store.missing(digests), what=f"all bytes are in {folder}")


def _check_state(folder: Path, files: Sequence[File], state: State) -> None:
    with closing(Catalog(folder / "catalog")) as catalog:
        view = catalog.view()
        for file in files:
            (entry,), digest = view.at(target_of(file).prefix), file.digest()
            right = isinstance(entry, Entry) and (entry.digest, entry.state) == (digest, state)
            if not right or bool(view.tombstone(digest)) != (state is State.REVOKED):
                raise KeelError(f"{file.filename} should be {state.name}, and is {entry}")


def _settle(cluster: Any) -> None:
    """Wait until every node has the leader's version, which each checks against the signed root."""
    version = max(authority.status(cluster, name).get("version", 0) for name in cluster.names())
    for name in cluster.names():
        eventually(lambda n=name: authority.status(cluster, n).get("version", 0) >= version, 600)


def time_revocation(
    cluster: Any, kind: str, files: list[File], targets: Iterable[str], *options: str
) -> None:
    (listed := cluster.base / "targets.txt").write_text("\n".join(targets := list(targets)))
    with ThreadPoolExecutor(1) as thread, peak_memory(cluster) as peak:
        began = time.monotonic()

        def call() -> tuple[float, int]:
            changed = cluster.revoke("--from", listed, *options, timeout=900)["changed"]
            return time.monotonic() - began, changed

        running = thread.submit(call)
        waits = asyncio.run(_urgent_waits(cluster.admin_config, running))
        seconds, changed = running.result()
        _settle(cluster)
    _check_state(cluster.data(cluster.names()[-1]), files, State.REVOKED)
    row(
        f"{len(targets):,} {kind}, {changed:,} files",
        f"command took {seconds:.1f} s",
        f"{len(waits)} urgent ones waited {spread(waits, 2)} s",
        f"{max(peak)} MB",
    )


async def _urgent_waits(config: ClientConfig, running: Any) -> list[float]:
    """They start on a schedule, so that a stall cannot hide by delaying the next one."""

    async def one() -> float:
        began = time.monotonic()
        await writer.write([Stop("revoke", f"sha256:{os.urandom(32).hex()}", "urgent")])
        return time.monotonic() - began

    async with Writer(config, timeout=300) as writer:
        tasks = []
        while not running.done():
            tasks.append(asyncio.create_task(one()))
            await asyncio.sleep(URGENT_GAP)
        return await asyncio.gather(*tasks)


@contextmanager
def peak_memory(cluster: Any) -> Iterator[list[int]]:
    """Samples of anonymous memory in MB, each of one node with its workers."""
    families, samples, stop = list(cluster.local.running().values()), [0], False

    def anonymous(pid: int) -> int:
        with suppress(OSError, IndexError):  # an audit's process ends
            return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0])
        return 0

    def watch() -> None:
        while not stop:
            samples.extend(sum(anonymous(p.pid) for p in each) // 1000 for each in families)
            time.sleep(0.1)

    with ThreadPoolExecutor(1) as thread:
        watching = thread.submit(watch)
        try:
            yield samples
        finally:
            stop = True
        watching.result()
