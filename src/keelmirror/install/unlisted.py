"""The Python packages that stay in an environment, and that the catalog lacks.

Their installer has noted neither a digest nor an index. So a stop of their bytes does not show, and
their names may be private, which upstream must not hear.
"""

from collections.abc import Sequence

from keelmirror.client.client import Client
from keelmirror.ecosystems.pins import Holding
from keelmirror.errors import Cause


async def warnings_of_unlisted(client: Client, holdings: Sequence[Holding]) -> list[str]:
    pins = (pin for it in holdings for pin in it.pins if pin.installed and not pin.digests)
    upstreams = client.upstream.ecosystems
    releases = list({it.release for it in pins if it.release and it.release.ecosystem in upstreams})
    refusals = await client.verdicts(releases) if releases else []
    if not (names := [str(releases[it.position]) for it in refusals if it.cause is Cause.UNLISTED]):
        return []
    return [
        f"the catalog lacks {len(names):,} of the installed packages, such as {min(names)}, so they"
        " were judged by name alone. `keel check` looks further"
    ]
