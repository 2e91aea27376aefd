"""Using the shared folder from a thread, since its file system may stop answering."""

import asyncio
import errno
import os
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from concurrent.futures import Future, wait
from contextlib import ExitStack, asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from typing import Any, TypeVar

from keelmirror.blobs.packs import write_all
from keelmirror.client.sharing.shared_folder import SharedFolder
from keelmirror.client.transfer.cache import Bytes

T = TypeVar("T")
Item = TypeVar("Item")


class SharedWorker:
    """One use of the folder. Calls raise OSError after so many `seconds`, and then at once, for as
    long as any that is `overdue` has not returned. So a hang costs its callers that time once.

    Only its thread touches the folder's descriptors, and no process waits for it to end.
    Its coroutines let the event loop go on meanwhile. `result`, `do`, `read` and `erase` block.
    """

    def __init__(self, path: Path, seconds: float, overdue: set[Future[Any]]) -> None:
        self._seconds, self._overdue, self._is_closed = seconds, overdue, False
        self._queue = SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None]()
        self._stack = ExitStack()
        try:
            threading.Thread(target=self._work, daemon=True).start()
        except RuntimeError:
            raise OSError(errno.EAGAIN, os.strerror(errno.EAGAIN)) from None
        self.opening = self._start(lambda: self._open(path))

    def _open(self, path: Path) -> None:
        self._folder = self._stack.enter_context(SharedFolder(path))
        self.is_writable = self._folder.is_writable

    def close(self) -> None:
        self._is_closed = True
        self._queue.put(None)

    def _work(self) -> None:
        with suppress(OSError), self._stack:
            for work, result in iter(self._queue.get, None):
                try:
                    result.set_result(work())
                except Exception as error:
                    result.set_exception(error)

    def _start(self, work: Callable[[], T], *, in_any_case: bool = False) -> Future[T]:
        if self._overdue or self._is_closed:
            if in_any_case:
                self._queue.put((work, Future()))
            (call := Future[T]()).set_exception(_silence())
        else:
            self._queue.put((work, call := Future[T]()))
        return call

    def result(self, call: Future[T]) -> T:
        if not self._overdue:
            wait([call], self._seconds)
        return self._due(call)

    async def awaited(self, call: Future[T]) -> T:
        def wake(_: object) -> None:
            with suppress(RuntimeError):  # the call may outlast the loop
                loop.call_soon_threadsafe(ended.set_result, None)

        if not (call.done() or self._overdue):
            ended = (loop := asyncio.get_running_loop()).create_future()
            call.add_done_callback(wake)
            await asyncio.wait([ended], timeout=self._seconds)
        return self._due(call)

    def _due(self, call: Future[T]) -> T:
        if call.done():
            return call.result()
        self._overdue.add(call)
        call.add_done_callback(self._overdue.discard)
        raise _silence()

    async def ask(self, work: Callable[[SharedFolder], T], otherwise: T) -> T:
        return (await self.ask_each(lambda folder, _: work(folder), [None], otherwise))[0]

    async def ask_each(
        self, work: Callable[[SharedFolder, Item], T], items: Iterable[Item], otherwise: T
    ) -> list[T]:
        """Each call has its own time."""
        results = []
        for call in [self._start(partial(work, self._folder, it)) for it in items]:
            try:
                results.append(await self.awaited(call))
            except OSError:
                results.append(otherwise)
        return results

    def do(self, work: Callable[[SharedFolder], T], otherwise: T) -> T:
        with suppress(OSError):
            return self.result(self._start(lambda: work(self._folder)))
        return otherwise

    def read(self, digest: bytes, at: int, length: int) -> bytes | None:
        return self.do(lambda it: it.read(digest, at, length), None)

    def unlock(self, digest: bytes) -> None:
        self._queue.put((lambda: self._folder.unlock(digest), Future()))

    def erase(self, digest: bytes) -> bool:
        """False if the folder did not answer."""
        with suppress(OSError):
            self.result(self._start(lambda: self._folder.erase(digest), in_any_case=True))
            return True
        return False

    def add(self, digest: bytes, content: bytes) -> Future[None]:
        def write() -> None:
            with self._folder.adding(digest) as fd:
                write_all(fd, [content], 0)

        return self._start(write)

    @asynccontextmanager
    async def adding(
        self, digest: bytes
    ) -> AsyncIterator[Callable[[Bytes, int], Awaitable[object]]]:
        """As `SharedFolder.adding`. Gives what writes some bytes at an offset."""
        stack, failure = ExitStack(), None

        def begin() -> int:
            return stack.enter_context(self._folder.adding(digest))

        def end() -> None:
            stack.__exit__(type(failure) if failure else None, failure, None)

        async def write(content: Bytes, at: int) -> None:
            await self.awaited(self._start(lambda: write_all(fd, [content], at)))

        try:
            fd = await self.awaited(self._start(begin))
            yield write
        except BaseException:
            failure = OSError()
            raise
        finally:
            with suppress(OSError):
                await self.awaited(self._start(end, in_any_case=True))


def _silence() -> OSError:
    return OSError(errno.EIO, "its file system does not answer")
