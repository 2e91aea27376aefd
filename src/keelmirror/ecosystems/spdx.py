"""Licences as SPDX expressions, and whether a list of denied ones leaves a way to use a package."""

import re
from collections.abc import Callable, Collection, Iterator
from functools import lru_cache

from packaging.licenses import InvalidLicenseExpression, canonicalize_license_expression

_VAGUE = "LicenseRef-"  # and a name without its version
UNKNOWN = f"{_VAGUE}unknown"
MAX_TEXT = 2000
_MAX_DEPTH = 50
_TITLE = 200  # characters at the start of a licence's whole text
_OPERATOR = re.compile(r"([()]|(?<![^\s)])(?:AND|OR)(?![^\s(]))", re.IGNORECASE)
_LATER = re.compile(r",? or (\(at your option\) )?(any )?(later|newer|higher|above)", re.IGNORECASE)
_IN_NAMES = re.compile(  # which would be taken for operators
    r"(?P<CDDL>common development and distribution)"
    r"|(?P<Lesser>library or lesser|lesser or library)",
    re.IGNORECASE,
)
_OFFER = re.compile(r"(?i)\b(dual|either)\b|, or\b")
_CHOICES = re.compile(r"(?i)(?<![\w-])or(?![\w-])|\|| / ")
_TERMS = re.compile(r"(?i)(?<![\w-])and(?![\w-])|[;&]| \+ |,(?!\s*(?:v|version)?[\s.]*[0-9])")
_NOTICE = re.compile(r"(?i)under the terms of|(licen[cs]ed|released|distributed) under")
_FILLERS = re.compile(r"(?i)\b(the|licen[cs]ed?|version)\b|\bv(?=[0-9])|[,()]")
_COMMONS = re.compile(r"(?i)\bCC[- ]BY\b|creative ?commons\W+(attribution|org/licenses/by)")
_COMMONS_TERMS = {
    r"\bNC\b|non.?commercial": "NC",
    r"\bND\b|no.?deriv": "ND",
    r"\bSA\b|share.?alike": "SA",
}
_GNU = re.compile(
    r"(?P<AGPL>\b(GNU)?A-?GPL|affero)"
    r"|(?P<LGPL>\b(GNU)?L-?GPL|(lesser|library) (gnu )?(general|gpl|public))"
    r"|(?P<GPL>\b(GNU)?GPL|(general|gnu) public licen[cs]e)",
    re.IGNORECASE,
)
# Names from before SPDX, as classifiers and POMs still have them. A version follows a dash.
_NAMES = {
    r"apache|\bASL\b": "Apache-",
    r"mozilla|\bMPL": "MPL-",
    r"eclipse public|\bEPL": "EPL-",
    r"european union public|\bEUPL": "EUPL-",
    r"\bCDDL": "CDDL-",
    r"common public attribution|\bCPAL": "CPAL-1.0",
    r"free documentation licen|\bG?FDL": "GFDL-",
    r"academic free|\bAFL\b": "AFL-",
    r"zope public|\bZPL": "ZPL-",
    r"reciprocal public": "RPL-",
    r"\bCeCILL(?![- ][BC]\b)": "CECILL-",
    r"\bQt? public licen|\bQPL": "QPL-1.0",
    r"sun public": "SPL-1.0",
    r"ibm public": "IPL-1.0",
    r"apple public source": "APSL-",
    r"microsoft reciprocal": "MS-RL",
    r"microsoft public": "MS-PL",
    r"polyform.non.?commercial": "PolyForm-Noncommercial-1.0.0",
    r"do what the f": "WTFPL",
    r"common public licen": "CPL-1.0",
    r"open software licen": "OSL-",
    r"server side public|\bSSPL": "SSPL-1.0",
    r"business source|\bBUSL|\bBSL[- ]v?1\.1": "BUSL-1.1",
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
_VERSION = re.compile(r"(?<!\d)(?<!\d\.)([1-9])(\.\d)?(?!\d)")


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
    text = _LATER.sub("", _IN_NAMES.sub(lambda it: it.lastgroup or "", text))
    if "\n" in stated.strip() or len(stated) > MAX_TEXT:
        if (title := _named(text[:_TITLE])) == UNKNOWN and (notice := _NOTICE.search(text)):
            return _named(text[notice.end() :][:_TITLE])
        return _in_words(text) if len(text) <= _TITLE else title
    parts = _OPERATOR.split(text)
    parts[::2] = [it.strip() and _in_words(it) for it in parts[::2]]
    is_prose = (UNKNOWN in parts and "or" in parts[1::2]) or _OFFER.search(text)  # "GPL 2 or 3"
    parts[::2] = [f"({it})" if " " in it else it for it in parts[::2]]
    return (not is_prose and canonical(" ".join(parts))) or _in_words(text)


def _in_words(text: str) -> str:
    """All the licences that a sentence names are needed, unless it offers a choice."""
    is_choice = _OFFER.search(text)
    choices = []
    for choice in _CHOICES.split(text.replace("and/or", "or")):
        names = {_named(it): None for it in _TERMS.split(choice) if it.strip()}
        exact = {_family(it) for it in names if not it.startswith(_VAGUE)}
        known = [it for it in names if it != UNKNOWN]
        known = [it for it in known if not (it.startswith(_VAGUE) and _family(it) in exact)]
        choices += [(" OR " if is_choice else " AND ").join(known)] * bool(known)
    return " OR ".join(choices) or UNKNOWN


def _named(text: str) -> str:
    if valid := canonical(text := text.strip()) or canonical(re.split(r"(?i)\swith\s", text)[0]):
        return valid
    text = text.replace("_", " ")
    if commons := _creative_commons(text):
        return commons
    found = [(it, name) for words, name in _NAMES.items() if (it := re.search(words, text, re.I))]
    found += [(it, it.lastgroup + "-") for it in _GNU.finditer(text) if it.lastgroup]
    # An id with spaces in place of its dashes, or with the word "licence".
    spelled = canonical("-".join(_FILLERS.sub(" ", text).split())) if len(text) < 80 else ""
    if not found or (spelled and spelled.startswith("BSD")):
        return spelled or UNKNOWN
    first, name = min(found, key=lambda row: row[0].start())
    return _versioned(name, text[first.start() :]) if name.endswith("-") else name


def _versioned(start: str, text: str) -> str:
    version = _VERSION.search(text)
    versioned = version and canonical(f"{start}{version[1]}{version[2] or '.0'}")
    return versioned or f"{_VAGUE}{start[:-1]}"


def _creative_commons(text: str) -> str:
    if not (found := _COMMONS.search(text)):
        return ""
    rest = text[found.start() :]
    terms = [it for words, it in _COMMONS_TERMS.items() if re.search(words, rest, re.IGNORECASE)]
    return _versioned("-".join(["CC-BY", *terms, ""]), rest)


def _family(name: str) -> str:
    return re.sub(r"-[0-9].*", "", _plain(name))


def families(stated: str) -> set[str]:
    """The licences that it is known to name, without their versions."""
    names = re.findall(r"[^\s()]+", re.sub(r" WITH [^\s()]+", "", spdx(stated)))
    return {*map(_family, {*names} - {"AND", "OR", UNKNOWN})}


def is_known(stated: str) -> bool:
    return bool(families(stated))


def any_of(names: Collection[str]) -> str:
    """Several licences of one package are a choice."""
    return " OR ".join(f"({spdx(it)})" for it in names) if len(names) > 1 else "".join(names)


def _plain(name: str) -> str:
    variant = r"(-only|-or-later|-with-.*-exception|-no-copyleft-exception)?\+?$"
    return re.sub(variant, "", name.lower().removeprefix("licenseref-"))


@lru_cache(4096)
def is_usable(expression: str, denied: tuple[str, ...]) -> bool:
    """Whether some choice within a result of `spdx` needs no denied licence.

    `-only` and `-or-later` are one licence, and a name without its version is each of them.
    """
    plain = set(map(_plain, denied))

    def allows(name: str) -> bool:
        family = _plain(name)
        is_vague = name.startswith(_VAGUE) and any(_family(it) == family for it in plain)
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
