"""Reading OSV records, and keeping what those about malware say of keel's ecosystems."""

import gzip
import re
import zipfile
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from itertools import groupby
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from keelmirror.ecosystems import BY_OTHERS_NAME, ECOSYSTEMS, WITH_INSTALLERS
from keelmirror.ecosystems.base import Ecosystem
from keelmirror.ecosystems.linked import is_linked
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.ecosystems.upstream import seconds_of
from keelmirror.errors import KeelError
from keelmirror.intake.advised_images import has_host, image_in
from keelmirror.intake.severities import severity_of
from keelmirror.verify.leaves import Hold, HoldSource, Packed, Range
from keelmirror.verify.verdict import covers
from keelmirror.wire.writes import Assess

MAX_RECORD_BYTES = 16 << 20
MAX_DOCUMENT_BYTES = 1 << 30
MAX_DEPTH = 50
_COMPARED_RANGES = 20
EMBEDDED_MALICIOUS_CODE = "CWE-506"
# PyPI's own advisories have no CWE. A flaw that "a malicious server" can exploit is no malware.
_SUSPECT = re.compile(
    r"malware|backdoor|trojan|typo-?squat|crypto.?min|\bMAL-[0-9]|CWE-(507|509|510|511|912)\b"
    r"|(contain|includ|inject|insert|embed|publish|ship|replaced with)\w* (\w+ ){0,3}malicious"
    r"|malicious (version|release|dependency)|(package|project) (is|was) malicious"
    r"|(package|project|account|release|version)s? (\w+ ){0,4}(compromised?|hijacked|taken over)"
    r"|(compromised|hijacked) (package|release|version)",
    re.IGNORECASE,
)
_MALFORMED = msgspec.DecodeError, UnicodeDecodeError, RecursionError
_BAD_ARCHIVE = zipfile.BadZipFile, gzip.BadGzipFile, zlib.error, EOFError, RuntimeError
_STRING_OR_BRACKET = re.compile(r'"(?:[^"\\]++|\\.)*+"?|[\[\]{}]')
_IMAGES = "oci", "docker"  # as types of package URLs
_PURL = re.compile(r"pkg:/*([^/]+)/[^?#]+", re.IGNORECASE)  # without qualifiers
_NUMBERS = re.compile(r"v?([0-9]{1,15})(?:\.([0-9]{1,15}))?(?:\.([0-9]{1,15}))?")
_NO_BOUND = "a range has no bound"
_FRACTION = re.compile(r"\.([0-9]+)")
_ESCAPE = re.compile(r"\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.", re.IGNORECASE)


class Claim(Packed, frozen=True):
    """All that one advisory says of one project."""

    ecosystem: str
    project: str
    versions: tuple[str, ...]
    ranges: tuple[Range, ...]


class Advisory(Packed, frozen=True):
    id: str
    reason: str = ""
    claims: tuple[Claim, ...] = ()  # none if it is withdrawn, or is not about malware
    withdrawn: int = 0  # seconds since 1970, if that is later than the record itself
    flaw: str = ""  # the first part of it that could not be understood
    partial: bool = False  # it may name more than its claims, so it ends no hold
    suspicion: str = ""  # what it names and says, if it is not marked as malware but reads like it
    located: bool = False  # it names a repository, and so is not about the public registry
    modified: int = 0  # nanoseconds since 1970, if it has a date that can be true
    assessments: tuple[Assess, ...] = ()  # for the policy, unless it is about malware
    unrated: bool = False  # it gives no severity for one of the packages that it names
    unbounded: str = ""  # a bound that was not understood, so that they may cover too much


class FeedBatch(NamedTuple):
    advisories: list[Advisory]
    modified: dict[str, str]  # by id, of every record
    unreadable: int
    damaged: tuple[str, ...] = ()  # the ids of those, as far as they can be told
    next_page: str = ""  # its token, if the feed goes on

    def __reduce__(self) -> tuple[Callable[[bytes], "FeedBatch"], tuple[bytes]]:
        """It comes from a worker process, and pickle takes seconds over a public feed."""
        return _unpacked, (msgspec.msgpack.encode(self),)


def _unpacked(packed: bytes) -> FeedBatch:
    return msgspec.msgpack.decode(packed, type=FeedBatch)


class _Package(msgspec.Struct, gc=False):
    ecosystem: str | None = None
    name: str | None = None
    purl: Any = None


class _Range(msgspec.Struct, gc=False):
    type: str | None = None
    events: list[dict[str, Any]] | None = None


class _Affected(msgspec.Struct, gc=False):
    package: _Package | None = None
    versions: list[Any] | None = None
    ranges: list[_Range] | None = None
    severity: Any = None


class _Specific(msgspec.Struct, gc=False):
    cwe_ids: Any = None
    severity: Any = None


class _Categories(msgspec.Struct, gc=False):
    categories: list[Any] = []


class _Categorized(msgspec.Struct, gc=False):
    database_specific: _Categories


class _Named(msgspec.Struct, gc=False):
    id: str


class _Record(msgspec.Struct, gc=False):
    id: str
    modified: str = ""
    withdrawn: str | None = None
    summary: Any = None
    details: Any = None
    aliases: Any = None
    severity: Any = None
    affected: list[msgspec.Raw] | None = None
    database_specific: _Specific | None = None


_decode_document = msgspec.json.Decoder(list[msgspec.Raw] | dict[str, msgspec.Raw]).decode
_decode_list = msgspec.json.Decoder(list[msgspec.Raw]).decode
_decode_record = msgspec.json.Decoder(_Record).decode
_decode_categorized = msgspec.json.Decoder(_Categorized).decode
_decode_affected = msgspec.json.Decoder(_Affected).decode


def read_file(path: Path) -> FeedBatch:
    """A zip of records, or JSON: a record, a list, `{"vulns": [...]}`, or a record a line."""
    try:
        with path.open("rb") as file:
            start = file.read(2)
        if start == b"PK":
            return _batch(_members(path))
        with gzip.open(path) if start == b"\x1f\x8b" else path.open("rb") as source:
            return read_json(source.read(MAX_DOCUMENT_BYTES))
    except _BAD_ARCHIVE as error:
        raise ValueError(str(error)) from None


def read_json(body: bytes) -> FeedBatch:
    try:
        return _document(body)
    except _MALFORMED:
        pass
    try:
        return _document(_repaired(body))
    except _MALFORMED:
        lines = [line for line in body.split(b"\n") if line.strip()]
        if not lines:
            raise ValueError("it is empty") from None
        batch = _batch(lines)
        if 2 * batch.unreadable > len(lines) and not _record(lines[0]):
            raise  # it is one document, which was cut short
        return batch


def _document(body: bytes) -> FeedBatch:
    document: list[msgspec.Raw] | dict[str, msgspec.Raw] = _decode_document(body)
    if isinstance(document, list):
        return _batch(document)
    token = document.get("next_page_token")
    if "vulns" in document:
        records = _decode_list(document["vulns"])
    else:  # OSV leaves out an empty list
        records = [msgspec.Raw(body)] if document.keys() - {"next_page_token"} else []
    return _batch(records)._replace(next_page=str((token and msgspec.json.decode(token)) or ""))


def merged(pages: Sequence[FeedBatch]) -> FeedBatch:
    modified: dict[str, str] = {}
    newest: dict[str, tuple[tuple[int, bool], Advisory]] = {}
    for page in pages:
        for (name, date), advisory in zip(page.modified.items(), page.advisories, strict=True):
            rank = _rank(advisory, date)
            if name not in newest or rank >= newest[name][0]:
                newest[name], modified[name] = (rank, advisory), date
    unreadable = sum(it.unreadable for it in pages)
    damaged = tuple(name for it in pages for name in it.damaged)
    return FeedBatch([it for _, it in newest.values()], modified, unreadable, damaged)


def _repaired(body: bytes) -> bytes:
    """Without what would make the decoder give up on a whole document for one record's sake:
    bytes that are not UTF-8, lone surrogates, and nesting without end.
    """
    text = body.decode("utf-8-sig", "replace")
    text = _ESCAPE.sub(lambda escape: "\ufffd" if escape[1] else escape[0], text)
    parts, depth, start = [], 0, 0
    for token in _STRING_OR_BRACKET.finditer(text):
        if token[0] in "[{" and (depth := depth + 1) == MAX_DEPTH:
            parts.append(text[start : token.start()] + "null")
        elif token[0] in "]}" and (depth := depth - 1) == MAX_DEPTH - 1:
            start = token.end()
    return "".join([*parts, text[start:]]).encode()


def _members(path: Path) -> Iterator[bytes]:
    with zipfile.ZipFile(path) as archive:
        files = [it for it in archive.infolist() if not it.is_dir()]
        records = [it for it in files if it.filename.lower().endswith(".json")]
        if files and not records:
            raise ValueError("it holds no .json file")
        for member in records:
            try:
                with archive.open(member) as file:
                    yield file.read(MAX_RECORD_BYTES)
            except _BAD_ARCHIVE:
                yield b""


def _record(document: bytes | msgspec.Raw) -> _Record | None:
    try:
        return _decode_record(document)
    except _MALFORMED:
        pass
    try:
        return _decode_record(_repaired(bytes(document)))
    except _MALFORMED:
        return None


def _batch(documents: Iterable[bytes | msgspec.Raw]) -> FeedBatch:
    modified: dict[str, str] = {}
    advisories, unreadable, damaged = dict[str, Advisory](), 0, []
    for document in documents:
        if not ((record := _record(document)) and record.id):
            unreadable += 1
            with suppress(*_MALFORMED):
                damaged.append(msgspec.json.decode(document, type=_Named).id)
            continue
        new, old = _advisory(record), advisories.get(record.id)
        if not old or _rank(new, record.modified) >= _rank(old, modified[record.id]):
            advisories[record.id], modified[record.id] = new, record.modified
    return FeedBatch(list(advisories.values()), modified, unreadable, tuple(damaged))


def _rank(advisory: Advisory, modified: str) -> tuple[int, bool]:
    """Of a record's forms the newest counts, and of two with one date the one that holds."""
    return nanoseconds(modified) or 0, bool(advisory.claims and not advisory.withdrawn)


def nanoseconds(text: str) -> int | None:
    """An RFC 3339 time. `datetime` alone would drop the last three digits that OSV gives."""
    fraction = _FRACTION.search(text)
    try:
        moment = datetime.fromisoformat(_FRACTION.sub("", text).strip().upper())
        seconds = int(moment.replace(tzinfo=moment.tzinfo or UTC).timestamp())
    except (ValueError, OverflowError):
        return None
    return seconds * 10**9 + (int(fraction[1][:9].ljust(9, "0")) if fraction else 0)


def _advisory(record: _Record) -> Advisory:
    name = record.id.replace("/", "-")[:200]
    weaknesses = str(record.database_specific.cwe_ids) if record.database_specific else ""
    withdrawn = seconds_of(record.withdrawn.upper()) if record.withdrawn else 0
    malware = (
        name.startswith("MAL-")
        or repr(EMBEDDED_MALICIOUS_CODE) in weaknesses
        or any(map(_is_marked_malicious, record.affected or ()))
    )
    if 0 < withdrawn <= seconds_of(record.modified.upper()):
        return Advisory(name)
    rated = Advisory(name) if malware else _rated(name, record)
    words = f"{record.summary} {record.details} {record.aliases} {weaknesses}"
    if not (malware or _SUSPECT.search(words)):
        return replace(rated, withdrawn=withdrawn * bool(rated.assessments))
    reason = f"{name}: {str(record.summary or 'malware')[:300]}"
    flaws = ["its text is not valid Unicode"] if "\ufffd" in reason else []
    if record.withdrawn and not withdrawn:
        flaws.append(f"{record.withdrawn[:80]!r} is no time of withdrawal")
    named: dict[tuple[str, str], tuple[dict[str, None], dict[Range, None]]] = {}
    unread = [] if record.affected else ["it names no package"]
    located = False
    for raw in record.affected or ():
        try:
            affected = _decode_affected(raw)
            target = _target(package := affected.package or _Package())
        except (*_MALFORMED, KeelError) as error:
            unread.append(f"one of its packages is malformed: {error}")
            continue
        if target:
            versions, ranges = named.setdefault((target.ecosystem, target.project), ({}, {}))
            located |= ":" in (package.ecosystem or "")
            if target.version:
                affected.versions = [target.version, *(affected.versions or ())]
            if is_linked(target) and any(map(_has_bounds, affected.ranges or ())):
                flaws.append(f"tags have no order: revoke those of {target.whole} that it means")
                affected.ranges = None
            if is_linked(target) and not has_host(target.project):
                flaws.append(f"{target.whole} names no registry: revoke the images that it means")
            _add_affected(ECOSYSTEMS[target.ecosystem], affected, versions, ranges, flaws)
        elif (purl := _PURL.match(str(package.purl).strip())) and purl[1].lower() == "generic":
            flaws.append(f"no advisory holds a plain file: revoke {purl[0][:300]}")
    claims = tuple(Claim(*key, (*one,), (*other,)) for key, (one, other) in named.items())
    if not malware:
        projects = ", ".join(str(Target(*key)) for key in list(named)[:5])
        said = " ".join(str(record.summary or record.details).split())[:300]
        suspicion = projects and f"{projects}: {said}"
        return replace(rated, withdrawn=withdrawn, suspicion=suspicion)
    # By OSV's rule such a package has no affected version: a GIT range is one of commits.
    unread += (
        f"it gives no version of {Target(it.ecosystem, it.project)}, and no range of versions"
        for it in claims
        if not (it.versions or it.ranges)
    )
    flaw = next(iter(flaws + unread), "")
    return Advisory(name, reason, claims, withdrawn, flaw, bool(unread), located=located)


def _rated(name: str, record: _Record) -> Advisory:
    """With an assessment of each package that it gives a severity and some versions."""
    found, flaws, unrated, partial = list[Assess](), list[str](), False, False
    word = record.database_specific and record.database_specific.severity
    for raw in record.affected or ():
        try:
            affected = _decode_affected(raw)
            target = _target(affected.package or _Package())
        except (*_MALFORMED, KeelError):
            partial = True
            continue
        target = None if target and is_linked(target) else target  # the policy judges no images
        severity = target and (severity_of(affected.severity) or severity_of(record.severity, word))
        unrated |= bool(target and not severity)
        if target and severity:
            kind, versions, ranges = (
                WITH_INSTALLERS[target.ecosystem],
                dict[str, None](),
                dict[Range, None](),
            )
            affected.versions = [*filter(None, [target.version]), *(affected.versions or ())]
            _add_affected(kind, affected, versions, ranges, flaws)
            # Feeds spell out the versions of each range, which every mirror would have to store.
            within = Hold(HoldSource.POLICY, ranges=tuple(ranges)[:_COMPARED_RANGES])
            others = tuple(it for it in versions if not (ranges and covers(within, it, kind)))
            if others or ranges:
                found.append(
                    Assess(target.ecosystem, target.project, name, severity, others, (*ranges,))
                )
    bound = next((it for it in flaws if it.startswith(_NO_BOUND)), "")
    return Advisory(name, partial=partial, assessments=(*found,), unrated=unrated, unbounded=bound)


def _has_bounds(span: _Range) -> bool:
    return span.events != [{"introduced": "0"}]


def _is_marked_malicious(affected: msgspec.Raw) -> bool:
    """As RustSec does it, whose records have no CWE."""
    try:
        return "malicious" in _decode_categorized(affected).database_specific.categories
    except _MALFORMED:
        return False


def ecosystem_named(text: str) -> str:
    """In lower case, and without the repository that may follow, as in `Maven:URL`."""
    return text.partition(":")[0].strip().lower()


def _target(package: _Package) -> Target | None:
    """None for a package of another ecosystem. Raises KeelError."""
    stated, name = ecosystem_named(package.ecosystem or ""), (package.name or "").strip()
    if name and (kind := BY_OTHERS_NAME.get(stated)):
        return Target(kind.name, kind.normalize(name))
    if purl := _PURL.match(str(package.purl).strip()):
        if purl[1].lower() in _IMAGES:
            return image_in(package.purl.strip())
        return parse_target(purl[0]) if purl[1].lower() in WITH_INSTALLERS else None
    if not stated or stated in BY_OTHERS_NAME:
        raise KeelError("it has no purl, and lacks an ecosystem or a name")
    return None


def _add_affected(
    kind: Ecosystem,
    affected: _Affected,
    versions: dict[str, None],
    ranges: dict[Range, None],
    flaws: list[str],
) -> None:
    stated = affected.versions or []
    for each in affected.ranges or ():
        if (order := (each.type or "").strip().upper()) == "GIT":
            continue
        if order not in ("SEMVER", "ECOSYSTEM") or not each.events:
            flaws.append("a range has no events, or is of no known type")
            continue
        events = [(name, str(at).strip()) for event in each.events for name, at in event.items()]
        start = events[0][1] if events else "0"
        if start != "0" and sorted(events) == [("introduced", start), ("last_affected", start)]:
            stated.append(start)  # which needs no place in the order of versions
        else:
            ranges.update(dict.fromkeys(_ranges(kind, events, flaws)))
    for version in stated:
        try:
            kind.check_version(version := str(version).strip())
            versions[version] = None  # an old release may have just that name
            if not (kind.is_exact(version) or kind.by_digest):
                flaws.append(f"{version[:80]!r} is not one version, and is held only as spelled")
        except KeelError as error:
            flaws.append(str(error))


def _ranges(kind: Ecosystem, events: list[tuple[str, str]], flaws: list[str]) -> Iterator[Range]:
    """OSV's events, which come in any order, as intervals. A bound that is no version is none."""
    start: str | None = None
    placed: list[tuple[Any, str, str]] = []
    limits: list[tuple[Any, str] | None] = []  # None is no limit
    for name, version in events:
        if name == "introduced" and version == "0":
            start = ""
        elif name == "limit" and "*" in version:
            limits.append(None)
        elif name in ("introduced", "fixed", "last_affected", "limit"):
            order = kind.version_order(version) if len(version) < 256 else None
            if order is None and (numbers := _NUMBERS.fullmatch(version)):  # such as 1.2 or 1.02.3
                version = ".".join(str(int(it)) for it in numbers.groups("0"))
                order = kind.version_order(version)
            if order is None:
                flaws.append(f"{_NO_BOUND} where it says {name} {version[:80]!r}")
                start = "" if name == "introduced" else start
            if name == "limit":
                limits.append(None if order is None else (order, version))
            elif order is not None:
                placed.append((order, name, version))
    if limits and None not in limits:
        order, version = max(filter(None, limits))
        placed = [*(it for it in placed if it[0] < order), (order, "fixed", version)]
    for _, group in groupby(sorted(placed), lambda it: it[0]):
        at = {name: version for _, name, version in group}
        introduced, end = at.get("introduced"), at.get("fixed") or at.get("last_affected")
        if end is None:
            start = introduced if start is None else start
        elif start is not None:
            yield Range(start, end, "fixed" not in at)
            start = introduced
        elif introduced and "fixed" not in at:
            yield Range(introduced, end, True)
    if start is not None:
        yield Range(start)
