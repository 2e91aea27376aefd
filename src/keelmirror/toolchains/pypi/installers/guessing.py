"""Guessing which files an installer will choose. A wrong guess costs only a download."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from typing import NamedTuple

from packaging.markers import Marker
from packaging.requirements import Requirement
from packaging.specifiers import SpecifierSet
from packaging.version import Version

from keelmirror.ecosystems.pypi.filenames import best_file, release_of
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Entry


class Need(NamedTuple):
    project: str
    versions: str = ""
    extras: frozenset[str] = frozenset()


def likely_file(entries: Sequence[Entry], versions: str) -> Entry | None:
    """Of one project's files, the one that suits this machine in the highest fitting version."""
    releases: dict[Version, dict[str, Entry]] = defaultdict(dict)
    for entry in entries:
        with suppress(ValueError):
            releases[Version(entry.version)][entry.filename] = entry
    with suppress(ValueError):
        for version in SpecifierSet(versions).filter(sorted(releases, reverse=True)):
            if best := best_file(releases[version]):
                return releases[version][best]
    return None


@lru_cache(maxsize=1000)
def may_apply(marker: str) -> bool:
    """For a Python like this one. uv also names conflicting extras in markers."""
    with suppress(ValueError, KeyError):
        return not marker or "extra" in marker or Marker(marker).evaluate()
    return True


def needs(metadata: bytes, extras: frozenset[str]) -> Iterator[Need]:
    """What a wheel depends on, for a Python like this one."""
    headers = metadata.partition(b"\n\n")[0].decode(errors="replace")
    return needs_among(re.findall(r"(?m)^Requires-Dist:(.*)", headers), extras)


def needs_among(requirements: Iterable[str], extras: frozenset[str]) -> Iterator[Need]:
    for line in requirements:
        if not extras and "extra ==" in line:  # most lines, and parsing is slow
            continue
        with suppress(ValueError, KeyError, KeelError):
            need = Requirement(line.strip())
            marker = need.marker
            applies = not marker or any(marker.evaluate({"extra": it}) for it in extras or [""])
            if applies and not need.url:
                project = release_of(need.name, "").project
                yield Need(project, str(need.specifier), frozenset(need.extras))
