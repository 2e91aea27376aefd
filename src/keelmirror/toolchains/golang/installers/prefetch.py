"""Putting go.sum's files into the module cache, where the go command would ask for one at a time.

It checks them against go.sum as it does a download, and unpacks the zips that it needs.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from keelmirror.disk import replace_file
from keelmirror.ecosystems.golang.paths import DOWNLOADS, path_of
from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import Plan
from keelmirror.verify.leaves import Entry

HEAD_START_SECONDS = 3.0  # a build may need few of the files, and an upstream may be slow
FILLED_AT_ONCE = 100


@dataclass
class GoPlan(Plan):
    modules: Path = Path()  # the command's module cache
    filled: asyncio.Event = field(default_factory=asyncio.Event)

    def __post_init__(self) -> None:
        """A build that has its zips may well have all that it needs, and starts at once."""
        self.follow = self._wait if any(not it.filename for it in self.prefetch) else None

    async def _wait(self, agent: AgentServices) -> list[Holding]:
        with suppress(TimeoutError):
            async with asyncio.timeout(HEAD_START_SECONDS):
                await self.filled.wait()
        return []


async def prefetch(agent: AgentServices, plan: Plan) -> None:
    assert isinstance(plan, GoPlan)
    cache = agent.caches["golang"]
    try:
        await cache.note(entries := await agent.client.prefetch(plan.prefetch))
        for at in range(0, len(entries), FILLED_AT_ONCE):
            some = entries[at : at + FILLED_AT_ONCE]
            await agent.use_contents(some, partial(_fill, plan.modules, some))
    finally:
        plan.filled.set()


def _fill(cache: Path, entries: Sequence[Entry], contents: list[bytes | memoryview | Path]) -> None:
    for entry, content in zip(entries, contents, strict=True):
        path = cache / DOWNLOADS / path_of(Target.of(entry))
        if not (isinstance(content, Path) or path.exists()):  # a large one is left to a request
            path.parent.mkdir(parents=True, exist_ok=True)
            replace_file(path, bytes(content), sync=False)
