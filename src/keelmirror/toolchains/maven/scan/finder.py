"""The places on a machine that hold Maven artifacts."""

from collections.abc import Sequence
from pathlib import Path

from keelmirror.ecosystems.maven.archive import release_in
from keelmirror.ecosystems.maven.paths import file_named, release_of, tail_of
from keelmirror.ecosystems.maven.pom import Dependency
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Reader,
    Reading,
    Reference,
    Skipped,
    Unread,
    cause_of,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.toolchains.maven.scan import written_pins
from keelmirror.toolchains.maven.scan.holdings import JarReader, at_hand, holds_archives, local_file
from keelmirror.toolchains.maven.scan.lockfiles import (
    VERIFICATION,
    read_lockfile,
    read_verification,
)
from keelmirror.toolchains.maven.scan.projects import exact_versions, read_project, system_files
from keelmirror.toolchains.scan.finder import Finder, InstallFolder, ListEntry
from keelmirror.toolchains.scan.known import unknown
from keelmirror.verify.leaves import Entry

_MAIN = "jar", "war", "ear", "aar"
_MODELS = "", "4.0.0", "4.1.0", "4.2.0"
_GRADLE_CACHE = "files-2.1"


def _read_project(path: Path) -> Reading:
    yield exact_versions(path, model := read_project(path))
    if (stated := model.chain[0].document.findtext("modelVersion", "").strip()) not in _MODELS:
        yield Unread(path, unknown("its model", stated))
    yield from map(Reference, system_files(model))
    if model.dependencies({}):
        yield Skipped(path, "what its dependencies need was not resolved: check Maven's cache")


def _read_pom(path: Path) -> Reading:
    """Outside a repository. The files beside it are read as archives."""
    try:
        release = release_in(path)
    except KeelError as error:
        yield Skipped(path, str(error))
    else:
        yield Holding(path, (at_hand(path, release),), f"remove {path.name}")


def _read_version(folder: Path) -> Reading:
    """A version's folder in a repository. Its POM gives the group, whatever the version is."""
    artifact, paths = folder.absolute().parent.name, sorted(folder.iterdir())
    group, pom = "", next(it for it in paths if _is_pom_of(artifact, it.name))
    try:
        group = read_project(pom).own.group
    except READ_ERRORS as error:
        yield Unread(pom, cause_of(error))
    for path in filter(Path.is_file, paths):
        if _is_artifact(path.absolute()):
            file = file_named(f"{group}/{artifact}", folder.absolute().name, path.name)
            yield local_file(path, file)._replace(way_out=f"remove {folder}")


def _is_artifact(path: Path) -> bool:
    """Whether it is named as its folders are."""
    return bool(file_named(f"any/{path.parts[-3]}", *path.parts[-2:]))


def _is_pom_of(artifact: str, name: str) -> bool:
    return name.endswith(".pom") and name.startswith(f"{artifact}-")


def _read_cached(folder: Path) -> Reading:
    """Gradle keeps GROUP/NAME/VERSION/SHA1/FILE."""
    group, artifact, version = folder.absolute().parts[-3:]
    release = release_of(group, artifact, version)
    for path in sorted(filter(Path.is_file, folder.glob("*/*"))):
        file = release and (file_named(release.project, version, path.name) or release)
        yield local_file(path, file)._replace(way_out=f"remove {folder}")


class MavenFinder(Finder):
    containers = ()
    manifests = {"pom.xml": _read_project}
    unsupported = ("maven_install.json",)
    partly_read = {
        **dict.fromkeys((".gradle", ".gradle.kts", ".sbt"), written_pins.script),
        ".versions.toml": written_pins.version_catalog,
        **dict.fromkeys(("/extensions.xml", "/ivy.xml"), written_pins.xml),
        **dict.fromkeys(("/deps.edn", "/project.clj"), written_pins.clojure),
    }
    archive = JarReader

    def lockfile(self, name: str, start: bytes) -> Reader | None:
        if name.endswith("gradle.lockfile") or b"generated file for dependency locking" in start:
            return read_lockfile
        is_xml = start.lstrip().startswith(b"<")
        if name == VERIFICATION or (is_xml and b"<verification-metadata" in start):
            return read_verification
        return None

    def folder(self, path: Path, name: str, entries: set[str]) -> InstallFolder | None:
        """A jar with archives in it is left to be read as an archive too."""
        parts = path.absolute().parts
        if parts[-4:-3] == (_GRADLE_CACHE,):
            nesting = {it.parent.name for it in path.glob("*/*") if holds_archives(it)}
            return InstallFolder(_read_cached, (), entries - nesting)
        if parts[-2:-1] == ("modules-2",) and name.startswith("files-") and name != _GRADLE_CACHE:
            return InstallFolder(
                lambda it: iter([Unread(it, unknown("Gradle's layout", name))]), ()
            )
        if len(parts) > 2 and any(_is_pom_of(parts[-2], it) for it in entries):
            own = [it for it in entries if _is_artifact(Path(*parts, it))]
            plain = [it for it in own if not holds_archives(path / it)]
            return InstallFolder(_read_version, (), plain) if own else None
        return None

    def package(self, real: Path) -> Reader | None:
        return None

    def other_file(self, path: Path, start: bytes, named: bool) -> Reader | None:
        return _read_pom if path.suffix == ".pom" else None

    def listed(self, release: Target, entry: ListEntry) -> list[Pin]:
        kind, classifier = (entry.qualifiers.get(it, "") for it in ("type", "classifier"))
        file = Dependency("", "", type=kind, classifier=classifier).file(release)
        return [Pin(release, filenames=(file.filename or "",) if release.version else ())]

    def origins(self, pin: Pin, entries: Sequence[Entry]) -> Sequence[Entry]:
        """A jar that names its release is a build of the main file."""
        tails = ((it, tail_of(Target.of(it))) for it in entries)
        return [it for it, (classifier, kind) in tails if not classifier and kind in _MAIN]
