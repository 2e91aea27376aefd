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
_ASIDES = re.compile(  # which neither name a licence nor offer one
    r"(?i)\b[AL]?GPL[-v\d.]*[- ]compatible|\beither (?=version)"
    r"|(?<=\d) or (v|version )?\d(\.\d)?(?![\w-]| clause)"
)
_JAVAS_CHOICE = re.compile(
    r"(?i)(\b(?:CDDL|EPL)[-v\d. ]{0,8})[,+] (?=GPL[^,;]{0,20}(classpath|\bCPE))"
)
_OFFER = re.compile(r"(?i)\b(dual|either|tri.?licen[cs]\w*)\b")
_GROUP = re.compile(r"\(([^()]*)\)")
_CLAUSES = re.compile(
    r"(?i)(?<![\w-])and(?![\w/-])|;|,(?= with\b| (?!or\b)[^,]*\b(?:dual|either)\b)"
)
_CHOICES = re.compile(r"(?i)(?<![\w-])(?:and/)?or(?![\w-])|\|| / ")
_TERMS = re.compile(r"(?i)&| \+ |,(?!\s*(?:v|version)?[\s.]*[0-9])")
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
    text = _JAVAS_CHOICE.sub(r"\1 or ", _ASIDES.sub("", text))
    if "\n" in stated.strip() or len(stated) > MAX_TEXT:
        if (title := _named(text[:_TITLE])) == UNKNOWN and (notice := _NOTICE.search(text)):
            return _named(text[notice.end() :][:_TITLE])
        return _in_words(text) if len(text) <= _TITLE else title
    parts = _OPERATOR.split(text)
    parts[::2] = [it.strip() and _in_words(it) for it in parts[::2]]
    is_prose = (UNKNOWN in parts and "or" in parts[1::2]) or re.search(r";|, (or|with)\b", text)
    is_prose = is_prose or _OFFER.search(text)
    parts[::2] = [f"({it})" if " " in it else it for it in parts[::2]]
    return (not is_prose and canonical(" ".join(parts))) or _in_words(text)


def _in_words(text: str, is_choice: bool = False) -> str:
    """All the licences that a sentence names are needed, but for the choices in its clauses.

    A word such as "dual" reaches beyond its clause only if that has nothing to choose from.
    """
    if text.count("(") > _MAX_DEPTH:
        text = re.sub("[()]", " ", text)
    text, names = _GROUP.sub(_opened, text), []
    for clause in _split(_CLAUSES, text):
        names.append(name := _in_clause(clause, is_choice))
        outside = _masked(clause).strip().lower()
        is_choice |= outside.startswith("or ") and name != UNKNOWN
        has_choice = " OR " in name or _CHOICES.search(outside)
        is_choice |= bool(_OFFER.search(outside) and not has_choice)
    return _joined(names, is_choice)


def _in_clause(clause: str, is_choice: bool) -> str:
    if _OFFER.search(outside := _masked(clause)):
        clause, is_choice = clause if "//" in clause else clause.replace("/", " / "), True
    is_list = is_choice or ", or " in outside
    choices = (
        _joined([_in_term(it, is_choice) for it in _split(_TERMS, choice)], is_list)
        for choice in _split(_CHOICES, clause)
    )
    return " OR ".join(it for it in choices if it != UNKNOWN) or UNKNOWN


def _in_term(term: str, is_choice: bool) -> str:
    """With the sentences in its parentheses. One name there is another name for the same."""
    outside, names = _masked(term), []
    for group in re.finditer("\0+", outside):
        inner = term[group.start() + 1 : group.end() - 1]
        if " " in (name := _in_words(inner, is_choice)):
            names.append(name)
    return _joined([_named(outside.replace("\0", " ") if names else term), *names], False)


def _joined(names: list[str], is_choice: bool) -> str:
    """Without unknown ones, and those that lack the version which another has."""
    known = [it for it in dict.fromkeys(names) if it != UNKNOWN]
    single = [it for it in known if " OR " not in it and " AND " not in it]
    exact = {_family(it) for it in single if not it.startswith(_VAGUE)}
    vague = {it for it in single if it.startswith(_VAGUE) and _family(it) in exact}
    known = [it for it in known if it not in vague]
    if is_choice or len(known) < 2:
        return " OR ".join(known) or UNKNOWN
    return " AND ".join(f"({it})" if " OR " in it else it for it in known)


def _opened(group: re.Match[str]) -> str:
    """Without the parentheses of a remark, such as "(version 2)" or "(or MIT)"."""
    is_remark = re.match(r"(?i)or\b", group[1]) or _named(group[1]) == UNKNOWN
    return f" {group[1]} " if is_remark else group[0]


def _masked(text: str) -> str:
    """With NUL for each character of its parentheses."""
    text = text.replace("\0", " ")
    while _GROUP.search(text):
        text = _GROUP.sub(lambda it: "\0" * len(it[0]), text)
    return text


def _split(separators: re.Pattern[str], text: str) -> list[str]:
    """But not within parentheses."""
    cuts = [0, *(at for it in separators.finditer(_masked(text)) for at in it.span()), len(text)]
    parts = (text[start:end] for start, end in zip(cuts[::2], cuts[1::2], strict=True))
    return [" ".join(it.split()) for it in parts if it.strip()]


def _named(text: str) -> str:
    if valid := canonical(text := text.strip()) or canonical(re.split(r"(?i)\swith\s", text)[0]):
        return valid
    text = text.replace("_", " ")
    if commons := _COMMONS.search(text):
        before, rest = text[: commons.start()], text[commons.start() :]
        return _joined([_named(before), _creative_commons(rest)], False)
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
    terms = [it for words, it in _COMMONS_TERMS.items() if re.search(words, text, re.IGNORECASE)]
    return _versioned("-".join(["CC-BY", *terms, ""]), text)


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
