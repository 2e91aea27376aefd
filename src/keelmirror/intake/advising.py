"""Acting on malware advisories, with a brake on what cannot be undone."""

import asyncio
import time
from collections.abc import Iterator, Sequence

from keelmirror.ecosystems.targets import Target
from keelmirror.intake.books import IN_RANGE, Books, Known
from keelmirror.intake.osv import Advisory, Claim
from keelmirror.intake.refreshing import REMOVED
from keelmirror.intake.saving import Saver
from keelmirror.verify.leaves import Release, State, own_key
from keelmirror.wire.wants import Doubt
from keelmirror.wire.writes import ENTRY_FILES, Flag

IN_REVIEW = "until a person reviews it: "
BRAKE_SECONDS = 3600
_ADMITTED = (State.ALLOWED, State.HELD)


class Adviser:
    """What it has done is in the catalog's flags, so reading a feed again changes nothing."""

    def __init__(self, books: Books, saver: Saver) -> None:
        self._books, self._saver, self._memory = books, saver, books.memory
        self._flagged: dict[str, tuple[Target, ...]] = {}  # the projects, by advisory
        self._doubted: set[Target] = set()
        self._acting = asyncio.Lock()

    def recall(self, project: Target, known: Known) -> None:
        """Note what the catalog shows of earlier decisions."""
        for target, flags in _flags(project, known):
            for cause, reason in flags.items():
                if cause.partition("/")[0] != REMOVED:
                    self._remember(cause, project)
                if reason.startswith(IN_REVIEW):
                    self._doubted.add(target)

    def _remember(self, cause: str, project: Target) -> None:
        if project not in (projects := self._flagged.get(cause, ())):
            self._flagged[cause] = *projects, project

    async def doubts(self) -> list[Doubt]:
        """The versions that wait for a person."""
        found = []
        for number, target in enumerate(list(self._doubted)):
            leaf = self._books.ledger.view().get(own_key(target.prefix))
            if isinstance(leaf, Release) and leaf.state is State.HELD:
                for reason in [it for it in leaf.flags.values() if it.startswith(IN_REVIEW)][:1]:
                    admitted = _admitted(target, self._books.known(target))
                    found.append(Doubt(str(target), reason.removeprefix(IN_REVIEW), admitted))
            elif isinstance(leaf, Release) and leaf.state is State.REVOKED:
                self._doubted.discard(target)
            if number % 200 == 0:
                await asyncio.sleep(0)
        return sorted(found, key=lambda doubt: (not doubt.admitted, doubt.target))

    async def act(self, advisories: Sequence[Advisory]) -> None:
        async with self._acting:
            steps: list[tuple[Flag, Target, bool]] = []
            for number, advisory in enumerate(advisories):
                claimed = (Target(claim.ecosystem, claim.project) for claim in advisory.claims)
                for project in {*claimed, *self._flagged.get(advisory.id, ())}:
                    steps += self._steps(advisory, project)
                if number % 200 == 0:
                    await asyncio.sleep(0)
            revoked = {target: used for flag, target, used in steps if flag.action == "revoke"}
            doubtful = bool(revoked) and not self._spend(len(revoked), sum(revoked.values()))
            self._memory.save()
            if doubtful:
                self._doubted.update(revoked)
            # What is in use is stopped first, and lifts come last so that nothing slips between.
            steps.sort(key=lambda step: (step[0].action == "lift", not step[2]))
            ops = [_held(flag) if doubtful else flag for flag, _, _ in steps]
            index = 0
            for at in range(0, len(ops), ENTRY_FILES):
                index = await self._saver.save(ops[at : at + ENTRY_FILES])
            await self._books.ledger.briefly(30, index)  # the next batch is compared with this

    def _spend(self, count: int, admitted: int) -> bool:
        """Count revocations against the hour's allowance. False if they do not fit."""
        config, now = self._books.config, time.time()
        spent = [it for it in self._memory.kept.revocations if now - it[0] < BRAKE_SECONDS]
        spent.append((now, count, admitted))
        if (
            sum(it[1] for it in spent) > config.max_revoked
            or sum(it[2] for it in spent) > config.max_revoked_admitted
        ):
            return False
        self._memory.kept.revocations = spent
        return True

    def _steps(self, advisory: Advisory, project: Target) -> Iterator[tuple[Flag, Target, bool]]:
        """Each op, with its target and whether that has admitted files."""
        books, name = self._books, advisory.id
        known = books.known(project)
        claims = [it for it in advisory.claims if Target(it.ecosystem, it.project) == project]
        if known.project and not known.project.upstream:
            if claims:
                text = f"{name} names {project}, which is published here and is left alone"
                self._memory.alert(f"{name} {project}", text)
            return
        if books.is_reserved(project) and not known.entries:
            return
        self._keep_spans(name, project, claims)
        wanted = self._wanted(advisory, project, claims, known)
        for target, flags in _flags(project, known):
            if name not in flags:
                continue
            if target.prefix not in wanted:
                yield Flag("lift", str(target), name), target, False
                if self._is_revoked(target):
                    text = f"{name} no longer names {target}, which stays revoked"
                    self._memory.alert(f"{name} withdrawn {target}", text)
            elif flags[name] != f"{name}: {IN_RANGE}" or wanted[target.prefix][0].action == "hold":
                del wanted[target.prefix]  # dealt with, unless a range held it and it is named now
        for flag, target in wanted.values():
            if not self._is_revoked(target):
                self._remember(name, project)
                if used := _admitted(target, known):
                    text = f"{target} had been admitted, and is stopped: {flag.reason}"
                    self._memory.alert(f"{name} {target}", text)
                yield flag, target, used

    def _keep_spans(self, name: str, project: Target, claims: list[Claim]) -> None:
        kept = self._memory.kept.spans
        if spans := [span for claim in claims for span in claim.spans]:
            kept.setdefault(str(project), {})[name] = spans
            self._remember(name, project)
        elif kept:
            kept.get(str(project), {}).pop(name, None)

    def _wanted(
        self, advisory: Advisory, project: Target, claims: list[Claim], known: Known
    ) -> dict[bytes, tuple[Flag, Target]]:
        wanted, name = {}, advisory.id
        for version in {entry.version for entry in known.entries.values()}:
            for flag in self._books.advised(project, version):
                if flag.cause == name:
                    target = Target(project.ecosystem, project.project, version)
                    wanted[target.prefix] = flag, target
        for claim in claims:
            if claim.open_ended:
                wanted[project.prefix] = Flag("hold", str(project), name, advisory.reason), project
            for version in claim.versions:
                target = Target(project.ecosystem, project.project, version)
                wanted[target.prefix] = Flag("revoke", str(target), name, advisory.reason), target
        return wanted

    def _is_revoked(self, target: Target) -> bool:
        leaf = self._books.ledger.view().get(own_key(target.prefix))
        return isinstance(leaf, Release) and leaf.state is State.REVOKED


def _flags(project: Target, known: Known) -> Iterator[tuple[Target, dict[str, str]]]:
    if known.project:
        yield project, known.project.flags
    for release in known.releases.values():
        yield Target(project.ecosystem, project.project, release.version), release.flags


def _admitted(target: Target, known: Known) -> bool:
    return any(it.state in _ADMITTED and target.names(it) for it in known.entries.values())


def _held(flag: Flag) -> Flag:
    if flag.action != "revoke":
        return flag
    return Flag("hold", flag.target, flag.cause, IN_REVIEW + flag.reason)
