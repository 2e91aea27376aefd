"""What the agent's answers to a gate share: the wording of a stop, and the command that asks."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

from keelmirror.agent.base.callers import Process
from keelmirror.agent.gate.verdicts import NotKnown
from keelmirror.agent.state.commands import Commands
from keelmirror.client.freshness import installs
from keelmirror.client.freshness.refusals import is_policys
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.errors import Refusal, Refused, error_lines

Message = dict[str, Any]


class Asker:
    """Finds the command that a question is about. A stand-in knows of none."""

    def __init__(self, commands: Commands | None) -> None:
        self._commands = commands

    def advised(self, holding: Holding, question: Message) -> Holding:
        """An npm package that is locked comes back until the lockfile is mended."""
        ours = {it.release for it in holding.pins if it.release and it.release.ecosystem == "npm"}
        for lock in self.locked_above(question["pid"]):
            if any(it.release in ours for it in lock.pins):
                return holding._replace(way_out=lock.way_out)
        return holding

    def locked_above(self, pid: int) -> list[Holding]:
        with suppress(OSError):
            above = self._commands.above(Process(pid)) if self._commands else ()
            return [lock for it in above if it.plan for lock in it.plan.locked]
        return []

    async def before_scripts(self, question: Message) -> Message:
        above = self._commands.above(Process(question["pid"])) if self._commands else []
        if above and (plan := above[0].plan) and plan.before_scripts:
            await asyncio.to_thread(plan.before_scripts)
        return {"unchecked": False}

    def install_of(self, question: Message) -> int:
        """All that one installer lays shares one answer of a mirror's. Anything else needs its own,
        since the clocks may have stood still for long since its command began.
        """
        with suppress(OSError):
            if self._commands and (above := self._commands.above(Process(question["pid"]))):
                if above[0].installs:
                    return above[0].install
                asking = {it.pid for it in Process(question.get("by") or question["pid"]).lineage}
                running = (it for it in above[0].below if it.process.pid in asking)
                ours = [it.install for it in running if it.install and it.process.alive]
                return max(ours, default=installs.moment())
        return installs.moment()


def first_stop(stopped: dict[Pin, Refusal], holding: Holding) -> Refusal | None:
    return next((stopped[it] for it in holding.pins if it in stopped), None)


def sparing_installed(
    stopped: dict[Pin, Refusal], new: Iterable[Holding] = ()
) -> dict[Pin, Refusal]:
    """The policy refuses only what is `new`: being laid, or taken from a cache."""
    pins = {pin for it in new for pin in it.pins} if stopped else ()
    return {pin: it for pin, it in stopped.items() if pin in pins or not is_policys(it)}


def told_stop(refusal: Refusal, holding: Holding) -> Message:
    if refusal.state in ("revoked", "held"):
        pin = next((it for it in holding.pins if it.release), None)
        way_out = holding.way_out.replace(
            "{name}", pin.release.project if pin and pin.release else "it"
        )
        refusal = refusal._replace(
            reason=f"{refusal.reason}; it is in {holding.path}", next_step=refusal.step_or(way_out)
        )
    return {"code": int(refusal.cause), "lines": error_lines(Refused([refusal]))}


def told_unknown(verdict: NotKnown, holding: Holding) -> Message:
    """The gate denies it as it does a stop, but deletes and kills nothing for it."""
    return told_stop(verdict.why, holding) | {"not known": True}
