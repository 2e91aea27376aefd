"""What the gate asks about programs, by their command lines."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from typing import TypedDict

from keelmirror.agent.base.callers import Process, call_of, installer_of
from keelmirror.agent.gate.cache_misses import is_offline
from keelmirror.agent.gate.downloads import has_proxy
from keelmirror.agent.gate.leftovers import destinations_of
from keelmirror.agent.gate.mount_views import MountView
from keelmirror.agent.gate.verdicts import NotKnown, Source, Verdicts, stops_in
from keelmirror.ecosystems.pins import READ_ERRORS, Holding
from keelmirror.errors import Refusal, Refused
from keelmirror.gate.marks import INSTALLED
from keelmirror.run import exemptions
from keelmirror.run.installers import PUBLIC_REGISTRIES
from keelmirror.run.launcher import PROXY
from keelmirror.run.sources import named_sources
from keelmirror.toolchains.installers.installer import (
    IN_FRONT,
    NO_HOST,
    Installer,
    Invocation,
    authority,
    past_its_shim,
    unsafe,
)
from keelmirror.toolchains.installers.network import NeedsProxy, may_match
from keelmirror.toolchains.maven.installers.wrappers import started_from
from keelmirror.toolchains.pypi.installers.common import named_destinations


class Install(TypedDict):
    """What the gate keeps of an installer's start, for the end of its command."""

    ecosystem: str
    folders: list[str]  # which must then hold nothing stopped
    sandboxed: list[str]  # likewise, among mounts that only the installer has
    cwd: str
    arguments: list[str]
    runs_tool: bool  # as npx does, which ends with that tool's exit code
    offline: bool  # it can take only what is cached


def is_installing(command_line: bytes) -> bool:
    """Whether it fails for a stopped package that it has looked at. With another destination,
    that may be one of the environment in which the installer itself runs.
    """
    call = _call(command_line)
    if not ((installer := installer_of(call)) and installer.installs(call)):
        return False
    return not (installer.ecosystem == "pypi" and named_destinations(call))


class Start:
    """A program that the gate has paused before its own code runs."""

    def __init__(self, command_line: bytes, pid: int) -> None:
        self.installer = installer_of(call := _call(command_line))
        self.call = _as_started(call, pid) if self.installer else call
        self._program = Path(os.fsdecode(command_line.partition(b"\0")[0]))
        self._is_seen, self._pid = self.call is not call, pid

    @property
    def installs(self) -> bool:
        return bool(self.installer and self.installer.installs(self.call))

    @property
    def runs_tool(self) -> bool:
        return bool(self.installer and self.installer.may_run_tool(self.call))

    @property
    def builds(self) -> bool:
        return bool(self.installer and self.installs and self.installer.ecosystem not in INSTALLED)

    async def check(self, proxy: str, is_prepared: bool) -> None:
        """Raises Refused if it could download past that proxy, which its command was given.
        A launcher has prepared it, or the command that it works for, as npm publishes for pnpm 10.
        """
        installer, call = self.installer, MountView(self._pid).reaching(self.call)
        if installer and PROXY in call.env and not is_prepared:
            await asyncio.to_thread(_check_start, installer, call)
        if installer and proxy and self._is_seen and installer.may_download(call):
            await asyncio.to_thread(_require_proxy, installer, call, proxy)

    async def needs_launcher(self, refusal: Refusal | None, has_launcher: bool) -> bool:
        """One that was told to use no index, and names an address all the same, stays refused."""
        if refusal:
            return IN_FRONT in refusal.next_step and "--no-index" not in self.call.arguments
        with suppress(*READ_ERRORS):  # which the installer will report in its own words
            if self.installer and self.builds and not has_launcher and PROXY in self.call.env:
                return await asyncio.to_thread(self.installer.needs_launcher, self.call)
        return False

    async def refusal_to_build(
        self, verdicts: Verdicts, install: int, since: int
    ) -> tuple[Refusal, Holding] | None:
        """What its wrapper has unpacked must not be stopped."""
        installer = self.installer
        assert installer
        if caches := verdicts.service.caches:  # its script may have just written its settings
            await asyncio.to_thread(installer.furnish, caches[installer.ecosystem].folder)
        for holding in await asyncio.to_thread(list, started_from(self.call)):
            verdict = await verdicts.on(holding.pins, install, since)
            for refusal in stops_in(verdict).values():
                return refusal, holding
            if isinstance(verdict, NotKnown):
                return verdict.why, holding
        return None

    def as_install(self, service: Source) -> Install | None:
        """Nothing for a call that takes no packages."""
        installer, call = self.installer, self.call._replace(program=self._program)
        if not (installer and self._is_seen and (self.installs or installer.may_download(call))):
            return None
        if not (self.installs or installer.verb(call) in installer.downloading):
            return None  # it fetches only on the way, and its exit code is its own
        view, folders = MountView(self._pid), list[str]()
        with suppress(*READ_ERRORS):  # which the installer will report in its own words
            places = destinations_of(service, installer, view.reaching(call))
            folders = [view.name_of(it.folder) for it in places if it.is_whole]
        return Install(
            ecosystem=installer.ecosystem,
            folders=[it for it in folders if view.is_shared(it)],
            sandboxed=[it for it in folders if not view.is_shared(it)],
            cwd=str(call.cwd),
            arguments=[*call.arguments],
            runs_tool=not self.installs,
            offline=is_offline(installer, call),
        )


def _require_proxy(installer: Installer, call: Invocation, proxy: str) -> None:
    name = (installer.commands or [call.name])[0]
    if not has_proxy(call.env, proxy):
        why = "it has lost keel's variables, so it would download past the catalog"
        step = f"pass on KEEL_HOME and KEEL_CONFIG, and {IN_FRONT}"
        raise unsafe(f"this {name}", why, step)
    agents = {authority(it) for it in (proxy, call.env.get(PROXY)) if it}
    if not isinstance(installer, NeedsProxy):
        return
    # Only an install's arguments are all its own.
    if installer.installs(call) and "--offline" in call.arguments:
        return
    network = installer.network(call)
    if any(authority(it) not in agents for it in network.proxies):
        raise past_its_shim(name, "it has a proxy of its own, or none")
    for pattern in (hosts for hosts, it in network.by_host if authority(it) not in agents):
        hosts = (authority(it).rpartition(":")[0] for it in named_sources(call))
        if may_match(pattern, [*hosts, *PUBLIC_REGISTRIES]):
            why = f"its networkSettings give {pattern} a proxy, which leads past the catalog"
            raise unsafe(f"this {name}", why, "take it out, and name it in HTTPS_PROXY instead")
    if lists := [it for it in network.exemptions if it not in ("", NO_HOST)]:
        sources = (it for it in named_sources(call) if authority(it) not in agents)
        if entry := exemptions.covering(lists, sources):
            raise past_its_shim(
                name, f"its NO_PROXY has {entry}, which covers a source of packages"
            )


def _check_start(installer: Installer, call: Invocation) -> None:
    try:
        installer.check_start(call)
    except Refused:
        raise
    except READ_ERRORS:  # which the installer will report in its own words
        return


def _as_started(call: Invocation, pid: int) -> Invocation:
    """With its folder and its variables, where the agent may read those."""
    with suppress(OSError):
        own = Process(pid).call
        return call._replace(cwd=own.cwd, env=own.env)
    return call


def _call(command_line: bytes) -> Invocation:
    return call_of(os.fsdecode(command_line).removesuffix("\0").split("\0"))
