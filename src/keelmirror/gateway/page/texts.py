"""Reading a package's description and README out of one of its files.

It runs as a process of its own, so that no archive can hold up a gateway or fill its memory.
"""

import os
import re
import resource
import sys
from email.parser import HeaderParser
from pathlib import Path

import msgspec

from keelmirror.ecosystems.documents import parse_toml
from keelmirror.ecosystems.maven import pom
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.pins import READ_ERRORS, cause_of
from keelmirror.ecosystems.unpack import items

METADATA = "metadata"  # in place of an ecosystem: a wheel's METADATA by itself
MAX_README, MAX_LINE = 200_000, 1000  # characters
MAX_READ, MAX_MEMORY = 4 << 20, 1 << 30
_README = re.compile(r"readme(\.(md|markdown|rst|txt|adoc))?", re.IGNORECASE)
_DESCRIBING = {
    "npm": r"[^/]+/package\.json",
    "cargo": r"[^/]+/Cargo\.toml",
    "pypi": r"[^/]+\.dist-info/METADATA|[^/]+/PKG-INFO",
}


class Texts(msgspec.Struct):
    description: str = ""
    readme: str = ""
    is_cut: bool = False
    unread: str = ""  # why something may be missing


def read_texts(kind: str, path: Path) -> Texts:
    found = Texts()
    try:
        if kind == "maven":
            document = pom.read_pom(path.read_bytes()).document
            found.description = " ".join(pom.texts(document, "description"))
        elif kind == METADATA:
            _read_metadata(path.read_text("utf-8-sig", "replace"), found)
        else:
            _read_archive(kind, path, found)
    except READ_ERRORS as error:
        found.unread = f"Its file cannot be read: {cause_of(error)}"[:MAX_LINE]
    found.description = " ".join(found.description.split())[:MAX_LINE]
    found.description = found.description.encode(errors="replace").decode()
    found.readme, found.is_cut = found.readme[:MAX_README], len(found.readme) > MAX_README
    return found


def _read_metadata(text: str, found: Texts) -> None:
    fields = HeaderParser().parsestr(text)
    found.description = fields.get("Summary", "")
    folded = re.sub(r"\n {7}[ |]", "\n", fields.get("Description", ""))
    found.readme = str(fields.get_payload()).strip("\r\n") or folded


def _read_archive(kind: str, path: Path, found: Texts) -> None:
    for item in (it for it in items(path) if it.kind == "file"):
        # A Go module's top folder is its whole path, up to its version.
        inner = (item.name.partition("@")[2] if kind == "golang" else item.name).partition("/")[2]
        is_readme = kind != "pypi" and not found.readme and _README.fullmatch(inner)
        if not (is_readme or re.fullmatch(_DESCRIBING.get(kind, ""), item.name)):
            continue
        with item.open() as member:
            text = member.read(MAX_READ).decode("utf-8-sig", "replace")
        if is_readme:
            found.readme = text
        elif kind == "pypi":
            _read_metadata(text, found)
        else:
            table = parse_json(text.encode()) if kind == "npm" else parse_toml(text)["package"]
            found.description = it if isinstance(it := table.get("description"), str) else ""


if __name__ == "__main__":
    os.nice(10)
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_MEMORY, MAX_MEMORY))
    sys.stdout.buffer.write(msgspec.json.encode(read_texts(sys.argv[1], Path(sys.argv[2]))))
