"""Asking intake, through mirrors, for what the catalog lacks. Whatever comes is then proved."""

import asyncio
import time
from collections.abc import (
    AsyncGenerator,
    Awaitable,
    Callable,
    Container,
    Iterable,
    Iterator,
    Sequence,
)
from contextlib import aclosing, contextmanager, suppress
from contextvars import ContextVar
from itertools import islice

from keelmirror.client.freshness.link import Link
from keelmirror.client.freshness.refusals import refusal_of, unavailable, undecided
from keelmirror.client.lookup import Lookup
from keelmirror.client.selection.endpoints import Endpoint, in_order
from keelmirror.client.selection.patience import Patience
from keelmirror.client.transfer.fetcher import Fetcher
from keelmirror.config import ClientConfig
from keelmirror.disk import replace_file
from keelmirror.ecosystems import WITH_INSTALLERS
from keelmirror.ecosystems.linked import is_tag, tagged
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import BadAnswer, Cause, KeelError, Refusal, Refused
from keelmirror.verify.beats import Statement, period
from keelmirror.verify.leaves import Project, Setting, State, setting_key, settings_prefix
from keelmirror.verify.seals import (
    COMPARISON_SETTINGS,
    INTAKE_SETTINGS,
    Announcement,
    Seal,
    UpstreamAddress,
    is_sealed,
)
from keelmirror.verify.verdict import Verdict, allowed_files, may_be_namesake
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.frames import read_frames
from keelmirror.wire.messages import MAX_BATCH, decode, encode
from keelmirror.wire.wants import (
    ANSWER_FRAMES,
    AT_DEFAULT,
    COMPARING,
    IF_PUBLIC,
    MAYBE_ELSEWHERE,
    NEXT_STEP,
    NO_NAME_LIST,
    OTHER_BYTES,
    UNFINISHED,
    WANT,
    Brought,
    Condition,
    Miss,
    Want,
    subject_of,
)
from keelmirror.wire.writes import OUTCOME

HEDGE_SECONDS = 2.0
RETRY_SECONDS = 0.5
MAX_MIRRORS = 4
OPINIONS = 2  # of a failure
TRIES = 3  # while the catalog changes under the answers
SEAL_BEATS = 3  # by which intake's catalog may be behind the client's
LONGEST_SECONDS = 3600
# A listing that has admitted files is of use as it is, so an outage must not hold it up for long.
OPTIONAL_SECONDS = 5.0
REST_SECONDS = 10.0
MAX_REST_SECONDS = 120.0
RESUME_SECONDS = 20.0  # a try within this of the last one goes on with the same wait
REMEMBERED = 100_000  # projects of lockfiles
REVALIDATE_SECONDS = 4.0
REVALIDATED_AT_ONCE = 150  # intake looks at only so many for clients that wait
# Set in tasks that work ahead of an installer: it picks the releases and files that they may admit.
MAY_ADMIT = ContextVar[Callable[[Sequence[Target]], Awaitable[set[Target]]] | None](
    "may_admit", default=None
)
Conditions = Callable[[Target], Condition | None]
CONDITIONS = ContextVar[Conditions]("conditions", default=lambda _: None)
WANT_BYTES = 900 << 10  # below a node's limit for a request


@contextmanager
def admitting_only(conditions: Conditions) -> Iterator[None]:
    """Within it, and in the tasks that start there, a file must meet its condition to be admitted.

    One that does not is refused as unlisted, with OTHER_BYTES as the reason.
    """
    token = CONDITIONS.set(conditions)
    try:
        yield
    finally:
        CONDITIONS.reset(token)


def _batches(lookup: Lookup, wanted: list[int]) -> Iterator[list[int]]:
    batch, size = list[int](), 0
    for at in wanted:
        own = len(encode((str(target := lookup.targets[at]), at, _condition(target))))
        if batch and (len(batch) == MAX_BATCH or size + own > WANT_BYTES):
            yield batch
            batch, size = [], 0
        batch.append(at)
        size += own
    yield from filter(None, [batch])


def _condition(target: Target) -> Condition | None:
    return CONDITIONS.get()(target) if target.version else None


def _why(miss: Miss) -> str:
    return "".join(each if each.isprintable() else " " for each in miss.why)


class Upstream:
    def __init__(self, link: Link, fetcher: Fetcher, config: ClientConfig) -> None:
        self._link, self._fetcher = link, fetcher
        self.ecosystems = set(config.upstreams)  # with an upstream; `learn` adds the catalog's
        self._seal_ms = int(SEAL_BEATS * period(config.max_age) * 1000)
        self._resting_until, self._rest = 0.0, REST_SECONDS
        self._failed_until: dict[str, float] = {}  # by ecosystem. It puts off no revalidation
        self._announced: tuple[bytes, list[Announcement]] = b"", []  # as proved at a record
        self._addresses: list[UpstreamAddress] = []
        self._at_default: set[Target] = set()  # projects
        self._silences: dict[Target, tuple[float, float]] = {}  # first and last try in vain
        self._addresses_due, self._addressing = 0.0, asyncio.Lock()

    async def addresses(self) -> list[UpstreamAddress]:
        """Those that installers may name, and so no registry of images."""
        return [it for it in await self._all_addresses() if it.ecosystem in WITH_INSTALLERS]

    async def proved_addresses(
        self, kinds: Container[str] = WITH_INSTALLERS
    ) -> list[UpstreamAddress]:
        """As `addresses`, but never none for want of time. Raises Refused instead."""
        if not (known := await self._all_addresses()) and self.ecosystems:
            known = [it for node in await self.announcements() for it in node.upstreams]
        return [it for it in known if it.ecosystem in kinds]

    async def _all_addresses(self) -> list[UpstreamAddress]:
        """The upstreams as last proved. They are kept on disk, so that no outage loses them."""
        async with self._addressing:
            if self.ecosystems and time.monotonic() >= self._addresses_due:
                path = self._link.trusted.folder / "upstreams"
                with suppress(OSError, KeelError):
                    self._addresses = self._addresses or decode(
                        path.read_bytes(), list[UpstreamAddress]
                    )
                with suppress(OSError, KeelError):
                    async with asyncio.timeout(HEDGE_SECONDS):
                        proved = [
                            it for node in await self.announcements() for it in node.upstreams
                        ]
                    if proved != self._addresses:
                        self._addresses = proved
                        replace_file(path, encode(proved))
                self._addresses_due = time.monotonic() + self._seal_ms / 1000
        return self._addresses

    async def announcements(self) -> list[Announcement]:
        """The keys and upstreams of the intake nodes. Raises Refused if they cannot be proved."""
        record = self._link.trusted.head.record if self._link.trusted.head else None
        if record != self._announced[0]:
            record, settings = await self._settings(INTAKE_SETTINGS)
            self._announced = record, [decode(it.value, Announcement) for it in settings]
        return self._announced[1]

    async def _settings(self, group: str, name: str = "") -> tuple[bytes, list[Setting]]:
        """With the record at which they are proved."""
        evidence, patience = self._fetcher.begin(), Patience(self._link.timeout)
        prefix = setting_key(group, name) if name else settings_prefix(group)
        if not await self._fetcher.prove([prefix], evidence, patience):
            reason = f"no mirror proved which upstreams there are: {patience.trouble}"
            step = "try again, and check `keel status`"
            raise Refused([Refusal("intake", Cause.UNAVAILABLE, "unavailable", reason, step)])
        found = evidence.findings[prefix]
        settings = (it for it in found.leaves if type(it) is Setting)
        return found.record, [it for it in settings if it.group == group]

    def note_asked_at_default(self, releases: Iterable[Target]) -> None:
        """So that intake may ask the default upstream for one that a named upstream lacks."""
        if len(self._at_default) > REMEMBERED:
            self._at_default.clear()
        self._at_default.update(it.whole for it in releases)

    async def learn(self, ecosystems: Iterable[str]) -> None:
        """Find out whether these have an upstream. The configuration may be older than that."""
        if not self.ecosystems.issuperset(ecosystems):
            for node in await self.announcements():
                self.ecosystems.update(it.ecosystem for it in node.upstreams)

    async def is_sealed(
        self, seal: Seal | None, subject: bytes, asked_at: Statement | None
    ) -> bool:
        """Whether intake has signed this lately. `asked_at` was the head when it was asked."""
        not_before = asked_at.dated - self._seal_ms if asked_at else 0
        return bool(seal and is_sealed(seal, subject, await self.announcements(), not_before))

    async def revalidate(
        self, projects: Sequence[Target], source: str = ""
    ) -> dict[Target, Refusal]:
        """Have intake look at listed projects again, and reach a beat that has what it found.

        A listing is of use without that, so this asks two mirrors at most, and rests if they fail.
        Returns the refusals of those that are not to be listed in the default upstream's name.
        """
        if time.monotonic() < self._resting_until:
            return {}
        return {it: no for it, no in (await self._look_again(projects, source)).items() if no}

    async def _look_again(
        self, projects: Sequence[Target], source: str
    ) -> dict[Target, Refusal | None]:
        """Those of which intake has signed a complaint, with the refusal if that is one."""
        if not (asked := [it for it in projects if it.ecosystem in self.ecosystems]):
            return {}
        names, asked_at = list(map(str, asked)), self._link.trusted.head
        want, mirrors = Want(names[:MAX_BATCH], source), in_order(self._link.mirrors)[:2]
        with suppress(TimeoutError):
            async with (
                asyncio.timeout(REVALIDATE_SECONDS),
                aclosing(self._answers(want, REVALIDATE_SECONDS, [], mirrors)) as answers,
            ):
                if answer := await anext(answers, None):
                    await self._link.reach(answer.index)
                    self._rest = REST_SECONDS
                    said = {
                        asked[it.position]: undecided(asked[it.position], _why(it))
                        for it in answer.misses
                        if it.position < len(asked)
                    }
                    subject = subject_of(want, answer.misses)
                    matters = any(said.values()) or (said and source == AT_DEFAULT)
                    is_signed = matters and await self.is_sealed(answer.seal, subject, asked_at)
                    return said if is_signed else {}
        if (now := time.monotonic()) >= self._resting_until:
            self._resting_until, self._rest = (
                now + self._rest,
                min(2 * self._rest, MAX_REST_SECONDS),
            )
        return {}

    async def objection_at_default(self, leaf: Project) -> Refusal | None:
        """Why a named upstream's project is not to be listed in the default upstream's name.

        It waits for a first comparison. Should intake not answer, the catalog has the last one, or
        else whether that upstream's projects need any.
        """
        project, end = Target.of(leaf), time.monotonic() + self._link.timeout
        is_resting = time.monotonic() < self._resting_until
        while True:
            said = {} if is_resting else await self._look_again([project], AT_DEFAULT)
            if not (no := said.get(project)):
                outcome = await self._comparison(str(project))
                if not (outcome or said):
                    outcome = await self._comparison(f"{leaf.ecosystem}:{leaf.source}")
                no = undecided(project, outcome)
            is_awaited = no is not None and no.reason in (COMPARING, UNFINISHED)
            if said or not is_awaited:
                self._silences.pop(project, None)
            elif self._note_silence(project) >= self._link.timeout and not is_resting:
                return no
            if not is_awaited or time.monotonic() >= end:
                return no
            await self.learn([leaf.ecosystem])
            await asyncio.sleep(0 if said or is_resting else HEDGE_SECONDS)
            is_resting = False

    def _note_silence(self, project: Target) -> float:
        """How long intake has been asked in vain. An installer may hang up and ask again."""
        now = time.monotonic()
        first, last = self._silences.get(project, (now, now))
        if now - last > RESUME_SECONDS:
            first = now
        if len(self._silences) > REMEMBERED:
            self._silences.clear()
        self._silences[project] = first, now
        return now - first

    async def _comparison(self, name: str) -> str:
        _, settings = await self._settings(COMPARISON_SETTINGS, name)
        return next((it.value.decode() for it in settings if it.name == name), "")

    async def list_if_public(self, projects: Sequence[Target]) -> list[Target]:
        """Briefly try to have those listed that the default upstream's own list of names has.

        Gives those whose upstream has no such list.
        """
        await self.learn({it.ecosystem for it in projects})
        projects = [it for it in projects if it.ecosystem in self.ecosystems]
        open_names = list[Target]()
        for at in range(0, len(projects), MAX_BATCH):
            batch, mirrors = projects[at : at + MAX_BATCH], in_order(self._link.mirrors)[:2]
            want = Want([f"{IF_PUBLIC}{it}" for it in batch], "", self._version())
            async with aclosing(self._answers(want, OPTIONAL_SECONDS, [], mirrors)) as answers:
                if answer := await anext(answers, None):
                    await self._link.reach(answer.index)
                    unsure = {it.position for it in answer.misses if it.why == NO_NAME_LIST}
                    open_names += (it for position, it in enumerate(batch) if position in unsure)
        return open_names

    async def admit_if(self, file: Target, digest: bytes) -> bool:
        """Have a file admitted only if it has these bytes. False if upstream's has others.

        Raises Refused if upstream lacks it or cannot be asked.
        """
        await (lookup := Lookup(self._link, self._fetcher, [file])).prove()
        await self.bring(lookup, only_if=digest)
        if (miss := lookup.misses.get(0)) and miss.reason == OTHER_BYTES:
            return False
        await lookup.confirm(insist=True)
        if refusals := (await lookup.decide(strict=True)).refusals:
            raise Refused(refusals)
        return True

    async def bring(self, lookup: Lookup, *, even_held: bool = False, only_if: bytes = b"") -> None:
        """Have what a lookup has proved lacking listed or admitted, and prove it again."""
        if not lookup.proved or lookup.doomed:
            return
        await self._seek_namesakes(lookup)
        lacking = self._lacking(lookup, range(len(lookup.targets)), even_held)
        await self.learn(lookup.targets[at].ecosystem for at in lacking)
        wanted = [at for at in lacking if lookup.targets[at].ecosystem in self.ecosystems]
        files = [lookup.targets[at] for at in wanted if lookup.targets[at].version]
        if files and (may_admit := MAY_ADMIT.get()):
            barred = set(files) - await may_admit(files)
            wanted = [at for at in wanted if lookup.targets[at] not in barred]
        optional = all(
            lookup.targets[at].version is None and allowed_files(lookup.leaves(at)) for at in wanted
        )
        failed = (self._failed_until.get(lookup.targets[at].ecosystem, 0) for at in wanted)
        if not wanted or (optional and time.monotonic() < max(self._resting_until, min(failed))):
            return
        timeout, deadline = lookup.patience.timeout, lookup.patience.deadline()
        patience = min(timeout, OPTIONAL_SECONDS) if optional else timeout
        for batch in _batches(lookup, wanted):
            await self._bring(lookup, batch, patience, even_held, only_if)
        absent = (at for at, no in lookup.misses.items() if MAYBE_ELSEWHERE in no.next_step)
        if public := [at for at in absent if lookup.targets[at].whole in self._at_default]:
            for at in (public := next(_batches(lookup, public))):
                del lookup.misses[at]
            await self._bring(lookup, public, patience, even_held, only_if, source=AT_DEFAULT)
        if any(no.cause is Cause.UNAVAILABLE for no in lookup.misses.values()):
            lookup.deadline = deadline  # waiting for an upstream in vain is no progress

    async def _seek_namesakes(self, lookup: Lookup) -> None:
        """A named upstream may have a project of its own, which intake spares once it lists it."""
        projects = {
            Target.of(leaf): None
            for at, verdict in enumerate(lookup.verdicts)
            if verdict and verdict.state is State.HELD and not verdict.files
            for leaf in lookup.leaves(at)
            if type(leaf) is Project and (leaf.source or not leaf.listed) and may_be_namesake(leaf)
        }
        named = {it.ecosystem for it in await self.addresses() if it.source} if projects else ()
        if sought := [it for it in projects if it.ecosystem in named]:
            await self.revalidate(sought)
            lookup.evidence.require_head()
            await lookup.prove()

    def _lacking(self, lookup: Lookup, positions: Iterable[int], even_held: bool) -> list[int]:
        lacking = []
        for at in positions:
            target, verdict = lookup.targets[at], lookup.verdicts[at]
            if target.version and verdict and verdict.files:
                continue
            if (
                not target.project
                or verdict is None
                or (is_tag(target) and tagged(target, lookup.leaves(at)))
            ):
                continue
            if verdict.stopped and not even_held:
                continue
            if target.version and verdict.state is State.DELETED:
                continue
            leaves = (it for it in lookup.leaves(at) if type(it) is Project)
            own = next(filter(target.concerns, leaves), None)
            if not own or (own.upstream and (target.version or not own.listed)):
                lacking.append(at)
        return lacking

    async def _bring(
        self,
        lookup: Lookup,
        asked: list[int],
        patience: float,
        even_held: bool,
        only_if: bytes,
        tries: int = TRIES,
        source: str = "",
    ) -> None:
        lacking, misses, troubles = asked, {}, ["no answer in time"]
        targets = [lookup.targets[at] for at in asked]
        conditions = {at: it for at, it in enumerate(map(_condition, targets)) if it}
        want = Want([*map(str, targets)], source, self._version(), only_if, conditions)
        asked_at, mirrors, opinions = self._link.trusted.head, in_order(self._link.mirrors), 0
        async with aclosing(self._answers(want, patience, troubles, mirrors)) as answers:
            async for answer in answers:
                await self._link.reach(answer.index)
                lookup.evidence.require_head()
                await lookup.prove()
                if not (lacking := self._lacking(lookup, lacking, even_held)):
                    return
                missed = {it.position for it in answer.misses}
                brought = (at for position, at in enumerate(asked) if position not in missed)
                if tries > 1 and self._version() > want.version and set(lacking) & set(brought):
                    # A later write may have dropped what intake brought.
                    await answers.aclose()
                    await self._bring(
                        lookup, lacking, patience, even_held, only_if, tries - 1, source
                    )
                    return
                signed = await self.is_sealed(
                    answer.seal, subject_of(want, answer.misses), asked_at
                )
                if not signed:
                    troubles.append("a mirror's answer lacks intake's signature")
                    continue
                misses = {
                    asked[it.position]: it for it in answer.misses if it.position < len(asked)
                }
                absent = all(at in misses and misses[at].kind == "absent" for at in lacking)
                if absent or (opinions := opinions + 1) == OPINIONS:
                    break
        silence = Miss(0, "failed", troubles[-1][:500])
        for at in lacking:
            target, miss = lookup.targets[at], misses.get(at, silence)
            if refusal := undecided(target, why := _why(miss), at):
                lookup.misses[at] = refusal
            elif miss.kind == "failed":
                self._failed_until[target.ecosystem] = time.monotonic() + REST_SECONDS
                lookup.misses[at] = unavailable(target, "it from upstream", why, at)
            elif refusal := refusal_of(target, Verdict(State.UNLISTED), at):
                why, _, step = why.partition(NEXT_STEP)
                lookup.misses[at] = refusal._replace(
                    reason=why, next_step=step or refusal.next_step
                )

    def _version(self) -> int:
        return head.version if (head := self._link.trusted.head) else 0

    async def _answers(
        self, want: Want, patience: float, troubles: list[str], waiting: list[Endpoint]
    ) -> AsyncGenerator[Brought, None]:
        """From one mirror after another. Intake does the work once, however many relay it."""
        loop, link = asyncio.get_running_loop(), self._link
        progressed, end = loop.time(), loop.time() + LONGEST_SECONDS
        relaying: set[str] = set()  # a silent mirror takes no other's turn

        async def ask(url: str) -> Brought | None:
            nonlocal progressed
            try:
                async with link.caller.open(url, WANT, want, patience=patience) as response:
                    async for arrived in read_frames(response.content, patience, ANSWER_FRAMES):
                        progressed = loop.time()
                        relaying.add(url)
                        for kind, content in arrived:
                            if kind == OUTCOME:
                                return decode(content, Brought)
                raise BadAnswer("an answer has no outcome")
            except NODE_FAILURES as error:
                troubles.append(describe(error))
                return None
            finally:
                relaying.discard(url)

        answers = 0
        running: dict[asyncio.Task[Brought | None], Endpoint] = {}
        try:
            while (left := min(progressed + patience, end) - loop.time()) > 0:
                if not (waiting or answers) and patience > OPTIONAL_SECONDS:
                    failed = (it for it in in_order(link.mirrors) if it not in running.values())
                    if waiting := list(islice(failed, MAX_MIRRORS)):
                        await asyncio.sleep(RETRY_SECONDS)  # intake may be starting again
                if waiting and len(relaying) < MAX_MIRRORS:
                    running[asyncio.create_task(ask(waiting[0].url))] = waiting[0]
                    del waiting[0]
                if not running:
                    return
                ended, _ = await asyncio.wait(
                    running, timeout=min(left, HEDGE_SECONDS), return_when="FIRST_COMPLETED"
                )
                running = {task: place for task, place in running.items() if task not in ended}
                for answer in filter(None, [task.result() for task in ended]):
                    yield answer
                    answers, progressed = answers + 1, loop.time()
                    end = min(end, progressed + patience)
        finally:
            for task in running:
                task.cancel()
            await asyncio.gather(*running, return_exceptions=True)
