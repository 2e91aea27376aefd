"""The lockfiles of npm, pnpm, Yarn and Bun."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from keelmirror.install.trees.base import Lockfiles, refuse_options, unclear_installer

if TYPE_CHECKING:
    from keelmirror.ecosystems.archive_files import ArchiveFiles
    from keelmirror.ecosystems.pins import Holding
    from keelmirror.ecosystems.targets import Target
    from keelmirror.install.trees.layout import InstallRequest, Layout


class NpmLockfiles(Lockfiles):
    lockfiles = ("package-lock.json", "npm-shrinkwrap.json", "pnpm-lock.yaml")
    other_lockfiles = ("yarn.lock", "bun.lock", "bun.lockb")

    def unpack(self, content: memoryview, scratch: str) -> "ArchiveFiles":
        from keelmirror.install.trees.npm.unpacking import unpack_tarball

        return unpack_tarball(content, scratch)

    def passed_over(self, folder: Path) -> str | None:
        """Beside the lockfile of the installer in `packageManager`, others are leftovers."""
        if not (found := [it for it in self.other_lockfiles if (folder / it).exists()]):
            return None
        from keelmirror.install.trees.npm.other_installers import named_lockfile, originals

        if named := named_lockfile(folder, found):
            return named
        return super().passed_over(folder) and originals(folder, found)[0]

    def check_installer(self, request: "InstallRequest", lockfile: str) -> None:
        from keelmirror.install.trees.npm import other_installers

        folder = request.folder
        found = [it for it in self.other_lockfiles if (folder / it).exists()]
        rivals = other_installers.originals(folder, found)
        if len(rivals) > 1 and not other_installers.named_lockfile(folder, found):
            raise unclear_installer(*rivals)
        other_installers.check_version(request, lockfile)

    def own_install(self, request: "InstallRequest", lockfile: str) -> list[str]:
        request.lock(request.folder / "node_modules")
        omitted = {f"--omit={it}": it for it in sorted(request.omit)}
        frozen = ["install", "--frozen-lockfile", *["--ignore-scripts"] * request.ignore_scripts]
        if lockfile != "yarn.lock":
            return ["bun", *frozen, *omitted]
        from keelmirror.install.trees.npm.other_installers import is_after_yarn_1

        if is_after_yarn_1(request.folder / lockfile):
            refuse_options("yarn", omitted)
            return [
                "yarn",
                "install",
                "--immutable",
                *["--mode=skip-build"] * request.ignore_scripts,
            ]
        flags = {"dev": "--production", "optional": "--ignore-optional"}  # Yarn 1 adds no peers
        return ["yarn", *frozen, *(flag for it, flag in flags.items() if it in request.omit)]

    def plan_install(self, request: "InstallRequest") -> "Layout | None":
        if request.requirements or not (request.folder / "package.json").exists():
            return None
        from keelmirror.install.trees.npm.planning import plan_install

        return plan_install(request, self.passed_over)

    def left_installed(self, request: "InstallRequest") -> "Sequence[Holding]":
        if request.requirements or not (request.folder / "package.json").exists():
            return ()
        from keelmirror.install.trees.npm.staying import in_workspace

        return in_workspace(request)

    def removal(
        self, request: "InstallRequest", roots: Sequence[Path], place: Path, release: "Target"
    ) -> tuple[list[Path], list[Path]]:
        from keelmirror.install.trees.npm import leftovers

        if request.has_ended:
            return leftovers.after_installer(request.folder, place, release)
        return leftovers.beside_own_tree(request.folder, place), []
