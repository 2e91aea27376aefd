"""Finding the licence that a package states in its own metadata. `spdx` says what that means."""

import re
from email.parser import HeaderParser
from pathlib import Path
from typing import Any, NamedTuple

from keelmirror.ecosystems.documents import parse_toml
from keelmirror.ecosystems.manifest import decode_manifest
from keelmirror.ecosystems.maven.paths import file_of
from keelmirror.ecosystems.maven.pom import MAX_POM, read_pom, texts
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.spdx import MAX_TEXT, UNKNOWN, any_of, canonical, spdx
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.unpack import tar_members, zip_members
from keelmirror.verify.leaves import Blob, Entry

_MAX_LISTED = 20  # licences of one package
_HEADERS = re.compile(
    rb"^(?:licen[cs]e(?:-expression)?:|classifier: *license ::).*(?:\n[ \t].*){0,20}", re.I | re.M
)
_IN_ARCHIVE = {"pypi": "PKG-INFO", "cargo": "Cargo.toml", "npm": "package.json"}


class Stated(NamedTuple):
    text: str = ""
    parent: Target | None = None  # the file whose licence it inherits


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
    names = (it.get("type") if isinstance(it, dict) else it for it in listed)
    return any_of([it[: MAX_TEXT + 1] for it in names if isinstance(it, str)])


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
    listed = pom.document.findall("licenses/license")[:_MAX_LISTED]
    if names := [_clearest(texts(it, "name", "url")) for it in listed]:
        return Stated(any_of(names))
    parent = pom.parent.release if pom.parent else None
    return Stated("", parent and file_of(parent, "pom"))


def _in_metadata(data: bytes) -> str:
    head = data.replace(b"\r\n", b"\n").partition(b"\n\n")[0][: 1 << 20]
    lines = b"\n".join(_HEADERS.findall(head)[:_MAX_LISTED])
    headers = HeaderParser().parsestr(lines.decode(errors="replace"))
    free = headers.get("License", "").strip()[: MAX_TEXT + 1]
    if exact := headers.get("License-Expression", "").strip() or canonical(free):
        return exact[: MAX_TEXT + 1]
    classes = (it.rpartition("::")[2].strip()[:200] for it in headers.get_all("Classifier", []))
    return _clearest([any_of([it for it in classes if it != "OSI Approved"]), free])


def _clearest(statements: list[str]) -> str:
    """The first that names a licence and its version, or else the one that says the most."""
    short = [it[: MAX_TEXT + 1] for it in statements if it]
    return min(short, key=lambda it: (spdx(it) == UNKNOWN, "LicenseRef-" in spdx(it)), default="")
