"""Judging the images that runtimes have stored: for the hook, and ahead of it at every beat."""

import asyncio
import json
import logging
import marshal
import random
import re
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypedDict

import msgspec
import uvloop
from msgspec.structs import replace

from keelmirror.agent.base.control import Folder, encode_settings
from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.client.freshness.refusals import refusal_of
from keelmirror.config import ClientConfig
from keelmirror.containers.image import (
    SETTINGS,
    SOCKET,
    UNREADABLE,
    VERDICT_SECONDS,
    Image,
    sha256_of,
)
from keelmirror.containers.judging import Answers, Images
from keelmirror.containers.known import (
    KnownImages,
    note_use,
    remember,
    remember_allowed,
    remember_settings,
    remember_store,
)
from keelmirror.ecosystems.linked import (
    BLOB,
    LayerStop,
    in_any_compression,
    links_in,
    manifests_with_config,
)
from keelmirror.ecosystems.oci import with_port
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refusal, Refused, inert
from keelmirror.install.known_stops import known_stops, message
from keelmirror.toolchains.oci.verdict import image_targets, stopped_layers
from keelmirror.trust.tokens import IDENTITY_SOURCE
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Entry, Leaf
from keelmirror.verify.records import DOUBT_BYTES
from keelmirror.verify.verdict import as_installed

TICK_SECONDS = 0.25
SILENT_SECONDS = 10  # without a beat, after which the mirrors count as down


class _Question(msgspec.Struct):
    """The hook's."""

    images: list[dict[str, Any]]
    store: str
    strict: bool
    bases: list[dict[str, Any]] = []


class Verdict(TypedDict, total=False):
    refusal: str  # empty if the container may start
    unlisted: bool  # then its bases count too
    trouble: str  # why there is no verdict


class StoredImages:
    def __init__(self, client: Client, home: Path) -> None:
        self._client, self._home, self._known = client, home, KnownImages(home)
        self._images: list[Image] = []  # all that are known
        self._unanswered_at: Statement | None = None

    async def verdicts(
        self, images: Sequence[Image], bases: Sequence[Image] = ()
    ) -> tuple[list[Refusal | None], bool]:
        """The stop of each, and whether the catalog lists them all. From now on they are watched.

        Raises Refused if it cannot tell.
        """
        for image in (*bases, *images):
            remember(self._home, image)
        self._images = self._images or self._known.images()
        known = Images([*self._images, *bases, *images])
        whole = [[it] if it.config else [it, *await self._pulled_as(it, known)] for it in images]
        answers = await self._judge(known, (it for each in whole for it in each))
        for base in {it for each in images for it in known.related(each)} - {*images, *bases}:
            note_use(self._home, base)  # no store may have it
        found = ((known.stop_of(it, answers) for it in each) for each in whole)
        stops = [next(filter(None, it), None) for it in found]
        return stops, all(known.is_listed(it, answers) for it in images)

    async def _pulled_as(self, pin: Image, known: Images) -> list[Image]:
        """The known images that a bare digest names, itself or as their index."""
        digests, repositories = set(pin.manifests), _names(known.all)
        names = {it for digest in digests for it in repositories[digest]}
        asked = image_targets(map(bytes.fromhex, digests), names)
        for target, leaves in await self._look_up(it for it in asked if it.project):
            digests.update(it.hex() for it in links_in(target, leaves).variants)
        return [it for it in known.all if it.config and not digests.isdisjoint(it.manifests)]

    async def for_hook(self, question: bytes, *, connected: bool = True) -> Verdict:
        """In an outage, only the first start waits for an answer that does not come."""
        asked = msgspec.convert(marshal.loads(question), _Question)
        images, bases = ([Image(**it) for it in each] for each in (asked.images, asked.bases))
        remember_store(self._home, asked.store)
        if (head := self._client.head) and head == self._unanswered_at and not asked.strict:
            for image in images:
                remember(self._home, image)
            return {"trouble": "no mirror has answered since the last beat"}

        async def judge() -> tuple[list[Refusal | None], bool]:
            if not connected:
                await self._client.locate(1)
            return await self.verdicts(images, bases)

        judging = asyncio.ensure_future(judge())
        try:
            is_outage = await self._wait(judging, asked.strict)
            if not judging.done():
                raise Refused([_late(images[0])])
            stops, are_listed = judging.result()
        except KeelError as error:
            no = error.refusals[0] if isinstance(error, Refused) else None
            if no and no.cause is Cause.UNAVAILABLE and not is_outage:
                return {"refusal": message(_late(images[0])), "unlisted": False}
            self._unanswered_at = self._client.head
            return {"trouble": inert(no.reason if no else str(error))}
        finally:
            judging.cancel()
        return {
            "refusal": next((message(it) for it in stops if it), ""),
            "unlisted": not are_listed,
        }

    async def _wait(self, judging: asyncio.Future[Any], strict: bool) -> bool:
        """Returns whether the mirrors are down. While beats arrive, they are only busy.

        It counts ticks, so that no time runs out while this process is paused or starved.
        """
        waited, silent, head = 0.0, 0.0, self._client.head
        longest_gap = max(SILENT_SECONDS, 2 * self._client.link.period)
        is_outage = True
        while waited < VERDICT_SECONDS and (strict or silent < longest_gap):
            if (await asyncio.wait([judging], timeout=TICK_SECONDS))[0]:
                break
            waited, silent = waited + TICK_SECONDS, silent + TICK_SECONDS
            if head != (head := self._client.head):
                silent = 0
            is_outage = silent == waited or silent >= longest_gap
        return is_outage

    async def _judge(self, known: Images, images: Iterable[Image]) -> Answers:
        """Ask about all that their verdicts rest on, and save the stops."""
        related = {it for image in images for it in known.related(image)}
        answers = await self._ask(related, _names(known.all))
        answers.of_unpacked = await self._stopped_layers(related)
        stops = {it.config: known.stop_of_contents(it, answers) for it in related if it.config}
        keys = {it: Target(digest=bytes.fromhex(it)) for each in related for it in each.digests}
        stopped = {keys[digest]: it for digest, it in (stops | answers.stops).items() if it}
        # Without a pause, or an older verdict could overwrite a newer one.
        if not known_stops(self._home).update(stopped, keys.values()):
            logging.warning("cannot save the stops that are known, until the disk takes them")
        listed = {it.config for it in related if known.is_listed(it, answers)}
        remember_allowed(self._home, {it: it in listed and not no for it, no in stops.items()})
        return answers

    async def _ask(self, images: Iterable[Image], names: dict[str, set[str]]) -> Answers:
        questions: dict[Target, tuple[str, bool]] = {}  # its digest, and whether its name is sure
        for image in images:
            whole = {it for manifest in image.manifests for it in names[manifest]}
            # The host may be an agent's or a gateway's, and then is no part of the repository.
            paths = {it.partition("/")[2] for it in whole}
            repositories = sorted({*whole, *paths, *map(with_port, paths)})
            for digest in image.digests:
                is_named = digest in (image.config, *image.blobs[-1:], *image.manifests)
                for target in image_targets([bytes.fromhex(digest)], repositories * is_named):
                    is_blob = target.project and digest not in image.manifests
                    is_sure = not target.project or target.project in whole
                    questions[replace(target, filename=BLOB) if is_blob else target] = (
                        digest,
                        is_sure,
                    )
        answers, users = Answers(), set[Target]()
        for target, leaves in await self._look_up(questions):
            (digest, is_sure), verdict = questions[target], target.verdict(leaves)
            answers.allowed.update([digest] * bool(verdict.files))
            users.update(it.release for it in manifests_with_config(leaves))
            is_its = is_sure or any(type(it) is Entry for it in leaves)
            if is_its and target.project:
                name = f"{target.ecosystem}/{target.project}"
                answers.repositories.setdefault(digest, set()).add(name)
            counts = target.filename != BLOB and is_its
            if counts and verdict.stopped and (refusal := refusal_of(target, verdict)):
                answers.stops.setdefault(digest, refusal)
        for target, leaves in await self._look_up(users):
            verdict, parts = target.verdict(leaves), links_in(target, leaves).parts
            if parts and verdict.stopped and (no := refusal_of(target, verdict)):
                config, *layers = (it.hex() for it in parts)
                if config not in answers.allowed:
                    answers.former.setdefault(config, no)
                if layers and (no.state == "revoked" or layers[-1] not in answers.allowed):
                    answers.of_layers.setdefault(frozenset(layers), no)
        return answers

    async def _stopped_layers(self, images: Iterable[Image]) -> list[LayerStop]:
        layers = sha256_of([it for image in images for it in image.layers])
        look_up = partial(self._client.lookup, from_upstream=False)
        return await stopped_layers(look_up, map(bytes.fromhex, layers))

    async def _look_up(self, asked: Iterable[Target]) -> list[tuple[Target, list[Leaf]]]:
        targets = list(asked)
        found = await self._client.lookup(targets, from_upstream=False) if targets else []
        return list(zip(targets, map(as_installed, found), strict=True))

    async def keep_current(self, config: ClientConfig) -> None:
        """Until cancelled, so that stops are on disk before an outage.

        What is new or what a beat doubts is judged at once. What a write may have changed without
        saying so waits for a random while, or each write would have the whole fleet ask.
        """
        beat, seen_at, due = asyncio.Event(), b"", 0.0
        judged, changeable, unsure = set[bytes](), set[bytes](), set[bytes]()  # encoded images
        self._client.listeners.append(lambda *_: beat.set())
        while True:
            await beat.wait()
            beat.clear()
            if not (head := self._client.head):
                continue
            doubts: set[bytes] | None = set()
            if head.record != seen_at:
                doubts, seen_at = self._client.doubts_since(seen_at), head.record
                unsure |= judged if doubts is None else changeable
                judged -= {
                    it.encoded() for it in self._images if doubts and _is_doubted(it, doubts)
                }
            await self._note_doubts(doubts or (), ())
            try:
                if time.monotonic() >= due:
                    judged, unsure = judged - unsure, set()
                    due = time.monotonic() + config.max_age * random.uniform(0.1, 0.5)
                    await asyncio.to_thread(self._known.read_stores)
                    if not config.token.startswith(IDENTITY_SOURCE):
                        remember_settings(self._home, encode_settings(config))
                self._images = await asyncio.to_thread(self._known.images)
                images = {it.encoded(): it for it in self._images}
                new = {it for data, it in images.items() if data not in judged}
                known = Images(self._images if new else ())
                asked = [it for it in known.all if not new.isdisjoint(known.related(it))]
                answers = await self._judge(known, asked)
            except (KeelError, OSError) as error:
                logging.warning("cannot look for stops of stored images: %s", error)
                continue
            stops = {it.encoded(): known.stop_of(it, answers) for it in asked}
            changeable = changeable & judged | {
                data for data, it in stops.items() if it and it.state == "held"
            }
            # No beat doubts what the catalog lacks when its repository is held.
            changeable |= {it.encoded() for it in asked if not known.is_listed(it, answers)}
            judged = set(images)
            if known_stops(self._home).update({}):
                await self._note_doubts(
                    (), [it for each in self._images for it in (*each.manifests, *each.blobs[:1])]
                )

    async def _note_doubts(self, doubted: Iterable[bytes], judged: Iterable[str]) -> None:
        try:
            await asyncio.to_thread(self._known.note_doubts, doubted, judged)
        except OSError as error:
            logging.warning("cannot save which digests are doubted: %s", error)


def _late(image: Image) -> Refusal:
    why, step = "no mirror gave a verdict in time", "try again, and check `keel status`"
    return Refusal([*image.names, image.key][0], Cause.UNAVAILABLE, "unavailable", why, step)


def _is_doubted(image: Image, doubts: set[bytes]) -> bool:
    layers = [*map(bytes.fromhex, sha256_of(image.layers))]
    digests = *map(bytes.fromhex, image.digests), *layers, *map(in_any_compression, layers)
    return any(it[:DOUBT_BYTES] in doubts for it in digests)


def _names(images: Iterable[Image]) -> dict[str, set[str]]:
    """By manifest, and without tags and digests."""
    names = defaultdict[str, set[str]](set)
    for image in images:
        for manifest in image.manifests:
            names[manifest].update(re.sub("[:@][^/]*$", "", it) for it in image.names)
    return names


async def serve_hooks(folder: Folder, current: Callable[[], StoredImages]) -> None:
    """Until cancelled."""

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        installs.begin()
        with closing(writer), suppress(*UNREADABLE, EOFError):
            verdict = asyncio.ensure_future(current().for_hook(await reader.read()))
            while not (await asyncio.wait([verdict], timeout=1))[0]:
                if not writer.is_closing():
                    writer.write(b" ")  # so that the hook goes on waiting
            writer.write(json.dumps(verdict.result()).encode())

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


async def _answer_once(home: Path, question: bytes) -> Verdict:
    """For the hook, where no agent runs."""
    installs.begin()
    client = Client(msgspec.json.decode((home / SETTINGS).read_bytes(), type=ClientConfig), home)
    try:
        return await StoredImages(client, home).for_hook(question, connected=False)
    finally:
        await client.close()


if __name__ == "__main__":
    print(json.dumps(uvloop.run(_answer_once(Path(sys.argv[1]), sys.stdin.buffer.read()))))
