"""A requirement that names a project, as a wheel's metadata or a list has it."""

import re
from typing import NamedTuple

from keelmirror.install.trees.pypi.markers import normal_name
from keelmirror.toolchains.pypi.scan.requirements import ARCHIVES

_DEPENDENCY = re.compile(
    r"([A-Za-z0-9][\w.-]*+)\s*+(?:\[([\w\s,.-]*+)\])?\s*+\(?((?:[<>=!~][^;)]*+)?)\)?\s*+(?:;(.*))?",
    re.ASCII | re.DOTALL,
)


class Dependency(NamedTuple):
    name: str
    extras: frozenset[str]
    specifiers: str
    marker: str


def parse_dependency(text: str) -> Dependency | None:
    """None for a path or an address."""
    named = _DEPENDENCY.fullmatch(text.strip())
    if not named or named[1].lower().endswith(ARCHIVES):
        return None
    extras = frozenset(map(normal_name, (named[2] or "").replace(",", " ").split()))
    return Dependency(normal_name(named[1]), extras, named[3], named[4] or "")
