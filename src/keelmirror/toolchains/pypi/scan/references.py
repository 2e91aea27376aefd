"""The paths and addresses by which a Python package names its dependencies."""

import re
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.pins import by_identity
from keelmirror.ecosystems.unpack import members
from keelmirror.errors import KeelError

_REFERENCE = re.compile(r"""[\w\]][ \t]*+@[ \t]*+([^\r\n;"']+)""")
_PLACE = re.compile(r"/|\.(whl|gz|tgz|zip)\b")
_REQUIRES = re.compile(rb"(?mi)^Requires-Dist:.*")
_OF_WHEEL = re.compile(r"[^/]+\.dist-info/METADATA")


def in_text(text: str) -> list[str]:
    return [each.strip() for each in _REFERENCE.findall(text) if _PLACE.search(each)]


def in_metadata(metadata: bytes) -> list[str]:
    return in_text(b"\n".join(_REQUIRES.findall(metadata)).decode(errors="replace"))


@by_identity
def in_archive(path: Path) -> list[str]:
    """Of an sdist, only those that it states before it is built."""
    found: list[str] = []
    # An installer says best what is wrong with a damaged archive.
    with suppress(KeelError, OSError):
        for name, read in members(path):
            if path.suffix.lower() == ".whl":
                found += in_metadata(read()) if _OF_WHEEL.fullmatch(name) else ()
            elif name.partition("/")[2] == "PKG-INFO":
                found += in_metadata(read())
            elif name.partition("/")[2] == "pyproject.toml":
                found += in_text(read().decode(errors="replace"))
    return found
