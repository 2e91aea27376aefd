"""The files in a version's folder of a repository, but for those that are judged as archives."""

import glob
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, Holding, open_regular
from keelmirror.toolchains.maven.scan.holdings import at_hand
from keelmirror.toolchains.maven.scan.placed import artifact_at, way_round
from keelmirror.toolchains.maven.scan.projects import read_project
from keelmirror.toolchains.scan.unpacked import Content, Unpacked, readable

_NO_ARTIFACTS = (
    ".pom",
    ".sha1",
    ".md5",
    ".sha256",
    ".sha512",
    ".lastUpdated",
    ".tmp",
    ".part",
    ".lock",
)


def unpacked_in(folder: Path, since: int) -> Iterator[Content]:
    """A library's POM counts by its bytes alone, since a build reads it even to choose another
    version. A parent, a BOM and a relocation act without any jar, and count as their release.
    """
    for pom in folder.glob("*.pom"):
        with suppress(*READ_ERRORS):
            document, file = read_project(pom).chain[0].document, artifact_at(pom)
            moves = document.find("distributionManagement/relocation") is not None
            acts = moves or document.findtext("packaging", "").strip().startswith(("pom", "$"))
            if file:
                yield Unpacked(
                    Holding(pom, (at_hand(pom, file if acts else None),), way_round(file))
                )
    for path in folder.glob(f"{glob.escape(folder.parent.name)}-*"):
        if not path.name.endswith(_NO_ARTIFACTS):
            yield from readable(path, _program(path))


def _program(path: Path) -> Iterator[Unpacked]:
    """Such as protoc, or a jar that starts with a launch script."""
    with open_regular(path) as content:
        is_zip = content.read(4) == b"PK\3\4"
    if not is_zip and (file := artifact_at(path)):
        yield Unpacked(Holding(path, (at_hand(path, file),), way_round(file)))
