"""`keel publish`."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import click
import uvloop

from keelmirror.cli.options import json_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import count, finish, note, say
from keelmirror.cli.targets import SHOWN, file_fields, file_lines
from keelmirror.client.writer import Upload, Writer
from keelmirror.config import ClientConfig, home_path, load_client_config
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.archives import SUFFIXES, files_from, find_archives, inspect
from keelmirror.ecosystems.builds import is_build
from keelmirror.ecosystems.generic import GENERIC
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import Rejected, UsageError
from keelmirror.node.process import end_with_parent
from keelmirror.verify.leaves import Entry
from keelmirror.wire.writes import MAX_FILE_BYTES, Outcome

# Another process pays for its start from about this much work.
FILES_PER_WORKER = 32
BYTES_PER_WORKER = 2 << 20


@click.command(epilog=f"An archive's name ends in one of {', '.join(SUFFIXES)}.")
@click.argument("paths", metavar="PATH...", nargs=-1, required=True)
@click.option(
    "--as",
    "named",
    metavar="TARGET",
    help="Publish any files, of up to 16 GiB each, as pkg:generic/NAME@VERSION. Each keeps its"
    " name, unless ?file_name=NAME follows.",
)
@click.option(
    "--tag", default="", help="Point this tag, such as npm's dist-tag, at what is published."
)
@click.option(
    "--claim",
    is_flag=True,
    help="The name is yours, though an advisory holds its public namesake, or upstream has it."
    " Needs the scope revoke.",
)
@click.option(
    "--beside-upstream",
    "beside",
    is_flag=True,
    help="These are your own builds of public projects, such as 1.0+patched. Upstream's other"
    " releases keep coming.",
)
@json_option
@timeout_option
def publish(
    paths: Sequence[str],
    named: str | None,
    tag: str,
    claim: bool,
    beside: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """Publish packages' archives, folders of them, or plain files.

    If any file is rejected, none is published. One call takes up to 200,000 files. Publishing the
    same file again is fine.
    """
    stated = None if named is None else _plain_release(named)
    files = _plain_files(paths, stated) if stated else find_archives(paths)
    config = load_client_config(to="write")
    uploads = [it._replace(beside=beside) for it in _inspect_all(files, stated)]
    outcome = uvloop.run(_send(config, uploads, tag.strip(), claim, timeout))
    entries = [upload.entry for upload in uploads]
    if tag.strip() and not any(ecosystem(entry.ecosystem).has_tags for entry in entries):
        note("keel: --tag has no effect on these files, as their installers follow no tags")
    finish(
        as_json,
        {"version": outcome.version, "changed": outcome.changed}
        | {"files": [file_fields(entry) for entry in entries]},
        f"Published {count(len(entries), 'file')} ({outcome.changed:,} new), "
        f"in version {outcome.version}:",
        *file_lines(entries, len(entries)),
    )


def _plain_release(text: str) -> Target:
    target = parse_target(text)
    if target.ecosystem != GENERIC.name or not target.version:
        raise UsageError(f"--as takes pkg:generic/NAME@VERSION, not {target}")
    return target


def _plain_files(paths: Sequence[str], stated: Target) -> list[Path]:
    files = list(dict.fromkeys(map(Path, paths)))
    for path in files:
        if path.is_dir():
            raise UsageError(f"{path} is a folder: name its files, or pack it into one")
        if not path.is_file():
            raise UsageError(f"there is no regular file {path}")
    if stated.filename and len(files) > 1:
        raise UsageError(f"file_name names one file, and {len(files):,} were given")
    return files


async def _send(
    config: ClientConfig, uploads: list[Upload], tag: str, claim: bool, timeout: float
) -> Outcome:
    async with Writer(config, timeout=timeout) as writer:
        entries = [it.entry for it in uploads]
        beside = any(it.beside for it in uploads)
        if beside or (not claim and any(is_build(it.ecosystem, it.version) for it in entries)):
            await _check_names(config, writer.timeout, entries, beside)
        size = sum(upload.entry.size for upload in uploads)
        with progress("Uploading", len(uploads), size) as advance:
            outcome = await writer.publish(uploads, tag=tag, progress=advance, claim=claim)
        await writer.spread(outcome)
    return outcome


async def _check_names(
    config: ClientConfig, timeout: float, entries: list[Entry], beside: bool
) -> None:
    from keelmirror.client.client import Client
    from keelmirror.client.writer.giving_back import prepare_beside
    from keelmirror.client.writer.public_names import require_no_clash

    async with Client(config, home_path(), timeout=timeout) as client:
        await (prepare_beside if beside else require_no_clash)(client, entries)


@click.command()
@click.argument("texts", metavar="PROJECT...", nargs=-1, required=True)
@timeout_option
def give_back(texts: Sequence[str], timeout: float) -> None:
    """Let upstream supply a name that was published here, given as pkg:pypi/NAME.

    Its files stay: copies of upstream's as upstream's, and the others as with `keel publish
    --beside-upstream`. Never do this to a private name: whoever has it upstream could then supply
    its releases. Needs the scopes publish and revoke.
    """
    from keelmirror.client.client import Client
    from keelmirror.client.writer import giving_back

    projects = list(dict.fromkeys(map(parse_target, texts)))
    if other := next((it for it in projects if it.version or not it.project), None):
        raise UsageError(f"{other} is no project: name one as pkg:pypi/NAME")
    config = load_client_config(to="write")

    async def send() -> None:
        async with (
            Writer(config, timeout=timeout) as writer,
            Client(config, home_path(), timeout=timeout) as client,
        ):
            await giving_back.give_back(client, writer, projects)

    uvloop.run(send())
    say(*(f"{it} now comes from upstream." for it in projects))


def _inspect_all(files: list[Path], stated: Target | None) -> list[Upload]:
    uploads, problems = [], []
    size = sum(path.stat().st_size for path in files)
    with (
        _inspections(files, size, stated) as results,
        progress("Checking", len(files), size) as advance,
    ):
        for result in results:
            if isinstance(result, str):
                problems.append(result)
            else:
                uploads += result
                advance(1, result[0].entry.size)
    if problems:
        more = [f"and {len(problems) - SHOWN:,} more"] * (len(problems) > SHOWN)
        raise Rejected("\n".join([*problems[:SHOWN], *more, "nothing was published"]))
    return uploads


@contextmanager
def _inspections(
    files: list[Path], size: int, stated: Target | None
) -> Iterator[Iterator[list[Upload] | str]]:
    work = partial(_inspect, stated=stated)
    worth = max(len(files) // FILES_PER_WORKER, size // BYTES_PER_WORKER)
    workers = min(len(os.sched_getaffinity(0)), len(files), worth)
    if workers < 2:
        yield map(work, files)
        return

    from concurrent.futures import ProcessPoolExecutor
    from multiprocessing import get_context

    # Forking is safe, as no thread has been started yet, and saves each worker its imports.
    pool = ProcessPoolExecutor(workers, get_context("fork"), end_with_parent)
    try:
        yield pool.map(work, files, chunksize=min(64, len(files) // (workers * 8) + 1))
    finally:
        pool.shutdown(cancel_futures=True)


def _inspect(path: Path, stated: Target | None) -> list[Upload] | str:
    if path.stat().st_size > MAX_FILE_BYTES:
        return f"cannot publish {path}: it is over the limit of {MAX_FILE_BYTES >> 30} GiB"
    try:
        if stated:
            entry, attachments = inspect(path, stated=stated)
            return [Upload(entry, path, attachments)]
        return [Upload(it.entry, content, it.attachments) for it, content in files_from(path)]
    except Rejected as error:
        return str(error)
