"""The leader's work for the policy: judging all files after it changes, and some as time passes."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from itertools import islice

from aiohttp import web
from msgspec.structs import replace

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.replication.alarm import repaired_at
from keelmirror.authority.replication.epochs import is_merging
from keelmirror.authority.replication.sequencer import Deposed, Sequencer, WriteJob
from keelmirror.authority.rules import migration
from keelmirror.authority.rules import policy as rules
from keelmirror.authority.rules.overlay import Files, Licenses
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.policy_changes import PASS, RULES, Pass, applying, pass_of
from keelmirror.authority.rules.steps import Add, Edit, JudgeStep, Step, WaiveStep, may_waive
from keelmirror.authority.serving.policy.reading import LicenseReader
from keelmirror.ecosystems.licenses import speaks_for_release
from keelmirror.ecosystems.spdx import is_known
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.node.restrictions import access_of, may_ask
from keelmirror.node.server import GRANT, read_message, reply
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import (
    RELEASE_BYTES,
    Entry,
    HoldStatus,
    Leaf,
    State,
    decode_leaves,
    project_prefix,
)
from keelmirror.verify.records import decode_delta
from keelmirror.verify.seals import FEED_SETTINGS
from keelmirror.verify.verdict import is_held_by_policy_alone
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.policy import (
    AGE,
    APPLIED_SETTING,
    UNREAD,
    Policy,
    PolicyState,
    PreviewAsk,
    PreviewPage,
    Waiver,
    decode_applied,
)
from keelmirror.wire.writes import Waive

WHO = "the policy"  # in the audit log
LOOK_SECONDS = 0.2
RETRY_SECONDS = 10  # for a licence that could not be read
PAGE_SECONDS = 2  # of a dry run, and between a pass's notes of how far it is
ROWS = 200  # that are read from one view
STEPS = 500  # in one version, which is as much as an urgent revocation waits for


class PolicyKeeper:
    def __init__(self, origin: OriginStore, leading: Callable[[], Sequencer | None]) -> None:
        self._view, self._leading = origin.signed_catalog.view, leading
        self.reader = LicenseReader(origin)
        self._due: dict[bytes, float] = {}  # by key: when to judge its files again
        self._unread: set[bytes] = set()
        self._waivers: list[Waiver] = []
        self._followed = 0  # the version that those are of
        self._policy = Policy()
        self._orphans_of: Sequencer | None = None  # the term in which all were looked for

    async def keep_passing(self) -> None:
        await asyncio.gather(*map(self._while_leading, (self._pass, self._find_orphans)))

    async def keep_time(self) -> None:
        await self._while_leading(self._judge_due)

    async def _while_leading(self, work: Callable[[Sequencer], Awaitable[None]]) -> None:
        while True:
            if not (self._has_had_policy() and (sequencer := self._leading())):
                self._followed = 0
            elif not (migration.is_due(sequencer.plan()) or is_merging(self._view())):
                with suppress(Deposed):
                    await work(sequencer)
            await asyncio.sleep(LOOK_SECONDS)

    def _has_had_policy(self) -> bool:
        return bool(self._view().setting(*APPLIED_SETTING) or self._view().settings(rules.WAIVERS))

    # Judging.

    def _files_from(self, start: bytes) -> tuple[Files, bytes | None]:
        """And where to go on, unless that was all."""
        rows = list(islice(self._view().rows(b"", start), ROWS))
        files = [(key, it) for key, row in rows for it in decode_leaves(row) if type(it) is Entry]
        return files, rows[-1][0] + b"\0" if len(rows) == ROWS else None

    async def _steps(
        self,
        sequencer: Sequencer,
        files: Files,
        pace: TimeSlicer,
        *,
        read: bool = True,
        were_read: bool = False,
    ) -> list[Step]:
        """For those whose holds are not as they should be."""
        read = read and bool(rules.applied(sequencer.plan()).policy.deny_licenses)
        found: Licenses = await self.reader.read(files, pace) if read else {}
        if were_read:  # so their verdicts stand while their bytes are away
            found = {name: stated for name, stated in found.items() if stated is not None}
        plan, steps = sequencer.plan(), list[Step]()
        plan.licenses = found
        for key, entry in files:
            if rules.judged(plan, key, entry) is not entry:
                name = key, entry.digest
                steps.append(JudgeStep(key, entry, {name: found[name]} if name in found else {}))
            if pace.due():
                await pace.rest()
        if pace.due():
            await pace.rest()
        return steps

    async def judge(
        self, sequencer: Sequencer, keys: list[bytes], *, were_read: bool = False
    ) -> int:
        """The files at some keys. Returns the index of a beat that has the changes, or 0."""
        index, pace = 0, TimeSlicer()
        for at in range(0, len(keys), STEPS):
            rows = ((key, it) for key in keys[at : at + STEPS] for it in self._view().at(key))
            files = [(key, it) for key, it in rows if type(it) is Entry]
            if steps := await self._steps(sequencer, files, pace, were_read=were_read):
                await sequencer.submit(job := WriteJob(steps, who=WHO))
                index = job.index
        return index

    def _licensed(self, steps: Sequence[Step]) -> list[Add]:
        """Those that bring a file, if the policy goes by licences."""
        if not decode_applied(self._view().setting(*APPLIED_SETTING)).policy.deny_licenses:
            return []
        return [it for it in steps if type(it) is Add and it.admits]

    async def with_licenses(self, steps: Sequence[Step], pace: TimeSlicer) -> Sequence[Step]:
        """For a write. If the policy comes only after this, its files are held until read."""
        if not (adds := self._licensed(steps)):
            return steps
        files = [(it.key, replace(it.entry, state=State.ALLOWED)) for it in adds]
        found = await self.reader.read(files, pace)
        return [
            it._replace(license=found.get((it.key, it.entry.digest))) if type(it) is Add else it
            for it in steps
        ]

    async def judge_waiting(self, sequencer: Sequencer, steps: Sequence[Step]) -> int:
        """After a write: the files that came before the one that states their licence, as jars
        before a POM. Returns an index as `judge` does.
        """
        poms = (it for it in self._licensed(steps) if speaks_for_release(it.entry))
        releases = {it.key[:RELEASE_BYTES] for it in poms}
        keys = [key for prefix in releases for key, _ in self._view().rows(prefix)]
        is_mavens = any(type(it) is Add and it.entry.ecosystem == "maven" for it in steps)
        return await self.judge(sequencer, keys + (self.reader.adopted() if is_mavens else []))

    async def _find_orphans(self, sequencer: Sequencer) -> None:
        """Only the leader knows which files lack a parent POM, so a new one reads Maven's again."""
        if (
            self._orphans_of is sequencer
            or not rules.applied(sequencer.plan()).policy.deny_licenses
        ):
            return
        after, pace = "", TimeSlicer()
        while names := [*islice(self._view().projects("maven/", after), ROWS)]:
            for after in names:
                rows = self._view().rows(project_prefix(*after.split("/", 1)))
                await self.judge(sequencer, [key for key, _ in rows])
                if self._leading() is not sequencer:
                    return
                if pace.due():
                    await pace.rest()
        self._orphans_of = sequencer

    async def _pass(self, sequencer: Sequencer) -> None:
        """Its next part."""
        saved, now = _passes(sequencer.plan())
        start, steps, pace = now.start, list[Step](), TimeSlicer()
        while start is not None and pass_of(sequencer.plan()) == saved:
            end = time.monotonic() + PAGE_SECONDS
            while start is not None and len(steps) < STEPS and time.monotonic() < end:
                files, start = self._files_from(start)
                steps += await self._steps(sequencer, files, pace, read=now.licenses)
            now = replace(now, start=start)
            await sequencer.submit(WriteJob([*steps, _noting(saved, now)], who=WHO))
            saved, steps = now, []

    # Time.

    async def _judge_due(self, sequencer: Sequencer) -> None:
        policy, now = rules.applied(sequencer.plan()).policy, sequencer.plan().now
        if policy != self._policy:  # which sets the times
            self._policy, self._followed = policy, 0
        await self._follow()
        if ended := [parse_target(it.target) for it in self._waivers if it.until <= now]:
            steps = [WaiveStep(Waive(str(it), 0, "its time is up"), it, True) for it in ended]
            await sequencer.submit(WriteJob(steps, who=WHO))
        keys = list(islice((key for key, at in self._due.items() if at <= now), 10 * STEPS))
        self._due.update(dict.fromkeys(keys, now + RETRY_SECONDS))
        await self.judge(sequencer, keys, were_read=True)

    async def _follow(self) -> None:
        goal, pace = self._view().version, TimeSlicer()
        if self._followed == goal:
            return
        self._waivers = self._saved_waivers()
        while 0 < self._followed < goal and (delta := self._view().delta(self._followed + 1)):
            self._followed += 1
            for key, value in decode_delta(delta):
                self._note(key, decode_leaves(value))
            if pace.due():
                await pace.rest()
        if self._followed != goal:
            self._due, self._unread, start = {}, set(), b""
            while keys := [key for key, _ in islice(self._view().held(start), ROWS)]:
                for key in keys:
                    self._note(key, self._view().at(key))
                start = keys[-1] + b"\0"
                if pace.due():
                    await pace.rest()
            self._followed = goal

    def _note(self, key: bytes, leaves: Iterable[Leaf]) -> None:
        self._due.pop(key, None)
        self._unread.discard(key)
        for entry in (it for it in leaves if type(it) is Entry):
            for hold in rules.holds_in(entry):
                if hold.id == UNREAD:
                    at = 0
                    self._unread.add(key)
                elif hold.id == AGE:
                    at = entry.published + self._policy.min_age
                elif hold.status is HoldStatus.WARNING:
                    at = rules.end_of_grace(self._policy, hold)
                else:
                    continue
                self._due[key] = min(self._due.get(key, at), at)

    def _saved_waivers(self) -> list[Waiver]:
        return [decode(it, Waiver) for it in self._view().settings(rules.WAIVERS).values() if it]

    # Routes.

    def _sequencer(self) -> Sequencer:
        if not (sequencer := self._leading()):
            raise web.HTTPServiceUnavailable(text="this replica does not lead")
        return sequencer

    async def serve_state(self, request: web.Request) -> web.Response:
        grant = request[GRANT]
        if not {"admin", "audit"} & {*grant.scopes} and not may_waive(grant):
            raise web.HTTPForbidden(text="this token lacks the scopes admin, audit and revoke")
        try:
            await (sequencer := self._sequencer()).submit(job := WriteJob())
        except Deposed as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from None
        start = _passes(plan := sequencer.plan())[1].start
        share = 1 if start is None else int.from_bytes(start[:2]) / 2**16
        waivers = sorted(self._saved_waivers(), key=lambda it: it.target)
        if (access := access_of(plan.view, grant)).is_limited:
            waivers = [it for it in waivers if may_ask(plan.view, access, parse_target(it.target))]
        policy, unread = rules.applied(plan).policy, len(self._unread)
        has_read = bool(plan.view.settings(FEED_SETTINGS))
        return reply(
            PolicyState(policy, waivers, share, unread, plan.view.version, job.index, has_read)
        )

    async def serve_preview(self, request: web.Request) -> web.Response:
        ask, page, pace = await read_message(request, PreviewAsk), PreviewPage(), TimeSlicer()
        start: bytes | None = ask.start
        end = time.monotonic() + PAGE_SECONDS
        while start is not None and (start == ask.start or time.monotonic() < end):
            files, start = self._files_from(start)
            found = await self.reader.read(files, pace) if ask.policy.deny_licenses else {}
            plan = self._sequencer().plan()
            plan.policy, plan.licenses = applying(plan, ask.policy), found
            page.unlicensed += sum(it is not None and not is_known(it) for it in found.values())
            for key, entry in files:
                why = _reasons(rules.judged(plan, key, entry))
                if why and entry.state is not State.SEEN:
                    page.stopped[str(Target.of(entry).release)] = why
                page.listed += bool(why) and entry.state is State.SEEN
                page.freed += not why and is_held_by_policy_alone(entry)
                if pace.due():
                    await pace.rest()
            await asyncio.sleep(0)
        page.rest = start or b""
        return reply(page)


def _reasons(entry: Entry) -> str:
    return "; ".join(it.reason for it in rules.holds_in(entry) if it.status is HoldStatus.ACTIVE)


def _passes(plan: DeltaPlan) -> tuple[Pass, Pass]:
    """The one that is saved, and the one to make. A repair by 0.6.0 has started none."""
    saved, repaired = pass_of(plan), repaired_at(plan.view)
    is_due = saved.began and (saved.repaired != repaired or saved.rules < RULES)
    return saved, Pass(plan.version, b"", saved.is_reading, repaired, RULES) if is_due else saved


def _noting(saved: Pass, now: Pass) -> Edit:
    def note(plan: DeltaPlan) -> None:
        if pass_of(plan) == saved:
            plan.put_setting(*PASS, encode(now))

    return Edit(note)
