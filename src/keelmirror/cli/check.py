"""`keel check`."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import click
import uvloop

from keelmirror.agent.check.judging import Found, Judge
from keelmirror.agent.check.locked_files import LockedFiles
from keelmirror.cli.options import json_option, timeout_option
from keelmirror.cli.report import Failure, Partial, count, finish, note, say
from keelmirror.client.client import Client
from keelmirror.config import home_path, load_client_config
from keelmirror.ecosystems.pins import Holding, Skipped, Uncompared, Unread
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused, UsageError
from keelmirror.install.known_stops import known_stops
from keelmirror.install.origins import DELETED, Origins
from keelmirror.toolchains.search import SearchResult, search

SHOWN = 5  # findings or causes for one path, and paths for one cause
SHOWN_SKIPPED = 20  # causes
_FOR_UNKNOWN_FILES = (
    "\nnext: publish the unknown files, or make their registry an upstream, and lock them with the"
    " installer's usual hash or install them under keel. To judge them by name alone, pass"
    " --allow-unknown-files"
)


@click.command()
@click.argument(
    "paths",
    metavar="PATH...",
    nargs=-1,
    type=click.Path(exists=True, readable=False, path_type=Path),
)
@click.option(
    "--allow-unknown-files",
    is_flag=True,
    help="Pass locked files and installed packages that can be judged only by name, as from a"
    " registry that is no upstream. A revocation of their bytes then goes unnoticed.",
)
@click.option(
    "--containers",
    is_flag=True,
    help="Instead of paths, check the images of the running containers.",
)
@json_option
@timeout_option
def check(
    paths: Sequence[Path],
    allow_unknown_files: bool,
    containers: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """Say whether anything revoked or held is in lockfiles, manifests, archives, installed
    packages, or CycloneDX and SPDX documents. A folder is searched at every depth, and files are
    told by their content. Every affected path comes first, then what was not read.

    Exits 3 if so, else 1 if something could not be read or compared, else 0.
    """
    if bool(paths) == containers:
        raise UsageError("give either a PATH or --containers")
    if containers:
        from keelmirror.cli.containers import check_running

        check_running(as_json, timeout)
        return
    config = load_client_config()
    survey = search(paths, hashing=True)

    async def judge() -> tuple[list[Found], int]:
        async with Client(config, home_path(), timeout=timeout) as client:
            await client.refresh(current=True)
            outage, locked, unknown = None, LockedFiles(client, survey), []
            origins = Origins(client, home_path())
            try:
                await locked.tie()
                await locked.resolve()
                unknown = await origins.unknown_among(survey.packages)
            except Refused as error:
                outage = error
            await locked.add_needed_files()
            await locked.add_tagged_images()
            holdings = await Judge(client).with_listed_versions(
                survey.holdings, from_upstream=False
            )
            oldest = await client.refresh()  # a later beat may stop what is judged before it
            found = await Judge(client).stopped(
                [*holdings, *survey.files], every_digest=True, with_policy=True
            )
            if outage and not found:  # a finding needs no upstream, but an all-clear does
                raise outage
            stopped = {it.pin.release for it in found}
            unknown = [it for it in unknown if it.pin.release not in stopped]
            locked.note_unknown(it for it in unknown if it not in origins.deleted)
            for it in filter(origins.deleted.__contains__, unknown):
                survey.skipped.append(Uncompared(it.place, f"{it.pin.release} {DELETED}"))
            await _remember(client, holdings, found)
            return found, (client.head if found and client.head else oldest).version

    checked = _checked(survey)
    found, version = uvloop.run(judge())
    unknown = [it for it in survey.skipped if type(it) is Uncompared and not allow_unknown_files]
    if unknown:
        survey.skipped[:] = (it for it in survey.skipped if type(it) is not Uncompared)
        survey.unread.extend(Unread(*it) for it in unknown)
    fields: dict[str, object] = {
        "version": version,
        "checked": checked,
        "unread": _listed(survey.unread),
        "skipped": _listed(survey.skipped),
    }
    if not as_json:
        note(*_findings(found), *_unread(survey.unread))
        say(*_skipped(survey.skipped))
        say(f"Read {count(sum(checked.values()), 'package')} in {count(len(checked), 'path')}.")
    if found and as_json:
        raise Partial([each.located for each in found], fields, version)
    if found:
        affected = count(len({each.holding.path for each in found}), "path")
        raise Failure(
            f"something is revoked or held in {affected}, as listed above", int(Cause.REVOKED)
        )
    if survey.unread:
        first, paths_unread = survey.unread[0], len({each.path for each in survey.unread})
        message = f"{count(paths_unread, 'path')} could not be read, so the check is incomplete"
        detail = f": {first.path}: {first.cause}" if as_json else ""
        advice = _FOR_UNKNOWN_FILES if unknown else ""
        raise Failure(message + detail + advice, 1, refusals=[], **fields)
    clear = f"Nothing is revoked or held, as of version {version}."
    if survey.skipped:
        skipped = count(len({each.path for each in survey.skipped}), "path")
        clear += f" That does not cover what was skipped, in {skipped}."
    finish(as_json, fields | {"refusals": []}, clear)


async def _remember(client: Client, holdings: list[Holding], found: list[Found]) -> None:
    """Not an archive, which may only claim a release's name. Only a hold can have ended."""
    known, judge, stopped = known_stops(home_path()), Judge(client), dict[Target, Refusal]()
    with suppress(Refused):  # the findings stand
        for each in found:
            if each.pin.required and each.pin.filenames:  # its release has allowed files too
                stopped |= {Target(digest=it): each.refusal for it in each.pin.digests}
            elif each.pin.release and not (each.pin.local or await judge.has_choice(each.pin)):
                stopped[each.pin.release] = each.refusal
    held = {key for key, it in known.among(holdings).items() if it.state == "held"}
    known.update(stopped, held - {it.pin.release.release for it in found if it.pin.release})


def _checked(survey: SearchResult) -> dict[str, int]:
    """How many packages each path has. An archive that is no package has only its digest judged."""
    passed_over = {path for path, _ in (*survey.skipped, *survey.unread)}
    return {
        str(each.path): len(each.pins)
        for each in survey.holdings
        if each.path not in passed_over or any(pin.release for pin in each.pins)
    }


def _listed(items: Sequence[Unread | Skipped]) -> list[dict[str, str]]:
    return [{"path": str(each.path), "cause": each.cause} for each in items]


def _findings(found: Sequence[Found]) -> Iterator[str]:
    """Each affected path with its first findings. keel's own caches come last, as a number."""
    home = home_path().resolve()
    by_path = defaultdict[Path, list[Found]](list)
    for each in found:
        by_path[each.holding.path].append(each)
    own = [path for path in by_path if path.resolve().is_relative_to(home / "run")]
    for path in sorted(by_path.keys() - own):
        refusals = sorted({each.refusal for each in by_path[path]})
        yield f"{path} has {count(len(refusals), 'package')} revoked or held:"
        yield from _some(f"  {it.package}: {it.state} ({it.reason})" for it in refusals)
        yield f"  next: {refusals[0].next_step}"
    if own:
        yield (
            f"{count(len(own), 'path')} in keel's own caches, under {home}, have revoked or held"
            " packages. keel installs nothing from those."
        )


def _unread(unread: Sequence[Unread]) -> Iterator[str]:
    for path, causes in _grouped(unread).items():
        yield from _some(f"cannot read {path}: {cause}" for cause in causes)


def _skipped(skipped: Sequence[Skipped]) -> Iterator[str]:
    by_cause = _grouped((cause, path) for path, cause in skipped)
    for cause in list(by_cause)[:SHOWN_SKIPPED]:
        yield from _some(f"skipped {path}: {cause}" for path in by_cause[cause])
    if rest := sum(map(len, list(by_cause.values())[SHOWN_SKIPPED:])):
        yield f"skipped {rest:,} more, which --json lists"


def _grouped(pairs: Iterable[tuple[object, object]]) -> dict[object, list[object]]:
    groups = defaultdict[object, list[object]](list)
    for key, value in pairs:
        groups[key].append(value)
    return groups


def _some(lines: Iterable[str]) -> list[str]:
    shown = list(lines)
    if len(shown) > SHOWN + 1:
        shown[SHOWN:] = [f"  and {len(shown) - SHOWN:,} more, which --json lists"]
    return shown
