"""Judging what a command has left in its projects, once it has ended."""

import asyncio
import os
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.agent.check.judging import Found
from keelmirror.agent.gate import local_wheels
from keelmirror.agent.gate.outages import is_laid_since
from keelmirror.agent.gate.verdicts import Source
from keelmirror.agent.state.commands import Command
from keelmirror.agent.state.service import Service
from keelmirror.client.freshness.refusals import is_policys
from keelmirror.ecosystems.pins import READ_ERRORS, Holding
from keelmirror.errors import Refused
from keelmirror.gate.taken_out import keep_copy
from keelmirror.home import ALLOW_UNKNOWN
from keelmirror.install.origins import Origins, packages_in, refusal_of
from keelmirror.run.installers import TOOLCHAINS
from keelmirror.toolchains.installers.installer import Destination, Installer, Invocation
from keelmirror.toolchains.scan.installed_files import InstalledPackage


def destinations_of(service: Source, installer: Installer, call: Invocation) -> list[Destination]:
    """Where a call installs, if it does. The local wheels of what is there are noted."""
    if not installer.installs(call) or "--dry-run" in call.arguments:
        return []
    places = [it for it in installer.destinations(call) if it.is_whole or os.path.isdir(it.folder)]
    if installer.ecosystem == "pypi":
        with suppress(*READ_ERRORS):  # then the installer cannot read them either
            local_wheels.remember_linked(service, installer, call, places)
    return places


def left_by(command: Command) -> list[Holding]:
    """What has come into its project. After an install, also what was there before."""
    if not (call := command.call):
        return []
    installer, began, found = command.installer, _began(command), []
    for name, toolchain in TOOLCHAINS.items():
        is_whole = installer and installer.ecosystem == name and installer.installs(call)
        found += toolchain.arrivals(call, (lambda _: 0) if is_whole else (lambda _: began))
    return [it for it in found if it.pins]


def left_anywhere(service: Source, command: Command) -> list[Holding]:
    """Likewise, and in the destinations that its options and settings name."""
    found, began = left_by(command), _began(command)
    if (installer := command.installer) and command.call:
        places = destinations_of(service, installer, command.call)
        found += TOOLCHAINS[installer.ecosystem].installed_in(places, began)
    held = (it for it in dict.fromkeys(found) if it.pins)
    return [local_wheels.with_digests(service, it, int(began * 1e9)) for it in held]


def _brought_by(service: Source, command: Command) -> list[Holding]:
    """Only the packages that have come since it began, also of an install's trees."""
    if not (call := command.call):
        return []
    began = _began(command)
    found = [it for each in TOOLCHAINS.values() for it in each.arrivals(call, lambda _: began)]
    if installer := command.installer:
        places = [it._replace(is_whole=False) for it in destinations_of(service, installer, call)]
        found += TOOLCHAINS[installer.ecosystem].installed_in(places, began)
    return found


def _began(command: Command) -> float:
    """No later than the date of any file made since, also if the wall clock has been put back."""
    return min(command.since, time.time() - (time.monotonic() - command.began))


async def require_clear(service: Service, holdings: list[Holding], command: Command) -> None:
    """Raises Refused for the stopped packages, and for those that it has taken from a local archive
    of unknown origin. What it has brought is taken out.
    """
    since = command.since
    await service.client.refresh()
    listed, began = await service.as_listed(holdings), int(_began(command) * 1e9)
    found = await service.judge.stopped(listed, every_digest=False, with_policy=True)
    if any(is_policys(it.refusal) for it in found):  # which spares what was there before
        brought = await service.as_listed(await asyncio.to_thread(_brought_by, service, command))
        new = {pin.release for it in brought if is_laid_since(it, began, []) for pin in it.pins}
        found = [it for it in found if not is_policys(it.refusal) or it.pin.release in new]
    refusals = [it.located for it in found]
    if not (found or (command.call and command.call.env.get(ALLOW_UNKNOWN) == "1")):
        found = await _of_unknown_origin(service, holdings, _began(command), command.installs)
        refusals = [it.refusal for it in found]
    kept = await asyncio.to_thread(take_out, service.home, found, since)
    if found:
        *others, last = dict.fromkeys(refusals)
        if kept:
            where = f"a copy of what was taken out is in {', '.join(kept)}"
            last = last._replace(next_step="; ".join(filter(None, (last.next_step, where))))
        raise Refused([*others, last])


async def _of_unknown_origin(
    service: Service, holdings: list[Holding], since: float, is_install: bool
) -> list[Found]:
    def read() -> dict[InstalledPackage, Holding]:
        found = ((package, it) for it in holdings for package in packages_in([it]))
        new = {it: at for it, at in found if it.stamp[1] >= since * 1e9}
        is_doubted = partial(local_wheels.may_be_unlisted, service, since=int(since * 1e9))
        return {
            it: at for it, at in new.items() if (is_install or it.pin.digests) and is_doubted(it)
        }

    arrived = await asyncio.to_thread(read)
    unknown = await Origins(service.client, service.home).unknown_among([*arrived])
    return [Found(arrived[it], it.pin, refusal_of(it)) for it in unknown]


def take_out(home: Path, found: list[Found], since: float) -> list[str]:
    """Those that came after that time. Gives the copies that were kept."""
    kept = list[str]()

    def keep(paths: list[Path]) -> None:
        if any(map(os.path.lexists, paths)):
            kept.append(keep_copy(str(home), map(str, paths)))

    for holding in {it.holding.path: it.holding for it in found}.values():
        stopped = {
            it.pin.release for it in found if it.holding.path == holding.path and it.pin.release
        }
        for name in {it.ecosystem for it in stopped}:
            with suppress(OSError):  # then it stays, and is refused all the same
                TOOLCHAINS[name].take_out(holding, stopped, since, keep)
    return kept
