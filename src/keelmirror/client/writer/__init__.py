"""Writing to the authority: finding its leader, uploading, and trying until the fate is known."""

import asyncio
import os
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple, Self, TypeVar

import msgspec
from msgspec.structs import replace

from keelmirror.client.writer.bursts import BurstSender, may_travel_together
from keelmirror.client.writer.leader import FINAL, Leader, LeaderFinder, cancel
from keelmirror.client.writer.propagation import spread
from keelmirror.client.writer.relayed import RelayedPool
from keelmirror.client.writer.roster import ANSWER_BYTES, BRIEF_SECONDS, current
from keelmirror.client.writer.seen import lacks_version, version_now, with_versions
from keelmirror.config import ClientConfig
from keelmirror.ecosystems import ecosystem
from keelmirror.errors import (
    BadAnswer,
    Cause,
    Forbidden,
    KeelError,
    Refusal,
    Refused,
    Rejected,
    UnknownFate,
    UsageError,
)
from keelmirror.verify.leaves import FORMAT, Blob, Entry
from keelmirror.wire import frames, uploads, writes
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller, Content
from keelmirror.wire.messages import STATUS, Status, decode, encode
from keelmirror.wire.uploads import Watchdog
from keelmirror.wire.writes import (
    ENTRY_FILES,
    AnyOp,
    OpProblem,
    Outcome,
    Publish,
    Ticket,
    Write,
)

T = TypeVar("T")
Op = TypeVar("Op", bound=AnyOp)
Progress = Callable[[int, int], None]
Source = Path | bytes | Callable[[], bytes]

RETRY_SECONDS = 0.05
LOOK_SECONDS = 0.5  # a request that takes longer asks whether another replica leads by now
SPREAD_SECONDS = 2
LANES = 3  # batches on their way at once
RENEW_AGES = 5  # of `max-age`. Replicas collect unpublished bytes after 40 at the earliest
UPLOAD_ATTEMPTS = 5
BODY_PART = 16 << 10
SHOWN = 20
_ANSWER_FRAMES = {writes.WORKING: 0, writes.OUTCOME: 16 << 20, frames.END: 0}


class Upload(NamedTuple):
    entry: Entry
    content: Source
    attachments: Sequence[bytes] = ()  # the bytes of `entry.attachments`
    contents: writes.Contents | None = None  # of an image's manifest
    beside: bool = False  # it is the company's own build in an upstream's project


class _Attempts(Watchdog):
    """The requests that are sent for one write, and the time that is left for them."""

    def __init__(self, seconds: float) -> None:
        super().__init__(seconds)
        self._id, self._numbers = os.urandom(16), count(1)
        self.leader: Leader | None = None  # that is being tried
        self._sent_at: int | None = None
        self.unrefused = 0  # requests that may have saved it

    def body(self, write: Write, version: int) -> Content:
        """A long one counts as progress, and its ticket runs from its end."""
        if self._sent_at is None:
            if self.leader and not write.preview:
                self._sent_at = max(version, self.leader.version)
        else:
            write = replace(write, sent_at=self._sent_at)
        start = encode(write).removesuffix(encode(None))
        if len(start) <= uploads.CHUNK:
            return start + encode(self.ticket())

        async def in_parts() -> AsyncIterator[bytes]:
            async for part in uploads.in_chunks(start, self.feed, BODY_PART):
                yield part
            yield encode(self.ticket())

        return in_parts()

    def ticket(self) -> Ticket | None:
        if not self.leader:
            return None
        expires = self.deadline + self.leader.ahead
        return Ticket(self._id, next(self._numbers), self.leader.term, expires)


class Writer:
    """`timeout` bounds the time without progress. Create it inside the event loop."""

    def __init__(
        self,
        config: ClientConfig,
        timeout: float = 30,
        moved: Mapping[str, str] = {},
        caller: Caller | None = None,
    ) -> None:
        """A replica lends its own `caller`."""
        if not config.authorities:
            raise KeelError(
                "this configuration names no authority: writing needs admin.toml or `keel login`"
            )
        self._config, self.timeout = config, timeout
        self._caller = caller or Caller(config.token, config.ca, to_replicas=True).through(
            RelayedPool(config)
        )
        self._is_lent = bool(caller)
        self._finder = LeaderFinder(self._caller, config, timeout, self._note, moved)
        self._bursts = BurstSender(
            lambda burst: self._on_leader(lambda url, dog: self._send_all(url, burst, dog)),
            lambda: self._on_leader(lambda *_: asyncio.sleep(0)),
        )
        self._leader: Leader | None = None
        self._version = 0  # the latest that an outcome has named
        self._trouble = "no replica of the authority answers"

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._bursts.close()
        if not self._is_lent:
            await self._caller.close()

    async def write(
        self, ops: Sequence[AnyOp], preview: bool = False, *, partial: bool = False
    ) -> Outcome:
        """Save ops, or only see what they would hit. Raises if any of them has a problem."""
        if len(ops) > writes.MAX_OPS:
            raise UsageError(f"one write takes at most {writes.MAX_OPS:,} targets")
        write = Write(list(ops if preview else await self.with_versions(ops)), preview, partial)
        if may_travel_together(write):
            outcome = await self._bursts.write(write)
        else:
            outcome = await self._on_leader(lambda url, dog: self._send(url, write, dog))
        _raise_problems(outcome.problems, outcome.changed, outcome.version)
        return outcome

    async def with_versions(self, ops: Sequence[Op], start: int = 0) -> Sequence[Op]:
        """The ops, such that they undo nothing that was decided after version `start`, or else
        after this call. Raises Refused if it cannot be told which decisions that leaves out.
        """
        if not (start or any(map(lacks_version, ops))):
            return ops
        start = start or await version_now(self.config)
        return await with_versions(ops, start, lambda it: self.write(it, True, partial=True))

    async def publish(
        self,
        items: Sequence[Upload],
        tag: str = "",
        progress: Progress | None = None,
        *,
        claim: bool = False,
    ) -> Outcome:
        """Check all the files, upload them, and save them in one write: all or none."""
        if len(items) > writes.MAX_OPS:
            raise UsageError(
                f"one publish takes at most {writes.MAX_OPS:,} files, so that it is saved whole or"
                " not at all: split it, or use `keel import`"
            )
        _check_names(items)
        await self._preview(batch := _Batch(items, tag, progress, claim))
        if not batch.outcome.problems:
            await self._save(batch)
            rejected = [it.message for it in batch.outcome.problems if it.kind == "rejected"]
            if rejected and batch.unanswered and not batch.changed:
                # What rejects it now, such as a revocation, may have come after it was saved.
                raise _unknown(f"an attempt got no answer, and the next was told: {rejected[0]}")
        return _joined([batch])

    async def load(self, items: Sequence[Upload]) -> Outcome:
        """Publish with no first pass, as for an import: a rejected file leaves earlier batches."""
        _check_names(items)
        starts = range(0, max(len(items), 1), ENTRY_FILES)
        batches = [_Batch(items[at : at + ENTRY_FILES], "", None, False) for at in starts]
        await _in_lanes(self._save, batches)
        return _joined(batches)

    async def store(self, ops: Sequence[AnyOp], contents: Mapping[Blob, Source]) -> Outcome:
        """Upload blobs and save ops, with no preview. Problems are left in the outcome.

        The first is `unknown` if an earlier attempt may have saved the ops all the same.
        """

        async def attempt(url: str, watchdog: _Attempts) -> Outcome:
            await self._send_blobs(url, contents, watchdog.feed)
            outcome = await self._send(url, Write(list(ops)), watchdog)
            if outcome.problems and watchdog.unrefused > 1:
                doubt = replace(outcome.problems[0], kind="unknown")
                return replace(outcome, problems=[doubt, *outcome.problems])
            return outcome

        return await self._on_leader(attempt)

    async def spread(self, outcome: Outcome) -> None:
        """Wait briefly for the mirrors that answer to have a write."""
        await spread(self._config, self._finder.config.mirrors, outcome, SPREAD_SECONDS)

    async def vouch(self, name: str) -> None:
        """Give a recovering replica an operator's word that its disk has lost nothing."""
        urls = {peer.name: peer.url for peer in self._config.authorities}
        if name not in urls:
            raise UsageError(f"there is no replica {name!r}, only {', '.join(urls)}")
        # No majority may be running, so the configured address stands unless a replica denies it.
        known = await current(self._config, min(self.timeout, BRIEF_SECONDS))
        urls |= {peer.name: peer.url for peer in known.replicas}
        if urls[name] in known.disputed:
            raise KeelError(f"cannot vouch for {name}: it has moved, so use a newer admin.toml")
        try:
            await self._caller.read(urls[name], writes.VOUCH, b"", patience=self.timeout)
        except NODE_FAILURES as error:
            raise KeelError(f"cannot vouch for {name}: {describe(error)}") from None

    async def leader_is_whole(self) -> bool:
        """Whether it has counted its blobs, and misses none."""

        async def ask(url: str, _: _Attempts) -> bool:
            said = await self._caller.read(url, STATUS, patience=self.timeout, limit=ANSWER_BYTES)
            try:
                return msgspec.json.decode(said, type=Status).whole > 0
            except msgspec.DecodeError as error:
                raise BadAnswer(f"its status is malformed: {error}") from None

        return await self._on_leader(ask)

    async def ask_leader(self, path: str, shape: type[T], body: bytes | None = None) -> T:
        """A request that takes the whole token, and may be sent more than once."""

        async def ask(url: str, _: _Attempts) -> T:
            return await self._caller.call(
                url, path, body, shape, patience=self.timeout, limit=ANSWER_BYTES
            )

        return await self._on_leader(ask)

    @property
    def config(self) -> ClientConfig:
        """As the replicas have amended it, once a leader has been found."""
        return self._finder.config

    # Publishing

    async def _preview(self, batch: "_Batch") -> None:
        write = Write(batch.ops(), preview=True)
        batch.outcome = await self._on_leader(lambda url, dog: self._send(url, write, dog))

    async def _save(self, batch: "_Batch") -> None:
        uploaded_to = self._leader.url if self._leader else ""

        async def attempt(url: str, watchdog: _Attempts) -> Outcome:
            nonlocal uploaded_to
            ops = batch.ops()
            for _ in range(UPLOAD_ATTEMPTS):
                if uploaded_to != url:
                    batch.outcome = await self._send(url, Write(ops, preview=True), watchdog)
                    if batch.outcome.problems:
                        batch.changed = max(batch.changed, batch.outcome.changed)
                        return batch.outcome
                uploaded_to = ""
                await self._upload(url, batch, watchdog)
                batch.unanswered += 1
                outcome = await self._send(url, Write(ops), watchdog)
                batch.unanswered -= 1
                batch.changed = max(batch.changed, outcome.changed)
                if not any(problem.kind == "upload" for problem in outcome.problems):
                    break
            return outcome

        batch.outcome = await self._on_leader(attempt)
        if not batch.outcome.problems:
            batch.finish()

    async def _upload(self, url: str, batch: "_Batch", watchdog: _Attempts) -> None:
        def sent(size: int) -> None:
            batch.sent(size)
            watchdog.feed(size)

        sources: dict[Blob, Source] = {}
        for position in batch.outcome.lacking:
            entry, content, attachments, *_ = batch.items[position]
            sources[entry.blob] = content
            sources.update((Blob.of(each), each) for each in attachments)
        renewing = asyncio.create_task(self._renew(url, batch))
        try:
            await self._send_blobs(url, sources, sent)
        finally:
            await cancel([renewing])

    async def _renew(self, url: str, batch: "_Batch") -> None:
        """A preview keeps what has been uploaded from being collected."""
        while True:
            await asyncio.sleep(RENEW_AGES * self._config.max_age)
            with suppress(*NODE_FAILURES):
                async with _Attempts(self.timeout) as own:  # it is no progress of the upload
                    await self._send(url, Write(batch.ops(), preview=True), own)

    async def _send_blobs(
        self, url: str, sources: Mapping[Blob, Source], sent: Callable[[int], None]
    ) -> None:
        for group in uploads.groups(sources):
            if group[0].size <= frames.INLINE_LIMIT:
                contents = [_load(sources[blob], blob) for blob in group]
                await uploads.send_small(self._caller, url, contents, sent)
            else:
                source = sources[group[0]]
                large = source() if callable(source) else source
                await uploads.send_large(self._caller, url, group[0], large, sent)

    # Reaching the leader

    async def _send(self, url: str, write: Write, watchdog: _Attempts) -> Outcome:
        return (await self._send_all(url, [write], watchdog))[0]

    async def _send_all(
        self, url: str, burst: Sequence[Write], watchdog: _Attempts
    ) -> list[Outcome]:
        first, *others = burst
        body = watchdog.body(replace(first, format=FORMAT, others=others), self._version)
        outcomes: list[Outcome] = []
        watchdog.unrefused += not first.preview
        try:
            async with self._caller.open(url, writes.WRITE, body, patience=None) as response:
                answer = frames.read_frames(response.content, self.timeout, _ANSWER_FRAMES)
                async for parts in answer:
                    outcomes += [
                        decode(it, Outcome) for kind, it in parts if kind == writes.OUTCOME
                    ]
                    watchdog.feed()
        except HttpError as error:
            watchdog.unrefused -= not first.preview and error.status in FINAL
            for kind in {type(op) for write in burst for op in write.ops if op.new_feature}:
                if error.status == 400 and repr(kind.__name__) in error.detail:
                    raise Rejected(kind.too_early()) from None  # a leader of the previous release
            raise
        if not outcomes:
            raise BadAnswer("an answer has no outcome")
        self._version = outcomes[0].version
        return outcomes

    async def _on_leader(self, work: Callable[[str, _Attempts], Coroutine[Any, Any, T]]) -> T:
        pause, full = RETRY_SECONDS / 2, dict[str, str]()
        try:
            async with _Attempts(self.timeout) as watchdog:
                while True:
                    leader = self._leader = self._leader or await self._finder.find()
                    watchdog.leader = leader
                    attempt = asyncio.create_task(work(leader.url, watchdog))
                    rival = asyncio.create_task(self._finder.find(leader.term, LOOK_SECONDS))
                    self._trouble = f"the leader at {leader.url} has not confirmed it"
                    try:
                        await asyncio.wait([attempt, rival], return_when=asyncio.FIRST_COMPLETED)
                        if attempt.done():
                            return attempt.result()
                        self._leader = rival.result()
                    except NODE_FAILURES as error:
                        self._note(leader.url, error)
                        # A leader with no room gives way, until no majority is left to try.
                        if isinstance(error, HttpError) and error.status == writes.NO_ROOM:
                            full[leader.url] = error.detail
                            if len(full) > len(self._config.authorities) // 2:
                                raise Rejected("\n".join(full.values())) from None
                        self._leader = None
                        await asyncio.sleep(pause := min(2 * pause, LOOK_SECONDS / 2))
                    finally:
                        watchdog.restart()
                        await cancel([attempt, rival])
        except Forbidden as error:
            if watchdog.unrefused:  # the token may have ended after it was saved
                raise _unknown(f"an attempt got no answer, and then {error}") from None
            raise
        except TimeoutError:
            raise UnknownFate(
                f"the write may or may not have been saved: no progress for {self.timeout:g} s"
                f" ({'; '.join(full.values()) or self._trouble})"
                "\nnext: look at `keel status`; sending it again is safe"
            ) from None

    def _note(self, url: str, error: BaseException, believed: bool = True) -> None:
        if believed and isinstance(error, HttpError) and error.status in FINAL:
            kind = Forbidden if error.status in (401, 403) else Rejected
            raise kind(f"the authority refused the write: {error.detail}")
        self._trouble = f"{url}: {describe(error)}"


class _Batch:
    """Files that are saved by one write."""

    def __init__(
        self, items: Sequence[Upload], tag: str, progress: Progress | None, claim: bool
    ) -> None:
        self.items, self._tag, self._claim = items, tag, claim
        self._progress = progress or (lambda files, size: None)
        self.outcome = Outcome(lacking=list(range(len(items))))  # until a preview knows better
        self.changed = 0
        self.unanswered = 0  # attempts that may have saved it
        self._unreported = sum(item.entry.size for item in items)

    def ops(self) -> list[AnyOp]:
        return [
            (writes.PublishBeside if it.beside else Publish)(it.entry, self._tag, claim=self._claim)
            if it.contents is None
            else writes.PublishManifest(it.entry, self._tag, contents=it.contents)
            for it in self.items
        ]

    def sent(self, size: int) -> None:
        size = min(size, self._unreported)  # bytes may be sent more than once
        self._unreported -= size
        self._progress(0, size)

    def finish(self) -> None:
        self._progress(len(self.items), self._unreported)


def _joined(batches: Sequence[_Batch]) -> Outcome:
    """Raises if any has a problem."""
    outcomes = [batch.outcome for batch in batches]
    changed = sum(batch.changed for batch in batches)
    version = max(outcome.version for outcome in outcomes)
    _raise_problems([p for each in outcomes for p in each.problems], changed, version)
    return Outcome(version, max(outcome.index for outcome in outcomes), changed)


async def _in_lanes(work: Callable[[_Batch], Awaitable[None]], batches: Sequence[_Batch]) -> None:
    """Work on a few batches at once, and start no more once one has problems."""
    waiting = list(reversed(batches))

    async def lane() -> None:
        while waiting:
            await work(batch := waiting.pop())
            if batch.outcome.problems:
                waiting.clear()

    tasks = [asyncio.create_task(lane()) for _ in range(LANES)]
    try:
        await asyncio.gather(*tasks)
    finally:
        await cancel(tasks)


def _load(source: Source, blob: Blob) -> bytes:
    try:
        if isinstance(source, Path):
            with source.open("rb") as file:
                content = file.read(blob.size + 1)
        else:
            content = source() if callable(source) else source
    except OSError as error:
        raise KeelError(f"cannot read {error.filename}: {error.strerror}") from None
    if Blob.of(content) != blob:
        name = source if isinstance(source, Path) else "a file"
        raise Rejected(f"cannot publish {name}: its bytes are not sha256:{blob.digest.hex()}")
    return content


def _check_names(items: Sequence[Upload]) -> None:
    """The authority sees one batch at a time, so it cannot find a clash between two of them."""
    counts = Counter(item.entry.filename for item in items)
    digests: dict[tuple[str, ...], bytes] = {}
    for entry in (item.entry for item in items if counts[item.entry.filename] > 1):
        kind = ecosystem(entry.ecosystem)
        name = kind.name, kind.normalize(entry.project), kind.release_id(entry.version)
        if digests.setdefault((*name, entry.filename), entry.digest) != entry.digest:
            raise Rejected(f"cannot publish {entry.filename}: it is given twice, with other bytes")


def _unknown(why: str) -> UnknownFate:
    return UnknownFate(f"the write may or may not have been saved: {why}\nnext: look at `keel log`")


def _raise_problems(problems: Sequence[OpProblem], changed: int, version: int) -> None:
    if not problems:
        return
    if unknown := next((it.message for it in problems if it.kind == "unknown"), None):
        raise _unknown(unknown)
    serious = [problem for problem in problems if problem.kind != "unlisted"]
    if not serious:
        advice = "check the name and the version; nothing was changed"
        raise Refused(
            (
                Refusal(
                    p.message, Cause.UNLISTED, "unlisted", "not in the catalog", advice, p.position
                )
                for p in problems
            ),
            version,
        )
    lines = list(dict.fromkeys(problem.message for problem in serious))
    if len(lines) > SHOWN:
        lines[SHOWN:] = ["and more"]
    if changed:
        lines.append(f"this arose while the write was under way: {changed} other files were saved")
    if any(problem.kind == "forbidden" for problem in serious):
        raise Forbidden("\n".join(lines))
    usage = any(problem.kind == "usage" for problem in serious)
    raise (UsageError if usage else Rejected)("\n".join(lines))
