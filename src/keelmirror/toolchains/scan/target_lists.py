"""Lists of targets as people paste them: package URLs, an installer's pins, and vendors' CSV."""

import csv
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, ParamSpec

from keelmirror.ecosystems import BY_OTHERS_NAME, ECOSYSTEMS, WITH_INSTALLERS, Ecosystem, ecosystem
from keelmirror.ecosystems.oci.package_urls import read_standard_url
from keelmirror.ecosystems.pins import Unreadable, read_text
from keelmirror.ecosystems.ranges import may_be_range, read_range
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, UsageError

SHOWN = 100  # of the lines that cannot be read
HEADER_LINES = 20  # that line breaks in its cells can give a header
_DELIMITERS = ",;\t"
_COMMENT = re.compile(r"(^|\s)#.*")
_LISTED_AFTER_COMMENT = re.compile(r"#[^#]*?([,;|\n][\s=]*v?\d|\d\.\d|pkg:|sha256:)", re.IGNORECASE)
_SPELLED_OUT = re.compile(r"\s*(pkg:|sha256:|@?[^@=,;\s]+(@|\s*==))", re.IGNORECASE)
_BULLET = re.compile(r"^([-*+]\s|\d+[.)]\s|[•◦])\s*")
_EXTRAS = re.compile(r"^([\w.-]+)\s*\[[\w.,\s-]*\](?=\s*==)")  # which choose no other files
_PIN = re.compile(r"(@?[^@=,;\s]+)\s*(==|@|[,;\s])(.*)", re.DOTALL)
_COORDINATES = re.compile(r"([\w.-]+:[\w.-]+)(:)(.*)", re.DOTALL)
_BOUNDED = re.compile(r"(@?[\w./-]+)()((?:[<>]|~=).*)", re.DOTALL)
_PURL_WITH_SEVERAL = re.compile(
    r"(?=[^,|=<>]*+.)(pkg:[^@?]+@?[^@?]+)@([^@?]*[,|=<>][^@?]*)", re.IGNORECASE
)
_ANY_PURL = re.compile(r"pkg:/*([a-z][\w.+-]*)/([^\s,;]+)$", re.IGNORECASE)
# Other words for what keel serves. To pass over such a row would leave its package unstopped.
_OURS_TOO = re.compile(
    r".*\b(docker|container|image|pip|python|node|nodejs|javascript|js|yarn|pnpm|rust|crates?"
    rf"|java|gradle|jar|{'|'.join(map(re.escape, (*ECOSYSTEMS, *BY_OTHERS_NAME)))})\b.*",
    re.IGNORECASE | re.DOTALL,
)
_BETWEEN_VERSIONS = re.compile(r"""\|\||[,;\s\[\]"']""")
_COLUMNS = {
    "target": re.compile(r"purl|packageurl"),
    "ecosystem": re.compile(r"(package)?(ecosystem|type|registry|manager)"),
    "scope": re.compile(r"namespace|scope"),
    "name": re.compile(r"package|(package)?name"),
    "versions": re.compile(r"(package|affected|compromised|malicious|infected)?versions?"),
}

P = ParamSpec("P")
_Result = list[Target] | str  # or why a line cannot be read


class _Line(NamedTuple):
    at: int
    result: _Result


class VersionRange(Target, frozen=True):
    """Some versions of a project. Its `version` is the range as it was written."""


class OtherEcosystem(Target, frozen=True):
    """A package of an ecosystem that keel does not serve."""


def read_targets(
    path: Path | str, given: str | None = None, allowed: Collection[type[Target]] = ()
) -> list[Target]:
    """`given` is the ecosystem of lines that name none. Raises UsageError for all bad lines.

    Those of the two classes above are bad, unless they are `allowed`.
    """
    try:
        # Names and versions are ASCII, so the code page of a spreadsheet's notes does not matter.
        lines = read_text(Path(path), errors="replace").split("\n")
    except Unreadable as error:
        raise UsageError(str(error)) from None
    listed: list[_Line] = []
    for at, line in enumerate(lines):
        result = _attempt(_listed, line, given)
        if not (isinstance(result, list) and result) and (table := _Table.at(lines, at, given)):
            listed = [_Line(it.at, _attempt(table.above, lines[it.at], it.result)) for it in listed]
            listed += table.rows(lines, at)
            break
        listed.append(_Line(at, result))
    else:
        _doubt_hidden_header(lines, listed)
    listed = [
        _Line(at, it if isinstance(it, str) else _attempt(_only, allowed, it)) for at, it in listed
    ]
    problems = [f"{path}, line {at + 1}: {it}" for at, it in listed if isinstance(it, str)]
    if problems:
        more = [f"and {len(problems) - SHOWN:,} more lines"] * (len(problems) > SHOWN)
        raise UsageError("\n".join(problems[:SHOWN] + more))
    return [target for _, result in listed if isinstance(result, list) for target in result]


def _only(allowed: Collection[type[Target]], targets: list[Target]) -> list[Target]:
    for it in (it for it in targets if type(it) not in (Target, *allowed)):
        if type(it) is VersionRange:
            raise _inexact(it.whole, it.version or "")
        known = " or ".join(ECOSYSTEMS)
        step = "; --skip-other-ecosystems passes over such lines" * bool(allowed)
        raise KeelError(f"unknown ecosystem {it.ecosystem[:80]!r}: expected {known}{step}")
    return targets


def _inexact(whole: Target, text: str) -> KeelError:
    ways = f"{whole} means all, and with @VERSION just that one"
    return KeelError(f"{text.strip()[:300]!r} is no list of exact versions; {ways}")


def _attempt(read: Callable[P, list[Target]], *args: P.args, **options: P.kwargs) -> _Result:
    try:
        targets = read(*args, **options)
    except (KeelError, csv.Error) as error:
        return str(error)
    if any("\ufffd" in f"{it.project}{it.version}{it.filename}" for it in targets):
        return "it is not UTF-8 text"
    return targets


def _listed(line: str, given: str | None) -> list[Target]:
    text = _uncommented(line)
    return _read_line(_BULLET.sub("", text), given) if text else []


def _uncommented(text: str) -> str:
    return (_COMMENT.sub("", text) if "#" in text else text).strip()


def _doubt_hidden_header(lines: list[str], listed: list[_Line]) -> None:
    """Without a header every cell after the name is a version, and so would a fixed one be."""
    first = next((it.at for it in listed if it.result), None)
    if first is None or _SPELLED_OUT.match(lines[first]):
        return
    for at in range(first):
        if any(lines[at].count(it) == lines[first].count(it) > 1 for it in _DELIMITERS):
            cause = "it may be a header, and has no columns called name and version"
            listed[at] = _Line(at, f"{cause}: call them so, or delete the line")


def read_line(text: str, given: str | None = None) -> list[Target]:
    """A target, or a name with one version or several. Raises UsageError."""
    targets = _read_line(text, given)
    try:
        return _only((), targets)
    except KeelError as error:
        raise UsageError(f"cannot read the target {text[:300]!r}: {error}") from None


def _read_line(text: str, given: str | None) -> list[Target]:
    spelled_out = text[:7].lower().startswith(("pkg:", "sha256:"))
    try:
        if "?" in text and (image := read_standard_url(text)):
            return [image]
        if (purl := _ANY_PURL.match(text)) and not _OURS_TOO.match(purl[1]):
            return [OtherEcosystem(purl[1], purl[2])]
        if several := _PURL_WITH_SEVERAL.fullmatch(text):
            project = parse_target(several[1])
            return _releases(ecosystem(project.ecosystem), project.project, several[2])
        plain = "" if spelled_out else _EXTRAS.sub(r"\1", text.replace('"', ""))
        pin = _COORDINATES.fullmatch(plain) or _BOUNDED.fullmatch(plain) or _PIN.fullmatch(plain)
        if pin:
            return _releases(_ecosystem_of(pin[1], pin[2], given), pin[1], pin[3])
    except KeelError as error:
        raise UsageError(f"cannot read the target {text[:300]!r}: {error}") from None
    return [parse_target(text)]


class _Table:
    """The columns that a header gives. A `#` starts a comment only where no cell can."""

    def __init__(self, titles: Sequence[str], delimiter: str, given: str | None) -> None:
        self._titles = [
            re.sub("[^a-z]", "", _uncommented(it.lstrip("# ")).lower()) for it in titles
        ]
        self._delimiter, self._given = delimiter, given
        self._places = {
            column: [at for at, title in enumerate(self._titles) if pattern.fullmatch(title)]
            for column, pattern in _COLUMNS.items()
        }
        self._is_by_name = bool(self._places["name"] and self._places["versions"])

    @classmethod
    def at(cls, lines: list[str], at: int, given: str | None) -> "_Table | None":
        """None unless this line starts the header of a table of packages."""
        is_comment = lines[at].lstrip().startswith("#")
        for delimiter in sorted(_DELIMITERS, key=lines[at].count, reverse=True):
            with suppress(csv.Error):
                titles, _ = _record(lines, at, delimiter, at + HEADER_LINES)
                table = cls(titles, delimiter, given)
                if table._is_by_name or (table._places["target"] and len(titles) > is_comment):
                    return table
        return None

    def above(self, line: str, result: _Result) -> list[Target]:
        """What a line above the header names: nothing, if it is a title."""
        if _SPELLED_OUT.match(_BULLET.sub("", line.strip())):
            if isinstance(result, str):
                raise KeelError(result)
            return result
        cells = next(csv.reader([line], delimiter=self._delimiter), [])
        if len(cells) > 1 and sum(bool(it.strip()) for it in cells) == 1:
            result = []  # as a spreadsheet saves a title
        if any(type(it) is list and it for it in (result, _attempt(self._targets, cells))):
            raise KeelError(
                "it is above the header, and may be a title or a target: start a title with #"
            )
        return []

    def rows(self, lines: list[str], header: int) -> Iterator[_Line]:
        table, (_, end) = self, _record(lines, header, self._delimiter, len(lines))
        while (at := end) < len(lines):
            end = at + 1
            if lines[at].lstrip().startswith("#"):
                result = _attempt(table._comment, lines[at])
            else:
                try:
                    cells, end = _record(lines, at, table._delimiter, len(lines))
                except csv.Error as error:
                    yield _Line(at, str(error))
                    return  # where the next row starts is not known
                result = _attempt(table._targets, cells)
            if not (isinstance(result, list) and result):
                other = _Table.at(lines, at, self._given)
                if other and (other._is_by_name or other._titles == table._titles):
                    table, (_, end) = other, _record(lines, at, other._delimiter, len(lines))
                    continue
            yield _Line(at, result)

    def _comment(self, line: str) -> list[Target]:
        cells = next(csv.reader([line], delimiter=self._delimiter))
        named = self._places["target"] + self._places["name"]
        is_first_read = any(0 in places for places in self._places.values())
        if not is_first_read and any(cells[at].strip() for at in named if at < len(cells)):
            raise KeelError(
                "it may be a comment or a row: quote its first cell, or delete the line"
            )
        return []

    def _targets(self, cells: Sequence[str]) -> list[Target]:
        is_list = len(cells) == 1 or (self._is_by_name and len(self._titles) == 2)
        if is_list and cells and _SPELLED_OUT.match(cells[0]) and not self._places["target"]:
            return _listed(self._delimiter.join(cells), self._given)
        if any(map(_uncommented, cells[len(self._titles) :])):
            raise KeelError("it has more cells than the header: quote a list of versions")
        if not any(it.strip() for it in cells):
            return []
        row = {column: _cell(column, cells, places) for column, places in self._places.items()}
        if re.fullmatch(r"\d+,\d+", row["versions"]):
            raise KeelError(f"{row['versions'][:300]} may be two versions, or a decimal number")
        if row["target"]:
            return self._with_versions(_read_line(row["target"], self._given), row["versions"])
        name = "/".join(filter(None, (row["scope"], row["name"])))
        if row["ecosystem"] and not _OURS_TOO.match(row["ecosystem"]):
            return [OtherEcosystem(row["ecosystem"], f"{name} {row['versions']}".strip())]
        kind = _ecosystem_of(name, "", row["ecosystem"].lower() or self._given)
        return _releases(kind, name, row["versions"])

    def _with_versions(self, named: list[Target], versions: str) -> list[Target]:
        """What a row means that has a package URL, and perhaps a cell of versions."""
        if type(first := named[0]) is OtherEcosystem:
            return named
        is_whole = bool(first.project and not first.version and not first.digest)
        if not (versions or (is_whole and any("version" in it for it in self._titles))):
            return named
        if not first.project or (len(named) == 1 and versions == first.version):
            return named
        listed = _releases(ecosystem(first.ecosystem), first.project, versions)
        own, others = {it.release.prefix for it in named}, {it.prefix for it in listed}
        if own == others:
            return named
        if is_whole or (own < others and first == first.release):
            return listed
        raise KeelError("its package URL and its column of versions disagree")


def _record(lines: list[str], at: int, delimiter: str, limit: int) -> tuple[list[str], int]:
    """The cells of the record that starts at a line, and the line after it. Raises csv.Error."""
    rest = (lines[it].rstrip(" ") + "\n" for it in range(at, min(limit, len(lines))))
    reader = csv.reader(rest, delimiter=delimiter, skipinitialspace=True, strict=True)
    return next(reader), at + reader.line_num


def _cell(column: str, cells: Sequence[str], places: Sequence[int]) -> str:
    own = [cells[at] for at in places if at < len(cells)]
    if any(map(_LISTED_AFTER_COMMENT.search, own)):
        raise KeelError(f"its cell of {column} goes on after a #")
    texts = set(map(_uncommented, own)) - {""}
    if len(texts) > 1:
        raise KeelError(f"two columns give its {column}")
    return texts.pop() if texts else ""


def _ecosystem_of(name: str, separator: str, given: str | None) -> Ecosystem:
    if given:
        return BY_OTHERS_NAME.get(given) or ecosystem(given)
    kinds = [kind for kind in WITH_INSTALLERS.values() if _is_name(kind, name)]
    # Where ecosystems write their pins alike, the first keeps the names that could be either's.
    alike = [kind for kind in WITH_INSTALLERS.values() if kind.pin_separator == separator]
    kinds = [kind for kind in alike if kind in kinds][:1] or alike[:1] or kinds
    if len(kinds) > 1:
        options = " or ".join(kind.name for kind in kinds)
        raise KeelError(f"{name[:300]} could be a package of {options}: say which with --ecosystem")
    if not kinds:
        raise KeelError(f"{name[:300]!r} is not the name of a package")
    return kinds[0]


def _is_name(kind: Ecosystem, name: str) -> bool:
    try:
        return bool(kind.normalize(name))
    except KeelError:
        return False


def _releases(kind: Ecosystem, name: str, text: str) -> list[Target]:
    """No version is an error, since a cell that was left empty must not mean the whole project."""
    project = kind.normalize(name)
    versions = list(filter(None, (it.lstrip("=") for it in _BETWEEN_VERSIONS.split(text))))
    if not versions or not all(map(kind.is_exact, versions)) or may_be_range(kind, text):
        if read_range(kind, text):
            return [VersionRange(kind.name, project, text.strip())]
        raise _inexact(Target(kind.name, project), text)
    for version in versions:
        kind.check_version(version)
    return [Target(kind.name, project, version) for version in versions]
