"""What a Gradle build says of its dependencies without being run."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.documents import parse_toml
from keelmirror.ecosystems.maven.pom import Dependency
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, read_text
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.maven.installers.graph import Wanted, dependency_on
from keelmirror.toolchains.maven.scan.lockfiles import VERIFICATION, read_lockfile, verified_in

MAX_FOLDERS = 20_000
_SETTINGS = "settings.gradle", "settings.gradle.kts"
_SCRIPTS = "build.gradle", "build.gradle.kts"
_NO_PROJECTS = "src", "build", "node_modules", "target", "out"
_COORDINATES = re.compile(r"""["']([\w.-]+):([\w.-]+):([\w.-]+)["']""")


def read_build(start: Path) -> tuple[list[Holding], Wanted]:
    """Its lockfiles, and what to fetch ahead."""
    above = (it for it in (start, *start.parents) if any((it / x).exists() for x in _SETTINGS))
    files = list(_build_files(root := next(above, start)))
    readings = (read_lockfile(it) for it in files if it.suffix == ".lockfile")
    lockfiles = [it for reading in readings for it in reading if isinstance(it, Holding)]
    releases = {pin.release for it in lockfiles for pin in it.pins if pin.release}
    wanted = Wanted(locked=list(map(dependency_on, releases)), gradle=True)
    with suppress(*READ_ERRORS):
        # It keeps the entries of earlier versions, so it stops nothing, and a lockfile narrows it.
        wanted.files = [
            Target("maven", pin.release.project, pin.release.version, name)
            for pin in verified_in(root / "gradle" / VERIFICATION)
            for name in pin.filenames
            if pin.release and (not releases or pin.release in releases or name.endswith(".pom"))
            if not name.endswith(("-sources.jar", "-javadoc.jar"))
        ]
    if not (releases or wanted.files):
        with suppress(*READ_ERRORS):
            wanted.roots = [it for path in files for it in _named_in(path)]
    return lockfiles, wanted


def _build_files(root: Path) -> Iterator[Path]:
    """A folder with settings of its own is another build."""
    for count, (folder, below, names) in enumerate(os.walk(root)):
        if count > MAX_FOLDERS or (count and not set(_SETTINGS).isdisjoint(names)):
            below.clear()
            continue
        below[:] = [it for it in below if it[0] != "." and it not in _NO_PROJECTS]
        ours = (
            it for it in names if it in _SCRIPTS or it.endswith((".lockfile", ".versions.toml"))
        )
        yield from (Path(folder, it) for it in ours)


def _named_in(path: Path) -> Iterator[Dependency]:
    text = read_text(path)
    yield from (Dependency(*it) for it in _COORDINATES.findall(text))
    catalog = parse_toml(text) if path.suffix == ".toml" else {}
    for library in catalog.get("libraries", {}).values():
        if isinstance(library, dict) and (version := library.get("version")):
            if isinstance(version, dict):
                version = catalog.get("versions", {}).get(version.get("ref"))
            module = library.get("module") or f"{library.get('group')}:{library.get('name')}"
            group, _, artifact = module.partition(":")
            yield Dependency(group, artifact, str(version))
