"""Reading an upstream's packuments."""

import base64
from contextlib import suppress
from typing import Any
from urllib.parse import quote, urljoin

import msgspec

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.manifest import MAX_MANIFEST, Manifest, encode_manifest
from keelmirror.ecosystems.npm import semver, tarball_name
from keelmirror.ecosystems.npm.document import parse_json, text_map, version_document
from keelmirror.errors import KeelError
from keelmirror.intake.pages import MAX_NOTICE, Page, Remote, seconds_of, usable_hashes

# The abbreviated form lacks the times of upload, and `libc` and `license`, which lockfiles hold.
ACCEPT = "application/json"
PROBE = "/-/ping"
MAX_TAGS = 500
_BARE = {"versions", "dist-tags", "time"}


def page_url(base: str, project: str) -> str:
    return f"{base}/{quote(project, safe='@')}"


def version_url(base: str, project: str, version: str) -> str:
    return f"{page_url(base, project)}/{quote(version, safe='')}"


def read_page(project: str, url: str, body: bytes) -> Page:
    page = _document(project, body)
    times = page["time"] if isinstance(page.get("time"), dict) else {}
    if times.get("unpublished") and not page.get("versions"):
        return Page([], emptied="unpublished")
    if not isinstance(page.get("versions"), dict):
        raise ValueError(f"it is no packument of {project}")
    remotes: dict[str, Remote] = {}
    for version, document in page["versions"].items():
        with suppress(KeelError, ValueError, LookupError, TypeError, AttributeError):
            remote = _remote(project, url, version, document, times.get(version))
            if version == remote.version or remote.version not in remotes:
                remotes[remote.version] = remote
    if not remotes and (page["versions"] or ("name" not in page and page.keys() - _BARE)):
        raise ValueError(f"it is no packument of {project} with a version that can be read")
    tags = [(tag, semver.clean(it)) for tag, it in text_map(page.get("dist-tags")).items()]
    tags.sort(key=lambda pair: pair[0] != "latest")
    return Page(
        list(remotes.values()),
        {tag: version for tag, version in tags[:MAX_TAGS] if version and len(tag) <= 200},
        frozenset(semver.clean(version) or version for version in page["versions"]),
    )


def read_version(project: str, url: str, body: bytes) -> Page:
    """The document of one version: a hundredth of the packument, but without a time."""
    document = _document(project, body)
    return Page([_remote(project, url, document["version"], document, None)])


def is_registry(start: bytes) -> bool:
    """Whether this is an answer to a ping."""
    return "error" not in parse_json(start)


def read_names(body: bytes) -> list[str]:
    """The packages of `/-/all`, or of Verdaccio's list."""
    page = msgspec.json.decode(body)
    if isinstance(page, dict):
        return [name for name in page if name[0] != "_"]
    return [found["name"] for found in page]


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
    dist, stated_hashes = document["dist"], {}
    for item in str(dist.get("integrity") or "").split():
        name, _, digest = item.partition("?")[0].partition("-")
        with suppress(ValueError):
            stated_hashes[name] = base64.b64decode(digest).hex()
    hashes = usable_hashes({"sha1": dist.get("shasum")} | stated_hashes)
    sha512 = base64.b64encode(bytes.fromhex(hashes.get("sha512", ""))).decode()
    manifest = encode_manifest(
        Manifest(
            document=version_document(document | {"name": project}),
            integrity=sha512 and f"sha512-{sha512}",
            shasum=hashes.get("sha1", ""),
        )
    )
    if len(manifest) > MAX_MANIFEST // 2:
        raise ValueError("its manifest is too large")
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
