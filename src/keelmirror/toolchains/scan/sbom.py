"""Reading the packages that a CycloneDX or SPDX document lists, by their package URLs."""

import json
import re
from base64 import b64decode
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import Element

from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.documents import parse_xml, yaml_documents
from keelmirror.ecosystems.pins import (
    Holding,
    Pin,
    Reading,
    Skipped,
    Unread,
    marked_encoding,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError
from keelmirror.toolchains import SUPPORT
from keelmirror.toolchains.scan.finder import START, ListEntry
from keelmirror.toolchains.scan.known import unknown

# Keys come in any order, so the start of a large document may show only those of an entry.
_START = re.compile(
    rb'\A(?:\s|(?://|```)[^\n]*+)*+(\[\s*+)?\{.*"(bomFormat|bom-ref|purl|spdxVersion|SPDXID|spdxId|https://spdx\.org/rdf/[^"]*+'
    rb'|https://(spdx\.dev/Document|cyclonedx\.org/bom)[^"]*+'
    # An envelope, by any of its keys.
    rb'|payloadType|payload"\s*+:\s*+"[\w+/=\\-]{2000}[^"]*+|signatures"\s*+:\s*+\[\s*+\{\s*+"(sig|keyid|cert)'
    rb'|eyJfdHlwZSI[^"]*+'
    rb'|application/vnd\.dev\.sigstore\.bundle[^"]*+)("|\Z)'
    rb"|\A\s*+<.*(cyclonedx\.org/schema/bom|spdx\.org/rdf|<SPDXID>|<spdxVersion>)"
    rb"|^(SPDXVersion|spdxVersion|SPDXID): ",
    re.DOTALL | re.MULTILINE,
)
_OTHER_FORM = "keel does not read SPDX 3 or RDF: convert it to SPDX 2 or CycloneDX"
_PAYLOADS = re.compile(r"in-toto|cyclonedx|spdx", re.IGNORECASE)  # in an envelope's media type
_ENVELOPE = re.compile(r'"(payload|payloadType|signatures)"|application/vnd\.dev\.sigstore\.bundle')
_PAYLOAD = re.compile(r'"payload"\s*+:\s*+"([^"]++)')
_LIST = re.compile(
    r'"(bomFormat|spdxVersion)"|<spdxVersion>|(SPDXVersion|spdxVersion): '
    r"|cyclonedx\.org/schema|spdx\.org/rdf"
)
SOURCE = "keel:source"  # the property of a folder or a commit in a bill of keel's own
_NOT_SPACE = re.compile(r"\S")
_SHA256 = re.compile(r"[0-9a-fA-F]{64}")


def may_be_sbom(start: bytes) -> bool:
    return bool(_START.search(_decode(start).encode()))


def read_sbom(path: Path) -> Reading:
    """Gives nothing for another kind of document."""
    if (entries := _entries(_decode(read_bytes(path)).lstrip())) is None:
        return
    pins, others = dict[Pin, None](), 0
    finders = {name: kind.finder() for name, kind in SUPPORT.items()}
    for entry in entries:
        digests = tuple(bytes.fromhex(it) for it in entry.hashes if _SHA256.fullmatch(it))
        try:
            release = _release(entry.url)
        except KeelError as error:
            yield Unread(path, str(error))
            continue
        if release is None:
            others += 1
            pins |= {Pin(None, (it,)): None for it in digests}
            continue
        if digest := release.digest or _digest_in(release.version):  # it is stopped under any name
            pins[Pin(None, (digest,))] = None
        if not release.project:
            continue
        finder = finders[release.ecosystem]
        file = release.version and entry.qualifiers.get("file_name")
        for pin in [Pin(release, filenames=(file,))] if file else finder.listed(release, entry):
            pins[pin._replace(digests=digests)] = None
    if others == len(entries) and not any(it.url == SOURCE for it in entries):
        yield Unread(path, "none of its entries has a package URL of keel's ecosystems")
    elif others:
        yield Skipped(path, f"{others:,} of its entries are no packages of keel's ecosystems")
    yield Holding(path, tuple(pins), "build what it describes again, without that {name}")


def _release(url: str) -> Target | None:
    """None for what cannot be in the catalog. Scanners call anything `generic`, by any name."""
    if not (kind := ECOSYSTEMS.get(url[4:].lstrip("/").partition("/")[0].lower())):
        return None
    if kind.by_digest:  # an image's repository and tag may be qualifiers
        with suppress(KeelError):
            return parse_target(url.partition("#")[0])
    try:
        return parse_target(re.split("[?#]", url)[0])
    except KeelError:
        if kind.has_installers:
            raise
        return None


def _digest_in(version: str | None) -> bytes | None:
    kind, _, digits = (version or "").partition(":")
    return bytes.fromhex(digits) if kind == "sha256" and _SHA256.fullmatch(digits) else None


def _decode(data: bytes) -> str:
    return data.decode(marked_encoding(data) or "utf-8", "replace")


def _entries(text: str) -> list[ListEntry] | None:
    if text.startswith("<"):
        return _of_xml(parse_xml(text))
    if re.search(r"^SPDXVersion: ", text, re.MULTILINE):
        return list(_of_tags(text))
    is_json = text.startswith(("{", "[", "//", "```"))
    document = _parse_json(text) if is_json else [*yaml_documents(text), {}][0]
    if "spdx.org" in str(document.get("@context")):
        raise KeelError(_OTHER_FORM)
    if "artifacts" in document and "descriptor" in document:
        raise KeelError("keel does not read Syft's own format: convert it to CycloneDX or SPDX 2")
    lists = list(_lists_in(document))
    return [entry for each in lists for entry in each] if lists else None


def _parse_json(text: str) -> Any:
    """Attestations may come in an array, one after another, or among other text."""
    try:
        return document if isinstance(document := json.loads(text), dict) else {"": document}
    except ValueError:
        if not _ENVELOPE.search(text) or _LIST.search(text):
            raise
    documents, at = [], 0
    while following := _NOT_SPACE.search(text, at):
        try:
            document, at = json.JSONDecoder().raw_decode(text, following.start())
        except ValueError:  # a template or a log, which is no fault unless it has such a payload
            if any(_may_hold_list(_payload(it)) for it in _PAYLOAD.findall(text, at)):
                raise
            break
        documents.append(document)
    return {"": documents}


def _payload(encoded: str) -> str:
    """DSSE allows both alphabets. It may be wrapped, cut short or compressed."""
    digits = re.sub(r"\\[nr]|[^A-Za-z0-9_+/-]", "", encoded)
    data = b64decode(digits[: len(digits) - (len(digits) % 4 == 1)] + "==", "-_")
    if data.startswith(b"\x1f\x8b"):
        raise KeelError("keel does not read an envelope's compressed payload")
    return _decode(data).lstrip()


def _may_hold_list(text: str) -> bool:
    return bool(_LIST.search(text)) or '"_type"' in text


def _lists_in(value: Any, depth: int = 0) -> Iterator[list[ListEntry]]:
    """Exports and attestations wrap a list, or one for each platform, in objects of their own."""
    if isinstance(value, list):
        yield from (it for each in value if isinstance(each, dict) for it in _lists_in(each, depth))
    if not isinstance(value, dict) or depth > 4:
        return
    if isinstance(kind := value.get("payloadType"), str) and isinstance(value.get("payload"), str):
        # Its type is only its maker's word, so the payload's own content counts too.
        payload = _payload(value["payload"])
        is_list = _PAYLOADS.search(kind) or _may_hold_list(payload) or _PAYLOAD.search(payload)
        if is_list and (entries := _entries(payload)) is not None:
            yield entries
    elif isinstance(value.get("bomFormat"), str):
        _require(value.get("specVersion", 1), "1")
        own = value.get("metadata", {}).get("component")
        yield list(_components([*value.get("components", ()), *filter(None, [own])]))
    elif isinstance(value.get("spdxVersion"), str):
        _require(value["spdxVersion"].removeprefix("SPDX-"), "2")
        yield [entry for it in value.get("packages", ()) for entry in _of_package(it)]
    else:
        for key, inner in value.items():
            if key not in ("predicate", "Data") or not isinstance(inner, str):
                yield from _lists_in(inner, depth + 1)
            elif may_be_sbom(inner[:START].encode()):  # cosign keeps the signed file as text
                yield from filter(None, [_entries(inner.lstrip())])


def _require(version: object, major: str) -> None:
    if str(version).partition(".")[0] != major:
        raise KeelError(unknown("its format", version))


def _components(components: list[Any]) -> Iterator[ListEntry]:
    for it in components:
        is_source = any(each.get("name") == SOURCE for each in it.get("properties") or ())
        if is_source and not it.get("purl"):
            yield ListEntry(SOURCE)
        elif it.get("type") != "file" or it.get("purl"):
            hashes = [
                h.get("content", "") for h in it.get("hashes", ()) if h.get("alg") == "SHA-256"
            ]
            yield ListEntry(it.get("purl", ""), it.get("name", ""), hashes)
        yield from _components(it.get("components", ()))


def _of_package(package: Any) -> list[ListEntry]:
    references, sums = package.get("externalRefs", ()), package.get("checksums", ())
    urls = [it["referenceLocator"] for it in references if it.get("referenceType") == "purl"]
    hashes = [it.get("checksumValue", "") for it in sums if it.get("algorithm") == "SHA256"]
    return [ListEntry(url, str(package.get("name", "")), hashes) for url in urls or [""]]


def _of_xml(root: Element) -> list[ListEntry] | None:
    def texts(element: Element, path: str) -> list[str]:
        return [(it.text or "").strip() for it in element.iterfind(path)]

    def entries(packages: list[Element], urls: str, hashes: str) -> list[ListEntry]:
        return [
            ListEntry(url, it.findtext("name", "").strip(), texts(it, hashes))
            for it in packages
            for url in texts(it, urls) or [""]
        ]

    if root.tag == "RDF":
        raise KeelError(_OTHER_FORM)
    if root.tag == "bom":
        listed = root.findall("components//component") + root.findall("metadata/component")
        packages = [it for it in listed if it.get("type") != "file" or it.findtext("purl")]
        return entries(packages, "purl", "hashes/hash[@alg='SHA-256']")
    if root.findtext("spdxVersion"):
        urls = "externalRefs[referenceType='purl']/referenceLocator"
        return entries(
            root.findall("packages"), urls, "checksums[algorithm='SHA256']/checksumValue"
        )
    return None


def _of_tags(text: str) -> Iterator[ListEntry]:
    for package in re.split(r"(?m)^PackageName:", text)[1:]:
        urls = re.findall(r"(?m)^ExternalRef: *+\S++ ++purl ++(\S++)", package)
        hashes = re.findall(r"(?m)^PackageChecksum: *+SHA256: *+(\S++)", package)
        name = package.partition("\n")[0].strip()
        yield from (ListEntry(url, name, hashes) for url in urls or [""])
