"""Files that are asked for before their receiver exists, since its code is still loading."""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress

from keelmirror.client.selection.patience import Patience
from keelmirror.client.transfer.downloads import Arrival, Receiver, StreamedDownloads
from keelmirror.client.transfer.fetcher import Fetcher
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Entry


class HeadStart:
    """It stands in for the receiver. The call that takes it over judges every file anew."""

    def __init__(
        self, fetcher: Fetcher, prefixes: list[bytes], timeout: float, on_files: Callable[[], None]
    ) -> None:
        self._on_files = on_files
        self._receiver = asyncio.Future[Receiver]()
        self._arrived: list[Arrival] = []
        self._files = self._size = 0
        self.downloads, self.patience = StreamedDownloads(self), Patience(timeout)
        self.downloads.expected = {*prefixes}

        async def fetch() -> None:
            with suppress(KeelError):  # that call tries again, and then hears of it
                evidence = fetcher.begin()
                evidence.access = b""  # so that it leaves restricted names to that call
                await fetcher.prove(prefixes, evidence, self.patience, self.downloads)

        self.task = asyncio.create_task(fetch())

    def hand_to(self, receiver: Receiver, expected: set[bytes]) -> bool:
        """Only once, and only to one that expects all these files. Otherwise they are dropped."""
        if self._receiver.done() or not self.downloads.expected <= expected:
            for each in (self.task, *self.downloads.ahead):
                each.cancel()
            self._receiver.cancel()
            self._arrived = []
            return False
        self._receiver.set_result(receiver)
        receiver.progress(self._files, self._size)
        arrived, self._arrived = self._arrived, []
        receiver.take(arrived)
        return True

    def progress(self, files: int, size: int, /) -> None:
        self._files, self._size = self._files + files, self._size + size
        if self._receiver.done():
            self._receiver.result().progress(files, size)

    async def select(self, entries: Sequence[Entry]) -> Iterable[Entry]:
        """A machine that gets a head start has nothing stored, so large files need not wait."""
        return await self._receiver.result().select(entries) if self._receiver.done() else entries

    def take(self, arrivals: Sequence[Arrival]) -> None:
        self._on_files()
        if self._receiver.done():
            self._receiver.result().take(arrivals)
        else:
            self._arrived += arrivals
