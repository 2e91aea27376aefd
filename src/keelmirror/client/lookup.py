"""Getting the verdicts of one call: fetching what they need, until a fresh beat permits them."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from keelmirror.client.freshness import installs
from keelmirror.client.freshness.link import BRIEFLY, CATCH_UP, RECENT_MS, Link
from keelmirror.client.freshness.refusals import (
    as_held,
    behind,
    catching_up,
    half_published,
    refusal_of,
    unavailable,
    unconfirmed,
)
from keelmirror.client.selection.patience import Patience
from keelmirror.client.transfer.batch import record_bytes
from keelmirror.client.transfer.downloads import Downloads
from keelmirror.client.transfer.fetcher import Fetcher
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.trust.restrictions import name_of
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Entry, Leaf, State
from keelmirror.verify.verdict import Verdict, as_installed, unfinished_releases
from keelmirror.wire.pool import IS_LATE

PUBLISH_POLL_SECONDS = 0.5
GUESSED_TARGETS = 256  # beyond which proofs that may be needless cost more than a round trip


class Decision(NamedTuple):
    head: Statement  # fresh, and on disk
    files: list[list[Entry]]  # of each target, if none is refused
    refusals: list[Refusal]


class Lookup:
    """`prove` and `confirm` prepare what only `decide` gives out.

    With `downloads`, the files' bytes are fetched too. The call began at `since`, on the clock of
    the time since boot, or else now.
    """

    def __init__(
        self,
        link: Link,
        fetcher: Fetcher,
        targets: Sequence[Target],
        downloads: Downloads | None = None,
        *,
        wasted: float = 0,
        since: int | None = None,
    ) -> None:
        self._link, self._fetcher, self.downloads = link, fetcher, downloads
        self.started = link.clock.since_boot() if since is None else since
        self.install = installs.began()
        self.evidence, self.patience = fetcher.begin(), Patience(link.timeout, wasted)
        self.targets, self.prefixes = targets, [target.prefix for target in targets]
        self._all_or_nothing = bool(downloads and downloads.all_or_nothing)
        self.verdicts: list[Verdict | None] = []  # None where no proof came in time
        self.misses: dict[int, Refusal] = {}  # by position: why its upstream did not supply it
        self.installed = False  # it is about copies that are here already: see `as_installed`
        self.deadline = 0.0  # of the waits for beats, if the last wait was in vain
        self._wider: dict[int, list[bytes]] = {}  # by position: the further keys that it needs
        self._closed = set[int]()  # the positions whose names this token may not read
        self._current = True
        # Its caller acts only on stops. What is unlisted is then as common as what is allowed, and
        # like that it goes by any fresh beat.
        self.seeks_stops = False

    @property
    def proved(self) -> bool:
        return None not in self.verdicts

    @property
    def doomed(self) -> bool:
        """Whether nothing that is still to come could change the outcome."""
        return self._all_or_nothing and self._has(State.REVOKED)

    def leaves(self, position: int) -> list[Leaf]:
        if position in self._closed:
            return [as_held(self.targets[position])]
        if position not in self._wider:
            return [*self.evidence.findings[self.prefixes[position]].leaves]
        leaves = self.evidence.leaves
        wider = (leaf for leaf in leaves(self._wider[position]) if type(leaf) is not Entry)
        return [*leaves([self.prefixes[position]]), *wider]

    def widen(self, positions: Sequence[int]) -> None:
        """Have these targets' versions, projects and bytes proved too."""
        self._wider |= {at: keys for at in positions if (keys := self.targets[at].wider_keys)}

    async def prove(self) -> None:
        """An answer may bring the news that the rules for who may read have changed."""
        while await self._find_closed():
            await self._prove_open()
            if not self.evidence.has_old_access:
                return
        self.verdicts = [None] * len(self.targets)

    def _names(self) -> list[str]:
        return [name_of(it) for it in self.targets] if self._link.rights.rules else []

    async def _find_closed(self) -> bool:
        """False if no mirror says what the token may read."""
        rights, names = self._link.rights, self._names()
        self.evidence.access = rights.rules
        if (access := await rights.access(names)) is None:
            self.patience.give_up(rights.trouble)
            return False
        self._closed = {at for at, name in enumerate(names) if not access.may_read(name)}
        for at in self._closed:  # what was proved while it was open could never be proved again
            for key in (self.prefixes[at], *self._wider.get(at, ())):
                self.evidence.findings.pop(key, None)
        return True

    async def _prove_open(self) -> None:
        """Only what has no file of its own needs more than its own leaves for a verdict."""
        prefixes = self.prefixes
        if self._closed:
            prefixes = [it for at, it in enumerate(prefixes) if at not in self._closed]
        if self.downloads:
            self.downloads.doomed = False
            await self._fetcher.prove(prefixes, self.evidence, self.patience, self.downloads)
        guessed = set() if self._closed else self._likely_wider_keys()
        await self._prove_wider(() if self.downloads else [*prefixes, *guessed])
        self.verdicts = [self._verdict(at) for at in range(len(self.targets))]
        known = len(self._wider)
        self.widen([at for at, it in enumerate(self.verdicts) if it and it.state is State.UNLISTED])
        if len(self._wider) > known:
            await self._prove_wider()
            for at in self._wider:
                self.verdicts[at] = self._verdict(at)
        for key in guessed.difference(self.prefixes, *self._wider.values()):
            self.evidence.findings.pop(key, None)  # which would not roll forward

    def _likely_wider_keys(self) -> set[bytes]:
        """Asked for with the targets' own, they save a round trip if any of those is unlisted."""
        pairs = zip(self.targets, self.prefixes, strict=True) if self.seeks_stops else ()
        unknown = [target for target, key in pairs if not self._link.facts.get(key)]
        if len(unknown) > GUESSED_TARGETS:
            return set()
        return {key for it in unknown for key in it.wider_keys}

    async def _prove_wider(self, beside: Sequence[bytes] = ()) -> None:
        wider = (each for at, each in self._wider.items() if at not in self._closed)
        if keys := [*beside, *(key for each in wider for key in each)]:
            await self._fetcher.prove(keys, self.evidence, self.patience)

    def _verdict(self, position: int) -> Verdict | None:
        try:
            leaves = self.leaves(position)
            return self.targets[position].verdict(
                as_installed(leaves) if self.installed else leaves
            )
        except KeyError:
            return None

    def revoked(self) -> list[bytes]:
        """The digests that it has found to be."""
        findings = self.evidence.findings.values() if self._has(State.REVOKED) else ()
        files = (leaf for found in findings for leaf in found.leaves if type(leaf) is Entry)
        return [file.digest for file in files if file.state is State.REVOKED and file.digest]

    def lacks_deleted_copy(self, decision: Decision) -> bool:
        """Whether it refuses an upstream's file only since a later proof shows its copy deleted."""
        unasked = (no.position for no in decision.refusals if no.cause is Cause.UNLISTED)
        return any(
            type(it) is Entry
            and it.deletion
            and it.standing is State.SEEN
            and self.targets[at].names(it)
            for at in unasked
            if at >= 0 and at not in self.misses
            for it in self.leaves(at)
        )

    def _has(self, state: State) -> bool:
        return any(verdict and verdict.state is state for verdict in self.verdicts)

    async def confirm(self, *, insist: bool) -> None:
        """A mirror may lag. So before anything is called unlisted or held, try for a beat that
        has every write saved so far. With `insist`, nothing is called unlisted without one.
        """
        states = {no.state for no in self._refusals()} if self.proved else set()
        if self.seeks_stops:
            states.discard("unlisted")
        if "unlisted" not in states and "held" not in states:
            return
        absent = insist and "unlisted" in states and not self.doomed
        # Where the proof was slow to come, so will the time be.
        slow = 2 * (self._link.clock.since_boot() - self.started) / 1000 if absent else 0
        left = max(self._deadline() - time.monotonic(), BRIEFLY * absent)
        seconds = min(max(CATCH_UP, slow), left)
        if "unlisted" in states or not self.doomed:
            link, deadline = self._link, time.monotonic() + left
            current = await link.catch_up(self.started, seconds, insist=absent, again=absent)
            # The replicas' index has shown that a later beat exists, so the mirrors are only slow.
            while absent and not current and link.trusted.asked_time >= self.started:
                if (left := deadline - time.monotonic() - PUBLISH_POLL_SECONDS) <= 0:
                    break
                await asyncio.sleep(PUBLISH_POLL_SECONDS)
                current = await link.catch_up(self.started, min(seconds, left), insist=True)
            self._current = current or not insist
        self.evidence.require_head()
        if self.evidence.has_old_access or not self.evidence.stands():
            await self.prove()

    async def decide(self, *, strict: bool = False) -> Decision:
        """Raises Refused where there is no fresh beat or no proof. If `strict`, what is known to
        be revoked is part of that refusal.
        """
        may_extend = True
        while True:
            refusals = self._refusals()
            if strict and not refusals and self._half_published():
                refusals = await self._await_publishes()
            files = [] if refusals else [list(it.files) for it in self.verdicts if it]
            if self.downloads and files:
                entries = [entry for each in files for entry in each]
                await self._fetcher.obtain(entries, self.evidence, self.patience, self.downloads)
                refusals, self.deadline = self._lacking_bytes(files, self.downloads), 0
            releases = self.proved and not (strict and refusals)
            heard = self._link.heard
            head = await self._saved_head(refusals if strict else [], releases=releases)
            if self.patience.gave_up and may_extend and self._link.heard > heard + RECENT_MS:
                may_extend = False  # a mirror is back just now, and has been asked for nothing else
                self.patience.extend(BRIEFLY)
                await self.prove()
                await self.confirm(insist=strict)
                continue
            if not self.proved:
                shown = [
                    no
                    for no in refusals
                    if strict or no.cause is Cause.UNAVAILABLE or not self.verdicts[no.position]
                ]
                raise Refused(shown, head.version)
            overtaken = bool(files and refusals) and not self.patience.gave_up
            if self.evidence.permits_release(head) and not overtaken:
                return Decision(head, files, refusals)
            await self.prove()

    def decide_by_facts(self, head: Statement) -> Decision | None:
        """Without a wait, if facts allow every target and the cache has the bytes. Else None."""
        facts, evidence = self._link.facts, self.evidence
        if self._wider or not evidence.use_facts or (self.downloads and not self.downloads.caches):
            return None
        access = self._link.rights.at_hand(names := self._names())
        if access is None or not all(map(access.may_read, names)):
            return None
        findings, verdicts = {}, []
        for target, prefix in zip(self.targets, self.prefixes, strict=True):
            if not ((found := facts.get(prefix)) and evidence.usable(found)):
                return None
            if (verdict := target.verdict(found.leaves)).state:
                return None
            findings[prefix] = found
            verdicts.append(verdict)
        files = [list(it.files) for it in verdicts]
        if self.downloads and not self.downloads.has_at_hand([it for each in files for it in each]):
            return None
        evidence.findings |= findings
        evidence.access, self._closed = self._link.rights.rules, set()
        self.verdicts = [*verdicts]
        return Decision(head, files, []) if evidence.permits_release(head) else None

    def _half_published(self) -> list[Refusal]:
        """Of targets that are whole versions, and all proved."""
        findings = self.evidence.findings
        return [
            half_published(target, at)
            for at, target in enumerate(self.targets)
            if not (found := findings[self.prefixes[at]]).rolls
            and target.version
            and not (target.filename or target.digest)
            and any(map(target.concerns, unfinished_releases(found.leaves)))
        ]

    async def _await_publishes(self) -> list[Refusal]:
        """For as long as they keep adding files. Gives the refusals that stand then."""
        trusted, most, deadline = self._link.trusted, 0, 0.0
        while not (refusals := self._refusals()) and (refusals := self._half_published()):
            found = [self.evidence.findings[self.prefixes[no.position]] for no in refusals]
            if (count := sum(len(it.files) for it in self.verdicts if it)) > most:
                most, deadline = count, self.patience.deadline()
            if time.monotonic() >= deadline:
                break
            await asyncio.sleep(PUBLISH_POLL_SECONDS)
            await self._link.catch_up(self._link.clock.since_boot())
            if trusted.head and any(it.version < trusted.head.version for it in found):
                self.evidence.require_head()
                await self.prove()
        return refusals

    async def _saved_head(self, refusals: list[Refusal], *, releases: bool) -> Statement:
        link, install = self._link, self.install if releases else installs.NO_INSTALL
        # After the timeout a beat only explains the refusal, so it must not go before new calls.
        late = IS_LATE.set(self.patience.gave_up)
        try:
            head = await self._fetcher.questions.fresh_head(
                install, self.started, self._deadline(), record_bytes(self.evidence)
            )
        except Refused as error:
            # A hold may have ended since, so only a revocation outlasts its beat.
            stale, known = error.refusals[0], [no for no in refusals if no.state == "revoked"]
            name = str(self.targets[0].release) if len(self.targets) == 1 else stale.package
            raise Refused([*known, stale._replace(package=name)]) from None
        finally:
            IS_LATE.reset(late)
        await link.trusted.sync()
        return head

    def _deadline(self) -> float:
        return self.deadline or self.patience.deadline()

    def _refusals(self) -> list[Refusal]:
        refusals = []
        for at, (target, verdict) in enumerate(zip(self.targets, self.verdicts, strict=True)):
            if verdict is None and self.patience.is_behind:
                refusals.append(behind(target, self.patience.trouble, at))
            elif verdict is None:
                refusals.append(self._undelivered(at, "a proof"))
            elif verdict.state and (refusal := refusal_of(target, verdict, at)):
                if refusal.cause is Cause.UNLISTED:
                    refusal = self.misses.get(at, refusal)
                unsure = refusal.cause is Cause.UNLISTED and not self._current
                refusals.append(unconfirmed(refusal) if unsure else refusal)
        return refusals

    def _undelivered(self, position: int, what: str) -> Refusal:
        target, trouble = self.targets[position], self.patience.trouble
        if self.patience.is_catching_up:
            return catching_up(target, trouble, position)
        return unavailable(target, what, trouble, position)

    def _lacking_bytes(self, files: list[list[Entry]], downloads: Downloads) -> list[Refusal]:
        return [
            self._undelivered(at, "its bytes")
            for at, entries in enumerate(files)
            if any(map(downloads.lacks, entries))
        ]


Release = Callable[[Lookup], Awaitable[Decision]]
