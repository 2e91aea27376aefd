"""Licences as SPDX expressions, and whether a list of denied ones leaves a way to use a package."""

import re
from collections.abc import Callable, Collection, Iterator
from functools import lru_cache

from packaging.licenses import InvalidLicenseExpression, canonicalize_license_expression

UNKNOWN = "LicenseRef-unknown"
MAX_TEXT = 2000
_MAX_DEPTH = 50
_TITLE = 200  # characters at the start of a licence's whole text
_OPERATOR = re.compile(r"([()]|(?<![^\s)])(?:AND|OR)(?![^\s(]))", re.IGNORECASE)
_LATER = re.compile(r",? or (\(at your option\) )?(any )?(later|newer|higher|above)", re.IGNORECASE)
_GNU = re.compile(
    r"(?P<AGPL>\bAGPL|affero)|(?P<LGPL>\bLGPL|(lesser|library) (gnu )?(general|gpl|public))"
    r"|(?P<GPL>\bGPL|(general|gnu) public licen[cs]e)",
    re.IGNORECASE,
)
# Names from before SPDX, as classifiers and POMs still have them. A version follows a dash.
_NAMES = {
    r"apache|\bASL\b": "Apache-",
    r"mozilla|\bMPL": "MPL-",
    r"eclipse public|\bEPL": "EPL-",
    r"european union public|\bEUPL": "EUPL-",
    r"common development and distribution|\bCDDL": "CDDL-",
    r"common public licen": "CPL-1.0",
    r"open software licen": "OSL-",
    r"server side public|\bSSPL": "SSPL-1.0",
    r"business source|\bBUSL": "BUSL-1.1",
    r"elastic licen": "Elastic-",
    r"\bartistic": "Artistic-",
    r"boost software": "BSL-1.0",
    r"python software foundation|\bPSF": "PSF-2.0",
    r"\bCC0": "CC0-1.0",
    r"\bunlicense\b": "Unlicense",
    r"\bMIT\b": "MIT",
    r"\bISC\b": "ISC",
    r"bsd.?3|3.clause bsd|(new|revised|modified) bsd|eclipse distribution": "BSD-3-Clause",
    r"bsd.?2|2.clause bsd|simplified bsd": "BSD-2-Clause",
    r"\bBSD\b": "BSD-",
}
_VERSION = re.compile(r"(?<![\d.])([1-9])(\.\d)?(?!\d)")


def canonical(expression: str) -> str:
    """In SPDX's own spelling, or "" if it is no valid expression."""
    try:
        is_sound = expression.count("(") <= _MAX_DEPTH
        return canonicalize_license_expression(expression) if is_sound else ""
    except InvalidLicenseExpression:
        return ""


@lru_cache(4096)
def spdx(stated: str) -> str:
    """What a package states, as a valid expression in which any part may be UNKNOWN."""
    text = " ".join(stated[:MAX_TEXT].split())
    if valid := canonical(text) or canonical(text.replace("/", " OR ")):  # Cargo's old form
        return valid
    parts = _OPERATOR.split(_LATER.sub("", text))
    parts[::2] = [it.strip() and _named(it) for it in parts[::2]]
    in_name = UNKNOWN in parts and any(map(str.islower, parts[1::2]))  # "Library or Lesser"
    is_prose = in_name or "\n" in stated.strip() or len(stated) > MAX_TEXT
    return (not is_prose and canonical(" ".join(parts))) or _named(text[:_TITLE])


def _named(text: str) -> str:
    if valid := canonical(text) or canonical(re.split(r"(?i)\swith\s", text)[0]):
        return valid
    found = [(it, name) for words, name in _NAMES.items() if (it := re.search(words, text, re.I))]
    found += [(it, it.lastgroup + "-") for it in _GNU.finditer(text) if it.lastgroup]
    if not found:
        return UNKNOWN
    first, name = min(found, key=lambda row: row[0].start())
    if not name.endswith("-"):
        return name
    version = _VERSION.search(text, first.start())
    versioned = version and canonical(f"{name}{version[1]}{version[2] or '.0'}")
    return versioned or f"LicenseRef-{name[:-1]}"


def any_of(names: Collection[str]) -> str:
    """Several licences of one package are a choice."""
    return " OR ".join(f"({spdx(it)})" for it in names) if len(names) > 1 else "".join(names)


def _plain(name: str) -> str:
    return re.sub(r"(-only|-or-later)?\+?$", "", name.lower())


@lru_cache(4096)
def is_usable(expression: str, denied: tuple[str, ...]) -> bool:
    """Whether some choice within a result of `spdx` needs no denied licence.

    `-only` and `-or-later` are one licence, and a name without its version is each of them.
    """
    plain = set(map(_plain, denied))

    def allows(name: str) -> bool:
        family = f"{name.lower().removeprefix('licenseref-')}-"
        is_vague = name.startswith("LicenseRef-") and any(it.startswith(family) for it in plain)
        return not (is_vague or _plain(name) in plain)

    tokens = re.findall(r"[()]|[^\s()]+", re.sub(r" WITH [^\s()]+", "", expression))
    return _evaluate(iter(tokens), allows)


def _evaluate(tokens: Iterator[str], allows: Callable[[str], bool]) -> bool:
    choices = [True]
    for token in tokens:
        if token == ")":
            break
        if token == "OR":
            choices.append(True)
        elif token != "AND":
            choices[-1] &= _evaluate(tokens, allows) if token == "(" else allows(token)
    return any(choices)
