"""Telling which files Maven, Gradle and Go take from a repository or a proxy that is a folder.

Such a file needs the catalog's bytes, or to have been built under keel. What a user has installed
into the local repository is not among them. See journal/unknown-origin.md.
"""

from contextlib import suppress
from pathlib import Path
from typing import IO
from urllib.parse import unquote, urlsplit

from keelmirror.agent.base.callers import Process
from keelmirror.agent.gate.downloads import Download, call_of_reader, is_taking
from keelmirror.ecosystems.golang import paths as go_paths
from keelmirror.ecosystems.maven.paths import file_named
from keelmirror.ecosystems.pins import READ_ERRORS, Pin
from keelmirror.home import ALLOW_UNKNOWN
from keelmirror.toolchains import file_hashes
from keelmirror.toolchains.golang.installers.settings import GoSettings
from keelmirror.toolchains.golang.proxies import folders_among
from keelmirror.toolchains.installers.installer import Invocation
from keelmirror.toolchains.maven.installers.gradle import REPOSITORIES
from keelmirror.toolchains.records import save_record

_BUILDS_KEPT = 5000
_OUTPUTS = {"target", "build"}


def may_be_artifact(path: Path) -> bool:
    """By its place alone. In `node_modules` it is part of a package that has its own verdict."""
    if path.parent.name == "@v":
        return path.suffix == ".zip" and "/run/caches/" not in str(path)
    is_placed = path.name.startswith(f"{path.parent.parent.name}-")
    return is_placed and path.suffix not in (".pom", ".module") and "node_modules" not in path.parts


def note_if_built(home: Path, path: Path, digest: bytes, reader: int) -> None:
    """For an archive that is younger than its reader. A build reads what it is to publish."""
    if not (_OUTPUTS.isdisjoint(path.parts) or may_be_artifact(path)):
        with suppress(OSError):  # it has ended
            if is_taking(Process(reader).call, "mvn", "gradle"):
                save_record(_record_of(home, digest), True, _BUILDS_KEPT)


def _record_of(home: Path, digest: bytes) -> Path:
    return home / "origins/jars" / digest.hex()


def taken_at(home: Path, path: Path, digest: bytes, pid: int, proxy: str) -> Download | None:
    """For a file that the agent has not served. Nothing if it needs no comparing."""
    if may_be_artifact(path) and not _record_of(home, digest).exists():
        with suppress(*READ_ERRORS):  # or the process has ended
            call = call_of_reader(pid, proxy)
            if call.env.get(ALLOW_UNKNOWN) == "1":
                return None
            if is_taking(call, "go"):
                return _module_at(path, digest, GoSettings(call.env, call.cwd))
            if above := [it for it in _repositories(home, call) if it in path.parents[3:]]:
                *group, artifact, version, name = path.relative_to(max(above)).parts
                file = file_named(f"{'.'.join(group)}/{artifact}", version, name)
                return Download(Pin(file, (digest,)), is_local=True)
    return None


def _module_at(path: Path, digest: bytes, settings: GoSettings) -> Download | None:
    """Before it is unpacked, since Go's index would keep a denial of its sources for good."""

    def files_in(archive: IO[bytes]) -> dict[str, str]:
        return file_hashes.of_wheel(archive)[1].files

    def is_from(archive: IO[bytes]) -> bool:
        with path.open("rb") as own:
            return files_in(own) == files_in(archive)

    folders = (it.resolve() for it in folders_among(settings.own_proxies))
    for folder in (it for it in folders if it in path.parents[2:]):
        module = go_paths.unescape(str(path.parents[1].relative_to(folder)))
        if file := go_paths.file_named(module, path.name):
            routing = settings.routing
            private = go_paths.matches(f"{routing.direct},{routing.secret}", module)
            return Download(Pin(file, (digest,)), is_from, private, is_local=True)
    return None


def _repositories(home: Path, call: Invocation) -> list[Path]:
    """Maven copies such a file among its downloads. Gradle reads it where it is."""
    if is_taking(call, "mvn"):
        return [it.resolve() for it in home.glob("run/caches/*/maven/downloads")]
    if not (is_taking(call, "gradle") and REPOSITORIES in call.env):
        return []
    urls = map(urlsplit, Path(call.env[REPOSITORIES]).read_text().split())
    return [Path(unquote(it.path)).resolve() for it in urls if it.scheme == "file"]
