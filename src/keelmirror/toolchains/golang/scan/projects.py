"""The versions that a module or a workspace selects, as far as its own files say."""

from collections.abc import Iterable
from functools import cached_property
from pathlib import Path

from keelmirror.ecosystems.golang import GOLANG
from keelmirror.ecosystems.golang.modfiles import ModFile, Module, read_mod, read_sums
from keelmirror.ecosystems.golang.paths import file_of, release_of
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target

# `go get` of an older version takes out, or takes back, every module that needs the newer one.
UPGRADE = (
    "run `go get {name}@latest`, or if no newer version is allowed,"
    " `go mod edit -replace {name}={name}@OLDER`; then run `go mod tidy`"
)
_PRUNING = 1, 17  # from which a go.mod lists every module that provides a package


def pin_of(release: Target, kinds: Iterable[str] = (".zip", ".mod")) -> Pin:
    return Pin(release, filenames=tuple(file_of(release, it).filename or "" for it in kinds))


def holding(path: Path, releases: Iterable[Target], way_out: str = UPGRADE) -> Holding:
    return Holding(path, tuple(map(pin_of, dict.fromkeys(releases))), way_out)


class Workspace:
    """From a go.work, or from a go.mod alone."""

    def __init__(self, path: Path, *, is_work: bool) -> None:
        self._path, self._top = path, read_mod(path)
        used = (path.parent / it / "go.mod" for it in self._top.uses)
        self.members: dict[Path, ModFile] = (
            {it: read_mod(it) for it in used} if is_work else {path: self._top}
        )

    @cached_property
    def summed(self) -> list[Target]:
        """The files that have a hash."""
        paths = {sums_of(it) for it in (self._path, *self.members)}
        return [file for it in paths if it.is_file() for file in read_sums(it)]

    @cached_property
    def selected(self) -> dict[Path, list[Target]]:
        """The highest version of each module, or what replaces that, by the file that names it."""
        own = {it.module for it in self.members.values()}
        excluded = {it for each in self.members.values() for it in each.excludes}
        named = [(it, path) for path, each in self.members.items() for it in each.requires]
        if any(it.go < _PRUNING for it in self.members.values()):
            known = {path for (path, _), _ in named} | {it for it, _ in self._replaces.values()}
            zips = (it for it in self.summed if str(it.filename).endswith(".zip"))
            more = ((it.project, it.version or "") for it in zips if it.project not in known)
            named += ((it, sums_of(self._path)) for it in more)
        exact = (it for it in named if GOLANG.is_exact(it[0][1]) and it[0] not in excluded)
        ordered = sorted(exact, key=lambda it: (GOLANG.version_order(it[0][1]),))
        found: dict[Path, list[Target]] = {path: [] for path in self.members}
        for module, path in {it[0][0]: it for it in ordered if it[0][0] not in own}.values():
            module = self._replaces.get(module) or self._replaces.get((module[0], "")) or module
            if release := release_of(*module):
                found.setdefault(path, []).append(release)
        return found

    @cached_property
    def _replaces(self) -> dict[Module, Module]:
        """Those of a go.work override all of its members' for the same module."""
        overridden = {path for path, _ in self._top.replaces}
        members = (it for each in self.members.values() for it in each.replaces.items())
        return {old: new for old, new in members if old[0] not in overridden} | self._top.replaces

    def holdings(self) -> list[Holding]:
        return [holding(*each) for each in self.selected.items()]


def sums_of(path: Path) -> Path:
    return path.with_name(f"{path.name.removesuffix('.mod')}.sum")
