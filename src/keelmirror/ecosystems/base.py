"""The interface that each ecosystem implements."""

import re
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any

from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Entry, FileRole

if TYPE_CHECKING:
    from keelmirror.ecosystems.listing import Listing, Offer, Page, UpstreamListing
    from keelmirror.ecosystems.manifest import Description, Manifest
    from keelmirror.ecosystems.queries import Query
    from keelmirror.ecosystems.targets import Target
    from keelmirror.ecosystems.upstream import UpstreamProtocol

# The limit is what file systems allow. A leading dot would hide the file, or be `..`.
_FILENAME = re.compile(r"(?!\.|.*[/\\:])[ -~]{1,255}")
_VERSION = re.compile(r"(?!.*[/@])[!-~]([ -~]{0,253}[!-~])?")


class Ecosystem(ABC):
    """One family of packages. Importing it is cheap: the archive code loads on first use."""

    name: str
    other_names: tuple[str, ...] = ()  # in lower case, as OSV and vendors' tables have it
    pin_separator: str  # between a name and a version, as its installers write them
    # Without them only a package URL names this format: no bare name, advisory or file's suffix is
    # taken for it, and no cache of `keel run` keeps its files.
    has_installers = True
    alike = ""  # letters that its public registry takes for one another in names
    suffixes: tuple[str, ...] = ()  # of its archives' file names, the most usual first
    zip_suffixes: tuple[str, ...] = ()  # of the zip archives that are its packages on a machine
    # Of the files without code that installers must read even to choose another version. A stop
    # of their version or their project leaves them in use.
    graph_suffixes: tuple[str, ...] = ()
    public_hosts: tuple[str, ...] = ()  # of its public registry
    # Of public registries that pass on the main one, and whose paths are found as for any host.
    portal_hosts: tuple[str, ...] = ()
    names_by_registry = (
        False  # a dependency says which registry it means, and each has its own names
    )
    index = ""  # what installers are pointed at, after the registry's own address
    resolves_by_files = False  # so its installers can do without the manifests
    has_tags = False  # names for versions, such as `latest`
    bundles = False  # whether one package may install others that lie inside its archive
    # Its versions are digests, whose files refer to each other, and tags that point to those. The
    # rules are in `authority/rules/images.py`.
    by_digest = False

    @property
    def served_at(self) -> str:
        """The path of its registry on an agent or a gateway."""
        return f"/{self.name}/"

    @abstractmethod
    def normalize(self, project: str) -> str:
        """The normal form of a project's name. Raises KeelError if it is no valid name."""

    @abstractmethod
    def release_id(self, version: str) -> str:
        """The identity of a version, which all its spellings share. Never fails."""

    @abstractmethod
    def version_order(self, version: str) -> Any | None:
        """A sort key, or None for a version that the ecosystem's rules give no place."""

    def describe(self, path: Path, filename: str) -> "Description":
        """What an archive says of itself. `archives.inspect` is the way to call this."""
        raise KeelError(f"{self.name} files do not state their names")

    def render(self, listing: "Listing", base_url: str, accept: str) -> "Page":
        """A project's page, in the form that an Accept header asks for.

        `base_url` is where the ecosystem is served, such as `http://127.0.0.1:7337/NAME/`.
        """
        raise KeelError(f"{self.name} projects have no listings")

    def normal_prefix(self, start: str) -> str:
        """How the normal forms start of the names that start so. Raises KeelError."""
        return self.normalize(f"{start}x")[:-1]

    def enclosing(self, project: str) -> Iterable[str]:
        """The projects of which this name may only be a part, and so as private as they are."""
        return ()

    def is_probe(self, file: "Target") -> bool:
        """Whether installers also ask for it under the names that enclose the one they mean."""
        return False

    def path_end(self, file: "Target") -> str:
        """How a file's address ends at any registry, and no other project's does."""
        return f"/{file.filename}"

    def claims(self, path: Path) -> bool:
        """Whether its name or its neighbours show that a file is this ecosystem's, whatever other
        has the same suffix. It is asked of every file in what is published, and must be quick.
        """
        return False

    def companions(self, path: Path, neighbours: Sequence[str]) -> Iterable[str]:
        """Which of the sorted names in a file's folder are published with it."""
        return ()

    def is_by_product(self, path: Path) -> bool:
        """Whether a registry's folder has this for its own ends, so that an import needs none."""
        return False

    def is_cached(self, path: Path) -> bool:
        """Whether a file is an installer's copy of a download, and so may be a public package."""
        return False

    def is_misfiled(self, path: Path, folders: Sequence[str], file: "Target") -> bool:
        """Whether its address in a registry's folder is not the one that its content gives it.

        `folders` are those between the imported one and the file.
        """
        return False

    def describe_upload(self, path: Path, stated: "Target") -> "Description":
        """As `describe`, for a file that came alone and with all its names."""
        return self.describe(path, stated.filename or path.name)

    def series(self, version: str) -> str | None:
        """The version of which this is one build among several, as a snapshot has them."""
        return None

    def is_series(self, version: str) -> bool:
        """Whether it may have such builds. Stopping it then stops those too."""
        return False

    def builds_so_far(self, series: "Target", page: bytes, now: float) -> "list[Target]":
        """What to stop in place of an upstream's series, so that its later builds stay allowed.
        `page` is upstream's answer to the query `metadata`. Nothing if only its name will do.
        """
        return []

    def standing_for(self, build: "Target", known: "list[Target]") -> "list[Target]":
        """Those of its series' `known` builds whose stop is also one of this build."""
        return []

    def is_exact(self, version: str) -> bool:
        """Whether it names one version, and is no tag or range."""
        return self.version_order(version) is not None

    def may_be_range(self, text: str) -> bool:
        """Whether a list whose words are all exact may still mean more versions than those."""
        return False

    def role(self, entry: Entry) -> FileRole:
        """Whether a file holds its version's code. The authority asks, and not the publisher.

        The entry's own role is what its manifest says, which is the publisher's word.
        """
        return FileRole.CODE

    def read_listing(self, project: str, url: str, document: dict[str, Any]) -> "UpstreamListing":
        """Find the files in the document that intake has stored."""
        raise KeelError(f"{self.name} projects have no listings")

    def addresses(self, base_url: str, locked: Sequence[str]) -> "Callable[[Offer], str]":
        """Gives a file's likely address at a registry that is not its upstream, or "" for the
        usual one. `locked` has the addresses that lockfiles give for the project.
        """
        return lambda offer: ""

    def upstream(self) -> "UpstreamProtocol":
        """How to read other people's registries of this ecosystem."""
        raise KeelError(f"{self.name} files have no upstream")

    def queries(self) -> "Mapping[str, Query]":
        """What its routes may have intake ask of upstream, by kind."""
        return {}

    def check_tag(self, tag: str) -> None:
        """Raise KeelError unless a version can be given this name."""
        raise KeelError(f"{self.name} packages have no tags")

    def implied_tags(self, stated: Mapping[str, str], versions: Collection[str]) -> dict[str, str]:
        """The tags that installers are shown."""
        return {}

    def read_bundles(self, file: IO[bytes]) -> "Manifest":
        """A manifest of only what an archive bundles, and of the release that it says it is."""
        from keelmirror.ecosystems.manifest import Manifest

        return Manifest()

    def is_uninspected(self, entry: Entry) -> bool:
        """Whether a file may bundle packages that its manifest does not list."""
        return False

    def check_filename(self, filename: str) -> None:
        """Raise KeelError unless this is a plain file name, safe to create in any folder."""
        if not _FILENAME.fullmatch(filename):
            raise KeelError(f"{filename[:300]!r} is not a plain file name")

    def check_version(self, version: str) -> None:
        """Raise KeelError unless this could be a version. Old releases follow no standard."""
        if not _VERSION.fullmatch(version):
            raise KeelError(f"{version[:300]!r} is not a version")
