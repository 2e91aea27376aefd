"""What requirement files, a pylock.toml and pip's settings ask for."""

import os
import re
from collections.abc import Iterator, Sequence
from configparser import Error as ConfigError
from configparser import RawConfigParser
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from keelmirror.config import user_folder, user_home
from keelmirror.ecosystems.pins import READ_ERRORS, cause_of
from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.pypi.dependencies import Dependency, parse_dependency
from keelmirror.install.trees.pypi.environments import VirtualEnvironment
from keelmirror.install.trees.pypi.interpreters import Interpreter, NeedsInstaller
from keelmirror.install.trees.pypi.markers import allows, holds, normal_name
from keelmirror.install.trees.pypi.sources import BuildRules, Source, is_catalogs, pip_direct_url
from keelmirror.install.trees.pypi.tree import checkable
from keelmirror.toolchains.installers.installer import KEPT
from keelmirror.toolchains.pypi.scan.lockfiles import LockedFile, read_lock
from keelmirror.toolchains.pypi.scan.requirements import (
    CONSTRAINTS,
    EDITABLES,
    FOR_ONE_BUILD,
    INCLUDES,
    INDEXES,
    holds_lock,
    local_path,
    parse_requirement,
    read_requirements,
)

_PINNED = re.compile(r"==\s*+([0-9][\w.!+-]*+)\s*+")
# Those that matter only to resolving, building, downloading or output.
_HARMLESS = re.compile(
    r"(client-)?cert|(default-)?timeout|(resume-)?retries|proxy|trusted-host|keyring-provider|pre"
    r"|(no-)?cache-dir|disable-pip-version-check|no-(input|color|python-version-warning)"
    r"|no-warn-(conflicts|script-location)"
    r"|progress-bar|quiet|verbose|log|root-user-action|require-v(irtual)?env|exists-action|src"
    r"|break-system-packages|prefer-binary|config-file|no-build-isolation|build-constraint|format"
    r"|upgrade-strategy"  # without --upgrade
)
_FOR_BUILDS = re.compile(r"pre|no-build-isolation|build-constraint")  # which they leave to pip
_FOLDER = re.compile(
    r"(?:(?P<name>[\w.-]++)\s*+@\s*+(?=file:///))?(?P<place>(?:[./]|file:///)[^\s;#?\[$]*+)"
    r"(?(name)|(?:\[(?P<extras>[\w\s,.-]*+)\])?)"
)
_PYLOCK_FIELDS = {"lock-version", "environments", "requires-python", "extras", "dependency-groups"}
_PYLOCK_FIELDS |= {"default-groups", "created-by", "packages", "tool"}
_PACKAGE_FIELDS = {"name", "version", "marker", "requires-python", "dependencies", "index", "tool"}
_PACKAGE_FIELDS |= {"vcs", "directory", "archive", "sdist", "wheels", "attestation-identities"}


class PinnedRelease(NamedTuple):
    version: str
    extras: frozenset[str] = frozenset()
    hashes: tuple[tuple[str, bytes], ...] = ()
    file: LockedFile | None = None  # if a pylock.toml names it


class PipInputs:
    def __init__(self, request: InstallRequest, environment: VirtualEnvironment) -> None:
        self._request, self._interpreter = request, environment.interpreter
        self._values = {**self._interpreter.markers, "extra": ()}
        self.pins: dict[str, PinnedRelease] = {}
        self.others: list[str] = []  # source trees, commits and archives with an address
        self.places: list[Path] = []  # of those that are on this machine
        self.folders: list[Source] = []  # those of the others that keel could build
        self._settles_builds = self._keeps_wheels = True
        self.in_folders: set[str] = set()  # pins of which a folder of links may have a file
        self.constraints: list[Dependency] = []
        self.compiles = self.checks_dependencies = True
        self._needs_hashes, self._indexes = False, list[str]()
        self._reading: list[Path] = []
        for key, value in _settings(request, environment.root).items():
            for each in value.split():
                self._option(f"--{key}", each, request.folder)

    def read(self, path: Path) -> None:
        if re.fullmatch(r"pylock(\.[^.]+)?\.toml", path.name):
            self._read_pylock(path)
        else:
            self._read_requirements(path, constrains=False)

    def check(self) -> None:
        unhashed = {name for name, pin in self.pins.items() if not (pin.hashes or pin.file)}
        if self._needs_hashes and (unhashed or self.others):
            raise NeedsInstaller(
                f"{min([*unhashed, *self.others])} has no hash, though others have"
            )
        for index in self._indexes:
            if names := unhashed and self._offered(index, unhashed):
                raise NeedsInstaller(f"{min(names)} has no hash, and may be from a private index")
            if local_path(index, self._request.folder):
                self.in_folders |= self._offered(index, {*self.pins})
        for name, _, specifiers, _ in self.constraints:
            if name in self.pins and not allows(specifiers, self.pins[name].version):
                raise NeedsInstaller(f"{name} is pinned to a version that is not {specifiers}")

    def build_rules(self) -> BuildRules | None:
        """None if an option leaves every build to pip."""
        is_plain = self._settles_builds and not self.constraints
        return BuildRules("pip", self._indexes, self._keeps_wheels) if is_plain else None

    def _add_other(self, listed: str, text: str, *, is_editable: bool) -> None:
        self.others.append(listed)
        if plain := _FOLDER.fullmatch(text.strip()):
            place = local_path(plain["place"], self._request.folder)
            if place and place.is_dir() and not (is_editable and plain["name"]):
                folder = Path(os.path.abspath(place))
                notes = {"direct_url.json": pip_direct_url(folder, is_editable)}
                extras = [*map(normal_name, (plain["extras"] or "").replace(",", " ").split())]
                name = normal_name(plain["name"] or "")
                self.folders.append(
                    Source(name, "", folder, notes, is_editable, (), listed, extras)
                )

    def _offered(self, index: str, names: set[str]) -> set[str]:
        """Those of which an index may have files that the catalog does not."""
        if is_catalogs(index):
            return set()
        folder = local_path(index, self._request.folder)
        if not folder or not os.path.isdir(folder):
            return names
        entries = [f"{normal_name(it)}-" for it in os.listdir(folder)]
        if any(it.endswith("-html-") for it in entries) and not (folder / "index.html").exists():
            return names
        return names & {it[: end.start()] for it in entries for end in re.finditer(r"-(\d|$)", it)}

    def _option(self, option: str, value: str, folder: Path) -> None:
        is_on = value.lower() not in ("0", "false", "no", "off", "n", "f")
        if option in INCLUDES + CONSTRAINTS and (path := local_path(value, folder)):
            self._read_requirements(path, constrains=option in CONSTRAINTS)
        elif option in EDITABLES:
            self._add_other(value, value, is_editable=True)
        elif option in INDEXES:
            beside = folder / value
            self._indexes.append(str(beside) if os.path.exists(beside) else value)
        elif option == "--require-hashes":
            self._needs_hashes |= is_on
        elif option in ("--compile", "--no-compile"):
            self.compiles = is_on  # pip gives both names the same meaning in its settings
        elif option == "--no-deps":
            self.checks_dependencies = not is_on
        elif option == "--only-binary" or _FOR_BUILDS.fullmatch(option[2:]):
            self._settles_builds = False
        elif option == "--no-cache-dir":
            self._keeps_wheels = False
        elif not _HARMLESS.fullmatch(option[2:]):
            raise NeedsInstaller(f"pip's option {option[:80]} is set")

    def _read_requirements(self, path: Path, *, constrains: bool) -> None:
        if (real := path.resolve()) in self._reading or not os.path.isfile(path):
            raise NeedsInstaller(f"{path} is missing, or includes itself")
        self._reading.append(real)
        for line in read_requirements(path, self._request.env):
            if line.option:
                self._option(line.option, line.value, path.parent)
            elif not (needed := parse_dependency(line.value)):
                if not holds(_marker_after_place(line.value), self._values):
                    continue
                if constrains:
                    raise NeedsInstaller(f"the constraint {line.written[:80]!r} is no version")
                asked = parse_requirement(line.value)
                if (place := local_path(asked.place, self._request.folder)) and not place.exists():
                    raise NeedsInstaller(f"{line.written[:80]!r} is no requirement, path or URL")
                name = asked.project
                if place:
                    self.places.append(place)
                    if place.suffix == ".whl":
                        name = normal_name(place.name.partition("-")[0])
                listed = name or re.split("[ @]", line.written)[0]
                self._add_other(listed, line.value, is_editable=False)
            elif holds(needed.marker, self._values):
                hashes = checkable(it.partition(":")[::2] for it in line.hashes)
                if len(hashes) < len(line.hashes) or (constrains and hashes):
                    raise NeedsInstaller(f"{needed.name} has hashes of an unusual kind")
                self._needs_hashes |= bool(hashes)
                if exact := not constrains and _PINNED.fullmatch(needed.specifiers):
                    self._pin(needed.name, PinnedRelease(exact[1], needed.extras, hashes))
                elif constrains:
                    self.constraints.append(needed)
                else:
                    raise NeedsInstaller(f"{needed.name} is not pinned to one version")
        self._reading.pop()

    def _pin(self, name: str, pin: PinnedRelease) -> None:
        if old := self.pins.get(name):
            if old._replace(extras=pin.extras) != pin:
                raise NeedsInstaller(f"{name} is pinned twice, in different ways")
            pin = pin._replace(extras=pin.extras | old.extras)
        self.pins[name] = pin

    def _read_pylock(self, path: Path) -> None:
        lock, request, python = read_lock(path), self._request, self._interpreter.release
        document = lock.document
        if lock.faults or document["lock-version"] != "1.0":
            raise NeedsInstaller(f"{path.name} is damaged, or of a newer format")
        unknown = document.keys() - _PYLOCK_FIELDS
        unknown.update(*(it.fields.keys() - _PACKAGE_FIELDS for it in lock.packages))
        if unknown:
            raise NeedsInstaller(f"keel does not know the field {min(unknown)[:80]} of {path.name}")
        extras = {*map(normal_name, request.extras)}
        groups = {*map(normal_name, [*document.get("default-groups", ()), *request.groups])}
        known = [*document.get("default-groups", ()), *document.get("dependency-groups", ())]
        if extras - {*document.get("extras", ())} or groups - {*map(normal_name, known)}:
            raise NeedsInstaller(f"{path.name} does not have all these extras and groups")
        groups -= request.omit & {"dev"}
        values = {**self._values, "extras": extras, "dependency_groups": groups}
        is_for_here = any(holds(it, values) for it in document.get("environments") or [""])
        if not is_for_here or not allows(document.get("requires-python", ""), python):
            raise NeedsInstaller(f"{path.name} is for another Python or platform")
        for name, version, files, _, _, fields in lock.packages:
            if not holds(fields.get("marker", ""), values):
                continue
            if not allows(fields.get("requires-python", ""), python):
                raise NeedsInstaller(f"{name} is for another Python")
            remote = {it.filename: it for it in files if it.url.startswith("http")}
            sdist = next((it for it in remote if version and not it.endswith(".whl")), None)
            filename = self._interpreter.pips_wheel([it.filename for it in files]) or sdist or ""
            if "archive" in fields or filename not in remote:
                self.others.append(normal_name(name))
            elif hashes := checkable(remote[filename].hashes.items())[:1]:
                version = version or filename.split("-")[1]
                pin = PinnedRelease(version, frozenset(), hashes, remote[filename])
                self._pin(normal_name(name), pin)
            else:
                raise NeedsInstaller(f"{name} has no strong hash")


def _marker_after_place(line: str) -> str:
    """An address may hold a semicolon, so there only one beside a space starts the marker."""
    return "".join(re.split(r"\s;|;\s" if "://" in line else ";", line, maxsplit=1)[1:])


def installs_dev(path: Path) -> bool:
    """Whether it is a pylock.toml with `dev` among its default groups, which pip always takes."""
    with suppress(*READ_ERRORS):
        if path.suffix == ".toml":
            return "dev" in map(normal_name, read_lock(path).document.get("default-groups", ()))
    return False


def unavoidable_build(
    request: InstallRequest, files: Sequence[Path], root: Path, interpreter: Interpreter
) -> str | None:
    """What pip could build in spite of --only-binary, which holds only for what it looks up."""
    try:
        settings, queue = _settings(request, root), [it.resolve() for it in files]
        for key in settings.keys() & {"editable", "requirement", "group"}:
            return f"pip's option --{key} is set"
        for value in settings.get("constraint", "").split():
            if not (place := local_path(value, request.folder)):
                return "pip's option --constraint names a URL"
            if place != Path(os.devnull):  # the usual way to switch a setting off
                queue.append(place.resolve())
        for path in queue:  # which grows meanwhile
            if holds_lock(path):
                if name := _locked_source(path, interpreter):
                    return f"{path.name} has no wheel of {name}"
                continue
            for option, value, written, _ in read_requirements(path, request.env):
                place = local_path(value, path.parent)
                if option in INCLUDES + CONSTRAINTS and place:
                    queue += {place.resolve()} - {*queue}
                elif not _adds_no_source(option, value) and (
                    option
                    or holds(_marker_after_place(value), {**interpreter.markers, "extra": ()})
                ):
                    return f"{path.name} has the line {written[:80]!r}"
    except READ_ERRORS as error:
        return f"its input cannot be read: {cause_of(error)}"
    return None


def _adds_no_source(option: str, value: str) -> bool:
    """A wheel on this machine counts as one, since its metadata can require a source tree."""
    if option in INDEXES:
        return value.startswith(("https://", "http://"))
    if option == "--only-binary":
        return ":none:" not in value
    if option:
        is_plain = option in ("--no-index", "--require-hashes", *FOR_ONE_BUILD)
        return is_plain or bool(_HARMLESS.fullmatch(option[2:]))
    return bool(parse_dependency(value))


def _locked_source(path: Path, interpreter: Interpreter) -> str | None:
    interpreter.check_supported()
    for package in read_lock(path).packages:
        has_wheel = interpreter.best_wheel(it.filename for it in package.files)
        if not has_wheel and package.fields.keys() & {"sdist", "archive", "directory", "vcs"}:
            return package.name
    return None


def _settings(request: InstallRequest, root: Path) -> dict[str, str]:
    parser, sections = RawConfigParser(strict=False), dict[str, str]()
    try:
        parser.read(_settings_files(request, root), encoding="utf-8")
    except ConfigError as error:
        raise NeedsInstaller(f"pip's settings cannot be read: {error}") from None
    for section in filter(parser.has_section, ("global", "install")):
        sections |= dict(parser.items(section))
    env = {key: it for key, it in request.env.items() if not key.endswith(KEPT)}
    sections |= {key[4:]: it for key, it in env.items() if key.startswith("PIP_") and it}
    return {key.lower().replace("_", "-").removeprefix("--"): it for key, it in sections.items()}


def _settings_files(request: InstallRequest, root: Path) -> Iterator[Path]:
    env = request.env
    if (named := env.get("PIP_CONFIG_FILE")) == os.devnull:
        return
    folders = (env.get("XDG_CONFIG_DIRS") or "/etc/xdg").split(os.pathsep)
    yield from (*(Path(it, "pip/pip.conf") for it in folders), Path("/etc/pip.conf"))
    if not (named and os.path.exists(request.folder / named)):
        yield user_home(env) / ".pip/pip.conf"
        yield user_folder(env, "XDG_CONFIG_HOME", ".config") / "pip/pip.conf"
    yield root / "pip.conf"
    if named:
        yield request.folder / named
