"""Using the shared folder from a thread, since its file system may stop answering."""

import errno
import os
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from queue import SimpleQueue
from typing import Any, TypeVar

from keelmirror.blobs.packs import write_all
from keelmirror.client.cache import Bytes
from keelmirror.client.shared_folder import SharedFolder

T = TypeVar("T")


class SharedWorker:
    """One use of the folder. Calls raise OSError after so many `seconds`, and then at once, for as
    long as any that is `overdue` has not returned. So a hang costs its callers that time once.

    Only its thread touches the folder's descriptors, and no process waits for it to end.
    """

    def __init__(self, path: Path, seconds: float, overdue: set[Future[Any]]) -> None:
        self._seconds, self._overdue, self._is_closed = seconds, overdue, False
        self._queue = SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None]()
        self._stack = ExitStack()
        try:
            threading.Thread(target=self._work, daemon=True).start()
        except RuntimeError:
            raise OSError(errno.EAGAIN, os.strerror(errno.EAGAIN)) from None
        try:
            self._folder = self._call(lambda: self._stack.enter_context(SharedFolder(path)))
        except BaseException:
            self.close()
            raise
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

    def _call(self, work: Callable[[], T], *, in_any_case: bool = False) -> T:
        result, is_usable = Future[T](), not (self._overdue or self._is_closed)
        if is_usable or in_any_case:
            self._queue.put((work, result))
        if is_usable:
            if wait([result], self._seconds).done:
                return result.result()
            self._overdue.add(result)
            result.add_done_callback(self._overdue.discard)
        raise OSError(errno.EIO, "its file system does not answer")

    def do(self, work: Callable[[SharedFolder], T], otherwise: T) -> T:
        with suppress(OSError):
            return self._call(lambda: work(self._folder))
        return otherwise

    def read(self, digest: bytes, at: int, length: int, *, growing: bool = False) -> bytes | None:
        return self.do(lambda it: it.read(digest, at, length, growing=growing), None)

    def lock(self, digest: bytes) -> bool:
        return self.do(lambda it: it.lock(digest), True)

    def unlock(self, digest: bytes) -> None:
        self._queue.put((lambda: self._folder.unlock(digest), Future()))

    def erase(self, digest: bytes) -> bool:
        """False if the folder did not answer."""
        with suppress(OSError):
            self._call(lambda: self._folder.erase(digest), in_any_case=True)
            return True
        return False

    @contextmanager
    def adding(self, digest: bytes) -> Iterator[Callable[[Bytes, int], None]]:
        """As `SharedFolder.adding`. Gives what writes some bytes at an offset."""
        stack, failure, is_open = ExitStack(), None, True

        def write(content: Bytes, at: int) -> None:
            if is_open:  # a caller's thread may outlast the block
                write_all(fd, [content], at)

        def end() -> None:
            nonlocal is_open
            is_open = False
            stack.__exit__(type(failure) if failure else None, failure, None)

        try:
            fd = self._call(lambda: stack.enter_context(self._folder.adding(digest)))
            yield lambda content, at: self._call(lambda: write(content, at))
        except BaseException:
            failure = OSError()
            raise
        finally:
            with suppress(OSError):
                self._call(end, in_any_case=True)
