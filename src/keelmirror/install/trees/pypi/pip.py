"""Pinned requirements and pylock.toml, laid out as `pip install -r` does."""

import os
import sys
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.pypi import PyPI
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, UsageError
from keelmirror.install.trees.layout import InstallRequest, Layout, LockedArchive
from keelmirror.install.trees.pypi import interpreters
from keelmirror.install.trees.pypi.dependencies import Dependency, parse_dependency
from keelmirror.install.trees.pypi.environments import (
    PROMPT,
    VirtualEnvironment,
    held_in,
    interpreter_in,
    is_vacant,
)
from keelmirror.install.trees.pypi.interpreters import Interpreter, NeedsInstaller
from keelmirror.install.trees.pypi.markers import allows, holds, normal_name
from keelmirror.install.trees.pypi.pip_inputs import (
    PinnedRelease,
    PipInputs,
    installs_dev,
    unavoidable_build,
)
from keelmirror.install.trees.pypi.removal import finish_removal
from keelmirror.install.trees.pypi.sources import Source
from keelmirror.install.trees.pypi.tree import Fallback, PythonLayout
from keelmirror.install.trees.pypi.wheels import Style, Wheel, headers
from keelmirror.toolchains.pypi.scan.import_path import read_settings
from keelmirror.toolchains.pypi.scan.uv_files import table
from keelmirror.verify.digests import is_locked

if TYPE_CHECKING:
    from keelmirror.ecosystems.listing import Offer


def plan(request: InstallRequest, files: Sequence[Path]) -> Layout:
    root, interpreter, is_new = _choose_environment(request)
    # A plain `-m` would take a module of the project's for venv or pip.
    making = [(interpreter.executable, "-Im", "venv", "--without-pip", str(root))] * is_new
    python = f"{root}/bin/python"
    has_pip = not is_new and any(root.glob("lib/*/site-packages/pip"))
    has_pip &= (root / "bin/pip").is_file()
    pip = (python, f"{root}/bin/pip") if has_pip else ("pip", "--python", python)
    arguments = ["install", *_requirement_arguments(request, files)]
    arguments += {True: ["--compile"], False: ["--no-compile"], None: []}[request.bytecode]
    arguments += ["--only-binary=:all:"] * request.ignore_scripts
    builds = partial(unavoidable_build, request, files, root, interpreter)
    commands = [*making, (*pip, *arguments)]
    fallback = Fallback(commands, scripted_lockfiles=lambda: files if builds() else ())
    if request.ignore_scripts:  # --only-binary does not hold for what a wheel needs by its address
        fallback = Fallback(commands, builds, {"KEEL_PIP_NO_BUILDS": "1"})
    fallback = fallback._replace(root=root, own_pip=partial(_pip_in, root) if has_pip else None)
    request.lock(root)
    finish_removal(root)
    if "dev" in request.omit and any(map(installs_dev, files)):
        fallback = fallback._replace(lacking="--no-dev")
    with fallback.on_doubt():
        maker = (interpreter.executable, "-Im", "venv", "--without-pip", "--prompt", PROMPT)
        environment = VirtualEnvironment(request, root, interpreter, maker if is_new else ())
        return PipLayout(request, files, environment, fallback)


def _pip_in(root: Path) -> list[Holding]:
    return [
        holding._replace(pins=(pin,))
        for holding in held_in(root, ())
        for pin in holding.pins
        if pin.release
        and pin.release.project == "pip"
        and holding.path.is_relative_to(root.resolve())
    ]


def _requirement_arguments(request: InstallRequest, files: Sequence[Path]) -> list[str]:
    locks = [it for it in files if it.suffix == ".toml"]
    if request.all_extras or request.all_groups or request.no_groups:
        raise UsageError("pip has no --all-extras, --all-groups or --no-group: name what you need")
    if (request.extras or request.groups) and not locks:
        raise UsageError("a requirement file has no extras or groups")
    extras = f"[{','.join(request.extras)}]" * bool(request.extras)
    arguments = [it for file in files for it in ("-r", f"{file}{extras * (file in locks)}")]
    return arguments + [f"--group={file}:{it}" for file in locks for it in request.groups]


def _choose_environment(request: InstallRequest) -> tuple[Path, Interpreter, bool]:
    """Its root, its Python, and whether it has to be made. No system's Python is written to."""
    wanted, local = request.python, request.folder / ".venv"
    specifiers = interpreters.specifiers_of(wanted) if wanted else ""
    named = None
    if specifiers is None:
        try:
            named = interpreters.at_path(request, wanted)
        except NeedsInstaller as error:
            raise UsageError(str(error)) from None
        if named.is_virtual:
            return Path(named.executable).parents[1], named, False
    active = request.env.get("VIRTUAL_ENV")
    root = Path(os.path.abspath(request.folder / active)) if active else local
    if root.is_dir():
        request.lock(root)
        finish_removal(root)
    if existing := interpreter_in(request, root):
        is_named = not named or os.path.samefile(named.executable, existing.executable)
        if not is_named or not allows(specifiers or "", existing.release):
            raise KeelError(f"{root} has Python {existing.version}, and not {wanted}")
        return root, existing, False
    if active or read_settings(root) is not None:
        raise KeelError(f"{root} is no working virtual environment\nnext: remove it")
    found = named or next(interpreters.on_path(request, specifiers or ">=3"), None)
    if not found:
        raise KeelError(f"PATH has no Python {wanted or '3.8 or later'}")
    first = Path(found.executable).parents[1]
    if found.is_virtual and not wanted and first != Path(sys.prefix):
        return first, found, False
    is_placeholder = local.is_dir() and all(it.startswith(".") for it in os.listdir(local))
    if not (is_placeholder or is_vacant(local)):  # it may be a Python of its own, such as conda's
        raise KeelError(
            f"{local} is no virtual environment, and is not empty"
            "\nnext: activate a virtual environment, or name one with --python"
        )
    return local, found, True


class PipLayout(PythonLayout):
    def __init__(
        self,
        request: InstallRequest,
        files: Sequence[Path],
        environment: VirtualEnvironment,
        fallback: Fallback,
    ) -> None:
        if environment.settings.get("include-system-site-packages") == "true":
            raise NeedsInstaller("the environment sees the system's packages")
        self._inputs = inputs = PipInputs(request, environment)
        for file in files:
            inputs.read(file)
        inputs.check()
        python = f"{environment.root}/bin/python"
        style = Style("pip", python, environment.site, environment.interpreter.minor)
        compiles = inputs.compiles if request.bytecode is None else request.bytecode
        super().__init__(request, files[0], environment, style, fallback, compiles)
        self.left_to_installer.update(inputs.others)
        urls = [it.partition("#")[0] for it in inputs.others if "://" in it]
        for old in environment.installed.values() if urls and request.ignore_scripts else ():
            if any(url in old.read("direct_url.json") for url in urls):  # a bare URL has no name
                self.left_to_installer.add(old.name)
        self.places, self._doubts = inputs.places, list[NeedsInstaller]()
        self._lacking: set[str] = set()  # pins of which the catalog has no file that will do
        self._versions = {name: pin.version for name, pin in inputs.pins.items()}
        self._pins = dict(inputs.pins)  # and the folders' projects, once they are built
        self.rules = None if request.ignore_scripts else inputs.build_rules()
        self.archives = [self._archive(name, pin) for name, pin in inputs.pins.items()]
        for source in inputs.folders if self.rules else ():
            if inputs.others.count(source.listed_as) == 1 and self._may_be_closed(source):
                self.build(source, lambda _: False)  # as pip builds a folder every time

    def _may_be_closed(self, source: Source) -> bool:
        """Otherwise pip would build it a second time. Another folder may be what it needs."""
        assert isinstance(source.place, Path)
        project = table(source.place / "pyproject.toml", "project")
        if not project or "dependencies" in project.get("dynamic", ()):
            return bool(self._pins)
        extras = project.get("optional-dependencies", {})
        asked = (extras[it] for it in extras if normal_name(it) in source.extras)
        needed = (
            parse_dependency(it)
            for each in (project.get("dependencies", ()), *asked)
            for it in each
        )
        names = {it.name for it in needed if it and not it.marker} - {normal_name(project["name"])}
        return len(names - self._pins.keys()) < len(self._inputs.folders)

    def settled(self, archive: LockedArchive, digest: bytes = b"") -> LockedArchive:
        found, name = super().settled(archive, digest), archive.target.project
        own = {"sha256": digest or dict(archive.hashes).get("sha256", b"")}
        if self.rules and name in self._sdists and is_locked(archive.hashes, own):
            old = self.environment.installed.get(name) if found.laid_from else None
            if not old or self._is_closed(old.read("METADATA"), self._pins[name].extras, {}):
                sdist = archive._replace(hashes=(*own.items(),))
                self.build(Source(name, self._sdists[name], sdist, {}), lambda _: True)
        return found

    def adopted(self, built: Sequence[tuple[Source, Wheel]]) -> Sequence[tuple[Source, Wheel]]:
        """pip has to find what one needs beyond the pins, and to choose between namesakes."""
        folders = [wheel for source, wheel in built if source.listed_as]
        versions = {it.name: it.version for it in folders}
        if len(versions) < len(folders) or not versions.keys().isdisjoint(self._pins):
            return []
        pins = self._pins | {
            wheel.name: PinnedRelease(wheel.version, frozenset(source.extras))
            for source, wheel in built
            if source.listed_as
        }
        if not all(self._is_closed(it.metadata, pins[it.name].extras, versions) for _, it in built):
            return []
        self._pins = pins
        self._versions |= versions
        return built

    def _is_closed(self, metadata: str, extras: Collection[str], more: Mapping[str, str]) -> bool:
        versions = {**self._versions, **more}
        with suppress(ValueError):
            needs = (it for extra in ("", *extras) for it in self._needs("", metadata, extra))
            return all(
                it.name in versions and allows(it.specifiers, versions[it.name]) for it in needs
            )
        return False

    def _needs(self, name: str, metadata: str, extra: str) -> Iterator[Dependency]:
        interpreter, fields = self.environment.interpreter, headers(metadata)
        if not allows(",".join(fields.get("requires-python", ())), interpreter.release):
            raise NeedsInstaller(f"{name} is for another Python")
        values = {**interpreter.markers, "extra": (extra,)}
        for text in fields.get("requires-dist", []) * self._inputs.checks_dependencies:
            if holds(text.partition(";")[2], values):
                if not (needed := parse_dependency(text)):
                    raise NeedsInstaller(f"{name} needs {text[:80]}, which is no version")
                yield needed

    def local_archives(self) -> list[Holding]:
        """Without scripts, also all unnamed packages: only pip knows which a build of its needs."""
        pins, found = self._inputs.pins, super().local_archives()
        is_built = (
            it and not it.filename.endswith(".whl") for it in map(self.receipt.origin, pins)
        )
        if not (self.request.ignore_scripts and (self._inputs.others or any(is_built))):
            return found
        return [*found, *held_in(self.root, {*pins, *self.left_to_installer})]

    def _archive(self, name: str, pin: PinnedRelease) -> LockedArchive:
        if file := pin.file:
            target = Target("pypi", name, pin.version, file.filename)
            return self.settled(LockedArchive(target, pin.hashes, file.url, file.size or 0))
        archive, old = self._release(name, pin), self.environment.installed.get(name)
        if old and old._replace(version=old.version.partition("+")[0]).is_release(pin.version):
            build = self._release(name, pin._replace(version=old.version))  # 1.0+local meets ==1.0
            return build._replace(if_unlisted=archive)
        return archive

    def _release(self, name: str, pin: PinnedRelease) -> LockedArchive:
        target, choose = Target("pypi", name, pin.version), partial(self._choose, name, pin)
        is_linked = name in self._inputs.in_folders
        return LockedArchive(target, pin.hashes, choose=choose, may_be_local=is_linked)

    def _choose(
        self, name: str, pin: PinnedRelease, offers: Sequence["Offer"]
    ) -> LockedArchive | None:
        """As pip ranks files: by hash, by not being yanked, by version, and then wheels first."""
        best_wheel = self.environment.interpreter.best_wheel
        if pin.hashes and all(algorithm == "sha256" for algorithm, _ in pin.hashes):
            digests = {b"", *(digest for _, digest in pin.hashes)}
            fitting = [it for it in offers if it.entry.digest in digests]
            if not fitting and name in self._inputs.in_folders:
                self._doubts.append(NeedsInstaller(f"{name} may be from a folder of links"))
                return None
            offers = fitting or offers  # the hash of another ends the whole install
        by_name = {it.entry.filename: it for it in offers}
        installed = old.filename if (old := self.receipt.origin(name)) else None
        if installed and installed in by_name:
            names = [installed]
        else:
            builds = not self.request.ignore_scripts
            names = [
                it for it in by_name if best_wheel([it]) or (builds and not it.endswith(".whl"))
            ]
            names = [it for it in names if by_name[it].yanked is None] or names
            if len(versions := {by_name[it].entry.version for it in names}) > 1:
                order = PyPI().version_order
                newest = max(filter(None, map(order, versions)), default=None)
                names = [it for it in names if order(by_name[it].entry.version) == newest]
        try:
            self.environment.interpreter.pips_wheel(names)
        except NeedsInstaller as doubt:
            self._doubts.append(doubt)
        if not (filename := best_wheel(names) or max(names, default="")):
            self.left_to_installer.add(name)
            self._lacking.add(name)
            self._sdists[name] = pin.version
            return None
        entry = by_name[filename].entry
        self._versions[name] = entry.version
        if filename != installed and (reason := by_name[filename].yanked) is not None:
            self.warnings.append(
                f"{name}=={entry.version} is yanked: {reason or 'no reason given'}"
            )
        return self.settled(LockedArchive(Target.of(entry), pin.hashes), entry.digest)

    def install_order(self) -> list[str]:
        """Dependencies first. It raises NeedsInstaller unless the pins are closed and agree."""
        if self._doubts:
            raise self._doubts[0]
        lacking = self._lacking & self.environment.installed.keys()
        if lacking and not self.request.ignore_scripts:
            raise NeedsInstaller(f"the installed {min(lacking)} is from no file of the catalog")
        needs = self._dependencies()
        order: list[str] = []
        while leaves := [name for name, needed in needs.items() if needed.isdisjoint(needs)]:
            order += sorted(leaves, reverse=True)
            needs = {name: needs[name] for name in needs.keys() - leaves}
        return [name for name in (*order, *sorted(needs, reverse=True)) if name in self.wheels]

    def _dependencies(self) -> dict[str, set[str]]:
        installed, pins = self.environment.installed, self._pins
        needs: dict[str, set[str]] = {}
        queue = [(name, extra) for name, pin in pins.items() for extra in ("", *pin.extras)]
        seen = set(queue)
        for name, extra in queue:  # which grows meanwhile
            needs.setdefault(name, set())
            if name in self.left_to_installer:
                continue
            wheel = self.wheels.get(name)
            metadata = wheel.metadata if wheel else installed[name].read("METADATA")
            for needed in self._needs(name, metadata, extra):
                found = self._versions.get(needed.name)
                if not found and self.left_to_installer and not self.request.ignore_scripts:
                    continue  # pip runs anyway, and a source tree may be that very package
                if not found or not allows(needed.specifiers, found):
                    wanted = needed.name + needed.specifiers.strip()
                    raise NeedsInstaller(f"{name} needs {wanted}, which is not pinned")
                needs[name].add(needed.name)
                more = {(needed.name, it) for it in ("", *needed.extras)} - seen
                seen |= more
                queue += more
            needs[name].discard(name)
        return needs
