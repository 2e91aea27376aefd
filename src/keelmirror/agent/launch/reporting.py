"""Sending the report of a command under `keel run`: once it has ended, and while it goes on."""

import asyncio
import os
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from keelmirror.agent.gate.leftovers import left_anywhere
from keelmirror.agent.state.commands import Command
from keelmirror.agent.state.service import Service
from keelmirror.client.freshness import installs
from keelmirror.client.reports import PROMPT_SECONDS, Outbox, package_of, reports_of, stopped_among
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.pins import READ_ERRORS, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.gate.folders import changed_at
from keelmirror.gate.marks import INSTALLED
from keelmirror.toolchains.maven.scan.placed import artifact_at
from keelmirror.verify.leaves import Entry, FileRole
from keelmirror.wire.installs import Package

MIDWAY_SECONDS = 20
_FILE_CLOCK_SECONDS = 0.01  # by which the dates of files lag


class RunReporter:
    def __init__(
        self, service: Service, command: Command, above: Sequence[Command], folder: str
    ) -> None:
        """What it reports, the commands `above` do not report again."""
        self._service, self._command, self._folder = service, command, Path(folder)
        self._report, self._mark = command.report, service.withheld.mark
        self._above = [it.report for it in above if it is not command]
        self._timer = asyncio.get_running_loop().call_later(MIDWAY_SECONDS, self._go_on)
        self._installers_seen = 0

    def end(self) -> None:
        self._timer.cancel()
        self._report.note_error(self._command.failure)
        if self._command.launcher:
            self._service.in_background(self._send(has_ended=True))

    def _go_on(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(MIDWAY_SECONDS, self._go_on)
        self._service.in_background(self._send_midway())

    async def _send_midway(self) -> None:
        """The gate judges a tree only when its command ends, which a server's may never do."""
        installs.begin(installs.NO_INSTALL)
        service, command = self._service, self._command
        if (seen := bool(command.installer) + len(command.below)) != self._installers_seen:
            with suppress(*READ_ERRORS):
                left = await asyncio.to_thread(left_anywhere, service, command)
                stopped = await service.stopped(left)
                self._report.judged.append([p for it in left for p in it.pins if p not in stopped])
                self._installers_seen = seen
        await self._send(has_ended=False)

    async def _send(self, *, has_ended: bool) -> None:
        report, command, withheld = self._report, self._command, self._service.withheld
        pid, env = command.process.pid, command.call.env if command.call else {}
        refused = report.refused | command.told
        refused.update(stopped_among(withheld.since(self._mark, pid)[0]))
        served = withheld.sent_since(command.began, pid)
        is_install = command.installer or report.has_installer
        if not (refused or report.judged or report.met or is_install or served):
            return
        installed, whole = await asyncio.to_thread(self._read, served, refused, has_ended)
        new, refused = installed - report.sent, refused - report.sent_refusals
        for each in (report, *self._above):
            each.sent, each.sent_refusals = each.sent | new, each.sent_refusals | refused
        link, listed = self._service.client.link, [*(installed if whole else new)]
        reports = reports_of(link, self._folder, env, command.since, listed, whole, refused)
        await Outbox(link).send(reports, PROMPT_SECONDS, lingers=True)

    def _read(
        self, served: Sequence[Entry], refused: set[str], has_ended: bool
    ) -> tuple[set[Package], list[tuple[str, Path]]]:
        """Its packages, and the trees that have no others."""
        report = self._report
        report.judged += self._installed_among_met() if has_ended else ()
        pins = {pin for it in [*report.judged] for pin in it} - report.stopped
        pins.update(self._without_tree() if has_ended else ())
        found = {package_of(it.release, digest) for it in pins for digest in _digests(it)}
        found.update(package_of(it, it.digest) for it in served if _is_code(it))
        exact = {name for name, digest in found if digest}
        stopped = {it.partition("?")[0] for it in refused}
        unwanted = {package_of(it.release)[0] for it in pins if str(it.release) in stopped}
        found = {it for it in found if it[1] or it[0] not in exact}
        found = {it for it in found if it[0] not in unwanted} if stopped else found
        is_whole = has_ended and not (refused or report.stopped)
        return found, self._whole_trees() if is_whole else []

    def _installed_among_met(self) -> Iterator[Collection[Pin]]:
        """What lies in its installs' trees, or has come since it began."""
        trees = tuple(f"{os.path.realpath(it)}/" for it in self._report.destinations)
        since = (self._command.since - _FILE_CLOCK_SECONDS) * 1e9
        for path, pins in (each for it in self._report.met for each in it):
            if str(path).startswith(trees) or changed_at(str(path)) >= since:
                yield pins

    def _without_tree(self) -> Iterator[Pin]:
        """Cargo, Go and the JVM's tools build from a cache: what they have locked, or opened."""
        report, command = self._report, self._command
        if command.installer or report.has_installer:
            for path in {*report.archives}:
                if file := artifact_at(Path(path)):
                    yield Pin(file.release)
        if report.code == 0 and command.installs and (plan := command.plan):
            locked = [pin for it in plan.locked for pin in it.pins]
            locked += (Pin(it.release) for it in plan.hashed if _is_code(it))
            yield from (it for it in locked if it.release and it.release.ecosystem not in INSTALLED)

    def _whole_trees(self) -> list[tuple[str, Path]]:
        """Those that it has made, and all of which has been judged."""
        installer, call, report = self._command.installer, self._command.call, self._report
        if installer and call and self._command.installs and report.judged and report.code == 0:
            with suppress(*READ_ERRORS):
                made = installer.destinations(call)
                return [(installer.ecosystem, it.folder) for it in made if it.is_whole]
        return []


def _digests(pin: Pin) -> Sequence[bytes]:
    """A package that may be any of several files is reported as an unknown one of its release."""
    return pin.digests if len(pin.digests) == 1 or not pin.release else [b""]


def _is_code(file: Entry | Target) -> bool:
    if isinstance(file, Entry) and file.role is not FileRole.CODE:
        return False
    return not (file.filename or "").endswith((".pom", *ecosystem(file.ecosystem).graph_suffixes))
