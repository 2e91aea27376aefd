"""Following an upstream's feed of changes, which says what to look at out of turn."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import MALFORMED
from keelmirror.errors import KeelError
from keelmirror.intake.memory import Memory
from keelmirror.intake.schedule import FEED_DOWN_SECONDS, FOLLOWING_SECONDS
from keelmirror.intake.upstreams import Followed
from keelmirror.intake.web import shown

POLL_SECONDS = 15.0
STALLED_SECONDS = 40.0  # with no change named. The public registries have several a minute


async def follow_changes(
    upstream: Followed,
    feed: str,
    memory: Memory,
    period: float,
    changed: Callable[[Target], None],
    *,
    sparing: bool,
) -> None:
    """It starts at the feed's end. If `sparing`, it slows down the looks that it does not cause."""
    registry, schedule, cursor = upstream.registry, upstream.schedule, ""
    protocol, normalize = registry.protocol, ecosystem(registry.ecosystem).normalize
    schedule.pause, last_named = FEED_DOWN_SECONDS * sparing, time.monotonic()
    while True:
        url, body = protocol.changes_request(feed, began_at := cursor)
        try:
            kind = "text/xml" if body else ""
            reply = await registry.web.page(url, source=registry.base, body=body, content_type=kind)
            names, cursor = protocol.read_changes(reply.body, cursor)
        except (KeelError, *MALFORMED) as error:
            names, trouble = [], f"{shown(feed)} is not followed, so changes come later: {error}"
        else:
            trouble = ""
        last_named = time.monotonic() if names else last_named
        is_working = not trouble and time.monotonic() < last_named + STALLED_SECONDS
        schedule.pause = (FOLLOWING_SECONDS if is_working else FEED_DOWN_SECONDS) * sparing
        if cursor and not began_at:
            schedule.owe_all()
        memory.trouble(f"changes {registry.name}", trouble)
        for name in dict.fromkeys(names):
            with suppress(KeelError):
                project = Target(registry.ecosystem, normalize(name))
                schedule.changed(project, time.monotonic())
                changed(project)
        await asyncio.sleep(min(POLL_SECONDS, period))
