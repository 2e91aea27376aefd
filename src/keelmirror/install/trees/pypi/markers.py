"""Environment markers and version specifiers. `packaging` loads only for the unusual ones.

Whatever is malformed, or means different things to different installers, raises ValueError.
"""

import operator
import re
from collections.abc import Callable, Collection, Mapping
from functools import lru_cache

# `extra`, `extras` and `dependency_groups` hold sets of normalized names. A comparison with None,
# for a value that is not known, holds.
MarkerValues = Mapping[str, str | Collection[str] | None]

_TOKEN = re.compile(r"""\s*+("[^"]*+"|'[^']*+'|[<>=!~]=*+|[()]|not\s++in\b|[\w.]++|\S)""")
_CLAUSE = re.compile(r"\s*+([<>]=?|[=!]=)\s*+([0-9]++(?:\.[0-9]++)*+)(\.\*)?\s*+")
_NUMBERS = re.compile(r"[0-9]++(?:\.[0-9]++)*+")
_SEPARATORS = re.compile(r"[-_.]+")
_VERSIONS = ("python_version", "python_full_version", "implementation_version")
_ORDERS: dict[str, Callable[[list[int], list[int]], bool]] = {
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "==": operator.eq,
    "!=": operator.ne,
}


def normal_name(name: str) -> str:
    """Of a project, an extra or a group."""
    return _SEPARATORS.sub("-", name).lower()


@lru_cache(maxsize=1 << 12)
def allows(specifiers: str, version: str) -> bool:
    """A pre-release counts, as one does that is pinned or installed."""
    return all(_allows(clause, version) for clause in specifiers.split(",") if clause.strip())


def _allows(clause: str, version: str) -> bool:
    plain = _CLAUSE.fullmatch(clause)
    if not plain or not _NUMBERS.fullmatch(version) or (plain[3] and plain[1][0] in "<>"):
        from packaging.specifiers import Specifier
        from packaging.version import Version

        return Specifier(clause).contains(Version(version), prereleases=True)
    ours, theirs = ([*map(int, it.split("."))] for it in (version, plain[2]))
    length = len(theirs) if plain[3] else max(len(ours), len(theirs))
    return _ORDERS[plain[1]](*((it + [0] * length)[:length] for it in (ours, theirs)))


def holds(marker: str, values: MarkerValues) -> bool:
    """An empty marker does."""
    tokens = _TOKEN.findall(marker)[::-1]
    try:
        result = not tokens or _any(tokens, values)
        if not tokens:
            return result
    except (LookupError, RecursionError):
        pass
    raise ValueError(f"the marker {marker[:200]!r} cannot be read")


def _any(tokens: list[str], values: MarkerValues) -> bool:
    either, both = False, _term(tokens, values)
    while tokens and tokens[-1] in ("and", "or"):
        if tokens.pop() == "or":
            either, both = either or both, True
        both &= _term(tokens, values)
    return either or both


def _term(tokens: list[str], values: MarkerValues) -> bool:
    if (left := tokens.pop()) == "(":
        result = _any(tokens, values)
        if tokens.pop() != ")":
            raise LookupError
        return result
    relation, right = " ".join(tokens.pop().split()), tokens.pop()
    is_reversed = left[0] in "'\""
    variable, literal = (right, left) if is_reversed else (left, right)
    if len(literal) < 2 or literal[0] not in "'\"":
        raise LookupError
    variable, literal = variable.replace(".", "_"), literal[1:-1]
    if (value := values[variable]) is None:
        return True
    if not isinstance(value, str):
        is_absent = {"==": False, "in": False, "!=": True, "not in": True}[relation]
        return (normal_name(literal) in value) != is_absent
    left, right = (literal, value) if is_reversed else (value, literal)
    if relation in ("in", "not in"):
        return (left in right) == (relation == "in")
    if variable in _VERSIONS:
        return allows(relation + right, left)
    return (left == right) == {"==": True, "!=": False}[relation]
