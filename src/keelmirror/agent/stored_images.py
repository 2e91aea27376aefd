"""Judging the images that runtimes have stored: for the hook, and ahead of it at every beat."""

import asyncio
import json
import logging
import marshal
import random
import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from pathlib import Path

from keelmirror.agent.control import Folder
from keelmirror.client import installs
from keelmirror.client.client import Client
from keelmirror.client.refusals import refusal_of
from keelmirror.containers.image import SOCKET, UNREADABLE, Image, patience
from keelmirror.containers.known import KnownImages, remember
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Refusal, Refused, inert
from keelmirror.install.known_stops import known_stops, message
from keelmirror.machine.oci.verdict import image_targets
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Entry
from keelmirror.verify.records import DOUBT_BYTES


class StoredImages:
    def __init__(self, client: Client, home: Path) -> None:
        self._client, self._home, self._known = client, home, KnownImages(home)
        self._names: dict[str, set[str]] = {}  # of the known images, by manifest
        self._manifests: dict[str, set[str]] = {}  # of the known images, by configuration
        self._unanswered_at: Statement | None = None

    async def verdicts(self, images: Sequence[Image]) -> list[Refusal | None]:
        """For each, its stop. From now on they are watched. Raises Refused if it cannot tell."""
        for image in images:
            remember(self._home, image)
        stops = await self._stops({it for image in images for it in image.digests}, _names(images))
        return [next(filter(None, map(stops.get, it.digests)), None) for it in images]

    async def for_hook(self, image: Image, *, strict: bool) -> dict[str, str]:
        """In an outage, only the first start waits for an answer that does not come."""
        if (head := self._client.head) and head == self._unanswered_at and not strict:
            remember(self._home, image)
            return {"trouble": "no mirror has answered since the last beat"}
        try:
            async with asyncio.timeout(patience(strict)):
                (stop,) = await self.verdicts([image])
        except (KeelError, TimeoutError) as error:
            self._unanswered_at = head
            why = error.refusals[0].reason if isinstance(error, Refused) else str(error)
            return {"trouble": inert(why or "no mirror gave fresh metadata in time")}
        return {"refusal": message(stop) if stop else ""}

    async def _stops(self, digests: set[str], names: dict[str, set[str]]) -> dict[str, Refusal]:
        # What was built here has other manifests than what was pushed, and the same configuration.
        alike = {k: it for k, it in self._manifests.items() if k in digests or it & digests}
        digests, questions = digests.union(alike, *alike.values()), []
        for digest in digests:
            whole = names.get(digest, set()) | self._names.get(digest, set())
            # The host may be an agent's or a gateway's, and then is no part of the repository.
            repositories = sorted(whole | {it.partition("/")[2] for it in whole})
            for target in image_targets([bytes.fromhex(digest)], repositories):
                questions.append((digest, target, not target.project or target.project in whole))
        targets = [target for _, target, _ in questions]
        found = await self._client.lookup(targets, from_upstream=False) if targets else []
        stops: dict[str, Refusal] = {}
        for (digest, target, is_sure), leaves in zip(questions, found, strict=True):
            counts = is_sure or any(type(it) is Entry for it in leaves)
            verdict = target.verdict(leaves)
            if counts and verdict.stopped and (refusal := refusal_of(target, verdict)):
                stops.setdefault(digest, refusal)
        for config, manifests in alike.items():
            for manifest in sorted(manifests & stops.keys()):
                stops.setdefault(config, stops[manifest])
        # Without a pause, or an older verdict could overwrite a newer one.
        keys = {it: Target(digest=bytes.fromhex(it)) for it in digests}
        stopped = {keys[digest]: it for digest, it in stops.items()}
        if not known_stops(self._home).update(stopped, keys.values()):
            logging.warning("cannot save the stops that are known, until the disk takes them")
        return stops

    async def keep_current(self, max_age: float) -> None:
        """Until cancelled, so that stops are on disk before an outage.

        What is new or what a beat doubts is judged at once. What a write may have changed without
        saying so waits for a random while, or each write would have the whole fleet ask.
        """
        beat, seen_at, due = asyncio.Event(), b"", 0.0
        judged, held, unsure = set[str](), set[str](), set[str]()
        self._client.listeners.append(lambda *_: beat.set())
        while True:
            await beat.wait()
            beat.clear()
            if not (head := self._client.head):
                continue
            if head.record != seen_at:
                doubts, seen_at = self._client.doubts_since(seen_at), head.record
                unsure |= judged if doubts is None else held
                judged -= {it for it in judged if bytes.fromhex(it)[:DOUBT_BYTES] in (doubts or ())}
            if time.monotonic() >= due:
                judged, unsure = judged - unsure, set()
                due = time.monotonic() + max_age * random.uniform(0.1, 0.5)
            try:
                images = await asyncio.to_thread(self._known.images)
                self._names, self._manifests = _names(images), _manifests(images)
                digests = {it for image in images for it in image.digests}
                stops = await self._stops(digests - judged, {})
            except (KeelError, OSError) as error:
                logging.warning("cannot look for stops of stored images: %s", error)
                continue
            held = held & judged | {it for it in stops if stops[it].state == "held"}
            judged = digests


def _names(images: Iterable[Image]) -> dict[str, set[str]]:
    """Without tags and digests."""
    names = defaultdict[str, set[str]](set)
    for image in images:
        for manifest in image.manifests:
            names[manifest].update(re.sub("[:@][^/]*$", "", it) for it in image.names)
    return names


def _manifests(images: Iterable[Image]) -> dict[str, set[str]]:
    manifests = defaultdict[str, set[str]](set)
    for image in images:
        if image.blobs:
            manifests[image.blobs[0]].update(image.manifests)
    return manifests


async def serve_hooks(folder: Folder, current: Callable[[], StoredImages]) -> None:
    """Until cancelled."""

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        installs.begin()
        with closing(writer), suppress(*UNREADABLE, EOFError):
            asked = marshal.loads(await reader.read())
            said = await current().for_hook(Image(**asked["image"]), strict=asked["strict"])
            writer.write(json.dumps(said).encode())

    loop, talks = asyncio.get_running_loop(), set[asyncio.Task[None]]()
    with folder.listen(SOCKET) as listener:
        listener.setblocking(False)
        while True:
            try:
                connection, _ = await loop.sock_accept(listener)
            except OSError:  # out of descriptors
                await asyncio.sleep(0.1)
                continue
            streams = await asyncio.open_unix_connection(sock=connection)
            talks.add(talk := asyncio.create_task(answer(*streams)))
            talk.add_done_callback(talks.discard)
