"""Having `texts` read a file, a few at a time, and keeping what it found."""

import asyncio
import sys
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, suppress
from weakref import WeakValueDictionary

import msgspec

from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.view import View
from keelmirror.dashboard.packages import Fields
from keelmirror.ecosystems import WITH_INSTALLERS
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, UsageError
from keelmirror.node.bundled import as_installed
from keelmirror.verify.leaves import Blob, Entry, State

AT_ONCE, KEPT, SECONDS = 2, 100, 60
MAX_BYTES = 256 << 20

PathOf = Callable[[Blob], AbstractAsyncContextManager[str]]


class TextReader:
    def __init__(self, store: BlobStore, path_of: PathOf) -> None:
        self._store, self._path_of = store, path_of
        self._kept: dict[tuple[str, bytes], Fields] = {}
        self._readers = WeakValueDictionary[bytes, asyncio.Lock]()
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def texts(self, view: View, file: Target) -> Fields:
        """Only of a file that installs. Nothing of a stopped one is served, as it may be a leak."""
        if not file.filename or file.ecosystem not in WITH_INSTALLERS:
            raise UsageError("this is no file of a package")
        named = (it for _, it in view.leaves(file.prefix) if type(it) is Entry and file.names(it))
        entry, summary = next(named, None), await as_installed(view, self._store, file)
        if not entry or summary.state is not State.ALLOWED:
            raise KeelError(f"This file is {summary.text}.")
        if entry.size > MAX_BYTES:
            return {"unread": f"{entry.filename} is over the limit of {MAX_BYTES >> 20} MiB."}
        async with self._readers.setdefault(entry.digest, asyncio.Lock()):
            if not (found := self._kept.pop(key := (entry.ecosystem, entry.digest), None)):
                async with self._turns, self._path_of(entry.blob) as path:
                    found = await _read(entry, path)
            self._kept[key] = found
            if len(self._kept) > KEPT:
                del self._kept[next(iter(self._kept))]
        return found


async def _read(entry: Entry, path: str) -> Fields:
    command = sys.executable, "-P", "-m", f"{__package__}.texts", str(Target.of(entry)), path
    process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
    try:
        async with asyncio.timeout(SECONDS):
            return dict(msgspec.json.decode((await process.communicate())[0]))
    except (TimeoutError, msgspec.DecodeError):
        return {"unread": f"Reading {entry.filename} takes too much time or memory."}
    finally:
        with suppress(ProcessLookupError):
            process.kill()
