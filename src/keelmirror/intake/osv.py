"""Reading OSV advisories, and keeping what those about malware say of PyPI and npm."""

import gzip
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from packaging.version import InvalidVersion, Version

from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.npm import semver
from keelmirror.errors import KeelError

MAX_RECORD_BYTES = 16 << 20
MAX_DOCUMENT_BYTES = 1 << 30
EMBEDDED_MALICIOUS_CODE = "CWE-506"


class Span(NamedTuple):
    """A closed range of versions."""

    start: str
    end: str
    inclusive: bool  # of the end


class Claim(NamedTuple):
    ecosystem: str
    project: str
    versions: tuple[str, ...]
    spans: tuple[Span, ...]
    open_ended: bool


class Advisory(NamedTuple):
    id: str
    reason: str
    claims: tuple[Claim, ...]  # none once it is withdrawn


class Batch(NamedTuple):
    advisories: list[Advisory]
    modified: dict[str, str]  # by id, of every record
    unreadable: int


class _Package(msgspec.Struct):
    ecosystem: str = ""
    name: str = ""


class _Range(msgspec.Struct):
    type: str
    events: list[dict[str, str]]


class _Affected(msgspec.Struct):
    package: _Package | None = None
    versions: list[str] | None = None
    ranges: list[_Range] | None = None


class _Record(msgspec.Struct):
    id: str
    modified: str = ""
    withdrawn: str | None = None
    summary: str | None = None
    affected: list[_Affected] | None = None
    database_specific: dict[str, Any] | None = None


def read_file(path: Path) -> Batch:
    """A zip of records, or JSON: a record, a list, `{"vulns": [...]}`, or a record a line."""
    try:
        with path.open("rb") as file:
            start = file.read(2)
        if start == b"PK":
            return _batch(_members(path))
        with gzip.open(path) if start == b"\x1f\x8b" else path.open("rb") as source:
            return read_json(source.read(MAX_DOCUMENT_BYTES))
    except (zipfile.BadZipFile, gzip.BadGzipFile, zlib.error, EOFError, RuntimeError) as error:
        raise ValueError(str(error)) from None


def read_json(body: bytes) -> Batch:
    text = body.decode("utf-8-sig", "replace")
    try:
        document = msgspec.json.decode(text)
    except msgspec.DecodeError:
        document = [msgspec.json.decode(line) for line in text.split("\n") if line.strip()]
    if isinstance(document, dict):
        document = document.get("vulns", [document] if document else [])
    return _batch(iter(msgspec.convert(document, list[object])))


def _members(path: Path) -> Iterator[object]:
    with zipfile.ZipFile(path) as archive:
        for member in archive.infolist():
            if member.filename.endswith(".json"):
                with archive.open(member) as file:
                    text = file.read(MAX_RECORD_BYTES).decode("utf-8-sig", "replace")
                try:
                    yield msgspec.json.decode(text)
                except msgspec.DecodeError:
                    yield None


def _batch(documents: Iterator[object]) -> Batch:
    modified: dict[str, str] = {}
    advisories, unreadable = {}, 0
    for document in documents:
        try:
            record = msgspec.convert(document, _Record)
        except msgspec.ValidationError:
            unreadable += 1
            continue
        if record.modified[:19] < modified.get(record.id, "")[:19]:
            continue
        modified[record.id] = record.modified
        weaknesses = str((record.database_specific or {}).get("cwe_ids"))
        if record.id.startswith("MAL-") or repr(EMBEDDED_MALICIOUS_CODE) in weaknesses:
            name = record.id.replace("/", "-")[:200]
            claims = () if record.withdrawn else tuple(_claims(record))
            reason = f"{name}: {(record.summary or 'malware')[:300]}"
            advisories[name] = Advisory(name, reason, claims)
    return Batch(list(advisories.values()), modified, unreadable)


def _claims(record: _Record) -> Iterator[Claim]:
    for affected in record.affected or ():
        package = affected.package or _Package()
        if not (kind := ECOSYSTEMS.get(package.ecosystem.lower())):
            continue
        try:
            project = kind.normalize(package.name.strip())
        except KeelError:
            continue  # no such name can be installed
        spans: list[Span] = []
        open_ended = False
        for each in affected.ranges or ():
            if each.type in ("SEMVER", "ECOSYSTEM"):
                open_ended |= _add_spans(kind.name, each.events, spans)
        # A range of one version names it as well as a list does.
        single = [span for span in spans if span.inclusive and span.start == span.end != "0"]
        versions = []
        for version in (*(affected.versions or ()), *(span.end for span in single)):
            with suppress(KeelError):
                kind.check_version(version := version.strip())
                versions.append(version)
        wide = tuple(span for span in spans if span not in single)
        yield Claim(kind.name, project, tuple(dict.fromkeys(versions)), wide, open_ended)


def _add_spans(ecosystem: str, events: list[dict[str, str]], spans: list[Span]) -> bool:
    """Returns whether a range is left open. Events may come in any order."""
    ranks = {"fixed": 0, "introduced": 1, "last_affected": 2}
    pairs = [pair for event in events for pair in event.items()]
    limits = [version for kind, version in pairs if kind == "limit"]
    limit = None
    if limits and not any("*" in each for each in limits):
        limit = max(limits, key=lambda each: _order(ecosystem, each))
        pairs = [it for it in pairs if _order(ecosystem, it[1]) < _order(ecosystem, limit)]
        pairs.append(("fixed", limit))
    pairs = [pair for pair in pairs if pair[0] in ranks]
    start = empty = None
    for kind, version in sorted(pairs, key=lambda it: (_order(ecosystem, it[1]), ranks[it[0]])):
        if kind == "introduced":
            start = start or (None if version == empty else version)
        elif start is not None:
            spans.append(Span(start, version, kind == "last_affected"))
            start = None
        elif kind == "fixed":
            empty = version  # introduced and fixed at once, which takes in nothing
    return start is not None


def _order(ecosystem: str, version: str) -> tuple[int, Any]:
    """The version "0" comes before all, and then any that cannot be compared."""
    if version == "0":
        return 0, ""
    if ecosystem == "npm":
        padded = version + ".0" * (2 - version.count("."))
        return (2, semver.order(padded)) if semver.clean(padded) else (1, version)
    try:
        return 2, Version(version)
    except InvalidVersion:
        return 1, version


def within(ecosystem: str, version: str, span: Span) -> bool:
    start, it, end = (_order(ecosystem, each) for each in (span.start, version, span.end))
    return start <= it and (it <= end if span.inclusive else it < end)
