"""Whether upstream still has the very bytes of admitted files, so that they may be freed."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from itertools import compress

import msgspec

from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote
from keelmirror.intake.activity import Activity
from keelmirror.intake.addressed import AddressedRegistry
from keelmirror.intake.examining import WrongBytes
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.registry import Registry, Unsent
from keelmirror.intake.upstreams import Registries
from keelmirror.intake.web import Absent, Blocked, Trouble
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Entry
from keelmirror.wire.queries import MAX_PRESENT, STALLED, STILL_COMPARING

SMALL_BYTES = 16 << 20  # a file up to this size is downloaded even if upstream states its hash
FILES_AT_ONCE = 4
WAIT_SECONDS = 2.0  # less than a client waits before it asks through a second mirror
UNCLAIMED_SECONDS = 5.0

Comparing = Callable[[list[Target]], Awaitable[list[Target]]]


class Comparisons:
    """They may outlast a query. Each result is given once, so that nobody gets an old one."""

    def __init__(self) -> None:
        self._tasks: dict[Hashable, tuple[asyncio.Future[list[Target]], Activity]] = {}

    async def answer(self, subjects: list[Target], compare: Comparing) -> bytes:
        key = tuple(subjects := subjects[:MAX_PRESENT])

        def forget(task: asyncio.Future[list[Target]]) -> None:
            if key in self._tasks and self._tasks[key][0] is task:
                del self._tasks[key]

        def ended(task: asyncio.Future[list[Target]]) -> None:
            if not task.cancelled():
                task.exception()  # its asker may have left
            task.get_loop().call_later(UNCLAIMED_SECONDS, forget, task)

        if key not in self._tasks:
            work = (activity := Activity()).run(lambda: compare(subjects))
            self._tasks[key] = asyncio.ensure_future(work), activity
            self._tasks[key][0].add_done_callback(ended)
        task, activity = self._tasks[key]
        mark = activity.mark
        await asyncio.wait([task], timeout=WAIT_SECONDS)
        if not task.done():
            if activity.mark == mark:
                raise Trouble(STALLED)
            return STILL_COMPARING
        forget(task)
        return msgspec.json.encode([*map(str, task.result())])


async def replaceable(
    reconciler: Reconciler, registries: Registries, targets: list[Target]
) -> list[Target]:
    """Those of these versions and files. Raises if an upstream cannot say."""
    copies = {
        target: [it for it in reconciler.known(target).entries.values() if target.names(it)]
        for target in targets
        if target.version
    }
    copies = {target: [it for it in files if it.has_bytes] for target, files in copies.items()}
    same = set[Entry]()

    async def compare(project: Target) -> None:
        leaf = reconciler.project(project)
        upstream = leaf and registries.named(project.ecosystem, leaf.source)
        files = [it for some in copies.values() for it in some if project.includes(it)]
        is_barred = registries.is_private(project) or registries.is_misplaced(project)
        if is_barred or not (upstream and files):  # so it would not be admitted again
            return
        files = [it for it in files if not reconciler.is_own_build(Target.of(it))]
        offered = (
            {it.filename: it for it in await _offered(upstream.registry, files)} if files else {}
        )

        async def one(file: Entry) -> None:
            if await _is_same(upstream.registry, offered.get(file.filename), file):
                same.add(file)

        await each(files, one, FILES_AT_ONCE)

    await asyncio.gather(*map(compare, {it.whole for it in copies}))
    return [*compress(copies, (files and same.issuperset(files) for files in copies.values()))]


async def _offered(registry: Registry, files: list[Entry]) -> list[Remote]:
    with suppress(Absent):
        if not isinstance(registry, AddressedRegistry):
            return await registry.files_of(files[0].project, {it.version for it in files})
        found = await asyncio.gather(*(registry.release(Target.of(it)) for it in files))
        return [remote for some in found for remote in some]
    return []


async def _is_same(registry: Registry, remote: Remote | None, entry: Entry) -> bool:
    if not remote or remote.contradicts(entry) or remote.size not in (0, entry.size):
        return False
    with suppress(Unsent, WrongBytes, Blocked):
        is_stated = entry.size > SMALL_BYTES and remote.is_comparable(entry)
        if is_stated and await registry.size_of(remote) == entry.size:
            return True
        async with registry.file(remote) as (found, _):
            return found.entry.blob == entry.blob
    return False
