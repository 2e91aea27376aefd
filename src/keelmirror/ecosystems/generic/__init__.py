"""Plain files, such as toolchains and models. Their publisher names them, and none is opened."""

import re
from hashlib import sha256
from pathlib import Path
from typing import TYPE_CHECKING, Any

from keelmirror.ecosystems.base import Ecosystem
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Entry, FileRole

if TYPE_CHECKING:
    from keelmirror.ecosystems.manifest import Description
    from keelmirror.ecosystems.targets import Target

# Patterns are compiled on first use, since every command loads this file.
_SEGMENT = r"[A-Za-z0-9_][A-Za-z0-9._+-]*"
_NAME = rf"(?=.{{1,214}}\Z){_SEGMENT}(/{_SEGMENT})*"
_VERSION = r"[A-Za-z0-9][A-Za-z0-9._+~:-]{0,127}"
_NOTICE = r"(?i)(licen[cs]e|copying|notice|readme)(-(mit|apache|bsd))?(\.(txt|md|rst))?"
# The digests of bytes that hold nothing, and that countless releases and images have: empty files,
# empty JSON, an empty tar archive, and that as Docker compresses it for a step that adds no file.
UBIQUITOUS = {
    sha256(it + end).digest() for it in (b"", b"{}", b"[]") for end in (b"", b"\n", b"\r\n")
}
UBIQUITOUS |= {
    sha256(bytes(1024)).digest(),
    bytes.fromhex("a3ed95caeb02ffe68cdd9fd84406680ae93d633cb16422d00e8a7c22955b46d4"),
    bytes.fromhex("4f4fb700ef54461cfa02571ae0db9a0dc1e0cdb5577484a6d75e68dc38e8acc1"),
}


def is_notice(filename: str) -> bool:
    return bool(re.fullmatch(_NOTICE, filename))


class Generic(Ecosystem):
    """Case does not tell two names apart. A version is any word, and has one spelling."""

    name = "generic"
    pin_separator = "@"
    has_installers = False

    def normalize(self, project: str) -> str:
        if not re.fullmatch(_NAME, project):
            raise KeelError(
                f"{project[:300]!r} is not a valid name: use up to 214 letters, digits and ._+-,"
                " with slashes between its parts"
            )
        return project.lower()

    def release_id(self, version: str) -> str:
        return version

    def version_order(self, version: str) -> Any | None:
        if not re.fullmatch(_VERSION, version):
            return None
        parts = re.split("([0-9]+)", version)
        return tuple(int(part) if at % 2 else part for at, part in enumerate(parts))

    def check_version(self, version: str) -> None:
        if not re.fullmatch(_VERSION, version):
            raise KeelError(
                f"{version[:300]!r} is not a version: use up to 128 letters, digits and ._+~:-,"
                " with a letter or a digit first"
            )

    def check_filename(self, filename: str) -> None:
        """Unlike a package's, it may be in any script."""
        is_plain = filename.isprintable() and re.fullmatch(r"[^./\\][^/\\]*", filename)
        if not is_plain or len(filename.encode()) > 255:
            raise KeelError(f"{filename[:300]!r} is not a plain file name")

    def role(self, entry: Entry) -> FileRole:
        is_shared = entry.digest in UBIQUITOUS or is_notice(entry.filename)
        return FileRole.SHARED if is_shared else FileRole.CODE

    def describe_upload(self, path: Path, stated: "Target") -> "Description":
        from keelmirror.ecosystems.manifest import Description, Manifest

        filename = stated.filename or path.name
        return Description(stated.project, stated.version or "", filename, Manifest())


ECOSYSTEM = GENERIC = Generic()
