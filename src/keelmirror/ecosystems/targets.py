"""What users name on the command line: package URLs and digests."""

import re
from collections.abc import Callable, Sequence
from urllib.parse import quote, unquote

from msgspec.structs import replace

from keelmirror.ecosystems import ECOSYSTEMS, ecosystem
from keelmirror.ecosystems.manifest import Manifest
from keelmirror.errors import KeelError, UsageError
from keelmirror.verify.leaves import (
    PROJECT_BYTES,
    RELEASE_BYTES,
    Entry,
    Hold,
    HoldSource,
    Leaf,
    Project,
    Release,
    file_key,
    own_key,
    project_prefix,
    release_prefix,
    tombstone_key,
)
from keelmirror.verify.verdict import Question, Verdict, concerns, covers, holds_on, ruling, verdict

_DIGEST = re.compile(r"sha256:\s*([0-9a-f]{64})", re.IGNORECASE)
_PURL = re.compile(
    r"pkg:/*(?P<type>[^/]+)/(?P<name>@?[^@?#]+)(@(?P<version>[^?#]*))?(\?(?P<qualifiers>[^#]*))?",
    re.IGNORECASE,
)


class Target(Question, frozen=True):
    """A question, with its ecosystem's rules at hand: where its leaves are, and what they say."""

    @classmethod
    def of(cls, leaf: Entry | Release | Project) -> "Target":
        """The target that names exactly this file, version or project."""
        if isinstance(leaf, Entry):
            return cls(leaf.ecosystem, leaf.project, leaf.version, leaf.filename)
        return cls(leaf.ecosystem, leaf.project, getattr(leaf, "version", None))

    @property
    def release(self) -> "Target":
        """The target that names all the files of this one's version."""
        return Target(self.ecosystem, self.project, self.version) if self.project else self

    @property
    def whole(self) -> "Target":
        """The target that names this one's project."""
        return Target(self.ecosystem, self.project)

    def with_digest(self, digest: bytes) -> "Target":
        return Target(self.ecosystem, self.project, self.version, self.filename, digest or None)

    @property
    def prefix(self) -> bytes:
        """Where in the catalog its entries are. For a digest alone, the key of its tombstone."""
        if not self.project:
            return tombstone_key(self.digest or b"")
        if self.version is None:
            return project_prefix(self.ecosystem, self.project)
        release = ecosystem(self.ecosystem).release_id(self.version)
        if self.filename is None:
            return release_prefix(self.ecosystem, self.project, release)
        return file_key(self.ecosystem, self.project, release, self.filename)

    @property
    def wider_keys(self) -> list[bytes]:
        """Where else a stop of it may be: with its bytes, its version or its project."""
        prefix = self.prefix
        keys = [tombstone_key(self.digest)] if self.project and self.digest else []
        if self.version:
            keys += [own_key(prefix[:length]) for length in (RELEASE_BYTES, PROJECT_BYTES)]
        return keys

    def concerns(self, leaf: Leaf) -> bool:
        return concerns(self, leaf, ECOSYSTEMS.get(self.ecosystem))

    def names(self, entry: Entry) -> bool:
        """Whether an entry is one of this target's files. Keys are too short to settle that."""
        return self.concerns(entry)

    def includes(self, leaf: Leaf) -> bool:
        """Whether a leaf is this target's own, or that of a version or a file within it."""
        if type(leaf) is Release and self.version is None:
            return self.whole == Target.of(leaf).whole
        wider = (Project, Release) if self.filename else (Project,) if self.version else ()
        return self.concerns(leaf) and not isinstance(leaf, wider)

    @property
    def is_series(self) -> bool:
        """Whether it is a version that may have builds, as a Maven snapshot does."""
        version = None if self.filename else self.version
        return bool(version and ecosystem(self.ecosystem).is_series(version))

    @property
    def series(self) -> "Target | None":
        """The version that this one is a build of."""
        version = self.version and ecosystem(self.ecosystem).series(self.version)
        return Target(self.ecosystem, self.project, version) if version else None

    def advised_as_series(
        self, leaves: Sequence[Leaf], at: Callable[[bytes], Sequence[Leaf]]
    ) -> list[Leaf]:
        """A build's leaves, as if the advisories that hold its upstream's series listed it.

        `at` gives the leaves at a key, since a person may have overruled them for the series.
        """

        def widened(project: Project) -> Project:
            if not (project.holds and project.upstream and (series := self.series)):
                return project
            own = (it for it in at(own_key(series.prefix)) if type(it) is Release)
            owners = {it.owner for it in series.holds([*own, project])}
            holds = (
                replace(it, versions=(self.version or "",))
                if it.source is HoldSource.ADVISORY
                and it.owner in owners
                and series.is_covered_by(it)
                and not self.is_covered_by(it)
                else it
                for it in project.holds
            )
            return replace(project, holds=tuple(holds))

        return [widened(it) if type(it) is Project else it for it in leaves]

    def with_builds(self, leaves: Sequence[Leaf], *, stopping: bool) -> "list[Target]":
        """What a series stands for, by its project's leaves.

        A stop of its own name also refuses later builds, so that is among them only if it has files
        or an upstream. Except for `stopping`, so it is if it has ever been stopped.
        """
        builds, own = self.builds(leaves), [it for it in leaves if self.includes(it)]
        upstream = any(type(it) is Project and it.upstream for it in leaves)
        if stopping:
            stays = upstream or any(type(it) is Entry for it in own)
        else:
            stays = bool(own) or (upstream and not any(it.is_series for it in builds))
        return [*builds, *[self] * stays] or [self]

    def builds(self, leaves: Sequence[Leaf]) -> "list[Target]":
        """The releases among its project's leaves that are builds of this version, also those that
        are only stopped by name. Of a project, the releases that have files.
        """
        series, whole = ecosystem(self.ecosystem).series, self.whole
        found = (it for it in leaves if type(it) is Entry or (type(it) is Release and self.version))
        ours = (it for it in found if whole.includes(it) and series(it.version) == self.version)
        return list(dict.fromkeys(Target.of(it).release for it in ours))

    def verdict(self, leaves: Sequence[Leaf]) -> Verdict:
        return verdict(self, leaves, ECOSYSTEMS.get(self.ecosystem))

    def ruling(self, leaves: Sequence[Leaf]) -> Verdict:
        return ruling(self, leaves, ECOSYSTEMS.get(self.ecosystem))

    def holds(self, leaves: Sequence[Leaf]) -> list[Hold]:
        return holds_on(self, leaves, ECOSYSTEMS.get(self.ecosystem))

    def is_covered_by(self, hold: Hold) -> bool:
        return covers(hold, self.version, ECOSYSTEMS.get(self.ecosystem))

    def is_reached_by(self, hold: Hold) -> bool:
        """Whether an advisory names it, or the series that it is a build of."""
        return any(it.is_covered_by(hold) for it in (self, self.series) if it)

    def __str__(self) -> str:
        if self.digest and not self.project:
            return f"sha256:{self.digest.hex()}"
        plain = ":" if (kind := ECOSYSTEMS.get(self.ecosystem)) and kind.by_digest else ""
        text = f"pkg:{self.ecosystem}/{quote(self.project, safe=f'/{plain}')}"
        if self.version is not None:
            text += f"@{quote(self.version, safe=plain)}"
        if self.filename is not None:
            text += f"?file_name={quote(self.filename, safe='')}"
        return text


def packages_inside(kind: str, manifest: Manifest) -> list[Target]:
    """The releases that a file holds, and the digests of the archives among them."""
    releases = [Target(kind, name, version or None) for name, version in manifest.bundled]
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
        forms = ", ".join(f"pkg:{name}/NAME@VERSION" for name in ECOSYSTEMS)
        raise KeelError(f"expected {forms} or sha256:HEX")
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
