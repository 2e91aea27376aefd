"""What each index has told a command about a project, so that no namesake takes another's place.

An index that a command has asked counts against all the others until its comparison has succeeded.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from keelmirror.agent.base.callers import CALLER, Process
from keelmirror.agent.indexes.index_notes import IndexNotes, Note
from keelmirror.agent.indexes.stated_names import StatedNames
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refusal
from keelmirror.toolchains.installers.installer import unsafe

REMEMBERED = 10_000  # refusals

# Raises Refused if the index has files of its own, beside which no other index may offer any.
RequireCopy = Callable[[], Awaitable[None]]
_Key = tuple[str, Target]  # a command, and a project or a whole ecosystem


def _key(project: Target) -> _Key:
    return caller.command if (caller := CALLER.get()) else "", project


class _Asker(NamedTuple):
    process: Process
    command: str
    listed: dict[Target, dict[str, RequireCopy | None]]  # by project and by address
    refused: set[tuple[Target, str]]  # the projects and addresses for which its notes say so


async def _uncompared(project: Target, address: str) -> None:
    why = f"{address} may have its own by that name, and the agent was restarted since it was asked"
    raise unsafe(str(project), why, "run it again")


class Comparisons:
    def __init__(self, notes: Path, names: StatedNames) -> None:
        self._notes, self._names = IndexNotes(notes), names
        self._refused: OrderedDict[_Key, dict[str, Sequence[Refusal]]] = OrderedDict()  # by address
        self._under_way: dict[_Key, list[asyncio.Event]] = {}
        self._askers: dict[str, _Asker] = {}
        self._taken_over: dict[str, Process] = {}  # commands that an earlier agent let start

    def _asker(self) -> _Asker | None:
        """The calling process, with what an earlier agent has noted of it."""
        if not ((caller := CALLER.get()) and (process := caller.process)):
            return None
        if process.identity not in self._askers:
            self._askers = {key: it for key, it in self._askers.items() if it.process.alive}
            self._notes.inherited.intersection_update(self._notes.prune())
            asker = _Asker(process, caller.command, {}, set())
            for above in process.lineage if process.identity in self._notes.inherited else ():
                if caller.command.startswith(f"{above.pid}-"):
                    self._taken_over[caller.command] = above
            for it in self._notes.take_over(process):
                project = Target(it.ecosystem, it.project)
                if it.refusals is None:
                    check = partial(_uncompared, project, it.address) if it.may_be_own else None
                    asker.listed.setdefault(project, {})[it.address] = check
                else:
                    asker.refused.add((project, it.address))
                    self._remember(project, it.address, it.refusals)
            self._askers[process.identity] = asker
        return self._askers[process.identity]

    def _note(
        self, asker: _Asker | None, project: Target, address: str, refusals: Sequence[Refusal]
    ) -> None:
        if asker and (refusals or (project, address) in asker.refused):
            (asker.refused.add if refusals else asker.refused.remove)((project, address))
            note = Note(project.ecosystem, project.project, address, tuple(refusals))
            self._notes.add(asker.process, note)

    def forget_refusals(self) -> None:
        """Not those of a running command that was taken over, whose installers may be unknown, nor
        of one in which a program is still running that has asked and is no known installer.
        """
        self._taken_over = {key: it for key, it in self._taken_over.items() if it.alive}
        kept = {*self._taken_over}
        for asker in self._askers.values():
            with suppress(OSError):
                process = asker.process  # a JVM may be a build's daemon
                if process.alive and not process.installer and process.call.name != "java":
                    kept.add(asker.command)
        for key in [it for it in self._refused if it[0] not in kept]:
            del self._refused[key]
        for asker in (it for it in self._askers.values() if it.command not in kept):
            for project, address in [*asker.refused]:
                self._note(asker, project, address, ())

    @contextmanager
    def under_way(
        self, project: Target, address: str, unfinished: Sequence[Refusal]
    ) -> Iterator[None]:
        """`unfinished` is its outcome if this agent does not live to `keep` another."""
        self._note(self._asker(), project, address, unfinished)
        self._under_way.setdefault(key := _key(project), []).append(ended := asyncio.Event())
        try:
            yield
        finally:
            ended.set()
            self._under_way[key].remove(ended)
            if not self._under_way[key]:
                del self._under_way[key]

    async def finish(self, project: Target) -> None:
        """Wait for those under way. An installer may give up on one, or ask all at once."""
        for each in (project, Target(project.ecosystem)) if self._under_way else ():
            for ended in list(self._under_way.get(_key(each), ())):
                await ended.wait()

    def keep(self, project: Target, address: str, refusals: Sequence[Refusal]) -> None:
        """An outcome, which stands until that address is asked again. With no refusals, success."""
        self._note(self._asker(), project, address, refusals)
        self._remember(project, address, refusals)

    def _remember(self, project: Target, address: str, refusals: Sequence[Refusal]) -> None:
        if (key := _key(project))[0] and refusals:
            self._refused.setdefault(key, {})[address] = refusals
            if len(self._refused) > REMEMBERED:
                self._refused.popitem(last=False)
        else:
            self._refused.get(key, {}).pop(address, None)

    def refused(self, project: Target) -> dict[str, Sequence[Refusal]]:
        """By address."""
        if self._notes.inherited or self._notes.may_be_incomplete:
            asker = self._asker()
            if asker and self._notes.are_incomplete(asker.process):
                why = (
                    "the agent has restarted, and a full disk has lost what other indexes answered"
                )
                return {"its other indexes": unsafe(str(project), why, "run it again").refusals}
        if not self._refused:
            return {}
        of_all = self._refused.get(_key(Target(project.ecosystem)), {})
        of_all = {at: it for at, it in of_all.items() if not self._names.leave_out(at, project)}
        return self._refused.get(_key(project), {}) | of_all

    def listed(self, project: Target) -> dict[str, RequireCopy | None]:
        """The addresses that have offered the calling process files of a project."""
        return asker.listed.setdefault(project, {}) if (asker := self._asker()) else {}

    def has_listings(self, page: str) -> bool:
        """Whether the calling process was offered files of a project that a page may have too."""
        listed = asker.listed.items() if (asker := self._asker()) else ()
        return any(at and not self._names.leave_out(page, it) for it, at in listed)

    def add_listed(self, project: Target, address: str, require_copy: RequireCopy | None) -> None:
        if (asker := self._asker()) and (require_copy or address not in self.listed(project)):
            self.listed(project)[address] = require_copy
            note = Note(project.ecosystem, project.project, address, None, bool(require_copy))
            self._notes.add(asker.process, note)
