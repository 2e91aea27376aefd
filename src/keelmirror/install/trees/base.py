"""The interface of what `keel install` does with one ecosystem's lockfiles."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from keelmirror.errors import KeelError, UsageError

if TYPE_CHECKING:
    from keelmirror.ecosystems.archive_files import ArchiveFiles
    from keelmirror.ecosystems.pins import Holding
    from keelmirror.ecosystems.targets import Target
    from keelmirror.install.trees.layout import InstallRequest, Layout


def refuse_options(installer: str, options: Mapping[str, object]) -> None:
    """Those of them that were given."""
    for option in filter(options.get, options):
        raise UsageError(f"keel cannot pass {option} on to {installer}: run that under `keel run`")


def unclear_installer(lockfile: str, other: str) -> KeelError:
    return KeelError(
        f"the project has both {lockfile} and {other}, and nothing says which counts"
        "\nnext: delete the one that is left over, or run its installer under `keel run`"
    )


class Lockfiles:
    """Importing it is cheap: each part loads on first use."""

    lockfiles: tuple[str, ...] = ()  # the names of those that `keel install` reads
    other_lockfiles: tuple[str, ...] = ()  # those that it hands to their own installers

    def passed_over(self, folder: Path) -> str | None:
        """The project's lockfile, if that is one of `other_lockfiles`."""
        if any((folder / it).exists() for it in self.lockfiles):
            return None
        return next((it for it in self.other_lockfiles if (folder / it).exists()), None)

    def own_install(self, request: "InstallRequest", lockfile: str) -> list[str]:
        """The command that installs one of those, and leaves it unchanged. Raises UsageError."""
        raise NotImplementedError

    def check_installer(self, request: "InstallRequest", lockfile: str) -> None:
        """Raises KeelError unless that command starts the program that the lockfile is for."""
        for other in self.other_lockfiles:
            if other != lockfile and (request.folder / other).exists():
                raise unclear_installer(lockfile, other)

    def plan_install(self, request: "InstallRequest") -> "Layout | None":
        """None if the project has no lockfile of this ecosystem. Raises Unsupported, OutOfDate."""
        return None

    def left_installed(self, request: "InstallRequest") -> "Sequence[Holding]":
        """What the project's trees hold, once `keel install` has run an installer."""
        return ()

    def removal(
        self, request: "InstallRequest", roots: Sequence[Path], place: Path, release: "Target"
    ) -> tuple[list[Path], list[Path]]:
        """A Leftover's paths and markers, or none if that holding is not keel's to change.

        `roots` are those of the trees that keel lays itself.
        """
        return [], []

    def unpack(self, content: memoryview, scratch: str) -> "ArchiveFiles":
        """What `keel install` stores of an archive. Raises KeelError if that is in any doubt.

        What is too large for memory may go to nameless files in the folder `scratch`.
        """
        raise KeelError("`keel install` does not lay out such packages: use `keel run`")
