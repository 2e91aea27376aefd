"""Listening for the beats that mirrors push."""

import asyncio
import math
import random
import time
from collections import deque
from contextlib import suppress
from dataclasses import dataclass

from keelmirror.client.freshness.link import HEAD_ONLY, Link
from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.errors import BadAnswer, KeelError
from keelmirror.wire import messages
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.frames import read_frames
from keelmirror.wire.pool import IS_LISTENER

RECONNECT_SECONDS = 0.5  # at most, and doubling while no mirror answers
FOREVER = 10 * 86400.0
CHECK_SECONDS = 0.7  # of silence, before a mirror is asked for a hint
ASKS, ASK_SECONDS = 4, 0.125  # it may lose some datagrams, or be far away
WITNESSES = 2  # other mirrors that are asked too: so many near ones, and as many from anywhere
MOVES, MOVES_SECONDS = 4, 20  # at most, for silence alone: each costs a mirror a handshake
LAGGING_BEATS = 1  # by which mirrors may differ, since a beat takes time to spread
YOUNG_PERIODS = 12  # a minute, for which one mirror will do


@dataclass
class _Stream:
    pushed: float  # when its mirror last did, or was called
    index: int = 0  # of that beat
    is_late: bool = False  # that beat was old when it came, by the signed time


class Listener:
    """Listens to two mirrors, in different regions where there are any.

    A frozen mirror sounds like an idle one, so a silent one is asked for hints. One live mirror is
    enough, so the second is asked only when the first has brought a beat that it has not.

    Most machines last for one job, and each stream costs a mirror as much as their install. So the
    second begins after a minute, or once the first has failed.
    """

    def __init__(self, link: Link) -> None:
        self._link, self._patience = link, 2 * link.period + 1
        self._taken: dict[Endpoint, _Stream] = {}
        self._alive: list[Endpoint] = []  # those that answered when one last did not
        self._moves = deque([-math.inf] * MOVES, MOVES)
        self._has_failed = asyncio.Event()

    async def run(self) -> None:
        self._link.start_timing()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._listen())
            with suppress(TimeoutError):
                async with asyncio.timeout(YOUNG_PERIODS * self._link.period):
                    await self._has_failed.wait()
            group.create_task(self._listen())

    def _choose(self) -> Endpoint | None:
        link, now = self._link, time.monotonic()
        regions = {place.region for place in self._taken}
        alive, self._alive = self._alive, []

        def rank(place: Endpoint) -> tuple[bool, bool, bool, bool, float]:
            ahead = place.hint and place.hinted > now - link.period and link.is_newer(place.hint)
            # Suspicion wears off before many frozen mirrors have each had a turn.
            return (
                place.suspect_until > now,
                not ahead,
                place not in alive,
                place.region in regions,
                place.suspect_until,
            )

        return min((it for it in link.mirrors if it not in self._taken), key=rank, default=None)

    async def _listen(self) -> None:
        link, pause = self._link, RECONNECT_SECONDS
        while True:
            if not (place := self._choose()):  # there is only one mirror, for now
                await asyncio.sleep(link.period)
                continue
            stream = self._taken[place] = _Stream(time.monotonic())
            try:
                with suppress(*NODE_FAILURES):
                    await self._listen_to(place, stream)
            finally:
                del self._taken[place]
                pause = RECONNECT_SECONDS if place in link.listening else min(2 * pause, 4)
                link.listening.discard(place)
            place.suspect()
            self._has_failed.set()
            if link.trusted.fork:  # no call may come to save it
                with suppress(KeelError):
                    await link.trusted.sync()
            await asyncio.sleep(pause * random.uniform(0.1, 1))

    async def _listen_to(self, place: Endpoint, stream: _Stream) -> None:
        works = self._read(place, stream), self._until_useless(place, stream)
        tasks = [asyncio.create_task(work) for work in works]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        for task in done:
            task.result()

    async def _read(self, place: Endpoint, stream: _Stream) -> None:
        link, patience = self._link, self._patience
        IS_LISTENER.set(True)
        async with link.caller.open(
            place.url, messages.WATCH, link.known(), patience=patience
        ) as reply:
            IS_LISTENER.set(False)  # for the tasks that begin from here
            stream.pushed = time.monotonic()
            async for arrived in read_frames(reply, FOREVER, HEAD_ONLY):
                for _, content in arrived:
                    says = link.take(content, pushed=True)
                    behind = (link.trusted.head or says).dated - says.dated
                    if says.index <= stream.index or behind > patience * 1000:
                        raise BadAnswer("a mirror pushes old beats")
                    stream.index, stream.pushed = says.index, time.monotonic()
                    stream.is_late = (link.trusted.now() or 0) - says.dated > link.period * 500
                    link.listening.add(place)
                    link.start_timing()  # so that no outage finds an idle machine without the time

    async def _until_useless(self, place: Endpoint, stream: _Stream) -> None:
        self._link.hints.ask([place])  # to learn whether datagrams get through
        pause, compared = CHECK_SECONDS, -math.inf
        while True:
            if stream.is_late and time.monotonic() > compared + self._link.period / 2:
                compared = time.monotonic()
                if self._may_move(await self._well_ahead(place, stream)):
                    return
            before, left = stream.pushed, stream.pushed + self._patience - time.monotonic()
            await asyncio.sleep(min(pause * random.uniform(0.8, 1.2), left))
            if time.monotonic() >= stream.pushed + self._patience:
                if not await self._is_only_quiet(place):
                    return
                stream.pushed = time.monotonic()
            elif stream.pushed != before or not self._is_in_doubt(place, stream):
                continue
            elif place in (alive := await self._survey(place)) or stream.pushed != before:
                pause = CHECK_SECONDS
            elif self._may_move(alive):
                return
            else:  # it may be this machine that is cut off
                pause = min(2 * pause, self._link.period)

    def _may_move(self, alive: list[Endpoint]) -> bool:
        if not alive or self._moves[0] >= time.monotonic() - MOVES_SECONDS:
            return False
        self._moves.append(time.monotonic())
        self._alive = alive
        return True

    async def _well_ahead(self, place: Endpoint, stream: _Stream) -> list[Endpoint]:
        """Other mirrors. If all of them lag, moving would only add to their load."""
        others = (it for it in await self._survey(place, in_full=True) if it is not place)
        return [it for it in others if it.hint and it.hint.beat > stream.index + LAGGING_BEATS]

    def _is_in_doubt(self, place: Endpoint, stream: _Stream) -> bool:
        if not stream.index:
            return True
        usable = (it for it, its in self._taken.items() if its.index and it.answers_udp)
        head = self._link.trusted.head
        lags = head is not None and head.index > stream.index
        return place.answers_udp and (lags or place is next(usable))

    async def _survey(self, place: Endpoint, *, in_full: bool = False) -> list[Endpoint]:
        """Those that give a hint. As a rule others are asked only if this mirror gives none."""
        link, began = self._link, time.monotonic()
        asked = [place]
        for turn in range(2 * ASKS if in_full else ASKS):
            witnesses = self._witnesses() if turn == 1 else []
            link.hints.ask([place, *witnesses])
            asked += witnesses
            for other in asked if in_full and turn == 1 and not place.answers_udp else ():
                link.hints.ask_over_tcp(other)
            await asyncio.sleep(ASK_SECONDS)
            if place.hinted >= began and not in_full:
                break
        return [it for it in asked if it.hinted >= began]

    def _witnesses(self) -> list[Endpoint]:
        others = [it for it in self._link.mirrors if it not in self._taken]
        near, far = others[:WITNESSES], others[WITNESSES:]
        return near + random.sample(far, min(WITNESSES, len(far)))

    async def _is_only_quiet(self, place: Endpoint) -> bool:
        """Whether a silent mirror is alive, and has as new a beat as a few others. In an outage,
        moving on would cost a handshake for every listener every few seconds.
        """
        link = self._link
        alive = await self._survey(place, in_full=True)
        head, hint = link.trusted.head, place.hint
        level = head and hint and (hint.keys, hint.beat) == (head.keys, head.index)
        ahead = any(it.hint and link.is_newer(it.hint) for it in alive)
        return bool(level) and place in alive and not ahead
