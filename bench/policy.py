"""Apply policies to a large catalog, with an urgent revocation going on all the time.

    python -m bench.policy FOLDER            # the first run only builds the catalog there
    python -m bench.policy FOLDER RULE...    # such as 'min-age = 86400'

Of the versions, one in 100 is under AGPL-3.0-only and the rest under MIT. One in 1,000 is new.
"""

import asyncio
import os
import re
import shutil
import statistics
import time
from pathlib import Path
from typing import Any

import click

from bench.compare.corpus import PUBLISHED, load_catalog
from keelmirror.blobs.store import BlobStore
from keelmirror.client.writer import Writer
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import local_topology
from keelmirror.ecosystems.manifest import Manifest, encode_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Blob, Entry, Project, encode_value, own_key
from keelmirror.wire.writes import Stop
from tests.support import authority
from tests.support.cluster import eventually, running_cluster

VERSIONS_EACH = 20
GAP_SECONDS = 0.1


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(file_okay=False, resolve_path=True, path_type=Path))
@click.argument("rules", nargs=-1)
@click.option("--versions", default=2_000_000)
def main(folder: Path, rules: list[str], versions: int) -> None:
    if not folder.exists():
        _build(folder, versions)
        return
    with running_cluster(folder) as cluster:
        replicas = cluster.names("authority")
        eventually(lambda: all(authority.status(cluster, it).get("whole") for it in replicas), 600)
        for rule in (None, *rules, ""):
            asyncio.run(_measure(cluster, folder / "policy.toml", rule))
            for version, stopping in (("1.0.0", "AGPL"), ("1.0.1", "min-age|MIT")):
                code = 3 if re.search(stopping, rule or "") else 0
                cluster.keel("fetch", f"pkg:npm/p0@{version}", "--to", "out", code=code)


def _build(folder: Path, versions: int) -> None:
    made = Deployment.create(folder / "cluster", local_topology(authorities=3, mirrors=1))
    names = "authority-0", "authority-1", "authority-2", "mirror-0"
    first, *others = (Path(made.node_config(name).dir) for name in names)
    store, leaves, contents = BlobStore(first / "blobs", durable=False), [], []
    for number in range(versions):
        name, version = f"p{number // VERSIONS_EACH}", f"1.0.{number % VERSIONS_EACH}"
        stated = "MIT" if number % 100 else "AGPL-3.0-only"
        said = encode_manifest(Manifest(document={"license": stated, "about": f"{number:500}"}))
        file, manifest = Blob.of(data := b"%d" % number), Blob.of(said)
        contents += [(file.digest, data), (manifest.digest, said)]
        date = int(time.time()) if number % 1000 == 1 else PUBLISHED
        filename = f"{name}-{version}.tgz"
        entry = Entry("npm", name, version, filename, file.digest, file.size, date, manifest)
        leaves.append((Target.of(entry).prefix, encode_value(entry)))
        if not number % VERSIONS_EACH:
            project = encode_value(Project("npm", name, upstream=True))
            leaves.append((own_key(Target("npm", name).prefix), project))
        if len(contents) >= 100_000 or number == versions - 1:
            store.put_many(contents)
            contents = []
    store.close()
    load_catalog(first / "catalog", leaves)
    for other in others:
        for part in ("catalog", "blobs") if other != others[-1] else ("catalog",):
            shutil.copytree(first / part, other / part, symlinks=True)


async def _measure(cluster: Any, path: Path, rule: str | None) -> None:
    path.write_text(rule or "")
    words, began, waits = ("policy", "apply", path, "--yes"), time.monotonic(), []
    work = asyncio.create_task(
        asyncio.sleep(5) if rule is None else asyncio.to_thread(cluster.keel, *words, timeout=3600)
    )
    async with Writer(cluster.admin_config) as writer:
        await writer.write([], preview=True)
        while not (await asyncio.wait([work], timeout=GAP_SECONDS))[0]:
            asked = time.monotonic()
            await writer.write([Stop("revoke", f"sha256:{os.urandom(32).hex()}", "urgent")])
            waits.append(1000 * (time.monotonic() - asked))
    work.result()
    click.echo(
        f"{'at rest' if rule is None else repr(rule)}: {time.monotonic() - began:.1f} s;"
        f" {len(waits)} revocations, median {statistics.median(waits):.0f} ms,"
        f" slowest {max(waits):.0f} ms"
    )


if __name__ == "__main__":
    main()
