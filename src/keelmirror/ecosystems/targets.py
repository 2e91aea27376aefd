"""What users name on the command line: package URLs and digests."""

import re
from pathlib import Path
from urllib.parse import quote, unquote

import msgspec

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.manifest import Manifest
from keelmirror.errors import KeelError, UsageError
from keelmirror.verify.leaves import (
    Entry,
    file_key,
    project_prefix,
    release_prefix,
    tombstone_key,
)

_DIGEST = re.compile(r"sha256:\s*([0-9a-f]{64})", re.IGNORECASE)
_PURL = re.compile(
    r"pkg:/*(?P<type>[^/]+)/(?P<name>@?[^@?#]+)(@(?P<version>[^?#]*))?(\?(?P<qualifiers>[^#]*))?",
    re.IGNORECASE,
)
_COMMENT = re.compile(r"(^|\s)#.*")


class Target(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """A project, one of its versions, one file of a version, or a digest."""

    ecosystem: str = ""
    project: str = ""  # in the ecosystem's normal form
    version: str | None = None
    filename: str | None = None  # only with a version
    digest: bytes | None = None  # instead of all the above

    @classmethod
    def of(cls, entry: Entry) -> "Target":
        """The target that names exactly this file."""
        return cls(entry.ecosystem, entry.project, entry.version, entry.filename)

    @property
    def release(self) -> "Target":
        """The target that names all the files of this one's version."""
        return Target(self.ecosystem, self.project, self.version, None, self.digest)

    @property
    def prefix(self) -> bytes:
        """Where in the catalog its entries are. For a digest, the key of its tombstone."""
        if self.digest is not None:
            return tombstone_key(self.digest)
        if self.version is None:
            return project_prefix(self.ecosystem, self.project)
        release = ecosystem(self.ecosystem).release_id(self.version)
        if self.filename is None:
            return release_prefix(self.ecosystem, self.project, release)
        return file_key(self.ecosystem, self.project, release, self.filename)

    def names(self, entry: Entry) -> bool:
        """Whether an entry belongs to this target. Keys are too short to settle that."""
        if self.digest is not None:
            return entry.digest == self.digest
        if entry.project != self.project or entry.ecosystem != self.ecosystem or entry.dropped:
            return False
        if self.filename is not None and entry.filename != self.filename:
            return False
        if self.version is None or entry.version == self.version:
            return True
        release_id = ecosystem(self.ecosystem).release_id
        return release_id(entry.version) == release_id(self.version)

    def __str__(self) -> str:
        if self.digest is not None:
            return f"sha256:{self.digest.hex()}"
        text = f"pkg:{self.ecosystem}/{quote(self.project)}"
        if self.version is not None:
            text += f"@{quote(self.version, safe='')}"
        if self.filename is not None:
            text += f"?file_name={quote(self.filename, safe='')}"
        return text


def packages_inside(manifest: Manifest) -> list[Target]:
    """The releases that an npm file holds, and the digests of the tarballs among them."""
    releases = [Target("npm", *each) for each in manifest.bundled]
    return [*releases, *(Target(digest=digest) for digest in manifest.carried)]


def parse_target(text: str) -> Target:
    """Read `sha256:HEX` or a package URL. Raises UsageError."""
    text = text.strip()
    if digest := _DIGEST.fullmatch(text):
        return Target(digest=bytes.fromhex(digest[1]))
    try:
        if purl := _PURL.fullmatch(text):
            return _from_purl(purl)
        if text.lower().startswith("sha256:"):
            raise KeelError("a digest has 64 hexadecimal digits")
        raise KeelError("expected pkg:pypi/NAME@VERSION, pkg:npm/NAME@VERSION or sha256:HEX")
    except KeelError as error:
        raise UsageError(f"cannot read the target {text[:300]!r}: {error}") from None


def _from_purl(purl: re.Match[str]) -> Target:
    kind = ecosystem(purl["type"].lower())
    project = kind.normalize(unquote(purl["name"]).strip())
    version = filename = None
    if purl["version"] is not None:
        # An empty version is refused: `name@$UNSET` must not come to mean the whole project.
        version = unquote(purl["version"]).strip()
        kind.check_version(version)
    for qualifier in filter(None, (purl["qualifiers"] or "").split("&")):
        key, _, value = qualifier.partition("=")
        if key.lower() != "file_name":
            raise KeelError(f"the only qualifier is file_name, not {key[:80]!r}")
        if version is None:
            raise KeelError("file_name needs a version")
        filename = unquote(value)
        kind.check_filename(filename)
    return Target(kind.name, project, version, filename)


def read_targets(path: Path | str) -> list[Target]:
    """Read a target a line, passing over blank lines and `#` comments. Raises UsageError."""
    targets = []
    try:
        with open(path, encoding="utf-8-sig") as file:
            for number, line in enumerate(file, 1):
                if text := _COMMENT.sub("", line).strip():
                    try:
                        targets.append(parse_target(text))
                    except UsageError as error:
                        raise UsageError(f"{path}, line {number}: {error}") from None
    except OSError as error:
        raise UsageError(f"cannot read {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise UsageError(f"cannot read {path}: it is not UTF-8 text") from None
    return targets
