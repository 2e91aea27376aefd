"""One round trip of an install: a beat, proofs, and the small files that they allow."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from typing import TypeVar

from keelmirror import __version__
from keelmirror.client.freshness.link import Link
from keelmirror.client.selection.jobs import Attempt, Job
from keelmirror.client.transfer.downloads import Downloads, Wanted
from keelmirror.client.transfer.sources import Sources
from keelmirror.client.transfer.turns import ConnectionTurns
from keelmirror.errors import BadAnswer
from keelmirror.verify import digests, proofs
from keelmirror.verify.beats import Statement
from keelmirror.verify.evidence import Evidence
from keelmirror.verify.facts import finding
from keelmirror.verify.leaves import PROJECT_BYTES, Entry
from keelmirror.verify.proofs import Answer, Proof
from keelmirror.verify.verdict import allowed_files
from keelmirror.wire import frames, messages
from keelmirror.wire.calls import NODE_FAILURES, HttpError
from keelmirror.wire.frames import INLINE_LIMIT, read_at_least, read_frames
from keelmirror.wire.messages import MAX_BATCH, Ask, decode

T = TypeVar("T")

KINDS = frames.HEAD, frames.PROOF, frames.BLOB, frames.TIME, frames.END
LIMITS = {kind: frames.LIMITS[kind] for kind in KINDS}
FILE_BYTES = 2000  # a low guess, until a proof tells
SOURCE_CONNECTIONS = 16
PROOF_BYTES = 500  # about what proving a file again costs
RELEASE_PROOF_BYTES, PROJECT_PROOF_BYTES = 4 << 10, 1 << 20  # of large ones


def record_bytes(evidence: Evidence) -> int:
    """How much of the records is worth asking for, to save proving its findings again."""
    return max(messages.PUSHED_RECORD_BYTES, PROOF_BYTES * len(evidence.findings))


async def run_each(items: Sequence[T], work: Callable[[T], Awaitable[None]], at_once: int) -> None:
    if len(items) == 1:
        return await work(items[0])
    queue = iter(items)

    async def worker() -> None:
        for item in queue:
            await work(item)

    workers = [asyncio.create_task(worker()) for _ in items[:at_once]]
    try:
        await asyncio.gather(*workers)
    finally:
        for task in workers:
            task.cancel()
    return None


class Batch(Job):
    """Adds to the evidence, and to the downloads if the call has any."""

    def __init__(
        self,
        link: Link,
        sources: Sources,
        turns: ConnectionTurns,
        evidence: Evidence,
        downloads: Downloads | None,
        *,
        files: Sequence[bytes] = (),
        prove: Sequence[bytes] = (),
        blobs: Iterable[Wanted] = (),
        listings: dict[bytes, Answer] | None = None,
        on_large: Callable[[list[Entry]], None] | None = None,
        batches: int = 1,
    ) -> None:
        """`listings` has projects' last answers. `on_large` hears of files once they are proved.

        The call has so many `batches`, which share its connections.
        """
        self._link, self._sources, self._turns, self._batches = link, sources, turns, batches
        self._attempts = 0  # at mirrors
        self._brought = Counter[Attempt]()  # steps of progress, since the latest of those began
        self._evidence, self._downloads = evidence, downloads
        self._files, self._prove = list(files), list(prove)
        self.wanted = {blob.digest: blob for blob in blobs}
        self._listings, self._on_large = {} if listings is None else listings, on_large
        self._taken: tuple[object, list[bytes]] = None, []  # the last proof, and the blobs it names
        self._recheck = False
        self._overtaken = False
        self._is_withheld = False  # its caller has to find out which names it may read
        self.is_behind = False  # some mirror's proof was sound, and of too old a version
        projects = sum(len(key) == PROJECT_BYTES for key in prove)
        proof = PROJECT_PROOF_BYTES * projects + RELEASE_PROOF_BYTES * (len(files) + len(prove))
        self.step_bytes = INLINE_LIMIT + min(proof, LIMITS[frames.PROOF])

    def is_proved(self) -> bool:
        return not (self._files or self._prove)

    def done(self) -> bool:
        if not self.is_proved():
            return self._is_withheld
        return not (self.wanted and self._downloads) or self._downloads.doomed or self._overtaken

    def bytes_left(self) -> int:
        unproved = (PROOF_BYTES + FILE_BYTES) * len(self._files) + PROOF_BYTES * len(self._prove)
        return unproved + sum(each.size for each in self.wanted.values())

    async def attempt(self, attempt: Attempt) -> None:
        try:
            ask = self._ask_source if attempt.place.ecosystem else self._ask_mirror
            await self._link.despite_doubt(attempt, partial(ask, attempt))
        except BadAnswer:
            # A mirror sends frames as they lie on its disk, so damage can hit a header too.
            self._recheck |= not attempt.place.ecosystem
            raise
        finally:
            if self._downloads:
                self._downloads.flush()
            if self.wanted:
                # Bytes may be missing because they have been revoked since they were proved.
                self._overtaken = not self._evidence.stands()

    async def _ask_mirror(self, attempt: Attempt) -> None:
        """Over several connections if it is far, since each new one has to open its window."""
        files, prove, blobs = self._files, self._prove, list(self.wanted)[:MAX_BATCH]
        most = self._downloads.connections if self._downloads else 1
        most = min(most, max(len(files), len(prove), len(blobs)) // 2)
        count = max(1, self._link.widen(attempt, most) // self._batches)
        self._attempts += 1
        self._brought.clear()
        if self._attempts % 2 == 0:  # from the other end, so that two attempts share the work
            files, prove, blobs = files[::-1], prove[::-1], blobs[::-1]

        async def ask(at: int) -> None:
            with self._turns.batch():
                await self._ask_for(attempt, files[at::count], prove[at::count], blobs[at::count])

        await run_each(range(count), ask, count)

    async def _ask_for(
        self, attempt: Attempt, files: list[bytes], prove: list[bytes], blobs: list[bytes]
    ) -> None:
        """For less at once, if it says so. That holds for this attempt only, since it may lie."""
        most = len(files) + len(prove)
        while True:
            try:
                await self._ask(attempt, files[:most], prove[: max(0, most - len(files))], blobs)
            except HttpError as error:
                if error.status != HTTPStatus.REQUEST_ENTITY_TOO_LARGE or most <= 1:
                    raise
                most = -(-most // 2)
            unproved, wanted = {*self._files, *self._prove}.__contains__, self.wanted.__contains__
            files, prove = [*filter(unproved, files)], [*filter(unproved, prove)]
            if self._is_withheld or not (files or prove):
                return
            blobs = [*filter(wanted, blobs)]

    async def _ask(
        self, attempt: Attempt, files: list[bytes], prove: list[bytes], blobs: list[bytes]
    ) -> None:
        link, downloads = self._link, self._downloads
        earlier = {key: self._listings[key] for key in prove if key in self._listings}
        head = link.trusted.head
        ask = Ask(
            link.known(record_bytes(self._evidence)),
            files,
            prove,
            blobs,
            have={key: answer.bucket for key, answer in earlier.items()},
            # After a lagging answer, the next mirror had better wait a moment than lag too.
            index=head.index if head and self._recheck else 0,
            recheck=self._recheck,
            machine=link.machine,
            software=__version__,
        )
        patience = attempt.patience
        says, proved, expected = None, not (files or prove), set(blobs)
        with link.nonces.beside(attempt) as nonce:
            url, body = attempt.place.url, partial(link.with_nonce, ask, nonce)
            async with link.caller.open(url, messages.FETCH, body, patience=patience) as reply:
                attempt.others += filter(None, [attempt.stream])
                attempt.stream, attempt.is_opening = reply.content, True
                async for arrived in read_frames(reply.content, patience, LIMITS):
                    was_done, before = self.done(), self.progress
                    for kind, content in arrived:
                        if kind == frames.BLOB:
                            self._take_blob(content, expected)
                        elif kind == frames.TIME:
                            link.take_time_frame(content, nonce)
                        elif kind == frames.HEAD and says is None:
                            says = link.take_answer(content, reply, nonce)
                        elif kind == frames.PROOF and says and not proved:
                            link.metadata_bytes += len(content)
                            expected.update(self._take_proof(says, files, prove, content, earlier))
                            proved = True
                        else:
                            raise BadAnswer("an answer's frames are out of order")
                    attempt.is_opening = not (says and proved)
                    self._brought[attempt] += self.progress - before
                    if self.done() and not was_done:  # a slow one too may bring the last file
                        self._brought.most_common(1)[0][0].has_won = True
                    if downloads and not downloads.caches:
                        downloads.flush()
        if says and says.access and not proved:
            if self._evidence.has_old_access:
                self._is_withheld = True
                return
            link.rights.forget()
        if not {*self._files, *self._prove}.isdisjoint([*files, *prove]):
            self.is_behind |= proved
            raise BadAnswer("it has no proof at a version that this client can use")

    def _take_proof(
        self,
        says: Statement,
        files: list[bytes],
        prove: list[bytes],
        content: memoryview,
        earlier: dict[bytes, Answer],
    ) -> list[bytes]:
        """As a rule a hedge brings the same proof again, which has nothing to add."""
        told = says.root, files, prove, bytes(content)
        if told != self._taken[0] or not self.is_proved():
            answers = self._verify(says, prefixes := [*files, *prove], content, earlier)
            self._taken = told, self._take_answers(says, prefixes, answers, len(files))
        return self._taken[1]

    def _verify(
        self,
        says: Statement,
        prefixes: list[bytes],
        content: memoryview,
        earlier: dict[bytes, Answer],
    ) -> list[Answer]:
        return proofs.verify(says.root, prefixes, decode(content, Proof), earlier)

    def _take_answers(
        self, says: Statement, prefixes: list[bytes], answers: list[Answer], with_files: int
    ) -> list[bytes]:
        """Keep what is usable. Returns the digests of the blobs that may follow."""
        downloads, following, new = self._downloads, [], {}
        waiting, large = {*self._files, *self._prove}, []
        for position, (prefix, answer) in enumerate(zip(prefixes, answers, strict=True)):
            found = finding(prefix, answer.leaves, says)
            if keep := prefix in waiting and self._evidence.usable(found):
                new[prefix] = found
                if len(prefix) == PROJECT_BYTES:
                    self._listings[prefix] = answer
                if downloads and downloads.all_or_nothing and not found.rolls:
                    downloads.doomed = True
            for leaf in allowed_files(found.leaves):
                if leaf.size > INLINE_LIMIT:
                    large += [leaf] * keep
                elif position < with_files:
                    following.append(leaf.digest)
                    if keep and downloads and downloads.lacks(leaf):
                        self.wanted[leaf.digest] = leaf
        self._evidence.findings.update(new)
        self._link.facts.learn(self._link.trusted.head or says, new.items())
        self._files = [prefix for prefix in self._files if prefix not in new]
        self._prove = [prefix for prefix in self._prove if prefix not in new]
        self.progress += len(new)
        if self._on_large and downloads and not downloads.doomed:
            self._on_large(large)
        return following

    def _take_blob(self, content: memoryview, expected: set[bytes]) -> None:
        expected.remove(digest := digests.identify(content, expected))
        downloads = self._downloads
        if (wanted := self.wanted.pop(digest, None)) and downloads and downloads.lacks(wanted):
            downloads.add(wanted, content)
            downloads.report(1, len(content))
            self.progress += 1

    async def _ask_source(self, attempt: Attempt) -> None:
        name = attempt.place.ecosystem
        queue = [
            each for each in self.wanted.values() if type(each) is Entry and each.ecosystem == name
        ]

        async def work() -> None:
            while queue:
                entry = queue.pop()
                with suppress(*NODE_FAILURES):
                    if entry.digest in self.wanted:
                        async with self._sources.open(attempt, entry, {}) as reply:
                            attempt.stream = reply.content
                            chunks = await read_at_least(
                                reply.content, entry.size + 1, attempt.patience
                            )
                        self._take_blob(memoryview(b"".join(chunks)), {entry.digest})

        async with asyncio.TaskGroup() as group:
            for _ in queue[:SOURCE_CONNECTIONS]:
                group.create_task(work())
