"""The Python projects that an install into an empty environment would ask upstream for.

So upstream may hear of their names, also where it has no list that shows them to be public.
"""

import re
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from urllib.parse import urlsplit

from keelmirror.ecosystems.pins import READ_ERRORS, Holding, read_bytes
from keelmirror.ecosystems.pypi import PyPI
from keelmirror.ecosystems.targets import Target
from keelmirror.install.trees.layout import InstallRequest
from keelmirror.toolchains.pypi.scan.holdings import installed
from keelmirror.toolchains.pypi.scan.origins import indexes
from keelmirror.toolchains.pypi.scan.requirements import parse_requirement, read_requirements

_DEPENDENCY = re.compile(r"(?m)^Requires-Dist: *+(?!.*\bextra *==)([\w.-]++)(?!.*@)")


def needed_projects(
    request: InstallRequest,
    staying: Sequence[Holding],
    unknown: Collection[Target],
    upstreams: Sequence[str],
) -> set[Target]:
    """Those that its lists name, and that packages of known origin need. None if any setting names
    another index.
    """
    lists = request.requirements or [request.folder / "requirements.txt"]
    public = *(f"https://{it}" for it in PyPI.public_hosts), *upstreams
    for place in (*lists, *(it.path for it in staying)):
        if not all(_is_among(it, public) for it in indexes(place, request.env, [request.folder])):
            return set()
    hosts, names = {urlsplit(it).netloc for it in public}, list[str]()
    for path in lists:
        with suppress(*READ_ERRORS):
            lines = (it.value for it in read_requirements(path, request.env) if not it.option)
            for asked in map(parse_requirement, lines):
                names += [asked.project] * (
                    not asked.place or urlsplit(asked.place).netloc in hosts
                )
    names += _dependencies(staying, unknown)
    return {Target("pypi", PyPI().normalize(it)) for it in names if it}


def _is_among(index: str, public: Sequence[str]) -> bool:
    parts = urlsplit(index)
    is_agent = parts.hostname in ("127.0.0.1", "localhost") and parts.path.startswith(
        PyPI().served_at
    )
    return is_agent or any(f"{index}/".startswith(f"{it.rstrip('/')}/") for it in public)


def _dependencies(sites: Sequence[Holding], unknown: Collection[Target]) -> Iterator[str]:
    for info in (info for it in sites for info in it.path.glob("*.dist-info")):
        with suppress(*READ_ERRORS):
            if any(it.release and it.release.whole not in unknown for it in installed(info)):
                yield from _DEPENDENCY.findall(
                    read_bytes(info / "METADATA").decode(errors="replace")
                )
