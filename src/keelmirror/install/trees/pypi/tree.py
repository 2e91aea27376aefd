"""Staging wheels in an environment, as far as uv and pip do it alike."""

import os
import zlib
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Refused, UsageError
from keelmirror.install.trees.layout import (
    BuildTools,
    CannotStay,
    InstallerCommand,
    InstallRequest,
    Layout,
    LockedArchive,
    StagedTree,
    StoredPackage,
    TreeChanges,
    Unsupported,
)
from keelmirror.install.trees.pypi.build_inputs import BuildInputs
from keelmirror.install.trees.pypi.bytecode import Compiler, dated
from keelmirror.install.trees.pypi.environments import Distribution, VirtualEnvironment, held_in
from keelmirror.install.trees.pypi.interpreters import NeedsInstaller
from keelmirror.install.trees.pypi.leftovers import require_unneeded
from keelmirror.install.trees.pypi.receipt import Origin, Receipt
from keelmirror.install.trees.pypi.removal import changing, paths_to_remove
from keelmirror.install.trees.pypi.sources import BuildRules, Source
from keelmirror.install.trees.pypi.wheels import Style, Wheel
from keelmirror.toolchains.pypi.scan.holdings import elsewhere
from keelmirror.verify.digests import is_locked

if TYPE_CHECKING:
    from keelmirror.install.trees.pypi.building import Built


class Fallback(NamedTuple):
    """The installer's own commands for the same install. All but the last make the environment."""

    commands: Sequence[tuple[str, ...]]
    # With --ignore-scripts: what the commands could still build, if anything.
    unavoidable_build: Callable[[], str | None] | None = None
    env: Mapping[str, str] = {}
    scripted_lockfiles: Callable[[], Sequence[Path]] = tuple
    root: Path | None = None  # of the environment
    lacking: str = ""  # an option of the request that the commands cannot follow
    own_pip: Callable[[], Sequence[Holding]] | None = None  # if they start the environment's

    def because(self, reason: str, verified: Sequence[str] = ()) -> list[InstallerCommand]:
        if self.lacking:
            raise UsageError(
                f"{reason}, so the installer has to run, and that has no {self.lacking}"
            )
        if self.unavoidable_build and (cause := self.unavoidable_build()):
            raise KeelError(
                f"{reason}, so the installer has to do the install, and --ignore-scripts cannot"
                f" keep it from running a build: {cause}"
                "\nnext: change either of those, or leave out --ignore-scripts"
            )
        *making, last = (InstallerCommand(argv, reason, self.env) for argv in self.commands)
        last = last._replace(environments={str(self.root): verified} if self.root else {})
        last = last._replace(own_code=None if "pip" in verified else self.own_pip)
        return [*making, last._replace(scripted_lockfiles=self.scripted_lockfiles)]

    @contextmanager
    def on_doubt(self) -> Iterator[None]:
        """The installer either knows better, or says what is wrong in its own words."""
        try:
            yield
        except ValueError as error:
            raise Unsupported(*self.because(str(error))) from None
        except (LookupError, TypeError, AttributeError) as error:
            reason = f"the project's files have an unexpected form ({error!r:.100})"
            raise Unsupported(*self.because(reason)) from None


def checkable(hashes: Iterable[tuple[str, str]]) -> tuple[tuple[str, bytes], ...]:
    """Of a lockfile's hashes, those that are strong enough to tell a file from its namesake."""
    strong = ("sha256", "sha384", "sha512")
    return tuple((name, bytes.fromhex(it)) for name, it in hashes if name in strong)


def some(names: Collection[str]) -> str:
    return min(names) + (f" and {len(names) - 1} more" if len(names) > 1 else "")


class PythonLayout(Layout):
    """A subclass fills in `archives`, and what the installer has to build or would remove."""

    ecosystem = "pypi"

    def __init__(
        self,
        request: InstallRequest,
        lockfile: Path,
        environment: VirtualEnvironment,
        style: Style,
        fallback: Fallback,
        compiles: bool,
    ) -> None:
        self.lockfile, self.root, self.base = lockfile, environment.root, environment.root
        self.request, self.environment, self.fallback = request, environment, fallback
        self.wheels: dict[str, Wheel] = {}
        self.left_to_installer: set[str] = set()
        self.extraneous: set[str] = set()
        self.warnings: list[str] = []
        self.places: Sequence[
            Path
        ] = ()  # the local folders and archives that are left to the installer
        self._records: dict[str, Future[bytes]] = {}  # of the wheels, compressed, by their folders
        self._style, self._site = style, environment.site
        self.receipt, self._kept = Receipt(request, environment), set[str]()
        self._made_by = BuildInputs(request, environment)
        self._sdists: dict[str, str] = {}  # the versions that are to come from the catalog's
        self._laid: dict[str, Origin] = {}
        self._staying: list[Holding] = []
        self._built: dict[str, Origin] = {}  # once the installer has run
        self.rules: BuildRules | None = None  # None if only the installer may build
        self.to_build: list[Source] = []
        self._made: list[tuple[Source, Built]] = []  # of those, once their builds have ended
        # And once their wheels are staged, each with its build's requirements.
        self._built_here: dict[str, Sequence[Target]] = {}
        self._new_site: Path | None = None  # as it is staged, if it has such a wheel
        self._compiling: dict[str, Future[dict[str, bytes]]] = {}
        self._bytecode: dict[str, list[str]] = {}  # the paths of what is staged
        self._compiler: Compiler | None = None
        if compiles:
            self._compiler = Compiler(environment.interpreter, style.installer, request.env)
        self._synced: Future[None] | None = None  # the skeleton's files
        self._background = ThreadPoolExecutor(1)
        self._skeleton = self._background.submit(
            environment.skeleton if environment.is_new else list
        )

    def close(self) -> None:
        self._background.shutdown()
        if self._compiler:
            self._compiler.close()

    def hand_over(self, reason: str) -> Unsupported:
        return Unsupported(*self.fallback.because(reason))

    def local_archives(self) -> list[Holding]:
        if not (paths := [*filter(os.path.isfile, self.places)]):
            return []
        from keelmirror.toolchains.pypi.scan.holdings import archive

        return [*map(archive, paths)]

    def staying(self) -> list[Holding]:
        if not self._new_site:
            return self._staying
        return [*self._staying, *elsewhere(self._new_site, {*self._kept, *self.wheels})]

    def builds_in_place(self) -> Mapping[str, Sequence[Target]]:
        return self._made_by.by_name

    def _is_sound_build(self, name: str) -> bool:
        """Whether it is known that nothing stopped has made it."""
        return name in self._made_by.by_name and name not in self.request.ended_builds

    def build(self, source: Source, is_current: Callable[[Distribution], bool]) -> None:
        """Take one over from the installer. What is in place stays if the installer would keep it,
        and none of its files has changed.
        """
        old = self.environment.installed.get(name := source.name)
        if old and isinstance(source.place, Path) and not self.request.afresh and is_current(old):
            origin = self.receipt.origin(name)
            is_compiled = not self._compiler or bool(origin and origin.compiled)
            is_sound = source.own_backend or self._is_sound_build(name)
            if is_compiled and is_sound and (origin or old.is_as_recorded()):
                self._kept.add(name)
        if old and name in self._kept and is_current(old):
            self.left_to_installer.discard(name)
        else:
            self._kept.discard(name)
            self.to_build.append(source)
            self.builds = True
            if isinstance(source.place, Path) and not source.is_editable:
                self.builds_first |= self.root.resolve().is_relative_to(source.place.resolve())
            self.runs_commands |= not source.own_backend

    async def work_beside(self, beside: BuildTools) -> None:
        from keelmirror.install.trees.pypi.building import Builder

        assert self.rules
        builder = Builder(self.request, self.environment.interpreter, self.rules, beside)
        self._made = await builder.build_all(self.to_build)

    def lay_built(self, tree: StagedTree) -> None:
        built, requirements = [], {it.wheel.project: it.requirements for _, it in self._made}
        for source, (target, package, _) in self._made:
            with suppress(NeedsInstaller):
                is_sdist = source.name in self._sdists
                built.append((source, Wheel(target, package, self._style, source.notes, is_sdist)))
        for source, wheel in self.adopted(built):
            unnamed = Origin("", {}, self.is_requested(wheel.name), bool(self._compiler))
            self._stage(wheel, self._built.pop(wheel.name, unnamed), tree)
            self.left_to_installer.discard(source.listed_as or source.name)
            self._built_here[wheel.name] = requirements[wheel.name]
            self._new_site = Path(tree.path(self._site))

    def adopted(self, built: Sequence[tuple[Source, Wheel]]) -> Sequence[tuple[Source, Wheel]]:
        """Those that complete the install as they are."""
        return built

    def settled(self, archive: LockedArchive, digest: bytes = b"") -> LockedArchive:
        """Whether one file's package stays, is laid, or is built. `digest` is the catalog's."""
        name, filename = archive.target.project, archive.target.filename or ""
        old, is_wheel = self.receipt.origin(name), filename.endswith(".whl")
        if not is_wheel:
            self.left_to_installer.add(name)
            self._sdists[name] = archive.target.version or ""
        if (
            old
            and old.filename == filename
            and is_locked(archive.hashes, old.hashes)
            and (self._is_as_asked(name, old) or (self.request.ignore_scripts and not is_wheel))
            and (is_wheel or self.request.ignore_scripts or self._is_sound_build(name))
        ):
            self._kept.add(name)
            return archive._replace(only_judged=True, laid_from=old.hashes["sha256"])
        if not is_wheel and (digest := digest or dict(archive.hashes).get("sha256", b"")):
            self._built[name] = self._origin(archive, {"sha256": digest})
        return archive._replace(only_judged=not is_wheel)

    def _is_as_asked(self, name: str, old: Origin) -> bool:
        return old.requested == self.is_requested(name) and (old.compiled or not self._compiler)

    def _origin(self, archive: LockedArchive, hashes: dict[str, bytes]) -> Origin:
        is_requested = self.is_requested(archive.target.project)
        return Origin(archive.target.filename or "", hashes, is_requested, bool(self._compiler))

    def is_requested(self, name: str) -> bool:
        """Whether it is asked for, and not only needed by another."""
        return True

    def install_order(self) -> list[str]:
        """Of the wheels. Where two have the same file, that of the later one stays."""
        return sorted(self.wheels)

    def lay(self, archive: LockedArchive, package: StoredPackage, tree: StagedTree) -> None:
        with self.fallback.on_doubt():
            if self._skeleton.done():
                self._stage_skeleton(tree)
            origin = self._origin(archive, {**package.hashes, "sha256": package.digest})
            self._stage(Wheel(archive.target, package, self._style), origin, tree)

    def _stage(self, wheel: Wheel, origin: Origin, tree: StagedTree) -> None:
        self.wheels[wheel.name], self._laid[wheel.name] = wheel, origin
        for placement in wheel.placements:
            tree.link(wheel.package, placement)
        for folder in wheel.empty_folders():
            tree.mkdir(folder)
        if not self._compiler:
            self._write_own_files(wheel, (), tree)
        elif (kept := self._compiler.kept(wheel.package)) is not None:
            self._write_bytecode(wheel, kept, (), tree)
        elif sources := dict(self._sources(wheel, in_site=True)):
            self._compiling[wheel.name] = self._compiler.made(wheel.package, sources)

    def _write_bytecode(
        self, wheel: Wheel, files: Mapping[str, bytes], skip: Collection[str], tree: StagedTree
    ) -> None:
        site, mtime_ns = self._site, tree.mtime_ns
        self._bytecode[wheel.name] = paths = [f"{site}/{it}" for it in files]
        for path, content in zip(paths, files.values(), strict=True):
            if path not in skip:
                tree.write(path, dated(content, mtime_ns))

    def _stage_skeleton(self, tree: StagedTree) -> Future[None]:
        """Once, and as early as may be, since a sync waits for all that was written before it."""

        def sync(paths: list[str]) -> None:
            for path in paths:
                with open(path, "rb") as file:
                    os.fsync(file.fileno())

        if not self._synced:
            paths = self.environment.stage(self._skeleton.result(), tree)
            self._synced = self._background.submit(sync, paths)
        return self._synced

    def _sources(self, wheel: Wheel, *, in_site: bool) -> Iterator[tuple[str, str]]:
        """Python files: where they go, from site-packages if they are in it, and their paths."""
        for path, to in wheel.destinations():
            if to.endswith(".py") and to.startswith(f"{self._site}/") == in_site:
                yield to.removeprefix(f"{self._site}/"), path

    def _write_own_files(self, wheel: Wheel, bytecode: Iterable[str], tree: StagedTree) -> None:
        for path, content in wheel.own_files(bytecode, self.is_requested(wheel.name)).items():
            tree.write(path, content)
            if path.endswith("/RECORD"):
                self._records[wheel.info] = self._background.submit(zlib.compress, content, 1)

    def finish(self, tree: StagedTree) -> TreeChanges:
        environment = self.environment
        with self.fallback.on_doubt():
            wheels = [self.wheels[name] for name in self.install_order()]
            # The installer would have left a release in place, so a new one's files win over its.
            wheels.sort(
                key=lambda it: (it.name in self._built_here, not self._is_laid_again(it.name))
            )
            self._stage_skeleton(tree).result()
            old = [it for _, it in sorted(environment.installed.items()) if self._goes(it)]
            old_files = {path for it in old for path in self._files_to_remove(it)}
            while losers := self._losers(old, old_files, wheels):
                old += losers
                old_files.update(path for it in losers for path in self._files_to_remove(it))
            remove = paths_to_remove(self.root, self._site, old_files, self._style.installer)
            overridden = self._settle_shared_files(wheels, tree)
            shared = self._unstage_bytecode(overridden, tree)
            for wheel in wheels:
                for path, (content, executable) in wheel.written.items():
                    if path not in overridden[wheel.name]:
                        tree.write(path, content, executable)
                if self._compiler:
                    compiled = self._stage_bytecode(wheel, overridden[wheel.name], shared, tree)
                    self._write_own_files(wheel, compiled, tree)
        infos = [*(it.info for it in wheels), *(os.path.basename(it.folder) for it in old)]
        is_merged = os.path.isdir(self.root)
        commands, warnings, verified = [], [*self.warnings], [*self._kept, *self.wheels]
        if names := self.left_to_installer - self._local_wheels_in_place:
            reason = f"{some(names)} must be built, or cannot be had as a wheel from the catalog"
            if self.request.ignore_scripts:
                warnings.append(f"{reason}: left out, because of --ignore-scripts")
            else:
                commands = self.fallback.because(reason, verified)[-1:]
        if not (commands or environment.is_new):  # an installer may yet replace the others
            self._staying = held_in(self.root, verified, [it.name for it in old])
            others = [it for it in environment.installed.values() if it not in old]
            require_unneeded(self.request.taken_out, others, self.wheels)
            for it in (it for it in others if it.name in self.request.ended_builds):
                raise self._refusal_of(it.name, "install the list that has it, with scripts")
        markers = [f"{self._site}/{it}" for it in dict.fromkeys(infos) if is_merged]
        going = [it.name for it in old]
        noting = partial(_note_builds, self.receipt, self._built, self._made_by, names, going)
        return TreeChanges(
            remove=remove,
            markers=["pyvenv.cfg"] * (is_merged and environment.is_new) + markers,
            removed=[f"{it.name}=={it.version}" for it in old],
            built=[f"{it}=={self.wheels[it].version}" for it in self._built_here],
            commands=commands,
            after_commands=noting if commands else None,
            warnings=warnings,
            state=partial(_records_in, self.root),
            after_undoing=self.receipt.restoring(going),
            environments={} if commands else {str(self.root): verified},
            committing=partial(
                self._committing, old_files, [it[0] for it in self._skeleton.result()]
            ),
        )

    @cached_property
    def _local_wheels_in_place(self) -> set[str]:
        """Only with --ignore-scripts, since otherwise the installer looks at them."""
        if not (self.places and self.request.ignore_scripts):
            return set()
        from keelmirror.install.trees.pypi.local_wheels import installed_from

        return {name for it in self.places if (name := installed_from(it, self.environment))}

    def _goes(self, old: Distribution) -> bool:
        """An installer keeps a release that it finds, whichever archive that has come from."""
        if old.name not in self.left_to_installer:
            return old.name in self.extraneous or old.name in self.wheels
        version, is_scriptless = self._sdists.get(old.name), self.request.ignore_scripts
        if old.name in self.request.ended_builds:
            if not is_scriptless or (version and not old.is_release(version)):
                return True
            raise self._refusal_of(old.name, "install once without --ignore-scripts")
        if old.name in self._kept or old.name in self._local_wheels_in_place:
            return False
        if not version and (place := old.read("direct_url.json")):
            # Only the installer can tell which archive it has come from.
            if not (is_scriptless and '"archive_info"' in place):
                return False
        elif not is_scriptless or (version and not old.is_release(version)):
            return True
        raise KeelError(
            f"the installed {old.name} {old.version} may not be from the locked file, and"
            " --ignore-scripts does not let the installer replace it"
            f"\nnext: install once without --ignore-scripts, or uninstall {old.name}"
        )

    def _refusal_of(self, build: str, step: str) -> Refused:
        stop = self.request.ended_builds[build]
        reason = f"{stop.reason}; the installed {build} may have been built with it"
        return Refused([stop._replace(reason=reason, next_step=f"{step}, or uninstall {build}")])

    def _is_laid_again(self, name: str) -> bool:
        old, wheel = self.environment.installed.get(name), self.wheels.get(name)
        return bool(old and wheel and wheel.info == os.path.basename(old.folder))

    def _losers(
        self, old: Sequence[Distribution], old_files: set[str], wheels: Sequence[Wheel]
    ) -> list[Distribution]:
        """A package that stays may lose a file only to a new release, as under the installer.

        Gives those that would lose one otherwise, and that the installer can put back.
        """
        lost = {it for it in old_files if not it.endswith(".pyc")}
        for wheel in wheels if lost else ():
            if not self._is_laid_again(wheel.name):
                lost.difference_update(wheel.written, (to for _, to in wheel.destinations()))
        names = (self._kept | self.left_to_installer) - {it.name for it in old} if lost else set()
        staying = (it for name, it in self.environment.installed.items() if name in names)
        losers = [it for it in staying if not lost.isdisjoint(it.files(self._site))]
        for it in losers:
            if self.request.ignore_scripts and it.name in self.left_to_installer:
                raise KeelError(
                    f"{it.name} shares {min(lost & it.files(self._site))} with a package that has"
                    " to be replaced, and --ignore-scripts does not let the installer put it back"
                    "\nnext: install once without --ignore-scripts"
                )
        if any(it.name in self._kept for it in losers):
            raise CannotStay
        return losers

    def _files_to_remove(self, old: Distribution) -> set[str]:
        """Without a RECORD, a wheel of the same release still replaces its files."""
        if not (files := self.receipt.files(old)) and not self._is_laid_again(old.name):
            raise NeedsInstaller(f"{old.name} is installed without a RECORD")
        return files

    @contextmanager
    def _committing(self, old_files: set[str], skeleton: list[str]) -> Iterator[None]:
        new_files: set[str] = set()
        for wheel in self.wheels.values() if self.root.is_dir() else ():
            new_files.update(wheel.written, (to for _, to in wheel.destinations()))
        kept = (self.environment.installed[name] for name in self._kept if new_files)
        overwritten = [it.name for it in kept if not new_files.isdisjoint(it.files(self._site))]
        self.receipt.keep_records({name: it.result() for name, it in self._records.items()})
        with changing(self.root, self._site, old_files | new_files, skeleton):
            yield
        self.receipt.save(self._laid, overwritten)
        if from_sdists := self._built_here.keys() & self._sdists.keys():
            self.receipt.keep_built(from_sdists)
        if self._built_here:
            self._made_by.note(self._built_here, from_sdists)

    def _settle_shared_files(
        self, wheels: Sequence[Wheel], tree: StagedTree
    ) -> dict[str, set[str]]:
        """Stage the last wheel's copy of each. Gives, for each wheel, the paths that it lost."""
        uses: dict[str, int] = defaultdict(int)
        for wheel in wheels:
            for top in wheel.tops:
                uses[top] += 1
        spread = [(it, to) for it in wheels for to in (*it.moved.values(), *it.written)]
        for _, to in spread:
            if to.startswith(f"{self._site}/"):
                uses[to[len(self._site) + 1 :].partition("/")[0]] += 1
        owners: dict[str, dict[str, str]] = defaultdict(dict)  # by path: each wheel's own file
        for wheel in wheels:
            shared = {top for top in wheel.tops if uses[top] > 1}
            for path in wheel.paths if shared else ():
                if path.partition("/")[0] in shared:
                    owners[f"{self._site}/{path}"][wheel.name] = path
            for path, to in (*wheel.moved.items(), *(("", to) for to in wheel.written)):
                owners[to][wheel.name] = path
        lost: dict[str, set[str]] = defaultdict(set)
        won: dict[str, set[str]] = defaultdict(set)
        for to, files in owners.items():
            *losers, (name, path) = files.items()
            for loser, _ in losers:
                lost[loser].add(to)
            if losers and path:
                with suppress(FileNotFoundError):
                    os.unlink(tree.path(to))
                won[name].add(path)
        for name, paths in won.items():
            self.wheels[name].link_only(paths, tree)
        return lost

    def _unstage_bytecode(self, lost: Mapping[str, set[str]], tree: StagedTree) -> set[str]:
        """Of the sources that several wheels have. Gives its paths."""
        cache_path = self.environment.interpreter.cache_path
        paths = {cache_path(it) for each in lost.values() for it in each if it.endswith(".py")}
        for path in paths.intersection(chain(*self._bytecode.values())) if paths else ():
            os.unlink(tree.path(path))
        return paths

    def _stage_bytecode(
        self, wheel: Wheel, lost: set[str], shared: set[str], tree: StagedTree
    ) -> list[str]:
        """Gives its paths. That of the `shared` sources is staged anew, for the wheel that wins."""
        assert self._compiler
        skip = {*map(self.environment.interpreter.cache_path, lost)}
        if wheel.name in self._compiling:
            self._write_bytecode(wheel, self._compiling.pop(wheel.name).result(), skip, tree)
            tree.path(self._site)  # which writes it, while the next wheels are compiled
        elif not (shared - skip).isdisjoint(self._bytecode.get(wheel.name, ())):
            self._write_bytecode(wheel, self._compiler.kept(wheel.package) or {}, skip, tree)
        paths = [*self._bytecode.get(wheel.name, ())]
        if wheel.moved and self._style.installer == "pip":
            # Scripts hold the environment's path, so their bytecode cannot be kept.
            outside = {to: it for to, it in self._sources(wheel, in_site=False) if to not in lost}
            archived = wheel.package.read_checked({*outside.values()})
            sources = {
                to: wheel.written[to][0] if to in wheel.written else archived[path]
                for to, path in outside.items()
            }
            for path, content in self._compiler.compile(sources).items():
                paths.append(path)
                tree.write(path, dated(content, tree.mtime_ns))
        return paths


def _note_builds(
    receipt: Receipt,
    sdists: Mapping[str, Origin],
    inputs: BuildInputs,
    names: Collection[str],
    renewed: Collection[str],
) -> None:
    """Once the installer has run for these."""
    inputs.note_installers(names, renewed)
    receipt.save_built(sdists)


def _records_in(root: Path) -> object:
    return {str(it): it.lstat().st_ino for it in root.glob("lib*/*/site-packages/*-info")}
