"""What each index has told a command about a project, so that no namesake takes another's place.

An index that a command has asked counts against all the others until its comparison has succeeded.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager

from keelmirror.agent.callers import CALLER, Process
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refusal

REMEMBERED = 10_000  # refusals

# Raises Refused if the index has files of its own, beside which no other index may offer any.
RequireCopy = Callable[[], Awaitable[None]]
_Key = tuple[str, Target]  # a command, and a project or a whole ecosystem


def _key(project: Target) -> _Key:
    return caller.command if (caller := CALLER.get()) else "", project


class Comparisons:
    def __init__(self) -> None:
        self._refused: OrderedDict[_Key, dict[str, Sequence[Refusal]]] = OrderedDict()  # by address
        self._under_way: dict[_Key, list[asyncio.Event]] = {}
        # By process, by project and by address.
        self._listed: dict[str, tuple[Process, dict[Target, dict[str, RequireCopy | None]]]] = {}

    def forget_refusals(self) -> None:
        self._refused.clear()

    @contextmanager
    def under_way(self, project: Target) -> Iterator[None]:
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
        if (key := _key(project))[0] and refusals:
            self._refused.setdefault(key, {})[address] = refusals
            if len(self._refused) > REMEMBERED:
                self._refused.popitem(last=False)
        else:
            self._refused.get(key, {}).pop(address, None)

    def refused(self, project: Target) -> dict[str, Sequence[Refusal]]:
        """By address."""
        if not self._refused:
            return {}
        of_all = self._refused.get(_key(Target(project.ecosystem)), {})
        return self._refused.get(_key(project), {}) | of_all

    def listed(self, project: Target) -> dict[str, RequireCopy | None]:
        """The addresses that have offered the calling process files of a project. Add to it."""
        if not ((caller := CALLER.get()) and (process := caller.process)):
            return {}
        if process.identity not in self._listed:
            self._listed = {key: it for key, it in self._listed.items() if it[0].alive}
            self._listed[process.identity] = process, {}
        return self._listed[process.identity][1].setdefault(project, {})
