"""Keeping a mirror's catalog up to date, from two sources at the same time."""

import asyncio
import logging
from asyncio import FIRST_COMPLETED
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from itertools import count

import msgspec

from keelmirror.catalog import store
from keelmirror.catalog.failures import CATALOG_FAILURES, is_exhaustion, may_be_damage
from keelmirror.config import NodeConfig
from keelmirror.errors import BadAnswer
from keelmirror.mirror.owners import OWNERS, Owners
from keelmirror.mirror.sync.offering import Offer
from keelmirror.mirror.sync.replacing import RevokesLess
from keelmirror.node.chores import outlast_exhaustion
from keelmirror.node.feed import (
    UNLESS_BUSY,
    Trickles,
    Unfinished,
    follow,
    load_catalog,
    offered_version,
    show_beat,
)
from keelmirror.node.signed_catalog import CatalogWriter, catalog_folder
from keelmirror.verify import beats
from keelmirror.verify.beats import Beat
from keelmirror.wire import messages
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.frames import PROGRESS_BYTES
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Status

log = logging.getLogger(__name__)

RETRY_SECONDS = 0.2  # after every source of a lane has failed
FAR_BEHIND_VERSIONS = 100
LOAD_PATIENCE = 20
LOAD_SECONDS = 1800
SLOW_COPIES = 2  # are given up, and then the mirror's own link is taken to be slow
PEER_HEAD_START = 1  # a whole catalog is better taken from a peer than from a replica
REFUSAL_REST = 10  # times as long as it took to copy a catalog that was then refused
FRUITLESS_SECONDS = 30
PROBE_SECONDS = 0.5  # between questions to sources that are not being followed
PROBED_PEERS = 3
DETOUR_PERIODS = 6  # the longest on another source, while the first choice says that it is well
FEEDER_PERIODS = 4
GRACE_SECONDS = 0.25  # for the feeds to bring what a probed source already has
UPDATE_SHARE = 0.5  # of `max_age`: the longest that an arriving update keeps other feeds off

Until = Callable[[], Coroutine[None, None, None]]  # returns when a source is to be left


async def outlast_damage(
    config: NodeConfig, run: Callable[[CatalogWriter], Awaitable[None]]
) -> None:
    """Run a following node until cancelled. A damaged catalog is set aside and copied again."""
    while True:
        try:
            catalog_writer = await CatalogWriter.open(config)
            await outlast_exhaustion(partial(run, catalog_writer))
        except* CATALOG_FAILURES as errors:
            if errors.subgroup(lambda it: isinstance(it, CATALOG_FAILURES) and may_be_damage(it)):
                log.error("starting over with an empty catalog: %s", errors.exceptions[0])
                store.set_aside(catalog_folder(config))
            else:
                log.error("cannot use the catalog: %s", errors.exceptions[0])
            await asyncio.sleep(1)


class Follower:
    """Two feeds run at once, so that one frozen source delays no revocation at all.

    A region's two relays each follow a replica and each other. Its other mirrors follow both
    relays, and turn to the replicas only while those fail them. Each feed returns to its first
    choice once that is well again, since any other may be a long way off.

    A frozen feed looks like an idle one until a beat is overdue. So in case both are, the other
    sources are asked for their versions in turn, and one that is ahead is followed for a while.
    Behind relays that includes the replicas only while no relay says that it reaches one. A relay
    whose beat is overdue asks a mirror of every region, and a newer beat is enough.

    While a large update is arriving, here or at a relay, no feed is added and no silent source is
    left: each would bring the same update over the same link.
    """

    def __init__(
        self,
        catalog_writer: CatalogWriter,
        ranks: Owners,
        caller: Caller,
        on_beat: Callable[[Beat], None],
        on_doubt: Callable[[], None],
        on_trouble: Callable[[str], None],
        on_reach: Callable[[bool, bool], None] = lambda reached, receiving: None,
    ) -> None:
        """`on_reach` is told now and then whether a relay reaches a replica, and whether a large
        update is arriving.
        """
        self._on_reach = on_reach
        self._catalog_writer, self._ranks, self._caller = catalog_writer, ranks, caller
        self._on_beat, self._on_doubt, self._on_trouble = on_beat, on_doubt, on_trouble
        self._patience = max(2, beats.period(catalog_writer.config.max_age) * 1.5)
        self._period = beats.period(catalog_writer.config.max_age)
        self._last_beat = float("-inf")
        self._heard = [float("-inf")] * OWNERS  # when each source last showed itself fit
        self._complaints: dict[str, str] = {}
        self._in_use: list[str] = []
        self._feeds: list[Unfinished] = []
        self._relay_received = float("-inf")  # when a relay last said that an update is arriving
        self._awaited: Unfinished | None = None  # the feed that gets time for a large update
        self._refusal, self._refused_until = "", 0.0
        self._offer = Offer(catalog_writer, caller)
        self._slow_copies = 0  # that were given up since the last whole one

    async def run(self) -> None:
        ranks = self._ranks
        async with asyncio.TaskGroup() as group:
            group.create_task(self._lane(lambda: ranks.feeds[0]))
            group.create_task(self._lane(lambda: ranks.feeds[1]))
            for number in range(OWNERS):
                group.create_task(self._watch(number))
            for turn in count():
                await asyncio.sleep(PROBE_SECONDS)
                if self._quiet_for() > FEEDER_PERIODS * self._period:
                    ranks.feeder = ""  # or in an outage, all would pass their requests on in vain
                self._on_reach(bool(ranks.relays) or self._has_source(), self._is_receiving())
                if self._awaits_update():
                    continue
                replicas = [] if self._relays_will_do() else ranks.replicas
                most = max(PROBED_PEERS, ranks.regions) if self._seeks_beats() else PROBED_PEERS
                sources = [*replicas, *ranks.peers[:most]]
                if spare := [url for url in sources if url not in self._in_use]:
                    group.create_task(self._probe(spare[turn % len(spare)]))

    async def _watch(self, number: int) -> None:
        """One of the relays, or on a relay a replica that it follows."""
        ranks, loop = self._ranks, asyncio.get_running_loop()
        while True:
            followed = [url for url in self._in_use if url in ranks.replicas] * ranks.has_followers
            path = messages.RELAYING if ranks.relays else "/healthz"
            for url in (ranks.relays or followed)[number : number + 1]:
                try:
                    said = await self._caller.read(url, path, patience=self._patience, limit=100)
                    self._heard[number] = loop.time()
                    if said == messages.RECEIVING:
                        self._relay_received = loop.time()
                except NODE_FAILURES:
                    self._heard[number] = float("-inf")
            await asyncio.sleep(PROBE_SECONDS)

    def _is_in_time(self) -> bool:
        return self._quiet_for() < UPDATE_SHARE * self._catalog_writer.config.max_age

    def _is_receiving(self) -> bool:
        return self._is_in_time() and any(it.size >= PROGRESS_BYTES for it in self._feeds)

    def _relay_is_receiving(self) -> bool:
        lately = asyncio.get_running_loop().time() - self._relay_received < 4 * PROBE_SECONDS
        return lately and self._is_in_time()

    def _awaits_update(self) -> bool:
        return self._is_receiving() or self._relay_is_receiving()

    async def _await_probes_end(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(3 * self._patience):
                while not self._relay_is_receiving():
                    await asyncio.sleep(PROBE_SECONDS)

    def _has_source(self) -> bool:
        return asyncio.get_running_loop().time() - max(self._heard) < 2 * PROBE_SECONDS

    def _relays_will_do(self) -> bool:
        """Whether one of them reaches a replica, and no beat is overdue."""
        overdue = self._quiet_for() >= self._period + PROBE_SECONDS
        return bool(self._ranks.relays) and self._has_source() and not overdue

    def _seeks_beats(self) -> bool:
        """Whether a peer with only a newer beat will do. Those behind relays leave that to them."""
        return not self._ranks.relays and self._quiet_for() >= self._patience

    async def _probe(self, url: str) -> None:
        catalog_writer = self._catalog_writer
        self._in_use.append(url)  # so that a frozen one is not asked again meanwhile
        try:
            with suppress(*NODE_FAILURES, *CATALOG_FAILURES, OSError):  # the lanes report those
                if not catalog_writer.beat:
                    return
                status, before = await self._status_of(url), catalog_writer.beat.says
                if status.version <= before.version and not (
                    status.index > before.index and self._seeks_beats()
                ):
                    return
                await asyncio.sleep(GRACE_SECONDS)
                if (
                    catalog_writer.beat.says.version == before.version
                    and (status.version > before.version or self._seeks_beats())
                    and not catalog_writer.writing.locked()
                    and not self._awaits_update()
                ):
                    log.info("following %s too, which is ahead of both feeds", url)
                    await self._follow(url, self._await_probes_end)
        finally:
            self._in_use.remove(url)

    async def _lane(self, sources: Callable[[], Sequence[str]]) -> None:
        turn, stay, loop = 0, PROBE_SECONDS, asyncio.get_running_loop()
        longest = DETOUR_PERIODS * self._period
        while True:
            if not (urls := sources()):
                await asyncio.sleep(self._patience)
                continue
            url, turn = urls[turn % len(urls)], turn + 1
            self._in_use.append(url)
            began = loop.time()
            try:
                await self._use(url, partial(self._await_return, url, sources, stay))
                turn, stay = 0, min(2 * stay, longest)  # it may seem well, and have no good feed
            except (*NODE_FAILURES, *CATALOG_FAILURES, OSError) as error:
                if isinstance(error, TimeoutError) and self._awaits_update():
                    turn -= 1
                if self._complaints.get(url) != describe(error):
                    self._complaints[url] = describe(error)
                    log.info("cannot follow %s: %s", url, describe(error))
                if isinstance(error, RevokesLess):
                    self._on_trouble(str(error))
                elif not isinstance(error, NODE_FAILURES):
                    folder = self._catalog_writer.catalog.folder
                    self._on_trouble(
                        f"bad disk: it cannot store new versions in {folder} ({error})"
                    )
                # Deltas that miss the signed root are either a lie or a sign of damage here.
                doubt = isinstance(error, CATALOG_FAILURES) or "signed root" in str(error)
                if doubt and not is_exhaustion(error):
                    self._on_doubt()
            finally:
                self._in_use.remove(url)
            if url == urls[0] and loop.time() - began > longest:
                stay = PROBE_SECONDS
            await asyncio.sleep(RETRY_SECONDS / min(len(urls), 5))

    async def _await_return(
        self, url: str, sources: Callable[[], Sequence[str]], stay: float
    ) -> None:
        """Until a lane's first choice is another than `url`, and is well."""
        await asyncio.sleep(stay)
        while True:
            for first in {*sources()[:1]} - {url}:
                with suppress(*NODE_FAILURES):
                    await self._caller.read(first, "/healthz", patience=self._patience, limit=100)
                    return
            await asyncio.sleep(PROBE_SECONDS)

    def _quiet_for(self) -> float:
        return asyncio.get_running_loop().time() - self._last_beat

    def _got(self, url: str, beat: Beat) -> None:
        # Only if the replicas are out of reach: in an overload, the relays would get all requests.
        cut_off = asyncio.get_running_loop().time() - max(self._heard) > self._patience
        self._ranks.feeder = url if cut_off and url not in self._ranks.replicas else ""
        self._last_beat = asyncio.get_running_loop().time()
        self._on_beat(beat)

    async def _use(self, url: str, until: Until) -> None:
        if url in self._ranks.replicas:  # which can tell from it whether it has lost history
            await show_beat(self._catalog_writer, self._caller, url, self._patience)
        version = self._catalog_writer.view().version
        if self._catalog_writer.beat is None and await self._far_behind(url, version):
            await self._load(url, version)
        try:
            await self._follow(url, until)
        except HttpError as error:
            if error.status != 410 or not await self._left_behind(url):
                raise
            await self._load(url, version)
            await self._follow(url, until)

    async def _left_behind(self, url: str) -> bool:
        """While beats come by the other lane, a source cannot make this mirror start over."""
        if self._quiet_for() >= self._patience:
            return True
        if url not in self._ranks.replicas:
            return False
        # After a repair no feed leads to the new version, however recent the last beat is.
        offered = await offered_version(self._catalog_writer, self._caller, url, self._patience)
        await asyncio.sleep(GRACE_SECONDS)
        return (
            self._catalog_writer.view().version < offered
            and not self._catalog_writer.writing.locked()
        )

    async def _follow(self, url: str, until: Until) -> None:
        """Also until the feed fails, or has gone on for long without any news from any source.

        One feed at a time may take longer while an update is arriving. The others go on trying
        other sources, in case that one never ends.
        """
        unfinished, loop, got = Unfinished(), asyncio.get_running_loop(), partial(self._got, url)
        feed = asyncio.create_task(
            follow(self._catalog_writer, self._caller, url, self._patience, got, unfinished)
        )
        tasks, limit = [feed, asyncio.create_task(until())], max(FRUITLESS_SECONDS, self._patience)
        deadline = loop.time() + LOAD_SECONDS
        self._feeds.append(unfinished)
        try:
            while not (await asyncio.wait(tasks, timeout=limit, return_when=FIRST_COMPLETED))[0]:
                if self._quiet_for() > limit and not self._catalog_writer.writing.locked():
                    arriving = unfinished.size >= PROGRESS_BYTES and loop.time() < deadline
                    if not arriving or self._awaited not in (None, unfinished):
                        raise BadAnswer("its feed brings nothing new")
                    self._awaited = unfinished
                else:
                    deadline = loop.time() + LOAD_SECONDS
                    self._release(unfinished)
            if not feed.done():
                async with self._catalog_writer.writing:  # not in the middle of a write
                    return
            feed.result()
        finally:
            self._feeds.remove(unfinished)
            self._release(unfinished)
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    def _release(self, unfinished: Unfinished) -> None:
        if self._awaited is unfinished:
            self._awaited = None

    async def _far_behind(self, url: str, version: int) -> bool:
        """Whether copying the catalog beats replaying most of its history."""
        return (await self._status_of(url)).version - version > max(FAR_BEHIND_VERSIONS, version)

    async def _status_of(self, url: str) -> Status:
        text = await self._caller.read(url, messages.STATUS, patience=self._patience)
        try:
            return msgspec.json.decode(text, type=Status)
        except msgspec.DecodeError as error:
            raise BadAnswer(f"its status is malformed: {error}") from None

    async def _load(self, url: str, version: int) -> None:
        if url in self._ranks.replicas and self._ranks.peers:
            await asyncio.sleep(PEER_HEAD_START)
        if await self._offer.settle(self._ranks.replicas):
            self._refused_until = 0
        async with self._catalog_writer.writing:
            if self._catalog_writer.view().version > version:
                return
            loop = asyncio.get_running_loop()
            if (began := loop.time()) < self._refused_until:
                raise RevokesLess(self._refusal)
            log.info("copying the catalog from %s", url)
            is_only_source = {*self._ranks.replicas, *self._ranks.peers} <= {url}
            try:
                async with asyncio.timeout(LOAD_SECONDS):
                    dump = await load_catalog(
                        self._catalog_writer,
                        self._caller,
                        url,
                        LOAD_PATIENCE,
                        may_trickle=is_only_source or self._slow_copies >= SLOW_COPIES,
                        compare=self._offer.compare,
                        path=f"{messages.CATALOG}?{UNLESS_BUSY}",
                    )
            except Trickles:
                self._slow_copies += 1
                raise
            except RevokesLess as error:
                rest = max(self._period, REFUSAL_REST * (loop.time() - began))
                self._refusal, self._refused_until = str(error), loop.time() + rest
                raise
            self._slow_copies = 0
            if dump.head:
                self._got(url, dump.head.beat)
