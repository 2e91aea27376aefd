"""Reading an upstream's packuments."""

import base64
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import quote, urljoin

import msgspec
from msgspec.structs import replace

from keelmirror.ecosystems import ecosystem, semver
from keelmirror.ecosystems.archives import hash_file
from keelmirror.ecosystems.manifest import MAX_MANIFEST, Manifest, encode_manifest
from keelmirror.ecosystems.npm import tarball_name
from keelmirror.ecosystems.npm.document import parse_json, text_map, version_document
from keelmirror.ecosystems.npm.packument import stated_hashes
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import (
    MALFORMED,
    MAX_NOTICE,
    IndexPage,
    Remote,
    pack_document,
    plain_address,
    seconds_of,
)
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Blob

# The abbreviated form lacks the times of upload, and `libc` and `license`, which lockfiles hold.
ACCEPT = "application/json"
PROBE = "/-/ping"
NAME_LISTS: tuple[str, ...] = ("/-/verdaccio/data/packages", "/-/all")  # npm once had the second
SEARCHES: tuple[str, ...] = tuple(f"/-/v1/search?text={it}&size=20" for it in "ea")
PUBLIC_CHANGES = "https://replicate.npmjs.com/registry"
TAKEDOWNS: tuple[int, ...] = (451,)
WITNESS = "ms"
MAX_TAGS = 500
_VOLATILE = {"_rev", "users", "_attachments", "_uplinks", "_distfiles"}
_BARE = {"versions", "dist-tags", "time"}


def page_url(base: str, project: str) -> str:
    return f"{base}/{quote(project, safe='@')}"


def usual_url(base: str, file: Target) -> str:
    return f"{base}/{quote(file.project, safe='@/')}/-/{quote(file.filename or '')}"


def version_url(base: str, project: str, version: str) -> str:
    return f"{page_url(base, project)}/{quote(version, safe='')}"


def read_page(project: str, url: str, body: bytes) -> IndexPage:
    page = _document(project, body)
    times = page["time"] if isinstance(page.get("time"), dict) else {}
    if times.get("unpublished") and not page.get("versions"):
        return IndexPage([], emptied="unpublished")
    if not isinstance(page.get("versions"), dict):
        raise ValueError(f"it is no packument of {project}")
    remotes: dict[str, Remote] = {}
    for version, document in page["versions"].items():
        with suppress(KeelError, *MALFORMED):
            remote = _remote(project, url, version, document, times.get(version))
            document["dist"]["tarball"] = plain_address(url, remote.url)
            if version == remote.version or remote.version not in remotes:
                remotes[remote.version] = remote
    if not remotes and (page["versions"] or ("name" not in page and page.keys() - _BARE)):
        raise ValueError(f"it is no packument of {project} with a version that can be read")
    tags = [(tag, semver.clean(it)) for tag, it in text_map(page.get("dist-tags")).items()]
    tags.sort(key=lambda pair: pair[0] != "latest")
    return IndexPage(
        list(remotes.values()),
        {tag: version for tag, version in tags[:MAX_TAGS] if version and len(tag) <= 200},
        frozenset(semver.clean(version) or version for version in page["versions"]),
        document=pack_document({key: it for key, it in page.items() if key not in _VOLATILE}, url),
    )


def read_version(project: str, url: str, body: bytes) -> IndexPage:
    """The document of one version: a hundredth of the packument, but without a time."""
    document = _document(project, body)
    return IndexPage([_remote(project, url, document["version"], document, None)])


def is_registry(start: bytes) -> bool:
    """Whether this is an answer to a ping."""
    return "error" not in parse_json(start)


def read_names(body: bytes) -> list[str]:
    """The packages of `/-/all`, of Verdaccio's list, or of a search."""
    page = msgspec.json.decode(body)
    if isinstance(page, dict) and isinstance(page.get("objects"), list):
        return [found["package"]["name"] for found in page["objects"]]
    if isinstance(page, dict):
        return [name for name in page if name[0] != "_"]
    return [found["name"] for found in page]


def changes_request(feed: str, cursor: str) -> tuple[str, None]:
    """The feed is CouchDB's."""
    return (f"{feed}/_changes?since={quote(cursor)}&limit=10000" if cursor else f"{feed}/"), None


def read_changes(body: bytes, cursor: str) -> tuple[list[str], str]:
    page = parse_json(body)
    if not cursor:
        return [], str(page["update_seq"])
    return [str(change["id"]) for change in page["results"]], str(page["last_seq"])


def read_archive(remote: Remote, path: Path) -> tuple[Blob, Manifest, list[bytes]]:
    try:
        found = ecosystem("npm").describe(path, remote.filename)
    except KeelError as error:
        raise KeelError(f"{remote.filename} cannot be read for what it bundles: {error}") from None
    manifest, inner = found.manifest, (found.project, found.version)
    if all(inner) and inner != (remote.project, remote.version):
        # It may be a copy of a release that is stopped by its name alone, with no known digest.
        manifest = replace(manifest, bundled=tuple(sorted({*manifest.bundled, inner})))
    blob, chunks = hash_file(path)
    # An import has no stored page, so the fields that no resolver reads come from the tarball.
    resolved = version_document(manifest.document)
    others = {key: it for key, it in manifest.document.items() if key not in resolved}
    return blob, replace(manifest, chunks=chunks, document=others), []


def _document(project: str, body: bytes) -> dict[str, Any]:
    document = parse_json(body)
    if "error" in document and not document.get("versions"):
        raise ValueError(f"it is an error page: {document['error']}")
    versions = document.get("versions")
    parts = versions.values() if isinstance(versions, dict) and "name" not in document else ()
    names = [it["name"] for it in (document, *parts) if isinstance(it, dict) and "name" in it]
    if names and project not in names:
        raise ValueError("it is about another package")
    return document


def _remote(project: str, url: str, stated: str, document: dict[str, Any], time: object) -> Remote:
    if not (version := semver.clean(stated)):
        raise ValueError("not a version that npm would install")
    ecosystem("npm").check_version(version)
    ecosystem("npm").check_filename(filename := tarball_name(project, version))
    hashes = stated_hashes(dist := document["dist"])
    sha512 = base64.b64encode(bytes.fromhex(hashes.get("sha512", ""))).decode()
    bare = Manifest(integrity=sha512 and f"sha512-{sha512}", shasum=hashes.get("sha1", ""))
    manifest = encode_manifest(
        replace(bare, document=version_document(document | {"name": project}))
    )
    if len(manifest) > MAX_MANIFEST // 2:
        manifest = encode_manifest(bare)  # the stored page still has it all
    deprecated = document.get("deprecated")
    return Remote(
        *("npm", project, version, filename),
        urljoin(url, dist["tarball"]),
        hashes,
        0,
        seconds_of(time),
        manifest,
        (deprecated[:MAX_NOTICE] if isinstance(deprecated, str) else "") if deprecated else None,
    )
