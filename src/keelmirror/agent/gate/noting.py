"""Noting what the gate has had judged, for the report of the command that it asks about."""

import time
from collections.abc import Awaitable, Collection, Iterable, Sequence
from contextlib import suppress
from contextvars import ContextVar
from pathlib import Path
from typing import NamedTuple

from keelmirror.agent.base.callers import Process
from keelmirror.agent.gate.answers import Message
from keelmirror.agent.gate.verdicts import NotKnown, Stops, Verdicts, stops_in
from keelmirror.agent.state.commands import Command, Commands
from keelmirror.ecosystems.pins import Pin
from keelmirror.gate.folders import changed_at
from keelmirror.gate.marks import BUILT, DAEMON, WITH_DAEMON

_RUN_IN_PLACE = ".jar"
_OF_OWN_CACHES = "/run/caches/"
_Packages = Iterable[tuple[object, Collection[Pin]]]  # by their paths


class _Asking(NamedTuple):
    command: Command
    question: Message

    @property
    def is_at_end(self) -> bool:
        asked = self.question
        return "installs" in asked or "trees" in asked or bool(asked.get("left"))


_asking = ContextVar[_Asking | None]("asking", default=None)


async def noted(
    commands: Commands | None, question: Message, answering: Awaitable[Message]
) -> Message:
    """Maven and Gradle lay no tree, so there the jars that are opened count."""
    command = commands.nearest(question["pid"]) if commands else None
    _asking.set(_Asking(command, question) if command else None)
    answer = await answering
    jar = question.get("archive", "")
    is_jar = jar.endswith(_RUN_IN_PLACE) and not answer.get("stops")
    if commands and is_jar:
        _note_if_daemons(commands, question["by"], jar)
    if command:
        report, line = command.report, question.get("starting", b"")
        report.archives += [jar] * is_jar
        report.uses_daemon |= WITH_DAEMON in line
        report.has_daemon |= DAEMON in line
        if install := answer.get("install"):
            report.has_installer, report.begun = True, report.begun or time.time()
            report.runs_tool |= install["runs_tool"]
            report.destinations |= dict.fromkeys(install["folders"], install["ecosystem"])
    return answer


def _note_if_daemons(commands: Commands, reader: int, jar: str) -> None:
    """A daemon stays below the gate of the command that started it, and works for later ones."""
    with suppress(OSError):
        if DAEMON in Path(f"/proc/{reader}/cmdline").read_bytes():
            commands.daemons.setdefault(reader, (Process(reader), set()))[1].add(jar)


def note_met(packages: _Packages, *, are_installed: bool = True) -> None:
    """At a command's end they are read later, and only if they are for a report.

    Before that, it notes what no tree may show in the end: what an installer takes from a cache,
    and what it has laid, which it takes out again if a script fails.
    """
    if not (asking := _asking.get()):
        return
    command, report = asking.command, asking.command.report
    if asking.is_at_end:
        report.met += [packages] * are_installed
    elif command.installer or report.has_installer:
        trees, since = tuple(f"{it}/" for it in report.destinations), asking.question["since"]
        for path, pins in ((str(at), its) for at, its in packages):
            is_built = any(it.release and it.release.ecosystem in BUILT for it in pins)
            is_laid = path.startswith(trees) and changed_at(path) >= since
            report.taken.update(pins if is_built or is_laid or _OF_OWN_CACHES in path else ())


def note_batch(pins: Iterable[Pin], *, are_locked: bool) -> None:
    """Those that the gate will let it take from a cache, without asking again."""
    if asking := _asking.get():
        command, report = asking.command, asking.command.report
        if are_locked:
            report.taken.update(locked := [*pins])
            report.allowed.update(locked)
        elif command.installs or report.runs_tool:
            report.unsure.update(pins)


class NotedVerdicts(Verdicts):
    async def on(self, pins: Sequence[Pin], install: int | None, since: int) -> Stops | NotKnown:
        if (asking := _asking.get()) and "installs" in asking.question:
            asking.command.report.judged.append(pins)
        verdict = await super().on(pins, install, since)
        if asking:
            report = asking.command.report
            (report.stopped if asking.is_at_end else report.denied).update(stops_in(verdict))
            if report.taken and not (asking.is_at_end or isinstance(verdict, NotKnown)):
                stopped = {it.release for it in verdict}
                taken = report.taken.intersection(pins)
                report.allowed.update(it for it in taken if it.release not in stopped)
        return verdict
