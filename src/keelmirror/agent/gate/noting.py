"""Noting what the gate has had judged, for the report of the command that it asks about."""

from collections.abc import Awaitable, Collection, Iterable, Sequence
from contextvars import ContextVar

from keelmirror.agent.gate.answers import Message
from keelmirror.agent.gate.verdicts import NotKnown, Stops, Verdicts, stops_in
from keelmirror.agent.state.commands import Command, Commands
from keelmirror.agent.state.run_reports import RunReport
from keelmirror.ecosystems.pins import Pin

_RUN_IN_PLACE = ".jar"
_report = ContextVar[RunReport | None]("report", default=None)
_counts_all = ContextVar("counts all", default=False)


async def noted(
    commands: Commands | None, question: Message, answering: Awaitable[Message]
) -> Message:
    """Only the questions at a command's end are about what it has installed.

    Maven and Gradle lay no tree, so there the jars that are opened count.
    """
    above, archive = list[Command](), question.get("archive", "")
    is_at_end = "installs" in question or "trees" in question or question.get("left")
    if commands and (is_at_end or "starting" in question or archive.endswith(_RUN_IN_PLACE)):
        above = [*filter(None, [commands.nearest(question["pid"])])]
    _report.set(above[0].report if above and is_at_end else None)
    _counts_all.set("installs" in question)
    answer = await answering
    for report in (it.report for it in above):
        report.archives += [archive] * bool(archive and not answer.get("stops"))
        if install := answer.get("install"):
            report.has_installer = True
            report.destinations.update(install["folders"])
    return answer


def note_met(packages: Iterable[tuple[object, Collection[Pin]]]) -> None:
    """By their paths. They are read later, and only if they are for a report."""
    if report := _report.get():
        report.met.append(packages)


class NotedVerdicts(Verdicts):
    async def on(self, pins: Sequence[Pin], install: int | None, since: int) -> Stops | NotKnown:
        if (report := _report.get()) and _counts_all.get():
            report.judged.append(pins)
        verdict = await super().on(pins, install, since)
        if report:
            report.stopped.update(stops_in(verdict))
        return verdict
