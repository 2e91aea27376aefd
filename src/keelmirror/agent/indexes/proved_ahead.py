"""The listings that were proved in a batch for one install, while the catalog goes on changing.

A proof of a listing does not roll forward, so each write anywhere would make the installer wait a
round trip for each listing. For that install alone, such a proof stands for a short time if it was
asked for after the install had caught up, and no later record doubts one of its files. So it may
lack a publish, or the stop of a file that is not admitted, from after the install began. Files are
judged anew at each request. See journal/what-a-request-costs.md.
"""

import asyncio
from collections.abc import Awaitable, Mapping
from contextvars import ContextVar

from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Entry, Leaf
from keelmirror.verify.records import DOUBT_BYTES

SECONDS = 20.0
# Set in the tasks that work ahead of an installer: its command's `Client.catch_up`.
CATCHING_UP = ContextVar[Awaitable[object] | None]("catching_up", default=None)


class ProvedAhead:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._by_install: dict[int, dict[Target, tuple[Statement, list[Leaf]]]] = {}

    def keep(self, found: Mapping[Target, list[Leaf]], head: Statement) -> None:
        """They are proved at that beat's version, or a later one."""
        if (install := installs.began()) not in self._by_install:
            self._by_install[install] = {}
            asyncio.get_running_loop().call_later(SECONDS, self._by_install.pop, install)
        kept = self._by_install[install]
        for project, leaves in found.items():
            if project not in kept or kept[project][0].version <= head.version:
                kept[project] = head, leaves

    def get(self, project: Target) -> list[Leaf] | None:
        if not (kept := self._by_install.get(installs.began(), {}).get(project)):
            return None
        (then, leaves), head = kept, self._client.head
        doubts = self._client.doubts_since(then.record) if head and head.keys == then.keys else None
        starts = (it.digest[:DOUBT_BYTES] for it in leaves if type(it) is Entry)
        return None if doubts is None or (doubts and not doubts.isdisjoint(starts)) else leaves

    def forget(self, project: Target) -> None:
        self._by_install.get(installs.began(), {}).pop(project, None)
