"""Ranges of versions as vendors' lists write them. What could mean two things is no range.

Bounds go by the ecosystem's order, so a prerelease between them is within, as in an advisory.
"""

import operator
import re
from collections.abc import Callable
from typing import Any

from keelmirror.ecosystems import semver, semver_ranges
from keelmirror.ecosystems.base import Ecosystem

Test = Callable[[str], bool]
Bound = tuple[str, str]  # an operator and a version

MAX_RANGE = 2000
_VERSION = r"v?\d[\w.+!-]*"
_BOUNDS = re.compile(
    rf"([<>]=?)\s*({_VERSION})(?:(?:\s*,\s*|\s+|(?=[<>]))([<>]=?)\s*({_VERSION}))?"
)
_FROM_TO = re.compile(rf"({_VERSION})\s+(?:-|\u2013|to|through)\s+({_VERSION})")
_EXACT = re.compile(rf"={{0,2}}\s*({_VERSION})")
_INTERVAL = rf"([\[(])\s*({_VERSION})?\s*,\s*({_VERSION})?\s*([\])])"
_INTERVALS = re.compile(rf"{_INTERVAL}(?:\s*,\s*{_INTERVAL})*")
_IN_BRACKETS = re.compile(r"""[][][^][,"']*\w\s*,[^][,"']*[][]|[][]\s*,\s*\w[^][,"']*[][]""")
_DASHED = re.compile(r"(?<![\w.-])v?(\d{1,9}(?:\.\d{1,9})+)-v?(\d{1,9}(?:\.\d{1,9})+)(?![\w.-])")
_SHORTHAND = re.compile(r"[~^]\s*\d\S*|\d+(\.\d+)?\.[xX*](\.[xX*])?")  # npm's
_COMPATIBLE = re.compile(r"~=\s*\d+(\.\d+)+|(==)?\s*\d+(\.\d+)*\.\*")  # Python's
_COMPARE = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}


def read_range(kind: Ecosystem, text: str) -> Test | None:
    """Whether a version is within. None if the text is no range, or one that nothing can be in."""
    if len(text := text.strip()) > MAX_RANGE:
        return None
    if _INTERVALS.fullmatch(text):
        intervals = re.findall(_INTERVAL, text)
        # Outside Maven, `[1.0,1.5]` and `(1.0,1.5)` are as often lists of two.
        are_lists = all(all(it) and it[0] + it[3] in ("[]", "()") for it in intervals)
        if kind.name != "maven" and are_lists:
            return None
        tests = [_between(kind, _bounds_of(*it)) for it in intervals]
    else:
        tests = [_alternative(kind, it.strip()) for it in text.split("||")]
    if not all(tests):
        return None
    return lambda version: any(it(version) for it in tests if it)


def may_be_range(kind: Ecosystem, text: str) -> bool:
    """Whether a list whose words are all exact versions may still mean more than those."""
    return bool(
        _is_dashed(text) or _IN_BRACKETS.search(text) or ".." in text or kind.may_be_range(text)
    )


def _is_dashed(text: str) -> bool:
    """`1.0.1-1.0.3` is a valid prerelease, but more likely a range."""
    dashed = ([[*map(int, it.split("."))] for it in ends] for ends in _DASHED.findall(text))
    return any(low < high for low, high in dashed)


def _bounds_of(opening: str, low: str, high: str, closing: str) -> list[Bound]:
    bounds = (">=" if opening == "[" else ">", low), ("<=" if closing == "]" else "<", high)
    return [it for it in bounds if it[1]]


def _alternative(kind: Ecosystem, text: str) -> Test | None:
    if kind.name in ("npm", "cargo") and _SHORTHAND.fullmatch(text):
        is_range = semver_ranges.intervals(text)
        return (lambda it: _satisfies(it, text)) if is_range else None
    if kind.name == "pypi" and _COMPATIBLE.fullmatch(text):
        from packaging.specifiers import Specifier

        wanted = Specifier(text if text[0] in "~=" else f"=={text}")
        return lambda it: kind.is_exact(it) and wanted.contains(it, prereleases=True)
    if found := _BOUNDS.fullmatch(text):
        return _between(kind, [(found[at], found[at + 1]) for at in (1, 3) if found[at]])
    if found := _FROM_TO.fullmatch(text):
        return _between(kind, [(">=", found[1]), ("<=", found[2])])
    if (found := _EXACT.fullmatch(text)) and not _is_dashed(text):
        return _between(kind, [(">=", found[1]), ("<=", found[1])])
    return None


def _satisfies(version: str, wanted: str) -> bool:
    return bool(semver.clean(version)) and semver_ranges.satisfies(version, wanted, True)


def _between(kind: Ecosystem, bounds: list[Bound]) -> Test | None:
    """At most one bound from each side."""
    orders: dict[str, tuple[str, Any]] = {}
    for sign, version in bounds:
        # To npm `<=1.2` has all of 1.2.x, and to a reader of advisories only 1.2.0.
        is_vague = sign in ("<=", ">") and not kind.is_exact(version)
        is_pattern = version.lower().endswith(".x") or kind.may_be_range(version)
        order = kind.version_order(version)
        if is_vague or is_pattern or order is None or sign[0] in orders:
            return None
        orders[sign[0]] = sign, order
    if len(orders) == 2:
        (above, low), (below, high) = orders[">"], orders["<"]
        if low > high or (low == high and (above, below) != (">=", "<=")):
            return None

    def test(version: str) -> bool:
        own = kind.version_order(version)
        return own is not None and all(_COMPARE[sign](own, it) for sign, it in orders.values())

    return test if orders else None
