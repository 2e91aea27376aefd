"""Running a layout's builds while its archives arrive."""

import asyncio
import os
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager
from pathlib import Path

from keelmirror.client.client import Beginning, Client
from keelmirror.client.freshness import installs
from keelmirror.ecosystems.archive_files import ArchiveFiles
from keelmirror.ecosystems.targets import Target
from keelmirror.install.relay import Relay
from keelmirror.install.stager import Stager, Tree
from keelmirror.install.staging import Staging
from keelmirror.install.store import Package, Store
from keelmirror.install.store.package import StoreFull, Table, discard, remove, unfinished
from keelmirror.install.threads import in_thread
from keelmirror.install.trees.layout import Layout, StoredPackage
from keelmirror.verify.leaves import Entry

_BUILD_BYTES = 256 << 20
_NO_FILES = ArchiveFiles([], [], [], lambda _: [])


def require_room(home: Path, staging: str) -> None:
    """For the environments of builds, unless beside the tree there is no more."""
    own, other = (os.statvfs(it) for it in (home, staging))
    free = min(other.f_bavail * other.f_frsize, _BUILD_BYTES)
    if own.f_blocks and own.f_fsid != other.f_fsid and own.f_bavail * own.f_frsize < free:
        raise StoreFull(f"the disk of {home} is almost full")


class Beside:
    """Implements `layout.BuildTools`."""

    def __init__(
        self,
        client: Client,
        begun: Beginning,
        store: Store,
        gate: Relay,
        stager: Stager,  # of the install's own trees
        is_alone: bool,
    ) -> None:
        self.client, self.gate, self._begun, self._store = client, gate, begun, store
        self.is_alone = is_alone
        self._stager = stager
        self._verdict: asyncio.Task[object] | None = None
        self._coming: dict[Target, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._folders: list[str] = []
        self._removing = ThreadPoolExecutor(1)
        self.used: set[Target] = set()

    @asynccontextmanager
    async def working_for(self, tree: Tree) -> AsyncIterator[asyncio.Task[None]]:
        async def work() -> None:
            installs.begin(self._begun.install)
            try:
                await tree.layout.work_beside(self)
            finally:
                self.gate.end()

        # A build may take its version from whether git sees anything new in the project.
        Path(tree.staging.scratch, ".gitignore").write_text("*\n")
        task = asyncio.create_task(work())
        try:
            yield task
        finally:
            for each in (tasks := [task, *filter(None, [self._verdict])]):
                each.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def verdict(self) -> None:
        if targets := self._stager.targets:
            self._verdict = self._verdict or asyncio.create_task(self.client.allowed(targets))
            await asyncio.shield(self._verdict)

    def close(self) -> None:
        self._removing.shutdown(cancel_futures=True)
        while self._folders:
            remove(self._folders.pop())

    def new_folder(self) -> Path:
        self._folders.append(unfinished(self._store.folder))
        return Path(self._folders[-1])

    def discard(self, folder: Path) -> None:
        self._removing.submit(remove, str(folder))

    async def lay(self, layout: Layout) -> None:
        async def as_dated(entries: Sequence[Entry]) -> list[Entry]:
            return [*entries]

        async with AsyncExitStack() as stack:
            for target in sorted((it.target for it in layout.archives), key=str):
                await stack.enter_async_context(self._coming[target])
            stack.push_async_callback(in_thread, (slow := ExitStack()).close)
            staging = slow.enter_context(Staging(layout.base, layout.root))
            tree = Tree(layout, staging, [*layout.archives])
            slow.callback((stager := Stager([tree], self._store, as_dated)).close)
            await self.client.deliver(stager.targets, stager, self._begun._replace(head_start=None))
            self._stager.progress(stager.downloaded_files, stager.downloaded_bytes)
            await in_thread(staging.commit, tree.changes)

    def unpacked(self, archive: Target, digest: bytes, files: ArchiveFiles) -> StoredPackage:
        package = Package.write(str(self.new_folder()), digest, Table(archive, {}), files)
        package.is_new = False  # so it is copied: the end of a link would change the tree's stamps
        return package

    def made_from(self, digest: bytes, name: str) -> StoredPackage | None:
        source = Package.load(f"{self._store.folder}/{digest.hex()}", digest)
        return source and source.attachment(name)

    def keep(self, source: Entry, name: str, files: Mapping[str, bytes]) -> None:
        folder, table = f"{self._store.folder}/{source.digest.hex()}", Table(Target.of(source), {})
        package = Package.write(folder, source.digest, table, _NO_FILES)
        if older := package.attachment(name):
            discard(older.folder)
        self._store.unpacked.append(package.attach(name, files))
