"""The interface between `keel install`, an ecosystem's layout of a lockfile, and the store.

An install has four steps:

1. `Lockfiles.plan_install` reads the project and gives a Layout. It changes nothing.
2. Each archive is verified and stored, and `Layout.lay` stages it, in the order of arrival.
3. `Layout.finish` stages the rest, and says what is to go.
4. After the verdict, the staged tree is merged into the real one, and the commands run.

A layout may run inside the agent, so it takes the folder and the environment from the request.
"""

import os
import shutil
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, Protocol

from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Refusal

if TYPE_CHECKING:
    from keelmirror.client.client import Client
    from keelmirror.ecosystems.archive_files import ArchiveFiles
    from keelmirror.ecosystems.listing import Offer
    from keelmirror.ecosystems.pins import Holding
    from keelmirror.install.gated import GatedRunner
    from keelmirror.install.relay import Relay
    from keelmirror.verify.leaves import Entry

STAGING = ".keel-staging"  # the folder in a tree's root in which its changes are prepared


def find_program(name: str, env: Mapping[str, str], folder: Path) -> str | None:
    """The one that a command in this folder would start, wherever this process runs."""
    places = (os.path.join(folder, it) for it in os.get_exec_path(env))
    return next(filter(None, (shutil.which(os.path.join(it, name)) for it in places)), None)


def _no_lock(root: Path) -> None:
    pass


class InstallRequest(NamedTuple):
    folder: Path  # absolute, like the other paths
    env: Mapping[str, str]
    home: Path  # KEEL_HOME
    requirements: tuple[Path, ...] = ()  # if there are any, no other lockfile counts
    ignore_scripts: bool = False
    omit: frozenset[str] = frozenset()  # kinds of dependencies: dev, optional, peer
    extras: tuple[str, ...] = ()
    all_extras: bool = False
    groups: tuple[str, ...] = ()
    no_groups: tuple[str, ...] = ()
    all_groups: bool = False
    bytecode: bool | None = None  # None for the installer's own default
    python: str = ""
    absent: frozenset[str] = (
        frozenset()
    )  # optional releases that the catalog lacks, as package URLs
    afresh: bool = False  # no receipt counts, so every package is laid again
    ended_builds: Mapping[str, Refusal] = {}  # installed ones, with the stop of what has made each
    has_changed: bool = False  # so a tree is read before the plan, and not beside the verdict
    is_home_full: bool = False  # so packages are unpacked beside the tree, and not kept
    is_repeated: bool = False  # a command has failed, and what was in its way is set aside
    has_begun: bool = False  # the scripts that come before any change of the tree have run
    lockfiles: Mapping[str, Sequence[str]] = {}  # the names that each ecosystem's can have
    only: tuple[str, ...] = ()  # the ecosystems to install, if not all
    has_ended: bool = False  # the installers have run, and only what they have left is judged
    environments: Mapping[str, Sequence[str]] = {}  # those of their commands
    began: int = 0  # with `has_ended`: when the first of them started, as files are dated
    laid: Sequence[Target] = ()  # with `has_ended`: the archives and what builds have had
    undoes: bool = False  # the command can take a commit back, if what follows it fails
    takes_leftovers: bool = False  # the command can take stopped ones out, and ask again
    taken_out: Sequence[str] = ()  # the releases for which it has done so
    was_refused: bool = False  # with `has_ended`: an installer has exited 3
    # Planning calls it with a tree's root before it looks into that, or hands the install over.
    lock: Callable[[Path], None] = _no_lock
    # Planning may call it with what an empty tree needs, before the rest is worked out or checked.
    announce: Callable[[Iterable[Target]], None] | None = None
    # It gets the folder and the locked trees as soon as a layout `runs_commands`.
    expect_commands: Callable[[str, list[str]], None] | None = None
    relay: "Relay | None" = None  # without one, only the installer builds


class InstallerCommand(NamedTuple):
    """It runs under `keel run`, in the request's folder unless it has one of its own."""

    argv: tuple[str, ...]
    reason: str  # a phrase, such as "esbuild and 2 more have install scripts"
    env: Mapping[str, str] = {}  # beside the request's
    folder: Path | None = None
    # Of a whole install: gives its lockfiles if it runs the project's own scripts or builds.
    scripted_lockfiles: Callable[[], Sequence[Path]] = tuple
    at_end: Callable[[], None] | None = None  # also if it fails. It is pickled
    # Those to judge once it has succeeded, each with the projects that are verified already.
    environments: Mapping[str, Sequence[str]] = {}
    in_the_way: Sequence[str] = ()  # if it fails, the install is tried again without these paths
    # It runs install scripts in place of `argv`, which then only says whose they are. It is pickled
    # for the command's process, starts programs through the runner, and gives an exit code.
    job: Callable[["GatedRunner"], int] | None = None
    # The installer itself, if it is a package of the environment. Its origin must be known first.
    own_code: Callable[[], Sequence["Holding"]] | None = None
    precedes: str = ""  # the ecosystem to plan again afterwards, if this is only its first scripts


class Leftover(NamedTuple):
    """A stopped release in the project's own tree, which the install may not need."""

    package: str
    state: str  # revoked or held
    paths: list[str]  # its files and folders
    markers: list[str]  # an installer's notes that the tree is whole


class Unsupported(Exception):
    """The whole install goes to the project's installer. Any step before the last may raise it."""

    def __init__(self, *commands: InstallerCommand) -> None:
        self.commands = commands


class UnknownCompression(KeelError):
    """An archive is sound as far as keel can tell, and an installer may be able to unpack it."""


class OutOfDate(KeelError):
    """The lockfile does not match its project, and the installer would refuse it too."""


class CannotStay(Exception):
    """A package that was to stay must be laid after all, so the install starts afresh."""


class StillNeeded(Exception):
    """It says which package that stays needs one that has been taken out."""


class TreeChanged(Exception):
    """A tree that was taken to be as keel left it has turned out not to be."""


class LockedArchive(NamedTuple):
    """One archive of the tree, however many places it has there."""

    target: Target  # one file, or a release if `choose` is set
    # Pairs of hashlib's name and a digest. The archive must match one, unless there are none.
    hashes: tuple[tuple[str, bytes], ...] = ()
    url: str = ""  # where the lockfile says that it is
    size: int = 0  # if the lockfile says
    only_judged: bool = False  # it is in place, or the installer is to build it
    laid_from: bytes = b""  # if it is in place, the SHA-256 that its receipt has
    # Picks one of the files that a listing has of the release and of its `+` builds, some of which
    # intake may have yet to download. None leaves the release to the layout's commands.
    choose: Callable[[Sequence["Offer"]], "LockedArchive | None"] | None = None
    optional: bool = False  # the layout can do without it, if the request names it as absent
    if_unlisted: "LockedArchive | None" = None  # another release to choose from
    may_be_local: bool = False  # if the catalog has none to choose from, the installer may find one


class StoredFile(NamedTuple):
    path: str  # within the package: a tarball's top folder is left out
    size: int
    executable: bool


class StoredPackage(Protocol):
    """An unpacked archive. Nothing has edited its files."""

    @property
    def digest(self) -> bytes:
        """The archive's SHA-256."""

    @property
    def hashes(self) -> Mapping[str, bytes]:
        """The archive's others, as far as a lockfile has asked for them."""

    @property
    def files(self) -> Sequence[StoredFile]:
        """Its regular files. The table is read on first use, which `in` and `read` avoid."""

    @property
    def paths(self) -> Sequence[str]:
        """Those of `files`, which take several times as long."""

    @property
    def top_names(self) -> Collection[str]:
        """The files and folders at its top."""

    @property
    def empty_folders(self) -> Sequence[str]:
        """Those that a wheel lists. They are not linked."""

    def partial_modes(self) -> Mapping[str, int]:
        """Of the files that only some may execute, by path. Linking lets everybody."""

    def named(self, name: str) -> list[str]:
        """The paths of the files with this name, in any folder. It is quick if there are none."""

    def __contains__(self, path: str) -> bool: ...

    def read(self, path: str) -> bytes:
        """Raises KeyError if it has no such file."""

    def starts_with(self, path: str, start: bytes) -> bool:
        """It reads no more of a large file than that."""

    def read_checked(self, paths: Collection[str]) -> dict[str, bytes]:
        """Some of a wheel's files, exactly as archived, though a tree may be editing them."""

    def attachment(self, name: str) -> "StoredPackage | None":
        """What was attached under this name, unless it has been edited since."""

    def attach(self, name: str, files: Mapping[str, bytes]) -> "StoredPackage":
        """Keep files that were made from this package, such as bytecode, for as long as it is."""


class Placement(NamedTuple):
    """Where a stored package's files go. `skip` and `executable` have paths in the package."""

    to: str
    source: str = ""  # a folder of the package, if only that one's contents go there
    skip: Collection[str] = ()  # files, or folders with a slash at the end
    executable: Collection[str] = ()  # files that are to be so, whatever the archive says


class StagedTree(Protocol):
    """What is to be added to the tree. Paths are relative to the layout's base.

    Missing folders are made. Of two files with one path, either may stay.
    """

    @property
    def mtime_ns(self) -> int:
        """The time that all its `.py` files will have."""

    def link(self, package: StoredPackage, placement: Placement) -> None:
        """It may still be under way when this returns. It is done when `finish` is called."""

    def add(self, links: Mapping[str, str], programs: Mapping[str, bytes]) -> None:
        """Many symbolic links and executable files, by path. They are made later, on all cores."""

    def write(self, path: str, content: bytes, executable: bool = False) -> None:
        """Likewise later, but before `path` returns. It replaces a linked file."""

    def write_with_mode(self, path: str, content: bytes, mode: int) -> None:
        """As `write`. The umask applies."""

    def symlink(self, path: str, target: str) -> None: ...

    def mkdir(self, path: str) -> None: ...

    def path(self, path: str) -> str:
        """Where something is while it is staged. A linked file must be replaced, never edited."""

    def known_stamps(self) -> bytes:
        """Once all is staged: a `known_list` of the folders that hold one package and no more."""


class TreeChanges(NamedTuple):
    """How the staged tree goes into place. Folders are merged, and files are replaced."""

    remove: Sequence[str] = ()  # files or whole folders, which go before anything is added
    markers: Sequence[str] = ()  # say that the tree is whole: removed first, and put in place last
    removed: Sequence[str] = ()  # the packages that go, as the summary names them
    commands: Sequence[InstallerCommand] = ()  # afterwards, in order, until one fails
    # If they all succeed. It is pickled for the process that runs them.
    after_commands: Callable[[], None] | None = None
    warnings: Sequence[str] = ()
    committing: Callable[[], AbstractContextManager[None]] = nullcontext  # while the tree changes
    unverified: Sequence[str] = ()  # allowed releases whose files stay as a build has left them
    built: Sequence[str] = ()  # the packages of `lay_built`, as the summary names them
    # It changes if an installer changes the tree, after which the commit cannot be taken back.
    state: Callable[[], object] | None = None
    after_undoing: Callable[[], None] | None = None  # pickled, like `after_commands`
    environments: Mapping[str, Sequence[str]] = {}  # as a command's, if it has none


class BuildTools(Protocol):
    """What a layout's builds may use while its archives arrive."""

    client: "Client"
    gate: "Relay"
    is_alone: bool  # no other tree is to change, which a project's build might need
    used: set[Target]  # the builds' requirements. The install is refused if one gets stopped

    async def verdict(self) -> None:
        """A first one on the install's own archives. Raises Refused."""

    def new_folder(self) -> Path:
        """A name that is free. The folder goes with the install, or after a kill when pruning."""

    def discard(self, folder: Path) -> None:
        """One of those, in the background."""

    async def lay(self, layout: "Layout") -> None:
        """Its archives, after a verdict on them. One that two layouts need is downloaded once."""

    def unpacked(self, archive: Target, digest: bytes, files: "ArchiveFiles") -> StoredPackage:
        """What was made here, in the form of the catalog's packages. It is not kept."""

    def keep(self, source: "Entry", name: str, files: Mapping[str, bytes]) -> None:
        """In the store's place for an archive that is never laid, and so stopped with that."""

    def made_from(self, digest: bytes, name: str) -> StoredPackage | None:
        """What `keep` has got under this name, unless it has been edited since."""


class Layout(ABC):
    """One install of one lockfile. Its methods are never called at the same time."""

    ecosystem: str
    lockfile: Path
    root: Path  # such as node_modules. It need not exist
    base: Path  # the root, or a folder above it
    archives: Sequence[LockedArchive]
    way_out = ""  # as a holding's: the next step if one of these is stopped
    stamp_key = b""  # if it wants `known_stamps`
    least_age = "a day"  # that its installer allows
    runs_commands = False  # whether that is likely, so that the gate should start meanwhile
    builds = False  # it has `work_beside`
    builds_first = False  # and that must end before anything is staged, since it could pack that

    @abstractmethod
    def hand_over(self, reason: str) -> Unsupported:
        """What to raise to leave the whole install to the installer."""

    def local_archives(self) -> Sequence["Holding"]:
        """The files of this machine that the commands install or keep, to be judged first."""
        return ()

    def staying(self) -> Sequence["Holding"]:
        """Once all is laid: the packages that stay in the tree, and are none of the archives."""
        return ()

    def builds_in_place(self) -> Mapping[str, Sequence[Target]]:
        """By name, each with the packages that may have made it."""
        return {}

    def is_too_young(self, entry: "Entry") -> bool:
        """Whether the installer must be asked about it, as one that is under its `least_age`.

        It gets the catalog's entry of each archive, also of those that stay.
        """
        return False

    @abstractmethod
    def lay(self, archive: LockedArchive, package: StoredPackage, tree: StagedTree) -> None:
        """Stage an archive, unless it is only judged. Its target now names the chosen file."""

    async def work_beside(self, beside: BuildTools) -> None:  # noqa: B027
        """Build packages while the archives arrive. It runs in the event loop, beside `lay`."""

    def lay_built(self, tree: StagedTree) -> None:  # noqa: B027
        """Stage those, once that has ended and all archives are laid."""

    @abstractmethod
    def finish(self, tree: StagedTree) -> TreeChanges:
        """Stage what needs every package. The real tree must not be touched yet."""

    def close(self) -> None:  # noqa: B027 (most start nothing)
        """End what `lay` or `finish` started, however the install ends."""
