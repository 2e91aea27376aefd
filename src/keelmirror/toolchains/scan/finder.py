"""What an ecosystem knows of the places on a machine that hold its packages."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

from keelmirror.ecosystems.pins import Holding, Pin, Reader
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.scan.installed_files import InstalledPackage
from keelmirror.verify.leaves import Entry

START = 4096  # how much of a file is read to tell what it is


class InstallFolder(NamedTuple):
    """A folder that an installer fills."""

    read: Reader | None
    # Its entries that are installed packages, or None for all. Lockfiles in those are only data.
    packages: Collection[str] | None = None
    covered: Collection[str] = ()  # its entries that need no search
    loose: Collection[str] = ()  # its entries that belong to no package, whose files are hashed
    elsewhere: Reader | None = None  # for the packages of the machine's other folders that it uses


class ListEntry(NamedTuple):
    """A package in a CycloneDX or SPDX list."""

    url: str  # its package URL, if it has one
    name: str = ""
    hashes: Sequence[str] = ()  # SHA-256, in hex

    @property
    def qualifiers(self) -> dict[str, str]:
        pairs = (it.partition("=") for it in urlsplit(self.url).query.split("&"))
        return {key.lower(): unquote(value) for key, _, value in pairs}

    @property
    def subpath(self) -> str:
        return unquote(self.url.partition("#")[2]).strip("/")


class ArchiveReader(ABC):
    """Is shown each file of an archive, and works out which packages the archive is or holds."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.own: list[Pin] = []  # what it says that it is, without its digest
        self.inside: list[Pin] = []
        self.is_package = False  # by its name or its layout
        self.rest_is_data = False  # no package inside it gets installed as such
        self.may_be_bundle = False  # it has packages all the same, which a search is to find

    @abstractmethod
    def add(self, name: str, read: Callable[[], bytes]) -> None: ...

    @abstractmethod
    def finish(self, damaged: bool) -> bool:
        """True if it is whole to this ecosystem's installers, though Python's library gave up."""


class Finder(ABC):
    """One serves one search. File names are given and listed in lower case."""

    containers: Collection[str]  # the names of folders that hold only installed packages
    manifests: Mapping[str, Reader]
    optional: Collection[str] = ()  # the manifests that may be linked to before they are made
    unsupported: Collection[str]  # lockfiles that keel cannot read
    # Readers for files that keel cannot evaluate, by how their paths end.
    partly_read: Mapping[str, Reader] = {}
    archive: Callable[[Path], ArchiveReader]

    @abstractmethod
    def lockfile(self, name: str, start: bytes) -> Reader | None:
        """By a file's first bytes, or without those by its name."""

    @abstractmethod
    def folder(self, path: Path, name: str, entries: set[str]) -> InstallFolder | None: ...

    @abstractmethod
    def package(self, real: Path) -> Reader | None:
        """For a folder that a user names, if it is one installed package."""

    def lists_packages(self, name: str) -> bool:
        """By its name alone."""
        return bool(self.lockfile(name, b""))

    def other_file(self, path: Path, start: bytes, named: bool) -> Reader | None:
        """For a file that is no lockfile, manifest or archive. A user has `named` it, or not."""
        return None

    def origins(self, pin: Pin, entries: Sequence[Entry]) -> Sequence[Entry]:
        """Which of its release's files something at hand may be a copy or a build of."""
        return entries

    def installed_packages(self, holding: Holding) -> Iterable[InstalledPackage]:
        """Those of a folder's packages whose origin only a digest or their files can show."""
        return ()

    def listed(self, release: Target, entry: ListEntry) -> list[Pin]:
        """What an entry of a CycloneDX or SPDX list stands for, whose URL names this release."""
        return [Pin(release)]

    def sources(
        self, path: Path, env: Mapping[str, str], searched: Sequence[Path]
    ) -> Sequence[str]:
        """The registries that the packages installed here came from, if anything says so.

        The search began in the `searched` folders.
        """
        return ()

    def with_sources(
        self, root: Path, holdings: list[Holding], env: Mapping[str, str]
    ) -> list[Holding]:
        """Gives the pins of an unpacked archive the registries that its own settings name."""
        return holdings

    def cached_copy(self, lockfile: Path, pin: Pin) -> Sequence[Pin]:
        """What the file with a locked hash is and holds, if an installer's cache has it."""
        return ()

    def may_become(self, listed: str, installed: str) -> bool:
        """Whether a registry's file of one version may state the other once it is installed."""
        return False
