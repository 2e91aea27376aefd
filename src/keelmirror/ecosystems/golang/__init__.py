"""Go modules: the rules for their paths and versions."""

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

# The go command sends no request for a loopback address to its proxy, so the agent has a name too.
AGENT_HOST = "golang.keel.invalid"
KINDS = ".zip", ".mod", ".info"  # a version's files

# Patterns are compiled on first use, since every command loads this file.
_PATH = r"(?a)(?=.{3,400}\Z)[a-z0-9][a-z0-9-]*\.[a-z0-9.-]*[a-z0-9-](/[\w~-]([\w.~-]*[\w~-])?)*"
_NUMBER = r"(?:0|[1-9][0-9]{0,15})"
SEMVER = rf"{_NUMBER}\.{_NUMBER}\.{_NUMBER}(?:-[0-9A-Za-z-]+(?:\.[0-9A-Za-z-]+)*)?"
CANONICAL = rf"v{SEMVER}(?:\+incompatible)?"
_ANY_SPELLING = rf"v?({SEMVER})(?:\+[0-9A-Za-z.-]+)?"


class Golang(Ecosystem):
    """A project is a module's path, in its own letter case."""

    name = "golang"
    other_names = ("go",)
    pin_separator = "@"
    suffixes = (".zip",)
    graph_suffixes = (".mod",)
    public_hosts = ("proxy.golang.org", AGENT_HOST)
    resolves_by_files = True

    def normalize(self, project: str) -> str:
        if not re.fullmatch(_PATH, project):
            raise KeelError(f"{project[:300]!r} is not a Go module's path")
        return project

    def normal_prefix(self, start: str) -> str:
        self.normalize(f"{start}x" if "." in start else f"{start}x.x")
        return start

    def enclosing(self, project: str) -> Iterable[str]:
        """The go command asks for each start of a package's path, as a module."""
        return (project[:at] for at, letter in enumerate(project) if letter == "/")

    def is_probe(self, file: "Target") -> bool:
        return (file.filename or "").endswith(".info")

    def release_id(self, version: str) -> str:
        """Advisories leave out the v, and often +incompatible."""
        return f"v{found[1]}" if (found := re.fullmatch(_ANY_SPELLING, version)) else version

    def version_order(self, version: str) -> Any | None:
        from keelmirror.ecosystems.semver import order

        return order(version) if re.fullmatch(_ANY_SPELLING, version) else None

    def role(self, entry: Entry) -> FileRole:
        return FileRole.SHARED if entry.filename.endswith(KINDS[1:]) else FileRole.CODE

    def path_end(self, file: "Target") -> str:
        from keelmirror.ecosystems.golang.paths import path_of

        return f"/{path_of(file)}"

    def claims(self, path: Path) -> bool:
        is_likely = path.name.startswith("v") and path.suffix in (".zip", ".mod")
        return is_likely and bool(re.fullmatch(CANONICAL, path.stem.replace("!", "")))

    def companions(self, path: Path, neighbours: Sequence[str]) -> Iterable[str]:
        return [mod.name] if (mod := path.with_suffix(".mod")).is_file() else []

    def is_by_product(self, path: Path) -> bool:
        is_note = path.stem == "list" or path.suffix in (".info", ".lock", ".ziphash")
        return (path.parent.name == "@v" and is_note) or bool({"@latest", "sumdb"} & {*path.parts})

    def is_cached(self, path: Path) -> bool:
        return "/cache/download/" in f"{path.absolute()}" or path.with_suffix(".ziphash").exists()

    def describe(self, path: Path, filename: str) -> "Description":
        from keelmirror.ecosystems.golang.archive import describe

        return describe(path, filename)

    def upstream(self) -> "UpstreamProtocol":
        from keelmirror.ecosystems.golang.upstream import GoProxy

        return GoProxy()

    def queries(self) -> "Mapping[str, Query]":
        from keelmirror.ecosystems.golang.upstream import QUERIES

        return QUERIES

    def render(self, listing: "Listing", base_url: str, accept: str) -> "Page":
        from keelmirror.ecosystems.golang.versions import version_list

        return version_list(listing)

    def read_listing(self, project: str, url: str, document: dict[str, Any]) -> "UpstreamListing":
        from keelmirror.ecosystems.listing import UpstreamListing

        return UpstreamListing(url, document, {})


ECOSYSTEM = GOLANG = Golang()
