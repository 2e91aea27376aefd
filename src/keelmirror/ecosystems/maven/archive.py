"""Describing the files of a release, which its POM names."""

import hashlib
import re
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path

from keelmirror.ecosystems.manifest import Description, Manifest
from keelmirror.ecosystems.maven import MAVEN, MAX_PLACEHOLDER
from keelmirror.ecosystems.maven.paths import (
    CHECKSUMS,
    base_version,
    file_named,
    pom_beside,
    stem_of,
)
from keelmirror.ecosystems.maven.pom import MAX_POM, Dependency, Model, read_pom
from keelmirror.ecosystems.pins import by_identity, open_regular
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.unpack import zip_members
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import FileRole

_NO_CODE = re.compile(
    r"META-INF/(MANIFEST\.MF|INDEX\.LIST|maven/.+/pom\.(xml|properties))"
    r"|(META-INF/)?(LICEN[CS]E|NOTICE|README|DEPENDENCIES)(\.(txt|md))?",
    re.IGNORECASE,
)


def describe(path: Path) -> Description:
    if not (pom := pom_beside(path)):
        raise KeelError("the name of a POM is NAME-VERSION.pom")
    release = release_in(pom)
    for algorithm in CHECKSUMS:
        with suppress(FileNotFoundError), open_regular(f"{path}.{algorithm}") as file:
            stated = stated_hash(file.read(1000), algorithm)
            with open_regular(path) as own:
                if stated and stated != hashlib.file_digest(own, algorithm).hexdigest():
                    raise KeelError(f"it does not match {path.name}.{algorithm}")
    manifest = manifest_of(path, path.name)
    return Description(release.project, release.version or "", path.name, manifest)


def describe_upload(path: Path, file: Target) -> Description:
    name = file.filename or ""
    if name == f"{stem_of(file)}.pom":
        own, (group, _, artifact) = _own(path), file.project.partition("/")
        own = own._replace(
            group=_filled(own.group, group), artifact=_filled(own.artifact, artifact)
        )
        if _named(own, name) != file.release:
            raise KeelError(f"it is not the POM of {file.release}")
    return Description(file.project, file.version or "", name, manifest_of(path, name))


def _filled(written: str, stated: str) -> str:
    """A parent has the properties in a name, so its path is believed if the rest fits."""
    return stated if fnmatchcase(stated, re.sub(r"\$\{[^}]*\}", "*", written)) else written


def release_in(pom: Path) -> Target:
    """By its content, and by its name where that has a timestamp or the content a property."""
    own = _own(pom)
    if not (release := _named(own, pom.name)):
        usual = f"{own.artifact}-{own.version}.pom"
        raise KeelError(
            f"{pom.name} is the POM of {':'.join(own[:3])[:300]}: name it {usual[:300]}"
        )
    return release


@by_identity
def _own(pom: Path) -> Dependency:
    with open_regular(pom) as file:
        try:
            own = Model([read_pom(file.read(MAX_POM + 1))]).own
        except ValueError as error:
            raise KeelError(f"the POM cannot be read: {error}") from None
    if not all(own[:3]):
        raise KeelError("the POM lacks its groupId, artifactId or version")
    return own


def _named(own: Dependency, filename: str) -> Target | None:
    version = own.version
    if "${" in version:
        version = base_version(filename.removeprefix(f"{own.artifact}-").removesuffix(".pom"))
    file = file_named(MAVEN.normalize(f"{own.group}/{own.artifact}"), version, filename)
    return file.release if file and filename == f"{stem_of(file)}.pom" else None


def manifest_of(path: Path, filename: str) -> Manifest:
    """Raises KeelError for a damaged jar. One that is only a placeholder is shared."""
    size = path.stat().st_size
    names = [it for it, _ in zip_members(path)] if size and _is_zip(filename) else None
    if size and (
        names is None or size > MAX_PLACEHOLDER or not all(map(_NO_CODE.fullmatch, names))
    ):
        return Manifest()
    return Manifest(role=FileRole.SHARED)


def _is_zip(filename: str) -> bool:
    return filename.endswith((*MAVEN.zip_suffixes, ".zip"))


def stated_hash(text: bytes, algorithm: str) -> str:
    """In a checksum file, where old tools also wrote the file's name before or after it."""
    digits = 2 * hashlib.new(algorithm, usedforsecurity=False).digest_size
    found = re.search(
        rf"(?<![\w/.-])[0-9a-f]{{{digits}}}(?![\w/.-])", text.decode("latin-1").lower()
    )
    return found[0] if found else ""
