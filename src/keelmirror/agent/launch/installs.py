"""`keel install` inside the agent, which has loaded the code and the facts, and is connected."""

import asyncio
import gc
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from keelmirror.agent.indexes.moves import move_names_of
from keelmirror.agent.launch.spare_making import spares_in
from keelmirror.agent.state.service import Service
from keelmirror.client.reports import PROMPT_SECONDS, Outbox
from keelmirror.ecosystems.pins import Holding
from keelmirror.errors import KeelError, Refused, UsageError
from keelmirror.install import messages, pipeline
from keelmirror.install.locks import TreeLocks
from keelmirror.install.planning import request_of
from keelmirror.install.relay import Relay
from keelmirror.install.reporting import reports_on
from keelmirror.install.store.package import StoreChanged
from keelmirror.install.threads import in_thread
from keelmirror.install.trees.layout import InstallRequest

Message = dict[str, Any]
_BEAT_SECONDS = 1
_SCRIPT_SECONDS = 5  # for which spares wait, unless the command says that its scripts have ended


async def serve_install(
    service: Service,
    request: Message,
    say: Callable[[Message], None],
    hear: Callable[[], Awaitable[Message]],
) -> None:
    """`hear` gives the command's next message, which is empty once the command has gone."""
    options, locks, show = request["options"], TreeLocks(request["env"]), None
    if request["shows_progress"]:

        def show(*figures: int) -> None:
            say({"progress": figures})

    relay = Relay(lambda order: say({"progress": (), "order": order}))

    async def listen() -> None:
        while answer := (await hear()).get("answer"):
            relay.hear(answer)

    heard, beating = asyncio.create_task(listen()), asyncio.create_task(_keep_beating(say))
    try:
        wanted = request_of(options, request["cwd"], request["env"], service.home)
        wanted = wanted._replace(expect_commands=lambda *it: say({"progress": (), "expected": it}))
        wanted = wanted._replace(relay=relay if options.get("runs_builds") else None)
        work = asyncio.create_task(_install(service, wanted, locks, show))
        heard.add_done_callback(lambda _: work.cancel())
        installed = await work
        reporting = service.in_background(_report(service, wanted, options, installed))
        await in_thread(messages.finish_unless_commands, installed)
        await asyncio.wait([reporting])  # the machine may end with its job
        beating.cancel()
        report = messages.report_of(installed, wanted, options)
        if not (report["commands"] or report["leftovers"]):
            locks.release()
        say(report | {"locks": locks.roots})
        pause = _SCRIPT_SECONDS if report["commands"] else 0
        spares_in(service.home).not_before = time.monotonic() + pause
        await heard  # by when the command has the locks too
        locks.release()
        await asyncio.to_thread(messages.leave_uses, installed, service.home)
    except Refused as error:
        refusals = [tuple(it._replace(cause=int(it.cause))) for it in error.refusals]  # type: ignore[arg-type]
        say({"refusals": refusals, "version": error.version})
        service.in_background(_report(service, wanted, options, error))
    except KeelError as error:
        say({"error": str(error), "usage": isinstance(error, UsageError)})
    finally:
        locks.release()
        heard.cancel()
        beating.cancel()
        await service.client.save()


async def _report(
    service: Service,
    request: InstallRequest,
    options: Message,
    outcome: pipeline.Installed | Refused,
) -> None:
    reports = reports_on(service.client, request, options, outcome)
    await Outbox(service.client.link).send(reports, PROMPT_SECONDS)


async def _keep_beating(say: Callable[[Message], None]) -> None:
    """So that the command can tell a long install from an agent that is paused."""
    while True:
        await asyncio.sleep(_BEAT_SECONDS)
        say({"progress": ()})


async def _install(
    service: Service, request: InstallRequest, locks: TreeLocks, show: pipeline.ShowProgress | None
) -> pipeline.Installed:
    spares = spares_in(service.home)
    spares.installs += 1
    gc.disable()  # an install makes little garbage, and many objects to search for it

    async def require_clear(holdings: Sequence[Holding]) -> None:
        await service.require_clear(await service.as_listed(holdings))

    install = partial(pipeline.install, service.client, request, locks, require_clear, show)
    try:
        with suppress(StoreChanged):  # and then it checks every byte, and downloads what is unsound
            return await install(spares=spares, move_names=move_names_of)
        return await install(move_names=move_names_of)
    finally:
        spares.installs -= 1
        asyncio.get_running_loop().call_later(0.1, gc.enable)  # once the command has ended
