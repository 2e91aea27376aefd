"""Reading another module proxy, and the checksum database through it."""

import asyncio
import json
import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote, urlsplit

from keelmirror.ecosystems.archives import hash_file
from keelmirror.ecosystems.golang import GOLANG, KINDS
from keelmirror.ecosystems.golang.archive import check_text, check_zip, version_in
from keelmirror.ecosystems.golang.paths import escape, file_of, path_of, release_of
from keelmirror.ecosystems.manifest import Manifest
from keelmirror.ecosystems.queries import Query, Upstreams
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import (
    MALFORMED,
    AddressedUpstream,
    IndexPage,
    Remote,
    UpstreamFiles,
    pack_document,
    seconds_of,
)
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Blob

PUBLIC_DATABASE = "sum.golang.org"


def _url(base: str, path: str) -> str:
    return f"{base}/{quote(escape(path), safe='/+~!@')}"


class GoProxy(AddressedUpstream):
    TAKEDOWNS = (403, 451)  # proxy.golang.org blocks malware with the first
    WITNESS = "golang.org/x/text"

    def page_url(self, base: str, project: str) -> str:
        return _url(base, f"{project}/@v/list")

    def usual_url(self, base: str, file: Target) -> str:
        return _url(base, path_of(file))

    def read_page(self, project: str, url: str, body: bytes) -> IndexPage:
        """It leaves out pseudo-versions, and so may be empty."""
        words = re.findall(r"^[ \t]*(\S+)", body.decode("utf-8-sig"), re.MULTILINE)
        # Go passes over a line that is no version, such as a branch's.
        versions = [it for it in words if re.match(r"v\d", it)]
        if words and (not versions or words[0].startswith(("<", "{"))):
            raise ValueError("it is no list of versions")
        base = url.removesuffix(self.page_url("", project))
        releases = filter(None, (release_of(project, it) for it in dict.fromkeys(versions)))
        return IndexPage(
            [self.remote(base, file_of(it, ".zip")) for it in releases],
            named=frozenset(versions),
            document=pack_document({}, url),
        )

    async def find_files(self, upstream: UpstreamFiles, wanted: Target) -> list[Remote]:
        """A module cache that is served as a proxy may have any of them without the others."""
        version = GOLANG.release_id(wanted.version or "")
        spellings = wanted.version or "", version, f"{version}+incompatible"
        if not (
            release := next(
                filter(None, (release_of(wanted.project, it) for it in spellings)), None
            )
        ):
            return []
        files = [self.remote(upstream.base, file_of(release, kind)) for kind in KINDS]
        found = await asyncio.gather(*(upstream.status(it.url) for it in files))
        dates = [(it, status.modified) for it, status in zip(files, found, strict=True) if status]
        is_undated = found[KINDS.index(".info")] and not all(date for _, date in dates)
        stated = await self.stated_date(upstream, release) if is_undated else 0
        return [file._replace(published=date or stated) for file, date in dates]

    async def stated_date(self, upstream: UpstreamFiles, release: Target) -> int:
        """That of its commit."""
        info = await upstream.read(self.usual_url(upstream.base, file_of(release, ".info")))
        with suppress(*MALFORMED):
            return seconds_of(json.loads(info or b"")["Time"])
        return 0

    def read_archive(self, remote: Remote, path: Path) -> tuple[Blob, Manifest, list[bytes]]:
        """A proxy states no hash, so a file must at least be what its name says."""
        file = Target.of(remote.seen)
        try:
            if not remote.filename.endswith(".zip"):
                check_text(path, file)
            elif (release := check_zip(path)[0]) != file.release:
                raise KeelError(f"it holds {release}")
        except KeelError as error:
            raise KeelError(f"upstream's {remote.filename} is not usable: {error}") from None
        blob, chunks = hash_file(path)
        return blob, Manifest(chunks=chunks), []


async def _resolve(upstreams: Upstreams, subjects: Sequence[Target]) -> bytes | None:
    """The version of a branch, a tag or a commit, or without one the latest."""
    (subject,) = subjects
    if not (base := await upstreams.base_of(subject.whole)):
        return None
    end = f"@v/{subject.version}.info" if subject.version else "@latest"
    said = await upstreams.read(base, _url(base, f"{subject.project}/{end}"))
    if said and not release_of(subject.project, version_in(said)):
        raise ValueError("it names no version of that module")
    return said


async def _database(upstreams: Upstreams, subjects: Sequence[Target]) -> bytes | None:
    """The first subject is a checksum database's name and a path in it. A second is a release to
    look up there, which is asked only of the upstream that has it.
    """
    (name, _, path), bases = subjects[0].project.partition("/"), upstreams.bases
    for release in subjects[1:]:
        bases = list(filter(None, [await upstreams.base_of(release.whole)]))
        path += f"/{release.project}@{release.version}"
    for base in bases:
        url = _url(base, f"sumdb/{name}/{path}")
        if name == PUBLIC_DATABASE and urlsplit(base).hostname in GOLANG.public_hosts:
            url = _url(f"https://{name}", path)  # that proxy leaves it to its clients
        if (said := await upstreams.read(base, url)) is not None:
            return said or b"\n"
    return None


async def _is_public(upstreams: Upstreams, subjects: Sequence[Target]) -> bytes | None:
    """Whether the checksum database may hear of a module: the default upstream is its source."""
    base = await upstreams.base_of(subjects[0].whole)
    return b"yes" if base and base == upstreams.default else None


QUERIES: dict[str, Query] = {"resolve": _resolve, "sumdb": _database, "public": _is_public}
