"""The report of one `keel install`."""

import os
import sys
import time
from collections.abc import Awaitable, Mapping
from contextlib import suppress
from typing import Any

from keelmirror.client.client import Client
from keelmirror.client.reports import PROMPT_SECONDS, Outbox, package_of, reports_of, stopped_among
from keelmirror.errors import Refused
from keelmirror.install.pipeline import Installed
from keelmirror.install.trees.layout import InstallRequest
from keelmirror.wire.installs import Package, Report


def packages_of(installed: Installed) -> list[Package]:
    """All that its trees have: what it has laid, and what was in place. And what built them."""
    found = [package_of(it, it.digest) for it in installed.files]
    laid = {name for name, _ in found}
    found += (it for it in dict.fromkeys(map(package_of, installed.used)) if it[0] not in laid)
    pins = (pin for it in installed.staying for pin in it.pins)
    return found + [package_of(it.release, digest) for it in pins for digest in it.digests or [b""]]


def reports_on(
    client: Client,
    request: InstallRequest,
    options: Mapping[str, Any],
    outcome: Installed | Refused,
) -> list[Report]:
    """An installer that it hands a lockfile to is reported as any command under `keel run`."""
    about = client.link, request.folder, request.env, _began(options)
    if isinstance(outcome, Refused):
        return reports_of(*about, refused=stopped_among(outcome.refusals))
    trees = ((it.layout.ecosystem, it.layout.root) for it in outcome.trees)
    return reports_of(*about, packages_of(outcome), trees)


def _began(options: Mapping[str, Any]) -> float:
    return float(options.get("began") or time.time_ns()) / 1e9


async def reported(
    installing: Awaitable[Installed],
    client: Client,
    request: InstallRequest,
    options: Mapping[str, Any],
) -> Installed:
    """For a command without an agent."""
    try:
        installed = await installing
    except Refused as refused:
        await _report_alone(client, request, options, refused)
        raise
    await _report_alone(client, request, options, installed)
    return installed


async def _report_alone(
    client: Client,
    request: InstallRequest,
    options: Mapping[str, Any],
    outcome: Installed | Refused,
) -> None:
    """It waits briefly, and leaves the rest to the agent that the command is about to start,
    or else to a process that only sends it.
    """
    if not (reports := reports_on(client, request, options, outcome)):
        return
    if not isinstance(outcome, Refused):  # or that request would find the connection taken
        await client.learn_mirrors_if_due()
    is_told = await Outbox(client.link).send(reports, PROMPT_SECONDS)
    if not is_told and (options.get("no_agent") or isinstance(outcome, Refused)):
        _start_sender()


def _start_sender() -> None:
    argv = [sys.executable, "-P", "-m", "keelmirror.client.report_sender"]
    silenced = [(os.POSIX_SPAWN_OPEN, fd, os.devnull, os.O_RDWR, 0) for fd in range(3)]
    with suppress(OSError):  # then the next install or agent sends it
        os.posix_spawn(argv[0], argv, os.environ, file_actions=silenced, setsid=True)
