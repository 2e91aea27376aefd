"""Erasing revoked files from the shared cache as beats arrive. No install relies on this."""

import asyncio
import logging
import random
from typing import TYPE_CHECKING

from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

if TYPE_CHECKING:
    from keelmirror.client.client import Client
    from keelmirror.client.shared_cache import SharedCache


async def keep_erasing(client: "Client", shared: "SharedCache") -> None:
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
                await asyncio.sleep(random.uniform(0, client.link.period))
            due = set(doubts)
            doubts.clear()
            try:
                found, revoked = await asyncio.to_thread(shared.doubted, due), []
                if found:
                    refusals = await client.verdicts([Target(digest=it) for it in found])
                    revoked = [found[no.position] for no in refusals if no.state == "revoked"]
                if found is None or not shared.erase(revoked):
                    doubts.add(b"")  # so the next beat brings a look at all
            except KeelError as error:  # the next beat brings another try
                doubts.update(due)
                logging.warning("cannot look for revoked files in the shared cache: %s", error)
    finally:
        client.listeners.remove(note)
