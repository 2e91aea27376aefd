"""Sending the report of a command under `keel run`: once it has ended, and while it goes on."""

import asyncio
import os
import time
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from keelmirror.agent.gate.leftovers import destinations_of, left_anywhere
from keelmirror.agent.state.commands import Command, Commands
from keelmirror.agent.state.service import Service
from keelmirror.client.freshness import installs
from keelmirror.client.reports import PROMPT_SECONDS, Outbox, package_of, reports_of, stopped_among
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.gate.folders import changed_at
from keelmirror.gate.marks import INSTALLED
from keelmirror.run.installers import TOOLCHAINS
from keelmirror.toolchains.installers.installer import Destination
from keelmirror.toolchains.maven.scan.placed import artifact_at
from keelmirror.verify.leaves import Entry, FileRole
from keelmirror.wire.installs import Package

MIDWAY_SECONDS = 20  # for an installer, which as a rule ends and reports its whole tree
LOOK_SECONDS = 2
_FILE_CLOCK_SECONDS = 0.01  # by which the dates of files lag


class _Found(NamedTuple):
    installed: set[Package]
    unsure: set[Package]
    whole: list[tuple[str, Path]]  # the trees that have no other packages, and their ecosystems


class RunReporter:
    def __init__(self, service: Service, command: Command, commands: Commands, folder: str) -> None:
        """What it reports, the commands above it do not report again."""
        self._service, self._command, self._folder = service, command, Path(folder)
        self._report, self._mark = command.report, service.withheld.mark
        self._commands = commands
        self._above = [it.report for it in commands.above(command.process) if it is not command]
        self._timer = asyncio.get_running_loop().call_later(LOOK_SECONDS, self._go_on)
        self._midway, self._has_ended = asyncio.Lock(), False
        self._trees_read: object = None  # how they were dated then
        self._sent_at: object = None  # how much had been noted then
        self._began = command.since
        self._sent_unsure = set[Package]()

    def end(self) -> asyncio.Task[None] | None:
        """Gives the sending of its last report, the first time."""
        self._timer.cancel()
        if self._has_ended or not self._command.launcher:
            return None
        self._has_ended = True
        self._report.note_error(self._command.failure)
        return self._service.in_background(self._send(has_ended=True))

    async def end_and_wait(self) -> None:
        """Until a mirror has the report, or else the outbox. The machine may end with its job."""
        if sending := self.end():
            await asyncio.wait([sending])

    def _go_on(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(LOOK_SECONDS, self._go_on)
        is_early = time.monotonic() < self._command.began + MIDWAY_SECONDS
        if not (self._midway.locked() or (is_early and self._has_install_under_way())):
            self._service.in_background(self._send_midway())

    def _has_install_under_way(self) -> bool:
        """With a launcher, which will report it."""
        with suppress(OSError):  # it has just ended
            installing = self._commands.installing()
            return any(self._command in self._commands.above(it.process) for it in installing)
        return True

    async def _send_midway(self) -> None:
        """The gate judges a tree only when its command ends, which a server's may never do."""
        installs.begin(installs.NO_INSTALL)
        service, command, trees = self._service, self._command, dict(self._report.destinations)

        def read() -> list[Holding]:
            places = ((kind, [Destination(Path(it))]) for it, kind in trees.items())
            found = (it for kind, at in places for it in TOOLCHAINS[kind].installed_in(at, 0))
            return [*left_anywhere(service, command), *found]

        async with self._midway:
            is_late = time.monotonic() > command.began + MIDWAY_SECONDS
            state = [*map(changed_at, trees)], command.below and command.below[-1], is_late
            if (command.installer or command.below or trees) and state != self._trees_read:
                with suppress(*READ_ERRORS):
                    stopped = await service.stopped(left := await asyncio.to_thread(read))
                    self._report.taken.update(p for it in left for p in it.pins if p not in stopped)
                    self._trees_read = state
            await self._send(has_ended=False)

    async def _send(self, *, has_ended: bool) -> None:
        report, command, withheld = self._report, self._command, self._service.withheld
        pid, env = command.process.pid, command.call.env if command.call else {}
        refused = report.refused | command.told
        refused.update(stopped_among(withheld.since(self._mark, pid)[0]))
        served = withheld.sent_since(command.began, pid)
        is_install = command.installer or report.has_installer or report.uses_daemon
        if not (refused or report.judged or report.met or is_install or served):
            return
        jars = self._jars_of_daemons()
        state = len(refused), len(served), len(jars), *report.sizes()
        if state == self._sent_at and not has_ended:
            return
        self._sent_at = state
        found = await asyncio.to_thread(self._read, served, refused, jars, has_ended)
        new, refused = found.installed - report.sent, refused - report.sent_refusals
        unsure = found.unsure - self._sent_unsure
        self._sent_unsure |= unsure
        for each in (report, *self._above):
            each.sent, each.sent_refusals = each.sent | new, each.sent_refusals | refused
        link, listed = self._service.client.link, [*(found.installed if found.whole else new)]
        if not command.installer and (new or unsure or refused):  # a shell may be days old
            self._began, report.begun = report.begun or self._began, 0
        about = link, self._folder, env, self._began
        reports = reports_of(*about, listed, found.whole, refused, [*unsure])
        await Outbox(link).send(reports, PROMPT_SECONDS, lingers=not has_ended)

    def _jars_of_daemons(self) -> set[str]:
        """Gradle's daemon keeps what it has read, so any of those may go into its next build."""
        report, installer = self._report, self._command.installer
        if not report.uses_daemon or (installer and report.has_daemon):
            return set()
        return {it for _, jars in self._commands.daemons.values() for it in jars}

    def _read(
        self, served: Sequence[Entry], refused: set[str], jars: set[str], has_ended: bool
    ) -> _Found:
        report, whole = self._report, list[tuple[str, Path]]()
        if has_ended:
            report.judged += self._installed_among_met()
            whole = [] if refused or report.stopped else self._whole_trees()
        pins = {pin for it in [*report.judged] for pin in it} | (
            report.taken.copy() - report.denied.copy()
        )
        pins -= report.stopped
        pins.update(self._without_tree())
        found = {package_of(it.release, digest) for it in pins for digest in _digests(it)}
        found.update(package_of(it, it.digest) for it in served if _is_code(it))
        exact = {name for name, digest in found if digest}
        stopped = {it.partition("?")[0] for it in refused}
        unwanted = {package_of(it.release)[0] for it in pins if str(it.release) in stopped}
        found = {it for it in found if it[1] or it[0] not in exact}
        found = {it for it in found if it[0] not in unwanted} if stopped else found
        names = {name for name, _ in found}
        # Its code may have run before the stop came, so it is both installed and refused.
        allowed = {
            package_of(it.release, each) for it in [*report.allowed] for each in _digests(it)
        }
        found.update(it for it in allowed if it[0] not in names)
        names = {name for name, _ in found}
        unsure = {package_of(it.release) for it in (*report.unsure.copy(), *_artifacts(jars))}
        return _Found(found, {it for it in unsure if it[0] not in names}, whole)

    def _installed_among_met(self) -> Iterator[Collection[Pin]]:
        """What lies in its installs' trees, or has come since it began."""
        trees = tuple(f"{os.path.realpath(it)}/" for it in [*self._report.destinations])
        since = (self._command.since - _FILE_CLOCK_SECONDS) * 1e9
        for path, pins in (each for it in self._report.met for each in it):
            if str(path).startswith(trees) or changed_at(str(path)) >= since:
                yield pins

    def _without_tree(self) -> Iterator[Pin]:
        """Cargo, Go and the JVM's tools build from a cache: what they have locked, or opened."""
        report, command = self._report, self._command
        if command.installer or report.has_installer:
            yield from _artifacts({*report.archives})
        if report.code == 0 and command.installs and (plan := command.plan):
            locked = [pin for it in plan.locked for pin in it.pins]
            locked += (Pin(it.release) for it in plan.hashed if _is_code(it))
            yield from (it for it in locked if it.release and it.release.ecosystem not in INSTALLED)

    def _whole_trees(self) -> list[tuple[str, Path]]:
        """Those that it has made, and all of which has been read: by the gate, or else here."""
        installer, call, report = self._command.installer, self._command.call, self._report
        if installer and call and self._command.installs and report.judged and report.code == 0:
            with suppress(*READ_ERRORS):
                made = [it for it in destinations_of(self._service, installer, call) if it.is_whole]
                if unread := [it for it in made if str(it.folder) not in report.destinations]:
                    found = TOOLCHAINS[installer.ecosystem].installed_in(unread, 0)
                    report.judged += (it.pins for it in found)
                return [(installer.ecosystem, it.folder) for it in made]
        return []


def _artifacts(jars: Iterable[str]) -> Iterator[Pin]:
    return (Pin(file.release) for it in jars if (file := artifact_at(Path(it))))


def _digests(pin: Pin) -> Sequence[bytes]:
    """A package that may be any of several files is reported as an unknown one of its release."""
    return pin.digests if len(pin.digests) == 1 or not pin.release else [b""]


def _is_code(file: Entry | Target) -> bool:
    if isinstance(file, Entry) and file.role is not FileRole.CODE:
        return False
    return not (file.filename or "").endswith((".pom", *ecosystem(file.ecosystem).graph_suffixes))
