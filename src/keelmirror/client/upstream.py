"""Asking intake, through mirrors, for what the catalog lacks. Whatever comes is then proved."""

import asyncio
import time
from collections.abc import AsyncGenerator, Collection, Sequence
from contextlib import aclosing

from keelmirror.client.batch import Errand
from keelmirror.client.courier import Courier
from keelmirror.client.link import Link
from keelmirror.client.places import in_order
from keelmirror.client.verdicts import judge, unavailable
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import BadAnswer, Cause, Refusal
from keelmirror.verify.leaves import PROJECT_BYTES, RELEASE_BYTES, Entry, Project, State, own_key
from keelmirror.wire.calls import FAILURES, describe
from keelmirror.wire.frames import read_frames
from keelmirror.wire.messages import MAX_BATCH, decode
from keelmirror.wire.wants import ANSWER_FRAMES, WANT, Brought, Miss, Want
from keelmirror.wire.writes import OUTCOME

HEDGE_SECONDS = 2.0
RETRY_SECONDS = 0.5
MAX_MIRRORS = 4
OPINIONS = 2  # so that one mirror cannot hide an upstream's package
LONGEST_SECONDS = 3600
# A listing that has admitted files is of use as it is, so an outage must not hold it up for long.
OPTIONAL_SECONDS = 5.0
REST_SECONDS = 10.0

Wanted = dict[bytes, Target]


class Upstream:
    def __init__(self, link: Link, courier: Courier, ecosystems: Collection[str]) -> None:
        self._link, self._courier, self._ecosystems = link, courier, ecosystems
        self._resting_until = 0.0

    async def bring(
        self, errand: Errand, targets: Sequence[Target], prefixes: list[bytes], *, with_bytes: bool
    ) -> bool:
        """Have proved targets listed or admitted, and prove them again. False if none needs it."""
        if not self._ecosystems:
            return False
        wanted = self._lacking(errand, dict(zip(prefixes, targets, strict=True)))
        optional = all(
            target.version is None and _has_files(errand, key) for key, target in wanted.items()
        )
        if not wanted or (optional and time.monotonic() < self._resting_until):
            return False
        patience = min(errand.timeout, OPTIONAL_SECONDS) if optional else errand.timeout
        keys = list(wanted)
        for at in range(0, len(keys), MAX_BATCH):
            part = {key: wanted[key] for key in keys[at : at + MAX_BATCH]}
            await self._bring(errand, part, patience, with_bytes)
        return True

    def _lacking(self, errand: Errand, named: Wanted) -> Wanted:
        lacking = {}
        for key, target in named.items():
            if target.ecosystem not in self._ecosystems or key not in errand.findings:
                continue
            leaves = errand.findings[key].leaves
            if target.version is None:
                own = next((leaf for leaf in leaves if type(leaf) is Project), None)
                if not own or (own.upstream and not own.listed and own.state is State.ALLOWED):
                    lacking[key] = target
            elif isinstance(no := judge(target, leaves, 0), Refusal) and no.cause is Cause.UNLISTED:
                lacking[key] = target
        return lacking

    async def _bring(self, errand: Errand, part: Wanted, patience: float, with_bytes: bool) -> None:
        keys, misses, troubles = list(part), {}, ["no answer in time"]
        want = Want([str(target) for target in part.values()])
        async with aclosing(self._answers(want, patience, troubles)) as answers:
            async for answer in answers:
                misses = {keys[it.position]: it for it in answer.misses if it.position < len(keys)}
                await self._link.reach(answer.index)
                if head := self._link.trusted.head:
                    errand.floor = max(errand.floor, head.version)
                errand.doomed = False
                await self._courier.prove(errand, list(part), with_bytes=with_bytes)
                if not (part := self._lacking(errand, part)):
                    return
        silence = Miss(0, "failed", troubles[-1][:500])
        if any(misses.get(key, silence).kind == "failed" for key in part):
            self._resting_until = time.monotonic() + REST_SECONDS
        await self._explain(errand, part, {key: misses.get(key, silence) for key in part})

    async def _explain(self, errand: Errand, part: Wanted, misses: dict[bytes, Miss]) -> None:
        """What the catalog says of a file's release and project counts for more than any answer."""
        owners = {key: (own_key(key[:RELEASE_BYTES]), own_key(key[:PROJECT_BYTES])) for key in part}
        look = self._courier.errand()
        look.use_facts = False
        if not await self._courier.prove(look, [key for pair in owners.values() for key in pair]):
            return
        for key, target in part.items():
            release, project = (look.findings[each].leaves for each in owners[key])
            if any(type(leaf) is Project and not leaf.upstream for leaf in project):
                continue
            whole = Target(target.ecosystem, target.project)
            verdicts = judge(target, release, 0), judge(whole, project, 0)
            refusal = min((it for it in verdicts if isinstance(it, Refusal)), key=lambda r: r.cause)
            why = "".join(each if each.isprintable() else " " for each in misses[key].why)
            if refusal.cause is Cause.REVOKED:
                refusal = refusal._replace(package=str(target.release))
            elif misses[key].kind == "absent":
                refusal = refusal._replace(reason=why)
            else:
                refusal = unavailable(target, "it from upstream", why)
            errand.not_brought[key] = refusal

    async def _answers(
        self, want: Want, patience: float, troubles: list[str]
    ) -> AsyncGenerator[Brought, None]:
        """From one mirror after another. Intake does the work once, however many relay it."""
        loop, link = asyncio.get_running_loop(), self._link
        progressed, end = loop.time(), loop.time() + LONGEST_SECONDS

        async def ask(url: str) -> Brought | None:
            nonlocal progressed
            try:
                async with link.caller.open(url, WANT, want, patience=patience) as response:
                    async for arrived in read_frames(response.content, patience, ANSWER_FRAMES):
                        progressed = loop.time()
                        for kind, content in arrived:
                            if kind == OUTCOME:
                                return decode(content, Brought)
                raise BadAnswer("an answer has no outcome")
            except FAILURES as error:
                troubles.append(describe(error))
                return None

        waiting, answers = in_order(link.mirrors), 0
        running: set[asyncio.Task[Brought | None]] = set()
        try:
            while (
                answers < OPINIONS and (left := min(progressed + patience, end) - loop.time()) > 0
            ):
                if waiting and len(running) < MAX_MIRRORS:
                    running.add(asyncio.create_task(ask(waiting.pop(0).url)))
                if not running:
                    if answers or patience <= OPTIONAL_SECONDS:
                        return
                    await asyncio.sleep(RETRY_SECONDS)  # intake may be starting again
                    waiting = in_order(link.mirrors)[:MAX_MIRRORS]
                    continue
                ended, running = await asyncio.wait(
                    running, timeout=min(left, HEDGE_SECONDS), return_when="FIRST_COMPLETED"
                )
                for answer in filter(None, [task.result() for task in ended]):
                    yield answer
                    answers, progressed = answers + 1, loop.time()
                    end = min(end, progressed + patience)
        finally:
            for task in running:
                task.cancel()
            await asyncio.gather(*running, return_exceptions=True)


def _has_files(errand: Errand, key: bytes) -> bool:
    leaves = errand.findings[key].leaves
    return any(type(leaf) is Entry and leaf.state is State.ALLOWED for leaf in leaves)
