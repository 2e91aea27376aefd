"""`keel fetch`."""

import asyncio
import signal
import sys
from collections.abc import Sequence
from pathlib import Path

import click

from keelmirror.cli.connecting import run_with_client
from keelmirror.cli.options import FOLDER, json_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import count, finish, note
from keelmirror.cli.targets import file_fields, from_option, gather, targets_argument
from keelmirror.client.client import Client
from keelmirror.client.delivery import Delivery
from keelmirror.client.freshness.refusals import warning_lines
from keelmirror.client.writer.series import stopped_builds
from keelmirror.config import load_client_config
from keelmirror.errors import Refused, UsageError
from keelmirror.wire.site import LEAST_BYTES

CONNECTIONS = 8


@click.command()
@targets_argument
@from_option
@click.option("--to", "folder", type=FOLDER, required=True, help="The folder for the files.")
@json_option
@timeout_option
def fetch(
    texts: Sequence[str], lists: Sequence[Path], folder: Path, as_json: bool, timeout: float
) -> None:
    """Download and verify files: all of them, or none.

    A TARGET is a package URL with a version, such as pkg:npm/express@5.1.0. It means all that
    version's files, unless it ends in ?file_name=NAME. Files of one name get their
    project's in front.
    """
    targets = gather(texts, lists)
    for target in targets:
        if target.version is None:
            raise UsageError(f"cannot fetch {target}: name a package URL with a version")

    async def download(client: Client, _: Path) -> Delivery:
        await client.locate(1)
        if stops := await stopped_builds(client, targets):
            raise Refused(stops.values())
        with progress("Fetching") as advance:
            delivery = await client.fetch(targets, advance, connections=CONNECTIONS)
            await _save_unless_ended(delivery, folder)
        return delivery

    delivery = run_with_client(download, timeout)
    head, entries = delivery.head, dict.fromkeys(it for files in delivery.files for it in files)
    note(*warning_lines(entries))
    files = [file_fields(entry) for entry in entries] if as_json else []
    finish(
        as_json,
        {"version": head.version, "dated": head.dated / 1000, "files": files},
        f"Fetched {count(len(entries), 'file')} to {folder}, as of version {head.version}.",
    )
    if any(it.size >= LEAST_BYTES for it in entries) and load_client_config().site:
        from keelmirror.cli.installing import leave_agent

        sys.stdout.flush()
        leave_agent()  # which goes on offering them to the site


async def _save_unless_ended(delivery: Delivery, folder: Path) -> None:
    """A request to end takes effect once all the files are in place, or none is left there."""
    loop, saving = asyncio.get_running_loop(), asyncio.ensure_future(delivery.save(folder))
    received: list[int] = []

    def end(number: int, _: object) -> None:
        received.append(number)
        loop.call_soon_threadsafe(saving.cancel)

    fatal = [it for it in (signal.SIGTERM, signal.SIGHUP) if signal.getsignal(it) == signal.SIG_DFL]
    for number in fatal:
        signal.signal(number, end)
    try:
        await saving
    finally:
        for number in fatal:
            signal.signal(number, signal.SIG_DFL)
        if received:
            signal.raise_signal(received[0])
