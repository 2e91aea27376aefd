"""Listening for the beats that mirrors push."""

import asyncio
import random
import time
from contextlib import suppress

from keelmirror.client.endpoints import Endpoint
from keelmirror.client.freshness import HEAD_ONLY, Link
from keelmirror.client.hints import NEAR
from keelmirror.client.survey import LOST, Survey
from keelmirror.errors import BadAnswer, KeelError
from keelmirror.wire import messages
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.frames import read_frames
from keelmirror.wire.replies import Reply

RECONNECT_SECONDS = 0.5  # at most, and doubling while no mirror answers
FOREVER = 10 * 86400.0


class Listener:
    """Listens to two mirrors, in different regions where there are any."""

    def __init__(self, link: Link) -> None:
        self._link, self._patience = link, 2 * link.period + 1
        self._taken: set[Endpoint] = set()
        self._pushed: dict[Endpoint, float] = {}  # when each last did

    async def run(self) -> None:
        self._link.start_timing()
        async with asyncio.TaskGroup() as group:
            for _ in range(2):
                group.create_task(self._listen())

    def _choose(self) -> Endpoint | None:
        link, now = self._link, time.monotonic()
        regions = {place.region for place in self._taken}

        def rank(place: Endpoint) -> tuple[bool, bool, bool, float]:
            ahead = place.hint and place.hinted > now - link.period and link.is_newer(place.hint)
            # Suspicion wears off before many frozen mirrors have each had a turn.
            return (
                place.suspect_until > now,
                not ahead,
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
            self._taken.add(place)
            try:
                with suppress(*NODE_FAILURES):
                    await self._listen_to(place)
            finally:
                self._taken.discard(place)
                pause = RECONNECT_SECONDS if place in link.listening else min(2 * pause, 4)
                link.listening.discard(place)
            place.suspect()
            if link.trusted.fork:  # no call may come to save it
                with suppress(KeelError):
                    await link.trusted.sync()
            await asyncio.sleep(pause * random.uniform(0.1, 1))

    async def _listen_to(self, place: Endpoint) -> None:
        link, patience = self._link, self._patience
        async with link.caller.open(
            place.url, messages.WATCH, link.known(), patience=patience
        ) as reply:
            self._pushed[place] = time.monotonic()
            reading = asyncio.create_task(self._read(place, reply))
            try:
                while not reading.done():
                    if (left := self._pushed[place] + patience - time.monotonic()) > 0:
                        await asyncio.wait([reading], timeout=left)
                    elif await self._is_only_quiet(place):
                        self._pushed[place] = time.monotonic()
                    else:
                        return
            finally:
                reading.cancel()
                await asyncio.gather(reading, return_exceptions=True)
            reading.result()

    async def _read(self, place: Endpoint, reply: Reply) -> None:
        link, index = self._link, 0
        async for arrived in read_frames(reply, FOREVER, HEAD_ONLY):
            for _, content in arrived:
                says = link.take(content, pushed=True)
                behind = (link.trusted.head or says).dated - says.dated
                if says.index <= index or behind > self._patience * 1000:
                    raise BadAnswer("a mirror pushes old beats")
                index, self._pushed[place] = says.index, time.monotonic()
                link.listening.add(place)
                link.start_timing()  # so that no outage finds an idle machine without the time

    async def _is_only_quiet(self, place: Endpoint) -> bool:
        """Whether a silent mirror is alive, and has as new a beat as a few others. In an outage,
        moving on would cost a handshake for every listener every few seconds.
        """
        link = self._link
        others = random.sample(link.mirrors, min(NEAR - 1, len(link.mirrors)))
        survey = Survey(link.hints, list({place, *others}), link.is_newer)
        for _ in range(2):  # a datagram may be lost
            if place not in survey.futile:
                survey.ask(time.monotonic())
                await asyncio.sleep(LOST)
                survey.sort(time.monotonic())
        head, hint = link.trusted.head, place.hint
        level = head and hint and (hint.keys, hint.beat) == (head.keys, head.index)
        return bool(level) and place in survey.futile and not survey.promising
