"""Reading an upstream's simple index, in JSON or HTML."""

import json
import re
import xmlrpc.client
import zipfile
from collections import deque
from contextlib import suppress
from html.parser import HTMLParser
from pathlib import Path
from typing import Any
from urllib.parse import unquote, urldefrag, urljoin, urlsplit
from xml.parsers.expat import ExpatError

import msgspec

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.archives import hash_file, inspect
from keelmirror.ecosystems.manifest import Manifest, decode_manifest, encode_manifest
from keelmirror.ecosystems.pypi.archive import stated_releases
from keelmirror.ecosystems.pypi.filenames import file_target
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.unpack import items
from keelmirror.ecosystems.upstream import (
    MALFORMED,
    MAX_NOTICE,
    IndexPage,
    Remote,
    pack_document,
    plain_address,
    seconds_of,
    usable_hashes,
)
from keelmirror.errors import KeelError, Rejected
from keelmirror.verify.leaves import Blob
from keelmirror.wire.writes import MAX_FILE_BYTES

ACCEPT = "application/vnd.pypi.simple.v1+json, application/vnd.pypi.simple.v1+html;q=0.2, text/html;q=0.1"  # noqa: E501
PROBE = "/"
NAME_LISTS: tuple[str, ...] = (PROBE,)
SEARCHES: tuple[str, ...] = ()
PUBLIC_CHANGES = "https://pypi.org/pypi"
TAKEDOWNS: tuple[int, ...] = (451,)
WITNESS = "six"

# No installer takes the eggs, RPMs and Windows programs that old projects also have.
_WHEEL = re.compile(r"(?P<name>[^-]+)-(?P<version>[^-]+)(-\d[^-]*)?(-[^-]+){3}\.whl")
_SDIST = re.compile(r"(?P<stem>.+?)\.(zip|t[gbxl]z|tar(\.(gz|bz2|xz|lz|lzma))?)")
_PYPI = ecosystem("pypi")
_ANY_FILE = r"[-_.].+\.(whl|zip|t[gbxl]z|tar|gz|bz2|xz|lz|lzma|egg|exe|msi|rpm|deb|dmg)"
# All that an index with no files holds. A login or an error page has more.
_BARE_KEYS = {"meta", "files", "versions", "project-status", "alternate-locations"}
_BARE_TAGS = {"html", "head", "meta", "base", "title", "body", "h1", "br", "hr", "ul", "pre"}


def page_url(base: str, project: str) -> str:
    return f"{base}/{project}/"


def usual_url(base: str, file: Target) -> None:
    """Only its page says where an index has a file."""


def read_page(project: str, url: str, body: bytes) -> IndexPage:
    page, open_ended = _page(project, text := body.decode("utf-8-sig", "replace"))
    remotes = {}
    for file in page["files"]:
        with suppress(KeelError, ValueError):  # one odd file must not cost the others
            remote = _remote(project, url, file)
            remotes[remote.filename] = remote
        for key in ("url", "provenance"):
            if isinstance(link := file.get(key), str):
                file[key] = ""
                with suppress(ValueError):
                    file[key] = plain_address(url, link)
    page.get("meta", {}).pop("_last-serial", None)
    named = frozenset(str(file.get("filename")) for file in page["files"])
    unusable = named - remotes.keys()
    status = (page.get("project-status") or {}).get("status")
    return IndexPage(
        list(remotes.values()),
        named=named,
        emptied="quarantined" if status == "quarantined" else "",
        document=pack_document(page, url),
        open_ended=open_ended,
        is_closed=not (open_ended or _is_json(text)),
        has_others=not _is_json(text) and any(_is_anothers(project, it) for it in unusable),
    )


def _is_anothers(project: str, filename: str) -> bool:
    is_own = re.fullmatch(_name_pattern(project) + _ANY_FILE, filename, re.I)
    return bool(file_target(filename) and (not is_own or _WHEEL.fullmatch(filename)))


def read_links(body: bytes) -> list[dict[str, Any]]:
    """Those of any page, as the JSON form of an index has files. Addresses stay relative."""
    if _is_json(text := body.decode("utf-8-sig", "replace")):
        with suppress(*MALFORMED):
            files = (it for it in _json(text, "files")["files"] if it.get("url"))
            return [_link("", {"href": it["url"]}) | it for it in files]
    return _Html(text).links


def version_url(base: str, project: str, version: str) -> None:
    """A simple index has no page for one version."""


read_version = read_page


def read_names(body: bytes) -> list[str]:
    """The projects of an index's first page."""
    text = body.decode("utf-8-sig", "replace")
    if _is_json(text):
        return [str(project.get("name")) for project in _json(text, "projects")["projects"]]
    return [link["filename"] for link in _whole_html(text).links]


def is_registry(start: bytes) -> bool:
    """Whether an index's first page may start like this."""
    text = start.decode("utf-8-sig", "replace")
    if _is_json(text):
        return '"projects"' in text
    page = _Html(text)
    # Each link has its project's name as its text, and the last may be cut off.
    names = [_name_pattern(link["filename"]) + "/?" for link in page.links[:20]]
    named = sum(any(re.fullmatch(name, it, re.I) for it in page.texts[:50]) for name in names)
    plain = page.tags <= _BARE_TAGS | {"a", "li"}
    prose = [it for it in page.prose if not re.search(r"\b(index|links|listing)\b", it, re.I)]
    return bool(page.tags) and (named >= 10 or (plain and not prose and named >= len(names) - 1))


def changes_request(feed: str, cursor: str) -> tuple[str, bytes]:
    """The feed is the pair of XML-RPC methods that PyPI keeps for its mirrors."""
    if cursor:
        return feed, xmlrpc.client.dumps((int(cursor),), "changelog_since_serial").encode()
    return feed, xmlrpc.client.dumps((), "changelog_last_serial").encode()


def read_changes(body: bytes, cursor: str) -> tuple[list[str], str]:
    try:
        answer: Any = xmlrpc.client.loads(body)[0][0]
    except (xmlrpc.client.Error, ExpatError) as error:
        raise ValueError(error) from None
    if not cursor:
        return [], str(int(answer))
    serials = [int(event[4]) for event in answer]
    return [str(event[0]) for event in answer], str(max([int(cursor), *serials]))


def read_archive(remote: Remote, path: Path) -> tuple[Blob, Manifest, list[bytes]]:
    try:
        entry, (manifest, *metadata) = inspect(path, filename=remote.filename, ecosystem="pypi")
        return entry.blob, decode_manifest(manifest), metadata
    except Rejected:
        # Old releases break today's rules for publishing, and installers take them all the same.
        if not (remote.hashes or zipfile.is_zipfile(path)):
            try:
                deque(items(path), maxlen=0)  # to its end, since it may still be being copied
            except KeelError as error:
                raise KeelError(
                    f"{remote.filename} has no hash, and is no archive, or no whole one: {error}"
                ) from None
        blob, chunks = hash_file(path)
        # It may be a copy of a release that is stopped by its name alone, with no known digest.
        others = stated_releases(_PYPI, path) - {(remote.project, remote.version)}
        return blob, Manifest(chunks=chunks, bundled=tuple(sorted(others))), []


def _page(project: str, text: str) -> tuple[dict[str, Any], bool]:
    """A page in JSON's form, and whether its end is missing.

    Raises ValueError unless it shows itself to be this project's.
    """
    name, open_ended = _name_pattern(project), False
    if _is_json(text):
        files = (page := _json(text, "files"))["files"]
        if "name" not in page:
            is_index = not files and page.keys() <= _BARE_KEYS
        elif re.fullmatch(name, page["name"], re.I):
            is_index = "error" not in page and all("filename" in file for file in files)
        else:
            raise ValueError("it is about another project")
    else:
        html = _whole_html(text)
        files, open_ended = html.links, html.open
        is_index = not open_ended and _is_empty_index(name, html)
        page = {"meta": {"api-version": "1.0"}, "name": project, "files": files}
        if html.status:
            page["project-status"] = {"status": html.status}
    own = re.compile(name + _ANY_FILE, re.I)
    if not (is_index or any(own.fullmatch(str(file.get("filename"))) for file in files)):
        raise ValueError(f"it is no index of {project}")
    return page, open_ended


def _is_empty_index(name: str, page: "_Html") -> bool:
    folder = rf"(index of|directory listing for) (\S*/)?{name}/?"
    if page.status == "quarantined" or any(re.fullmatch(folder, it, re.I) for it in page.prose[:1]):
        return True
    heading = rf"((\S+: )?(links|files) for )?{name}|simple index"
    if page.links or not all(re.fullmatch(heading, text, re.I) for text in page.prose):
        return False
    return bool(page.prose) or ("body" in page.tags and page.tags <= _BARE_TAGS)


def _name_pattern(project: str) -> str:
    return "[-_. ]+".join(map(re.escape, re.split("[-_.]+", project)))


def _is_json(text: str) -> bool:
    return text.lstrip().startswith("{")


def _json(text: str, key: str) -> dict[str, Any]:
    page: dict[str, Any] = json.loads(text)  # msgspec refuses half a surrogate pair
    if not str(page.get("meta", {}).get("api-version", "1.0")).startswith("1"):
        raise ValueError("its api-version is not 1")
    if key not in page:
        raise ValueError(f"it has no list of {key}")
    return page | {key: msgspec.convert(page[key], list[dict[str, Any]])}


def _whole_html(text: str) -> "_Html":
    page = _Html(text)
    if page.rawdata.startswith("<"):
        raise ValueError("it stops in the middle of a tag")
    page.close()
    return page


class _Html(HTMLParser):
    """Turns links into what the JSON form would hold."""

    def __init__(self, text: str) -> None:
        super().__init__()
        self.links: list[dict[str, Any]] = []
        self.status: str | None = None
        self.open = False
        self.tags: set[str] = set()
        self.texts: list[str] = []  # of links
        self.prose: list[str] = []  # all other text
        self._base, self._within = "", ""
        self.feed(text)

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        said = {name: value or "" for name, value in attrs}
        self.open |= tag in ("html", "body")
        self.tags.add("refresh" if said.get("http-equiv", "").lower() == "refresh" else tag)
        if tag in ("a", "style", "script"):
            self._within = tag
        if tag == "base":
            self._base = said.get("href", "")
        elif tag == "meta" and said.get("name") == "pypi:project-status":
            self.status = said.get("content")
        elif tag == "a" and said.get("href"):
            with suppress(ValueError):  # no installer could follow it either
                self.links.append(_link(self._base, said))

    def handle_endtag(self, tag: str) -> None:
        self.open &= tag not in ("html", "body")
        if tag == self._within:
            self._within = ""

    def handle_data(self, data: str) -> None:
        if self._within in ("", "a") and (text := " ".join(data.split())):
            (self.texts if self._within else self.prose).append(text)


def _link(base: str, said: dict[str, str]) -> dict[str, Any]:
    url, fragment = urldefrag(said["href"])
    file: dict[str, Any] = {
        "filename": unquote(urlsplit(url).path.rstrip("/").rpartition("/")[2]),
        "url": urljoin(base, url),
        "hashes": _hash(fragment),
    }
    if egg := re.search("(?:^|&)egg=([^&]+)", fragment):  # which pip takes for its name
        file["_egg"] = egg[1]
    for key in ("requires-python", "upload-time", "provenance", "yanked"):
        if (text := said.get(f"data-{key}")) or (key == "yanked" and text is not None):
            file[key] = text or True
    for key in ("core-metadata", "dist-info-metadata"):
        if text := said.get(f"data-{key}"):
            file[key] = _hash(text) or text == "true"
    if said.get("data-size", "").isdecimal():
        file["size"] = int(said["data-size"])
    return file


def _hash(text: str) -> dict[str, str]:
    algorithm, _, digest = text.partition("=")
    return usable_hashes({algorithm: digest})


def _remote(project: str, page: str, file: dict[str, Any]) -> Remote:
    filename, size, yanked = str(file.get("filename")), file.get("size"), file.get("yanked")
    _PYPI.check_filename(filename)
    _PYPI.check_version(version := _version(project, filename))
    requires, hashes = file.get("requires-python"), file.get("hashes")
    return Remote(
        *("pypi", project, version, filename),
        urljoin(page, str(file.get("url"))),
        usable_hashes(hashes if isinstance(hashes, dict) else {}),
        size if type(size) is int and 0 < size <= MAX_FILE_BYTES else 0,
        seconds_of(file.get("upload-time")),
        encode_manifest(Manifest(requires_python=str(requires)[:1000] if requires else None)),
        (_text(yanked)[:MAX_NOTICE] if isinstance(yanked, str) else "") if yanked else None,
    )


def _text(stated: str) -> str:
    return stated.encode(errors="replace").decode()


def _version(project: str, filename: str) -> str:
    if wheel := _WHEEL.fullmatch(filename):
        if _PYPI.normalize(wheel["name"]) == project:
            return wheel["version"].replace("_", "-")
    elif sdist := _SDIST.fullmatch(filename):
        # Old sdists have dashes in the name and the version alike.
        pattern = f"{_name_pattern(project)}-(.+)"
        if found := re.fullmatch(pattern, sdist["stem"], re.IGNORECASE):
            return found[1]
    raise ValueError("not a wheel or an sdist of this project")
