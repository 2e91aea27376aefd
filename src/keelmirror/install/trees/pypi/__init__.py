"""The lockfiles of uv, pip, Poetry, PDM and Pipenv."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from keelmirror.install.trees.base import (
    Lockfiles,
    refuse_options,
)

if TYPE_CHECKING:
    from keelmirror.ecosystems.archive_files import ArchiveFiles
    from keelmirror.ecosystems.pins import Holding
    from keelmirror.ecosystems.targets import Target
    from keelmirror.install.trees.layout import InstallRequest, Layout


class PyPILockfiles(Lockfiles):
    lockfiles = ("uv.lock", "pylock.toml", "requirements.txt")
    other_lockfiles = ("poetry.lock", "pdm.lock", "Pipfile.lock")

    def unpack(self, content: memoryview, scratch: str) -> "ArchiveFiles":
        from keelmirror.install.trees.pypi.unpacking import unpack_wheel

        return unpack_wheel(content, scratch)

    def own_install(self, request: "InstallRequest", lockfile: str) -> list[str]:
        request.lock(request.folder / ".venv")
        no_dev, without = "dev" in request.omit, [f"--without={it}" for it in request.no_groups]
        lacking: dict[str, object] = {
            "--ignore-scripts": request.ignore_scripts,
            "--python": request.python,
        }
        if lockfile == "poetry.lock":
            refuse_options("poetry", lacking)
            words = [f"--{'only' if no_dev else 'with'}={it}" for it in request.groups]
            words += (f"--extras={it}" for it in request.extras)
            flags = {
                "--only=main": no_dev,
                "--all-extras": request.all_extras,
                "--all-groups": request.all_groups,
                "--compile": request.bytecode,
            }
            return ["poetry", "install", *words, *without, *filter(flags.get, flags)]
        lacking |= {"--all-extras": request.all_extras, "--all-groups": request.all_groups}
        lacking["--compile"] = request.bytecode
        if lockfile == "pdm.lock":
            refuse_options("pdm", lacking)
            groups = (f"--group={it}" for it in (*request.extras, *request.groups))
            frozen = "install", "--check", "--frozen-lockfile"  # `sync` takes an outdated one
            return ["pdm", *frozen, *["--prod"] * no_dev, *groups, *without]
        lacking |= {"--extra": request.extras, "--group": request.groups, "--no-group": without}
        refuse_options("pipenv", lacking | {"--no-compile": request.bytecode is False})
        return ["pipenv", "install", "--deploy", *["--dev"] * (not no_dev)]

    def check_installer(self, request: "InstallRequest", lockfile: str) -> None:
        from keelmirror.install.trees.pypi.environments import spare_base_python

        super().check_installer(request, lockfile)
        spare_base_python(request.folder / (request.env.get("VIRTUAL_ENV") or ".venv"))

    def plan_install(self, request: "InstallRequest") -> "Layout | None":
        from keelmirror.install.trees.pypi.planning import plan

        return plan(request)

    def left_installed(self, request: "InstallRequest") -> "Sequence[Holding]":
        from keelmirror.install.trees.pypi.environments import held_in
        from keelmirror.install.trees.pypi.leftovers import installed_in, require_unneeded

        environments = [*self._environments(request)]
        for root, _ in environments if request.taken_out and not request.was_refused else ():
            require_unneeded(request.taken_out, installed_in(root))
        return [it for each in environments for it in held_in(*each)]

    def removal(
        self, request: "InstallRequest", roots: Sequence[Path], place: Path, release: "Target"
    ) -> tuple[list[Path], list[Path]]:
        from keelmirror.install.trees.pypi.leftovers import removal

        return removal([*roots, *(it for it, _ in self._environments(request))], place, release), []

    def _environments(self, request: "InstallRequest") -> Iterator[tuple[Path, Sequence[str]]]:
        """Those that installers have filled, each with the projects that are verified."""
        from keelmirror.install.trees.pypi.other_installers import environments_of

        for named, verified in request.environments.items():
            roots = [path := Path(named)]
            if path.name in self.other_lockfiles:  # which stands for those of its installer
                roots = environments_of(request, path.name)
            yield from ((it, verified) for it in roots)
