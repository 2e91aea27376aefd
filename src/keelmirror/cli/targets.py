"""Targets on the command line, and how the files that they name are shown."""

import gc
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

import click

from keelmirror.cli.options import FILE
from keelmirror.cli.report import count, note
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.linked import is_linked, is_tag
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, Refusal, Refused, UsageError
from keelmirror.toolchains.scan.target_lists import (
    OtherEcosystem,
    VersionRange,
    read_line,
    read_targets,
)
from keelmirror.verify.leaves import Entry, Project

if TYPE_CHECKING:
    from keelmirror.client.client import Client

SHOWN = 20
_UPSTREAM_SECONDS = 10

targets_argument = click.argument("texts", metavar="TARGET...", nargs=-1)
from_option = click.option(
    "--from",
    "lists",
    type=FILE,
    multiple=True,
    help="A file with a target a line, or CSV; - is stdin.",
)
ecosystem_option = click.option(
    "--ecosystem", type=click.Choice(list(ECOSYSTEMS), False), help="Of targets that name none."
)
skip_option = click.option(
    "--skip-other-ecosystems",
    "skips_others",
    is_flag=True,
    help="Name the rows of ecosystems that keel does not serve, and pass over them.",
)


def gather(
    texts: Sequence[str],
    lists: Sequence[Path],
    ecosystem: str | None = None,
    *,
    stopping: bool = False,
    skips_others: bool | None = None,
) -> list[Target]:
    """The targets named directly and in files, each once.

    A command that has the option `skips_others` also takes ranges, which `with_builds` resolves.
    """
    allowed = [] if skips_others is None else [VersionRange, *[OtherEcosystem] * skips_others]
    targets = [target for text in texts for target in read_line(text.strip(), ecosystem)]
    for path in lists:
        gc.set_threshold(1_000_000)  # a long list makes millions of objects, and no cycles
        targets += read_targets("/dev/stdin" if str(path) == "-" else path, ecosystem, allowed)
    if others := [f"{it.ecosystem} {it.project}" for it in targets if type(it) is OtherEcosystem]:
        note(f"Passed over {count(len(others), 'row')} of other ecosystems: {', '.join(others)}")
        targets = [it for it in targets if type(it) is not OtherEcosystem]
    if not targets:
        raise UsageError("name a target, such as pkg:pypi/requests@2.32.3")
    if scanned := [it for it in targets if it.project and it.digest]:
        from keelmirror.cli.scanned_images import located

        meant = located(scanned, stopping)
        targets = [meant.get(it, it) for it in targets]
    return list(dict.fromkeys(targets))


def with_builds(
    targets: list[Target],
    timeout: float,
    *,
    stopping: bool = False,
    revoking: bool = False,
    doubts: list[Refusal] | None = None,
) -> list[Target]:
    """A snapshot stands for its builds. It stays as well if it has files, or an upstream.

    For `stopping`, an upstream's builds so far take its place, if upstream can say what they are.
    If no mirror shows that it has the newest builds, a stop asks the authority. If they are still
    unknown, that is added to `doubts`, or else refused.
    """
    if any(type(it) is VersionRange for it in targets):
        from keelmirror.cli.version_ranges import with_versions

        targets = with_versions(targets, timeout, stopping, doubts)
    targets = _with_images(targets, timeout, stopping, revoking)
    series = [it for it in targets if it.is_series]
    if not series:
        return targets
    import asyncio

    from keelmirror.cli.connecting import run_with_client
    from keelmirror.cli.version_ranges import CURRENT_SECONDS, unconfirmed
    from keelmirror.client.freshness.refusals import restricted
    from keelmirror.verify.verdict import is_restricted

    async def look(client: "Client", _: Path) -> dict[Target, list[Target]]:
        await client.locate()
        since, seconds = client.link.clock.since_boot(), min(timeout, CURRENT_SECONDS)
        is_current = await client.link.catch_up(since, seconds, insist=True)
        newest = await _authoritys_builds(series, timeout) if stopping and not is_current else {}
        if not (is_current or newest):
            if doubts is None:
                raise Refused(unconfirmed(it, "builds") for it in series)
            doubts.extend(unconfirmed(it, "builds") for it in series)
        try:
            async with asyncio.timeout(seconds if newest else None):
                now = (await client.refresh()).dated / 1000
                found = await client.lookup([it.whole for it in series], from_upstream=False)
        except (KeelError, TimeoutError):
            if not newest:
                raise
            return newest  # as when upstream cannot say what its builds are
        meant = {}
        for target, leaves in zip(series, found, strict=True):
            if is_restricted(leaves):  # so its builds are not known
                if doubts is None:
                    raise Refused([restricted(target)])
                doubts.append(restricted(target))
                continue
            meant[target] = newest.get(target) or target.with_builds(leaves, stopping=stopping)
            upstream = all(it.upstream for it in leaves if type(it) is Project)
            if stopping and upstream and (so_far := await _builds_so_far(client, target, now)):
                has_files = any(type(it) is Entry and target.names(it) for it in leaves)
                meant[target] = [*target.builds(leaves), *so_far, *[target] * has_files]
                meant[target] += (it for it in newest.get(target, ()) if it != target)
        return meant

    meant = run_with_client(look, timeout, releases=False)
    return list(dict.fromkeys(it for target in targets for it in meant.get(target, [target])))


async def _authoritys_builds(series: list[Target], timeout: float) -> dict[Target, list[Target]]:
    """Empty unless it names those of each."""
    from keelmirror.config import load_client_config
    from keelmirror.incident.review import read_current_stops

    with suppress(KeelError):
        stops = await read_current_stops(load_client_config(to="write"), series, timeout)
        builds = {it: list(map(parse_target, stops.verdicts[it].builds)) for it in series}
        if all(builds.values()):
            return builds
    return {}


def _with_images(
    targets: list[Target], timeout: float, stopping: bool, revoking: bool
) -> list[Target]:
    """A tag stands for the image that it names now, wherever it moves before the write is saved."""
    if not any(is_tag(it) or (stopping and it.version and is_linked(it)) for it in targets):
        return targets
    from keelmirror.cli.connecting import run_with_client
    from keelmirror.client.writer.tags import images_meant

    meant = run_with_client(
        lambda client, _: images_meant(client, targets, stopping, revoking), timeout, releases=False
    )
    tags = [
        (it, image) for it, image in zip(targets, meant, strict=True) if is_tag(it) and it != image
    ]
    for tag, image in tags[:SHOWN] if stopping else ():
        note(f"{tag} is {image}. A tag can move, so name that in any further command.")
    return list(dict.fromkeys(meant))


async def _builds_so_far(client: "Client", series: Target, now: float) -> list[Target]:
    """A stop does not wait long for upstream. It has the newest build admitted, so that its bytes
    are stopped too.
    """
    import asyncio

    from keelmirror.wire.queries import UpstreamQuery

    kind, builds = ECOSYSTEMS[series.ecosystem], list[Target]()
    with suppress(KeelError, ValueError, TimeoutError):
        async with asyncio.timeout(_UPSTREAM_SECONDS):
            await client.upstream.learn([kind.name])
            query = UpstreamQuery(kind.name, "metadata", [str(series)])
            if page := await client.queries.ask(query, optional=True):
                builds = kind.builds_so_far(series, page, now)
                await client.allowed([it for it in builds if not it.is_series])
    return builds


def file_fields(entry: Entry) -> dict[str, object]:
    return {
        "package": str(Target.of(entry).release),
        "filename": entry.filename,
        "sha256": entry.digest.hex(),
        "size": entry.size,
    }


def file_lines(entries: Sequence[Entry], total: int) -> list[str]:
    """The first few of `total` files."""
    lines = [f"  {Target.of(entry).release}  {entry.filename}" for entry in entries[:SHOWN]]
    return lines + [f"  and {total - len(lines):,} more"] * (total > len(lines))
