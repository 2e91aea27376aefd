"""Finding the files of the Python packages that stay in an environment, and that the catalog lacks.

Their installer has noted no digest, so a stop of their bytes shows only once they are listed.
"""

import asyncio
from collections.abc import Sequence

from keelmirror.client.client import Client
from keelmirror.ecosystems.pins import Holding
from keelmirror.errors import Cause, Refused
from keelmirror.machine.layout import InstallRequest

UPSTREAM_SECONDS = 10  # an install that needs no file of an upstream must outlast its outage


async def list_installed(
    client: Client, request: InstallRequest, holdings: Sequence[Holding]
) -> list[str]:
    """Has intake list the public ones. Gives a warning for each folder where that has failed."""
    pins = (pin for it in holdings for pin in it.pins if pin.installed and not pin.digests)
    releases = list({it.release for it in pins if it.release})
    refusals = await client.verdicts(releases) if releases else []
    if not (unlisted := {releases[it.position] for it in refusals if it.cause is Cause.UNLISTED}):
        return []
    from keelmirror.agent.locked_files import LockedFiles
    from keelmirror.machine.search import SearchResult, search

    lists = request.requirements or [request.folder / "requirements.txt"]
    included = await asyncio.to_thread(search, [it for it in lists if it.is_file()])
    asked = [
        it._replace(pins=own)
        for it in holdings
        if (own := tuple(pin for pin in it.pins if pin.release in unlisted))
    ]
    survey = SearchResult(asked, [], [], [], [])
    fresh_for = client.link.trusted.fresh_for(client.head)  # and the verdict needs that beat
    try:
        async with asyncio.timeout(min(UPSTREAM_SECONDS, fresh_for / 2)):
            await LockedFiles(client, survey, request.env).resolve(
                [request.folder, *(it.path for it in included.holdings)]
            )
    except (TimeoutError, Refused):
        cause = "intake could not list {}, so its SHA-256 was not checked"
        return [f"{it.path}: {cause.format(it.pins[0].release)}" for it in asked]
    return [f"{path}: {cause}" for path, cause in dict((*survey.skipped, *survey.unread)).items()]
