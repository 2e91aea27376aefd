"""Where a repository has each file, and which files in a folder belong together."""

import os
import re
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.maven import MAVEN
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

METADATA = "maven-metadata.xml"
CHECKSUMS = "md5", "sha1", "sha256", "sha512"
TIMESTAMP = r"\d{8}\.\d{6}-\d+"
# What follows the version in a file's name: a classifier, if any, and an extension.
TAIL = re.compile(r"(?:-(?P<classifier>.+?))?\.(?P<extension>(?:[A-Za-z]|7z).*|\d+[A-Za-z]\w*)")
# What Maven writes beside the files that it keeps.
_NO_ARTIFACTS = re.compile(rf"(.*\.)?({'|'.join(CHECKSUMS)}|lastUpdated)|.*\.(part|lock|tmp)")
# How JitPack names a snapshot's build. A release may be named so too, so it is no version here.
_COMMIT = r"([\w.-]*-g)?[0-9a-f]{7,40}-\d+"


def release_of(group: str, artifact: str, version: str) -> Target | None:
    """None unless they name one version."""
    with suppress(KeelError):
        if MAVEN.is_exact(version):
            MAVEN.check_version(version)
            return Target("maven", MAVEN.normalize(f"{group}/{artifact}"), version)
    return None


def stem_of(release: Target) -> str:
    return f"{release.project.partition('/')[2]}-{release.version}"


def file_of(release: Target, extension: str, classifier: str = "") -> Target:
    name = "-".join(filter(None, (stem_of(release), classifier)))
    return Target("maven", release.project, release.version, f"{name}.{extension}")


def tail_of(file: Target) -> tuple[str, str]:
    """Its classifier and extension."""
    tail = TAIL.fullmatch((file.filename or "").removeprefix(stem_of(file)))
    return (tail["classifier"] or "", tail["extension"]) if tail else ("", "")


def tails_of(file: Target) -> Iterator[tuple[str, str]]:
    """Each way to read its name, since both a classifier and an extension may have dots."""
    classifier, extension = tail_of(file)
    yield classifier, extension
    for dot in re.finditer(r"\.", extension if classifier else ""):
        yield f"{classifier}.{extension[: dot.start()]}", extension[dot.end() :]


def base_version(version: str) -> str:
    return MAVEN.series(version) or version


def path_of(target: Target) -> str:
    """Of a file, or of the folder of a version or a project."""
    group, _, artifact = target.project.partition("/")
    folder = target.version and base_version(target.version)
    return "/".join(filter(None, (group.replace(".", "/"), artifact, folder, target.filename)))


def project_at(parts: Sequence[str]) -> Target | None:
    *group, artifact = parts or [""]
    with suppress(KeelError):
        if not any("." in it for it in group):
            return Target("maven", MAVEN.normalize(f"{'.'.join(group)}/{artifact}"))
    return None


def file_at(parts: Sequence[str]) -> Target | None:
    """The file at a path from the top of a repository."""
    project = project_at(parts[:-2])
    return file_named(project.project, parts[-2], parts[-1]) if project else None


def file_named(project: str, version: str, filename: str) -> Target | None:
    """In a version's folder. That of a snapshot also has its timestamped builds."""
    group, _, artifact = project.partition("/")
    stem = ""
    if version.endswith("SNAPSHOT"):
        start = re.escape(version.removesuffix("SNAPSHOT"))
        if build := re.match(f"{re.escape(artifact)}-({start}{TIMESTAMP})", filename):
            version = build[1]
        elif build := re.match(f"{re.escape(artifact)}-{start}{_COMMIT}", filename):
            stem = build[0]
    release = release_of(group, artifact, version)
    with suppress(KeelError):
        MAVEN.check_filename(filename)
        if release and _continues(stem or stem_of(release), filename):
            return Target("maven", release.project, version, filename)
    return None


def _continues(stem: str, filename: str) -> bool:
    tail = TAIL.fullmatch(filename, len(stem)) if filename.startswith(stem) else None
    return bool(tail and not _NO_ARTIFACTS.fullmatch(tail["extension"]))


def pom_beside(path: Path) -> Path | None:
    """That of a file's release: the one with the longest name, since `-rc1` is no classifier."""
    folder = str(path).removesuffix(name := path.name)
    for mark in reversed(list(re.finditer("[-.]", name))):
        stem = name[: mark.start()]
        if "-" in stem and _continues(stem, name) and os.path.isfile(f"{folder}{stem}.pom"):
            return path.with_name(f"{stem}.pom")
    return None


def companions(pom: Path, neighbours: Sequence[str]) -> Iterator[str]:
    at = bisect_left(neighbours, pom.stem) if pom.suffix == ".pom" else len(neighbours)
    while at < len(neighbours) and neighbours[at].startswith(pom.stem):
        if pom_beside(path := pom.with_name(neighbours[at])) == pom and path.is_file():
            yield path.name
        at += 1
