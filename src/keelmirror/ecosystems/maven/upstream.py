"""Reading another Maven repository, in which each file is found by its address."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

from msgspec.structs import replace

from keelmirror.ecosystems.archives import hash_file
from keelmirror.ecosystems.manifest import Manifest
from keelmirror.ecosystems.maven.archive import manifest_of, stated_hash
from keelmirror.ecosystems.maven.metadata import read_metadata
from keelmirror.ecosystems.maven.paths import METADATA, file_of, path_of, release_of
from keelmirror.ecosystems.maven.pom import MAX_POM, extension_of, read_pom, texts
from keelmirror.ecosystems.queries import Query, Upstreams
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import (
    AddressedUpstream,
    IndexPage,
    Remote,
    UpstreamFiles,
    pack_document,
)
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Blob

_PASSED_ON = "latest", "release", "lastUpdated"


def _url(base: str, path: str) -> str:
    return f"{base}/{quote(path, safe='/+~!=')}"


class MavenUpstream(AddressedUpstream):
    WITNESS = "junit/junit"
    CHECKSUM = "sha1"

    def page_url(self, base: str, project: str) -> str:
        return _url(base, f"{path_of(Target('maven', project))}/{METADATA}")

    def usual_url(self, base: str, file: Target) -> str:
        return _url(base, path_of(file))

    def read_page(self, project: str, url: str, body: bytes) -> IndexPage:
        root, base = read_metadata(body), url.removesuffix(self.page_url("", project))
        versions = texts(root, "versioning/versions/version")
        group, _, artifact = project.partition("/")
        releases = filter(None, (release_of(group, artifact, it) for it in versions))
        poms = (file_of(it, "pom") for it in releases if not str(it.version).endswith("SNAPSHOT"))
        said = {it: root.findtext(f"versioning/{it}", "").strip() for it in _PASSED_ON}
        return IndexPage(
            [self.remote(base, it) for it in dict.fromkeys(poms)],
            named=frozenset(versions),
            document=pack_document(said | {"versions": versions}, url),
        )

    async def find_files(self, upstream: UpstreamFiles, wanted: Target) -> list[Remote]:
        """The POM says which file is the main one, and whether Gradle's metadata is there."""
        pom = file_of(wanted, "pom")
        first = dict.fromkeys([pom, wanted if wanted.filename else pom])
        text, found = await asyncio.gather(
            upstream.read(self.usual_url(upstream.base, pom)), self._found(upstream, list(first))
        )
        main, others = list[Target](), list[Target]()
        with suppress(ValueError):
            said = await asyncio.to_thread(read_pom, text or b"")
            main = [file_of(wanted, extension_of(said.own.type))]
            others = [file_of(wanted, "module")] * said.has_module
            others += [file_of(wanted, "jar")] * (said.own.type == "pom")  # Gradle takes one
        more = await asyncio.gather(
            self._found(upstream, [it for it in main if it not in first]),
            self._found(upstream, [it for it in others if it not in first], optional=True),
        )
        return [*found, *more[0], *more[1]]

    async def _found(
        self, upstream: UpstreamFiles, files: list[Target], *, optional: bool = False
    ) -> list[Remote]:
        async def find(remote: Remote) -> Remote | None:
            status, hashes = await asyncio.gather(
                upstream.status(remote.url, optional=optional), self.hashes_of(upstream, remote)
            )
            return status and remote._replace(hashes=hashes, published=status.modified)

        found = await asyncio.gather(*(find(self.remote(upstream.base, it)) for it in files))
        return list(filter(None, found))

    async def hashes_of(self, upstream: UpstreamFiles, file: Remote) -> dict[str, str]:
        text = await upstream.read(f"{file.url}.{self.CHECKSUM}", optional=True)
        stated = stated_hash((text or b"")[:1000], self.CHECKSUM)
        return {self.CHECKSUM: stated} if stated else {}

    def read_archive(self, remote: Remote, path: Path) -> tuple[Blob, Manifest, list[bytes]]:
        """With no hash to go by, a file must at least be of its kind, and so no error page."""
        blob, chunks = hash_file(path)
        try:
            if not remote.hashes and remote.filename.endswith((".pom", ".module")):
                _check_text(path, remote.filename)
            manifest = manifest_of(path, remote.filename)
        except (KeelError, ValueError) as error:
            if not remote.hashes:
                raise KeelError(f"{remote.filename} has no checksum, and {error}") from None
            manifest = Manifest()
        return blob, replace(manifest, chunks=chunks), []


def _check_text(path: Path, filename: str) -> None:
    with path.open("rb") as file:
        text = file.read(MAX_POM + 1)
    if filename.endswith(".pom"):
        read_pom(text)
    elif b'"formatVersion"' not in text:
        raise ValueError("it is not Gradle's metadata")


async def _metadata(upstreams: Upstreams, subjects: Sequence[Target]) -> bytes | None:
    """That of a snapshot, or of a group's plug-ins, whose path is a project's too."""
    (subject,) = subjects
    if not (base := await upstreams.base_of(subject.whole)):
        return None
    folder = path_of(subject).removesuffix(f"/{METADATA}")  # so is a group of one part named
    if said := await upstreams.read(base, _url(base, f"{folder}/{METADATA}")):
        read_metadata(said)  # and no page that stands in for it
    return said


QUERIES: dict[str, Query] = {"metadata": _metadata}
