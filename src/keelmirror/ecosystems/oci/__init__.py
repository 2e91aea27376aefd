"""Container images and other OCI artifacts: the rules for repositories, tags and digests."""

import re
from typing import Any

from keelmirror.ecosystems.base import Ecosystem
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Entry, FileRole

# Patterns are compiled on first use, since every command loads this file.
_COMPONENT = r"[a-z0-9]+(?:(?:\.|__?|-+)[a-z0-9]+)*"
_NAME = rf"(?=.{{1,255}}\Z)(?:{_COMPONENT}:[0-9]{{1,5}}/)?{_COMPONENT}(?:/{_COMPONENT})*"
_TAG = r"[A-Za-z0-9_][A-Za-z0-9._-]{0,127}"
_DIGEST = r"sha256:[0-9a-f]{64}"


class Oci(Ecosystem):
    """A project is a repository. An upstream's has its registry's host as its first component."""

    name = "oci"
    pin_separator = "@"
    has_installers = False
    has_tags = by_digest = True

    @property
    def served_at(self) -> str:
        return "/v2/"

    def normalize(self, project: str) -> str:
        if not (project.isascii() and re.fullmatch(_NAME, project.lower())):
            raise KeelError(f"{project[:300]!r} is not a valid name of a repository")
        return project.lower()

    def release_id(self, version: str) -> str:
        return version

    def version_order(self, version: str) -> Any | None:
        return None

    def is_exact(self, version: str) -> bool:
        return bool(re.fullmatch(_DIGEST, version))

    def check_version(self, version: str) -> None:
        if not re.fullmatch(f"{_TAG}|{_DIGEST}", version):
            raise KeelError(f"{version[:300]!r} is neither a tag nor sha256: and 64 hex digits")

    def check_tag(self, tag: str) -> None:
        if not is_valid_tag(tag):
            raise KeelError(f"{tag[:300]!r} is not a tag: use up to 128 letters, digits and ._-")

    def check_filename(self, filename: str) -> None:
        from keelmirror.ecosystems.linked import BLOB, MANIFEST

        if filename not in (MANIFEST, BLOB):
            raise KeelError(f"an image's files are named {MANIFEST} or {BLOB}")

    def role(self, entry: Entry) -> FileRole:
        from keelmirror.ecosystems.linked import BLOB

        return FileRole.SHARED if entry.filename == BLOB else FileRole.CODE


ECOSYSTEM = OCI = Oci()


def is_valid_tag(text: str) -> bool:
    return bool(re.fullmatch(_TAG, text))


def with_port(path: str) -> str:
    """Podman takes no colon in a path, so there an upstream's port follows an underscore."""
    return re.sub("^([^/]+)_([0-9]+)/", r"\1:\2/", path)


def namesakes(repository: str) -> list[str]:
    """The names of which a runtime may have made an upstream's HOST/NAME, and that itself."""
    host, _, name = repository.partition("/")
    short = name.removeprefix("library/") if host == "docker.io" and name.count("/") == 1 else name
    return list(dict.fromkeys((repository, name, short)))
