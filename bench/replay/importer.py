"""Publishing one process's part of the catalog, before time 0."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from hashlib import sha256
from pathlib import Path

import msgspec

from bench.replay.machine import Machine
from bench.replay.plan import entry_of
from bench.workload import File, raw_lines
from keelmirror.client.writer import Upload, Writer
from keelmirror.config import ClientConfig
from keelmirror.ecosystems import ecosystem
from keelmirror.verify.leaves import project_prefix
from keelmirror.verify.merkle import BUCKETS, bucket_of

BATCH_FILES = 10_000
BATCH_BYTES = 32 << 20
PATIENCE = 300


def upload_of(file: File) -> Upload:
    content = file.content()
    return Upload(entry_of(file, sha256(content).digest()), content)


def _batches(files: Iterable[File]) -> Iterator[list[Upload]]:
    batch: list[Upload] = []
    size = 0
    for file in files:
        batch.append(upload_of(file))
        size += file.size
        if len(batch) >= BATCH_FILES or size >= BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


async def publish(machine: Machine, files: Iterable[File]) -> None:
    await publish_with(machine.deployment.client_config(admin=True), files)


async def publish_with(config: ClientConfig, files: Iterable[File]) -> None:
    batches = _batches(files)
    async with Writer(config, timeout=PATIENCE) as writer:

        async def send() -> None:
            for batch in batches:
                await writer.load(batch)

        await asyncio.gather(send(), send())  # one batch is made while the other is being saved


async def main(machine: Machine) -> None:
    job, last = machine.job, machine.layout.contents.last
    catalog, decoder = Path(job.workload, "catalog.jsonl"), msgspec.json.Decoder(File)
    # In the catalog's own order, each batch lands on neighbouring pages of every node's disk.
    mine: dict[int, list[str]] = defaultdict(list)
    for number, text in raw_lines(catalog):
        file = decoder.decode(text)
        bucket = _bucket(file.ecosystem, file.name)
        if (
            bucket * job.parts // BUCKETS == job.part
            and last
            and number < last[0]
            and not file.late
        ):
            mine[bucket].append(text)
    await publish(machine, (decoder.decode(t) for bucket in sorted(mine) for t in mine.pop(bucket)))


@lru_cache(maxsize=1024)
def _bucket(kind: str, name: str) -> int:
    return bucket_of(project_prefix(kind, ecosystem(kind).normalize(name)))
