"""Finding the licence that a package states in its own metadata. `spdx` says what that means."""

import re
from collections.abc import Sequence
from email.parser import HeaderParser
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

from keelmirror.ecosystems.documents import parse_toml
from keelmirror.ecosystems.manifest import decode_manifest
from keelmirror.ecosystems.maven.paths import file_of
from keelmirror.ecosystems.maven.pom import MAX_POM, expanded, read_pom, texts
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.spdx import MAX_TEXT, UNKNOWN, any_of, canonical, families, spdx
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.unpack import tar_members, zip_members
from keelmirror.verify.leaves import Blob, Entry

_MAX_LISTED = 20  # licences of one package
_HEADERS = re.compile(
    rb"^(?:licen[cs]e(?:-expression)?:|classifier: *license ::).*(?:\n[ \t].*){0,20}", re.I | re.M
)
_NO_LICENSE = re.compile("OSI Approved|DFSG|Free")  # classifiers that only say what is allowed
_IN_ARCHIVE = {"pypi": "PKG-INFO", "cargo": "Cargo.toml", "npm": "package.json"}


class Stated(NamedTuple):
    text: str = ""
    parent: Target | None = None  # the file whose licence or properties it inherits
    listed: list[
        list[str]
    ] = []  # a POM's names and URLs, in place of a text, if they use properties
    properties: dict[str, str] = {}  # those of a POM that a licence may use


def is_settled(chain: Sequence[Stated]) -> bool:
    """Whether no further parent of these could change what they say."""
    return any(it.text or it.listed for it in chain) and "${" not in "".join(
        map("".join, _filled(chain))
    )


def inherited(chain: Sequence[Stated]) -> str:
    """Of a file and its parents, the nearest first."""
    return any_of([*map(_clearest, _filled(chain))])


def _filled(chain: Sequence[Stated]) -> list[list[str]]:
    properties = {name: text for it in reversed(chain) for name, text in it.properties.items()}
    listed = next((it.listed or [[it.text]] for it in chain if it.listed or it.text), [])
    return [[expanded(it, properties) for it in each] for each in listed]


def attachment_of(entry: Entry) -> Blob | None:
    """The small blob that states a file's licence, if one does."""
    if entry.ecosystem == "npm":
        return None if entry.manifest_stopped else entry.manifest
    return entry.metadata if entry.ecosystem == "pypi" else None


def stating_file(file: Target) -> Target | None:
    """The file of its release that states it. Go and plain files have no such field."""
    if file.ecosystem == "maven":
        return file_of(file.release, "pom")
    return file if file.ecosystem in _IN_ARCHIVE else None


def speaks_for_release(entry: Entry) -> bool:
    return entry.ecosystem == "maven" and entry.filename.endswith(".pom")


def in_attachment(ecosystem: str, data: bytes) -> str:
    """Empty if it states none. Raises KeelError."""
    return _in_metadata(data) if ecosystem == "pypi" else _in_json(decode_manifest(data).document)


def _in_json(document: dict[str, Any]) -> str:
    stated = document.get("license") or document.get("licenses") or document.get("licence")
    listed = stated[:_MAX_LISTED] if isinstance(stated, list) else [stated]
    ways = (
        [*map(it.get, ("type", "name", "url"))] if isinstance(it, dict) else [it] for it in listed
    )
    names = (_clearest([it for it in each if isinstance(it, str)]) for each in ways)
    return any_of([*filter(None, names)])


def in_file(file: Target, path: Path) -> Stated:
    """Raises KeelError, or one of `MALFORMED`."""
    if file.ecosystem == "maven":
        with path.open("rb") as source:
            return in_pom(source.read(MAX_POM + 1))
    is_zip = (file.filename or "").endswith((".zip", ".whl"))
    for name, read in zip_members(path, check_all=False) if is_zip else tar_members(path):
        if name.partition("/")[2] in (_IN_ARCHIVE[file.ecosystem], "METADATA" * is_zip or None):
            if file.ecosystem == "pypi":
                return Stated(_in_metadata(read()))
            if file.ecosystem == "npm":
                return Stated(_in_json(parse_json(read())))
            manifest = parse_toml(read().decode("utf-8-sig"))
            package = manifest.get("package") or manifest["project"]
            return Stated(str(package.get("license", ""))[: MAX_TEXT + 1])
    return Stated()


def in_pom(data: bytes) -> Stated:
    """Raises ValueError."""
    pom = read_pom(data)
    elements = pom.document.findall("licenses/license")[:_MAX_LISTED]
    listed = [[it[: MAX_TEXT + 1] for it in texts(each, "name", "url")] for each in elements]
    listed = [it for it in listed if any(it)]
    used = "".join(map("".join, listed))
    if listed and "${" not in used:
        return Stated(any_of([*map(_clearest, listed)]))
    named = used + "".join(it for name, it in pom.properties.items() if f"${{{name}}}" in used)
    kept = (it for it in pom.properties if "licen" in it.lower() or f"${{{it}}}" in named)
    properties = {it: pom.properties[it][:MAX_TEXT] for it in islice(kept, _MAX_LISTED)}
    own, parent = Stated("", None, listed, properties), pom.parent and pom.parent.release
    return own._replace(parent=file_of(parent, "pom")) if parent else own


def _in_metadata(data: bytes) -> str:
    head = data.replace(b"\r\n", b"\n").partition(b"\n\n")[0][: 1 << 20]
    lines = b"\n".join(_HEADERS.findall(head)[:_MAX_LISTED])
    headers = HeaderParser().parsestr(lines.decode(errors="replace"))
    free = headers.get("License", "").strip()[: MAX_TEXT + 1]
    if exact := headers.get("License-Expression", "").strip():
        return exact[: MAX_TEXT + 1]
    classes = (it.rpartition("::")[2].strip()[:200] for it in headers.get_all("Classifier", []))
    classified = any_of([it for it in classes if not _NO_LICENSE.match(it)])
    ours, theirs = families(free), families(classified)
    if ours and theirs and ours.isdisjoint(theirs):  # nothing says which of the two is right
        return f"({spdx(free)}) AND ({spdx(classified)})"
    return canonical(free) or _clearest([classified, free])


def _clearest(statements: list[str]) -> str:
    """The first that names a licence and its version, or else the one that says the most."""
    short = [it[: MAX_TEXT + 1] for it in statements if it]
    return min(short, key=lambda it: (spdx(it) == UNKNOWN, "LicenseRef-" in spdx(it)), default="")
