"""Finding the nodes and machines that would stop working if an upgrade were finished now."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from keelmirror.config import ClientConfig
from keelmirror.node.health import UNSAID_SOFTWARE, NodeHealth, ask_all, format_read_by, take_census
from keelmirror.trust.tokens import auditing_token
from keelmirror.verify.leaves import FORMAT
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.census import CENSUS, MACHINE_NAMES, MachineNames
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Status


class OldMachine(NamedTuple):
    name: str | None  # None if no access log has it
    software: str
    last_seen: int  # seconds since 1970
    has_upgraded: bool  # it has used this release since. Another user of it may not have


class OldMachines(NamedTuple):
    sample: list[OldMachine]  # the most recent first
    total: int  # an estimate, if it is more than the sample
    uncounted_mirrors: int
    watching: dict[str, int]  # by mirror: the agents and gateways that follow it now, idle or not


def old_nodes(nodes: Sequence[NodeHealth]) -> list[NodeHealth]:
    """With those that give no status, since they may be."""
    return [it for it in nodes if not it.software or format_read_by(it.software) < FORMAT]


async def old_machines(config: ClientConfig, timeout: float) -> OldMachines:
    """Of those that the mirrors have heard from in the last day."""
    mirrors = [it.url for it in config.mirrors]
    census, counted = await take_census(config, mirrors, CENSUS, timeout)
    old = {it: sample for it, sample in census.samples.items() if format_read_by(it) < FORMAT}
    new = [sample for it, sample in census.samples.items() if it not in old]
    names = await _names(config, mirrors, {key for it in old.values() for key in it}, timeout)
    machines = [
        OldMachine(
            names.get(key),
            software or UNSAID_SOFTWARE,
            seen // 1000,
            any(it.get(key, 0) > seen for it in new),
        )
        for software, sample in old.items()
        for key, seen in sample.items()
    ]
    machines.sort(key=lambda it: (it.has_upgraded, -it.last_seen))
    total = sum(count for software, count in census.counts().items() if software in old)
    statuses = (it for it in await ask_all(config, mirrors, timeout) if isinstance(it, Status))
    watching = {it.name: it.old_watchers for it in statuses if it.old_watchers}
    return OldMachines(machines, total, len(mirrors) - counted, watching)


async def _names(
    config: ClientConfig, mirrors: Sequence[str], hashes: set[int], timeout: float
) -> dict[int, str]:
    caller, names = Caller(auditing_token(config.token), config.ca), dict[int, str]()
    question = MachineNames(dict.fromkeys(hashes, ""))

    async def ask(url: str) -> None:
        with suppress(*NODE_FAILURES):
            answer = await caller.call(url, MACHINE_NAMES, question, MachineNames, patience=timeout)
            names.update(answer.verified())

    try:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await asyncio.gather(*map(ask, mirrors if hashes else ()))
    finally:
        await caller.close()
    return names
