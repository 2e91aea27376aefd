"""Maven artifacts, which Gradle installs too: the rules for their names and versions."""

import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from keelmirror.ecosystems.base import Ecosystem
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Entry, FileRole

if TYPE_CHECKING:
    from keelmirror.ecosystems.listing import Listing, Page, UpstreamListing
    from keelmirror.ecosystems.manifest import Description
    from keelmirror.ecosystems.queries import Query
    from keelmirror.ecosystems.targets import Target
    from keelmirror.ecosystems.upstream import UpstreamProtocol

# Patterns are compiled on first use, since every command loads this file.
_NAME = r"(?a)(?=.{3,400}\Z)[\w-]+(\.[\w-]+)*[/:][\w-][\w.+-]*"
_VERSION = r"(?a)[\w+~-]([\w.+~!@=-]|(?<=\w) (?=\w)){0,127}"
# Nearly any word can be a version, but none is meant by `[1,2]`, `1 - 2`, `1 to 2`, `all` or `1.x`.
_RANGE = (
    r"""(\[|]\s*\w)[^]["']*,"""
    r"""|(?<![^\s,;|"'[])([A-Za-z]+|-+|[\d.]+(\.[xX])+)(?![^]\s,;|"'])"""
)
_BUILD = r"(.*-|)\d{8}\.\d{6}-\d+"
SO_FAR = r"(.*-|)\d{8}\.\d{6}-0"  # stands for the builds until then: see snapshots.py
MAX_PLACEHOLDER = 32 << 10  # a jar with only a manifest, a licence and its POM
_NO_CODE = (".pom", ".module", ".asc", ".sigstore", ".sigstore.json", "-javadoc.jar")


class Maven(Ecosystem):
    """A project is `GROUP/ARTIFACT`. Each timestamped build of a snapshot is a version."""

    name = "maven"
    pin_separator = ":"
    suffixes = (".pom",)
    zip_suffixes = (".jar", ".war", ".ear", ".aar")
    public_hosts = ("repo.maven.apache.org", "repo1.maven.org")
    portal_hosts = ("plugins.gradle.org",)
    resolves_by_files = True

    def normalize(self, project: str) -> str:
        if not re.fullmatch(_NAME, project):
            raise KeelError(f"{project[:300]!r} is not a Maven artifact's GROUP/NAME")
        return project.replace(":", "/")

    def normal_prefix(self, start: str) -> str:
        if re.match("(com|org|net|io|dev|de|uk|fr|nl|ch|eu)/", start):  # no group is only that
            raise KeelError("a group has dots, as in com.acme")
        if re.search("[/:]", start):
            return super().normal_prefix(start)
        return self.normalize(f"{start}x/x")[:-3]

    def release_id(self, version: str) -> str:
        return version  # 1.0 and 1.0.0 are equal in order, and yet two folders

    def series(self, version: str) -> str | None:
        return f"{build[1]}SNAPSHOT" if (build := re.fullmatch(_BUILD, version)) else None

    def is_series(self, version: str) -> bool:
        return version.endswith("SNAPSHOT") or bool(re.fullmatch(SO_FAR, version))

    def builds_so_far(self, series: "Target", page: bytes, now: float) -> "list[Target]":
        from keelmirror.ecosystems.maven.snapshots import so_far

        return so_far(series, page, now)

    def standing_for(self, build: "Target", known: "list[Target]") -> "list[Target]":
        from keelmirror.ecosystems.maven.snapshots import standing_for

        return standing_for(build, known)

    def version_order(self, version: str) -> Any | None:
        from keelmirror.ecosystems.maven.versions import order

        return order(version) if re.fullmatch(_VERSION, version) else None

    def is_exact(self, version: str) -> bool:
        dynamic = version in ("LATEST", "RELEASE") or version.startswith("latest.")
        return bool(re.fullmatch(_VERSION, version)) and not (dynamic or version.endswith("+"))

    def may_be_range(self, text: str) -> bool:
        return bool(re.search(_RANGE, text))

    def check_version(self, version: str) -> None:
        if not re.fullmatch(_VERSION, version):
            raise KeelError(f"{version[:300]!r} is not a Maven version")
        super().check_version(version)

    def role(self, entry: Entry) -> FileRole:
        if entry.filename.endswith(_NO_CODE):
            return FileRole.SHARED
        return entry.role if entry.size <= MAX_PLACEHOLDER else FileRole.CODE

    def claims(self, path: Path) -> bool:
        from keelmirror.ecosystems.maven.paths import pom_beside

        return pom_beside(path) is not None

    def companions(self, path: Path, neighbours: Sequence[str]) -> Iterable[str]:
        from keelmirror.ecosystems.maven.paths import companions

        return companions(path, neighbours)

    def is_by_product(self, path: Path) -> bool:
        from keelmirror.ecosystems.maven.imported import is_by_product

        return is_by_product(path)

    def is_cached(self, path: Path) -> bool:
        from keelmirror.ecosystems.maven.imported import is_cached

        return is_cached(path)

    def is_misfiled(self, path: Path, folders: Sequence[str], file: "Target") -> bool:
        from keelmirror.ecosystems.maven.imported import is_misfiled

        return is_misfiled(path, folders, file)

    def describe(self, path: Path, filename: str) -> "Description":
        from keelmirror.ecosystems.maven.archive import describe

        return describe(path)

    def describe_upload(self, path: Path, stated: "Target") -> "Description":
        from keelmirror.ecosystems.maven.archive import describe_upload

        return describe_upload(path, stated)

    def upstream(self) -> "UpstreamProtocol":
        from keelmirror.ecosystems.maven.upstream import MavenUpstream

        return MavenUpstream()

    def queries(self) -> "Mapping[str, Query]":
        from keelmirror.ecosystems.maven.upstream import QUERIES

        return QUERIES

    def render(self, listing: "Listing", base_url: str, accept: str) -> "Page":
        from keelmirror.ecosystems.maven.metadata import artifact_page

        return artifact_page(listing)

    def read_listing(self, project: str, url: str, document: dict[str, Any]) -> "UpstreamListing":
        from keelmirror.ecosystems.listing import UpstreamListing

        return UpstreamListing(url, document, {})


ECOSYSTEM = MAVEN = Maven()
