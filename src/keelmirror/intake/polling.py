"""Polling the feeds, and holding admissions back until the catalog has what they name."""

import asyncio
import logging
import time
from collections.abc import Sequence

from prometheus_client import Gauge

from keelmirror.errors import KeelError
from keelmirror.intake.advisories import Adviser, Reading
from keelmirror.intake.feeds import Feed
from keelmirror.intake.osv import Advisory
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.saving import Saver
from keelmirror.intake.signs import setting_name
from keelmirror.intake.web import Trouble, shown
from keelmirror.verify.leaves import HoldSource
from keelmirror.verify.seals import FEED_SETTINGS
from keelmirror.wire.writes import FeedRead

log = logging.getLogger(__name__)

FEED_SECONDS = 30
RETRY_SECONDS = 2  # while admissions wait
MAX_LACKING = 100  # records that the feed itself lacks, in a reading that counts as whole
DOWNLOAD_SECONDS = 60  # that admissions wait for a feed's records to arrive
SILENT_SECONDS = 10  # and for one that sends nothing, well within a client's default timeout

FEED_READ = Gauge("keel_intake_feed_timestamp_seconds", "When a feed was last read", ["feed"])


class FeedPoller:
    """After each start, admissions wait for a reading of every feed. If that fails, they go on
    where the catalog has an earlier reading, and are unavailable where it has none.
    """

    def __init__(
        self,
        feeds: Sequence[Feed],
        adviser: Adviser,
        reconciler: Reconciler,
        saver: Saver,
        period: float,
    ) -> None:
        self._feeds, self._adviser, self._saver = feeds, adviser, saver
        self._signed_catalog, self._memory = reconciler.signed_catalog, reconciler.memory
        self._pause = min(FEED_SECONDS, period / 3)
        self._awaited: dict[Feed, str] = dict.fromkeys(feeds, "")  # with why a reading failed
        self._asked: set[Feed] = set()  # for their news, just now
        self._changed = asyncio.Event()

    @property
    def received(self) -> int:
        return sum(feed.received for feed in self._awaited)

    @property
    def is_working(self) -> bool:
        """Whether admissions wait for this node's own work, and not only for feeds to send."""
        return any(feed not in self._asked or feed.parsing for feed in self._awaited)

    @property
    def is_awaited(self) -> bool:
        return bool(self._awaited)

    def warnings(self) -> list[str]:
        return [
            f"the feed {shown(feed.url)} has not been read yet: nothing new is admitted, and"
            " what it names of earlier admissions may still install"
            for feed in self._awaited
        ]

    async def screened(self, project: str = "") -> None:
        """Return once admissions may go on. Raises Trouble if a feed has never been readable, or
        has a record on this project that is not.
        """
        while self._awaited:
            for feed, failure in self._awaited.items():
                if failure:
                    first = f"nothing is admitted until the feed {shown(feed.url)} has been read"
                    step = "if its address is wrong, give that to `keel up --remove-feed`"
                    raise Trouble(f"{first}: {failure}; {step}")
            await self._changed.wait()
        for feed in self._feeds if project else ():
            if record := feed.garbled_record_on(project):
                raise Trouble(
                    f"{record} of the feed {shown(feed.url)} names it, and cannot be read"
                )
        await self._adviser.settle()

    async def adopt(self) -> None:
        """Format 1 did not record its readings, but an advisory's hold shows that there was one."""
        held = (leaf for _, leaf in self._signed_catalog.view().held())
        if any(
            it.source is HoldSource.ADVISORY for leaf in held for it in getattr(leaf, "holds", ())
        ):
            await self._record(self._feeds)

    async def run(self) -> None:
        await asyncio.gather(self._adviser.run(), *map(self._follow, self._feeds))

    async def _follow(self, feed: Feed) -> None:
        given, lacking, since = False, 0, time.monotonic()
        while True:
            saving = 0.0  # seconds, which do not put the next reading off
            try:
                began = self._signed_catalog.view().version
                advisories = await self._news(feed, since if lacking else time.monotonic())
                # A few rows without a record must not stop admissions, once a second try agrees.
                given |= bool(advisories)
                few = feed.lacking == lacking <= MAX_LACKING and not feed.is_withholding
                whole = not feed.lacking or (given and few)
                stuck, lacking = not whole and feed.lacking == lacking, feed.lacking
                self._note(feed, feed.trouble if stuck else "", outage=stuck)
                feed.done()
                read = time.monotonic()
                await self._adviser.apply(feed.url, advisories, Reading(began, feed.unread), whole)
                saving = time.monotonic() - read
                if whole:
                    await self._record([feed])
                    self._awaited.pop(feed, None)
                    self._wake()
                FEED_READ.labels(shown(feed.url)).set_to_current_time()
                self._memory.trouble(feed.url, feed.trouble)
            except Exception as error:
                if not isinstance(error, KeelError | OSError):
                    log.exception("cannot follow %s", shown(feed.url))
                self._memory.trouble(feed.url, f"an advisory feed is not followed: {error}")
                self._note(feed, str(error) or repr(error), outage=False)
            pause = min(RETRY_SECONDS, self._pause) if feed in self._awaited else self._pause
            await feed.rest(max(pause - saving, 0))

    async def _news(self, feed: Feed, began: float) -> list[Advisory]:
        """A feed that is silent or slow goes on being read, but counts as down meanwhile."""
        self._asked.add(feed)
        watching = asyncio.create_task(self._watch(feed, began))
        try:
            return await feed.news(self._adviser.now())
        except Exception as error:
            self._note(feed, str(error) or repr(error))
            raise
        finally:
            self._asked.remove(feed)
            watching.cancel()

    async def _watch(self, feed: Feed, began: float) -> None:
        heard, received = time.monotonic(), feed.received
        while (now := time.monotonic()) < began + DOWNLOAD_SECONDS:
            if received != (received := feed.received) or feed.parsing:
                heard = now
            elif now >= heard + SILENT_SECONDS and self._was_read(feed):
                silent = f"the feed {shown(feed.url)} has sent nothing for {SILENT_SECONDS} s"
                self._memory.trouble(feed.url, silent)
                return self._note(feed, silent)
            await asyncio.sleep(0.5)
        return self._note(feed, f"it has taken more than {DOWNLOAD_SECONDS} s so far")

    def _note(self, feed: Feed, failure: str, *, outage: bool = True) -> None:
        """Only the feed's own outage ends the wait: records that have arrived must be saved."""
        if outage and self._was_read(feed):
            self._awaited.pop(feed, None)
        elif feed in self._awaited:
            self._awaited[feed] = failure
        self._wake()

    def _wake(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    def _was_read(self, feed: Feed) -> bool:
        return bool(self._signed_catalog.view().setting(FEED_SETTINGS, setting_name(feed.url)))

    async def _record(self, feeds: Sequence[Feed]) -> None:
        ops = [FeedRead(setting_name(feed.url)) for feed in feeds if not self._was_read(feed)]
        await self._adviser.reach(await self._saver.save(ops))
