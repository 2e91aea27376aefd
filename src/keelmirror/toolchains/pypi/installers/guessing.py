"""Guessing which files an installer will choose. A wrong guess costs only a download."""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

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


def needs(metadata: bytes, extras: frozenset[str]) -> Iterator[Need]:
    """What a wheel depends on, for a Python like this one."""
    headers = metadata.partition(b"\n\n")[0].decode(errors="replace")
    for line in re.findall(r"(?m)^Requires-Dist:(.*)", headers):
        if not extras and "extra ==" in line:  # most lines, and parsing is slow
            continue
        with suppress(ValueError, KeyError, KeelError):
            need = Requirement(line.strip())
            marker = need.marker
            if not marker or any(marker.evaluate({"extra": it}) for it in extras or [""]):
                project = release_of(need.name, "").project
                yield Need(project, str(need.specifier), frozenset(need.extras))
