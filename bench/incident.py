"""What the incident tools cost, in one process: `python -m bench.incident FOLDER [VERSIONS]`."""

import asyncio
import random
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from hashlib import sha256
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from aiohttp.test_utils import make_mocked_request

from keelmirror.authority.rules.auditing import AuditLog
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import step_of
from keelmirror.catalog import store
from keelmirror.dashboard.search import find_targets
from keelmirror.mirror.access.log import AccessLog
from keelmirror.mirror.access.search import search
from keelmirror.node.audit_log import read_log
from keelmirror.node.server import GRANT
from keelmirror.trust.signing import SigningKey
from keelmirror.trust.tokens import Grant
from keelmirror.trust.tuf_files import make_root
from keelmirror.verify.leaves import AuditEvent, Entry, encode_value
from keelmirror.verify.records import encode_delta
from keelmirror.verify.roots import Root
from keelmirror.wire.incidents import LogAsk
from keelmirror.wire.writes import ENTRY_FILES, Publish

VERSIONS_OF_A_PROJECT = 10
TRAIL_BYTES = 2 << 30


def digest(number: int) -> bytes:
    return sha256(b"%d" % number).digest()


@contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.perf_counter()
    yield
    print(f"{what}: {(time.perf_counter() - began) * 1000:,.1f} ms", flush=True)


def trail_in(folder: Path) -> AccessLog:
    folder.mkdir(parents=True)
    config: Any = SimpleNamespace(dir=folder, trail_bytes=TRAIL_BYTES)
    return AccessLog(config)


async def recording(folder: Path) -> None:
    """All the CPU of noting and writing, with 10,000 files or 250 requests in each flush."""
    request = make_mocked_request("POST", "/")
    request[GRANT] = Grant("client", ("read",))
    pool = [digest(number) for number in range(100_000)]
    for files, lockfiles in ((1, 20_000), (20, 20_000), (700, 2000), (700, 100)):
        access_log, requests = trail_in(folder / f"{files}-{lockfiles}"), max(lockfiles, 2000)
        lists = [random.sample(pool, files) for _ in range(lockfiles)]
        per_flush, noting, began = min(10_000 // files, 250), 0.0, time.process_time()
        for first in range(0, requests, per_flush):
            start = time.process_time()
            for number in range(first, first + per_flush):
                access_log.note(request, f"runner-{number}", lists[number % lockfiles])
            noting += time.process_time() - start
            await access_log.flush()
        each = 1e6 / requests / files
        size = sum(path.stat().st_size for path in access_log.folder.iterdir()) / requests / files
        print(
            f"{files} files a request, {lockfiles} lockfiles: {noting * each:.3f} us a file while"
            f" answering, {(time.process_time() - began) * each:.3f} in all, {size:.1f} bytes"
        )


def searching(folder: Path) -> None:
    access_log, files = trail_in(folder), 700
    for _ in range(TRAIL_BYTES // (8 * files * 100)):
        noted = [(1.0, "runner", "", "", random.randbytes(32 * files)) for _ in range(100)]
        access_log.write(noted, 0)
    for count in (1, 1000):
        with timed(f"searching a full trail for {count} digests"):
            search(access_log.folder, [digest(number) for number in range(count)], 0)


def publish(number: int) -> Publish:
    project, minor = divmod(number, VERSIONS_OF_A_PROJECT)
    name, version = f"lib-{digest(project).hex()[:12]}", f"1.{minor}.0"
    return Publish(Entry("npm", name, version, f"{name}-{version}.tgz", digest(number), 1))


async def logging(folder: Path, versions: int) -> None:
    store.reset(folder)
    catalog, grant = store.Catalog(folder), Grant("importer", ("publish",))
    key = SigningKey(bytes(32))
    root = Root(make_root(None, [key], [key.public])[0])
    spent, logged, sent, began = 0.0, 0, 0, time.perf_counter()
    for first in range(0, versions, ENTRY_FILES):
        acts = AuditLog(plan := DeltaPlan(catalog.view(), root, 1), grant.name)
        for number in range(first, first + ENTRY_FILES):
            plan.take(step := step_of(publish(number), grant, ()))
            start = time.perf_counter()
            acts.note(step)
            spent += time.perf_counter() - start
        acts.save()
        logged += sum(len(encode_value(x)) for x in plan.changes.values() if type(x) is AuditEvent)
        draft = catalog.begin()
        draft.apply(delta := encode_delta(plan.changes))
        draft.commit()
        sent += len(delta)
    print(
        f"{versions:,} versions in {time.perf_counter() - began:.0f} s: the log took {spent:.1f} s,"
        f" and {logged / 1e6:.0f} of {sent / 1e6:.0f} MB"
    )
    view, oldest = catalog.view(), publish(0).entry.project
    for text in ("lib-a", oldest[6:], "nothing", f"{oldest}@1.0.0", f"{oldest}-1.0.0.tgz"):
        with timed(f"package search for {text}"):
            await find_targets(view, text)
    for what, ask in {
        "the newest 50 events": LogAsk(limit=50, subjects=4),
        "revocations": LogAsk(actions=["revoke"]),
        "the oldest project": LogAsk(targets=[f"pkg:npm/{oldest}"]),
    }.items():
        with timed(f"the log of {what}"):
            page = await read_log(view, ask)
        print(f"  {len(page.events)} events{', and more to read' * bool(page.rest)}")


if __name__ == "__main__":
    scratch = Path(sys.argv[1])
    asyncio.run(recording(scratch / "recording"))
    searching(scratch / "searching")
    asyncio.run(logging(scratch / "catalog", int(sys.argv[2]) if sys.argv[2:] else 2_000_000))
