"""Erasing revoked files from the shared cache as beats arrive. No install relies on this."""

import asyncio
import logging
import random
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Protocol

from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Refusal
from keelmirror.verify.beats import Statement

if TYPE_CHECKING:
    from keelmirror.client.sharing.shared_cache import SharedCache


class Listener(Protocol):
    """A client that listens for beats."""

    listeners: list[Callable[[Statement], None]]

    @property
    def head(self) -> Statement | None: ...
    def doubts_since(self, record: bytes) -> set[bytes] | None: ...
    async def verdicts(self, targets: Sequence[Target]) -> list[Refusal]: ...


async def keep_erasing(client: Listener, shared: "SharedCache", period: float) -> None:
    """Until cancelled. A beat that doubts nothing in the folder costs no request."""
    doubts, news, seen = set[bytes](), asyncio.Event(), client.head

    def note(_: object) -> None:
        nonlocal seen
        since = client.doubts_since(seen.record) if seen else set()
        doubts.update({b""} if since is None else since)  # after a gap, any digest is in doubt
        seen = client.head
        if doubts:
            news.set()

    client.listeners.append(note)
    try:
        while await news.wait():
            news.clear()
            if b"" in doubts:  # a burst leaves the same gap on every host
                await asyncio.sleep(random.uniform(0, period))
            due = set(doubts)
            doubts.clear()
            try:
                found, revoked = await asyncio.to_thread(shared.doubted, due), []
                if found:
                    refusals = await client.verdicts([Target(digest=it) for it in found])
                    revoked = [found[no.position] for no in refusals if no.state == "revoked"]
                if found is None or not await asyncio.to_thread(shared.erase, revoked):
                    doubts.add(b"")  # so the next beat brings a look at all
            except KeelError as error:  # the next beat brings another try
                doubts.update(due)
                logging.warning("cannot look for revoked files in the shared cache: %s", error)
    finally:
        client.listeners.remove(note)
