"""What an archive that a command opens is: its bytes, and what it says of itself."""

import re
import zipfile
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, Pin, by_identity, digest_of
from keelmirror.ecosystems.pypi.filenames import file_target
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.unpack import members
from keelmirror.toolchains.maven.scan.classes import without_classes
from keelmirror.toolchains.maven.scan.holdings import at_hand
from keelmirror.toolchains.maven.scan.placed import artifact_at, way_round
from keelmirror.toolchains.npm.scan.installed import stated_release
from keelmirror.toolchains.npm.scan.yarn_zips import is_from_tarball
from keelmirror.toolchains.scan.contents import read_archive

_MAX_TARBALL = 64 << 20  # a larger one is slow to read, and as a rule holds other data
_PACKED_BY_YARN = re.compile(r"node_modules/(.*/node_modules/)?(@[^/]++/)?[^/]++/package\.json")
_FROM_SOURCES = re.compile(
    r"-(file|portal|link|exec|https?|git(\+\w+)?|ssh|github)-[0-9a-f]{10}[-.]"
)


def stated_by(path: Path, is_new: bool, cwd: Path | None = None) -> tuple[Pin, ...]:
    """An archive that its reader has itself written `is_new`, and says only what its sources are
    called. Such is a wheel that is built from a fork. Only Yarn repacks what it has downloaded.
    `cwd` is the folder of a program that may run it.
    """
    if path.suffix == ".zip" and (packed := _in_yarns_zip(path)) is not None:
        own, bundled = packed
        if _FROM_SOURCES.search(path.name) and not (cwd and is_from_tarball(path, cwd)):
            own = ()
        return (*own, *bundled) if "-npm-" in path.name or not is_new else ()
    if placed := artifact_at(path):
        return (
            at_hand(path, placed),
            *_builds_of(path, placed),
            *(() if is_new else _stated(path)),
        )
    return () if is_new or _is_built(path) else _stated(path)


def _builds_of(path: Path, file: Target) -> list[Pin]:
    """Maven copies a snapshot's build to the snapshot's own name, and uses that copy."""
    others = sorted(path.parent.glob(f"*{path.suffix}")) if file.release.is_series else ()
    alike = (it for it in others if it != path and it.stat().st_size == path.stat().st_size)
    return [at_hand(it, artifact_at(it)) for it in alike if digest_of(it) == digest_of(path)][-1:]


def way_out_of(path: Path) -> str:
    if path.parent.name == "_bundled" or "/seed/wheels/" in str(path):  # Python's, virtualenv's
        return "make the environment by `uv venv --seed`, or by `python -m venv --without-pip`"
    if path.suffix == ".crate":
        return "run `cargo update -p {name}`"
    if "/files-2.1/" not in str(path) and (file := artifact_at(path)):
        return way_round(file)
    return "use another version, or another file"


def _is_built(path: Path) -> bool:
    """By an earlier command, from sources: in a JVM project, in pip's cache or in an sdist."""
    if path.parent.name == "target":
        return (path.parent.parent / "pom.xml").exists()
    if path.parent.parent.name == "build" and path.parent.name in ("libs", "distributions"):
        return (path.parent.parent / "tmp").is_dir()  # as Gradle leaves it
    beside = path.with_name("origin.json"), *(it / "PKG-INFO" for it in path.parents[:2])
    return path.suffix == ".whl" and any(it.exists() for it in beside)


def _may_be_package(path: Path) -> bool:
    """By its name, or by its first member's, as npm and Python's build tools choose them."""
    top = ""
    with suppress(*READ_ERRORS):
        top = next((it for it, _ in members(path)), "").removeprefix("./").partition("/")[0]
    return (
        top == "package"
        or path.suffix == ".tgz"
        or any(map(file_target, (path.name, f"{top}.tar.gz")))
    )


@by_identity
def _stated(path: Path) -> tuple[Pin, ...]:
    """What lies inside counts only in a jar or a zip, which can be run without being unpacked."""
    with path.open("rb") as file:
        is_zip = file.read(2) in (b"PK", b"#!")
    if not is_zip and path.stat().st_size > _MAX_TARBALL and not _may_be_package(path):
        return ()
    with suppress(*READ_ERRORS):  # its digest still counts
        shorter = without_classes(path) if path.suffix == ".jar" else None
        pins = read_archive(path, "content", as_zip=shorter).pins
        return tuple(it for it in pins if is_zip or it.local)
    return ()


@by_identity
def _in_yarns_zip(path: Path) -> tuple[tuple[Pin, ...], tuple[Pin, ...]] | None:
    """The package, and those that it bundles."""
    own, bundled = list[Pin](), list[Pin]()
    with suppress(*READ_ERRORS, zipfile.BadZipFile), zipfile.ZipFile(path) as archive:
        if not all(it.startswith("node_modules/") for it in archive.namelist()):
            return None
        for found in filter(None, map(_PACKED_BY_YARN.fullmatch, archive.namelist())):
            with suppress(*READ_ERRORS), archive.open(found[0]) as member:
                if release := stated_release(member.read(_MAX_TARBALL)):
                    (bundled if found[1] else own).append(Pin(release))
        return tuple(own), tuple(bundled)
    return None
