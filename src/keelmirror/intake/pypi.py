"""Reading an upstream's simple index, in JSON or HTML."""

import re
from contextlib import suppress
from html.parser import HTMLParser
from typing import Any
from urllib.parse import unquote, urldefrag, urljoin, urlsplit

import msgspec

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.manifest import Manifest, encode_manifest
from keelmirror.errors import KeelError
from keelmirror.intake.pages import MAX_NOTICE, Page, Remote, seconds_of, usable_hashes
from keelmirror.wire.writes import MAX_FILE_BYTES

ACCEPT = "application/vnd.pypi.simple.v1+json, application/vnd.pypi.simple.v1+html;q=0.2, text/html;q=0.1"  # noqa: E501
PROBE = "/"

# No installer takes the eggs, RPMs and Windows programs that old projects also have.
_WHEEL = re.compile(r"(?P<name>[^-]+)-(?P<version>[^-]+)(-\d[^-]*)?(-[^-]+){3}\.whl")
_SDIST = re.compile(r"(?P<stem>.+)\.(tar\.gz|tgz|zip|tar\.bz2|tar\.xz)")
_PYPI = ecosystem("pypi")
_ANY_FILE = r"[-_.].+\.(whl|zip|tgz|tbz|tar|gz|bz2|xz|egg|exe|msi|rpm|deb|dmg)"  # after its name
# All that an index with no files holds. A login or an error page has more.
_BARE_KEYS = {"meta", "files", "versions", "project-status", "alternate-locations"}
_BARE_TAGS = {"html", "head", "meta", "base", "title", "body", "h1", "br", "hr", "ul", "pre"}


def page_url(base: str, project: str) -> str:
    return f"{base}/{project}/"


def read_page(project: str, url: str, body: bytes) -> Page:
    files, status = _files(project, body.decode("utf-8-sig", "replace"))
    remotes = {}
    for file in files:
        with suppress(KeelError, ValueError):  # one odd file must not cost the others
            remote = _remote(project, url, file)
            remotes[remote.filename] = remote
    emptied = "quarantined" if status == "quarantined" else ""
    named = frozenset(str(file.get("filename")) for file in files)
    return Page(list(remotes.values()), named=named, emptied=emptied)


def read_names(body: bytes) -> list[str]:
    """The projects of an index's first page."""
    text = body.decode("utf-8-sig", "replace")
    projects = _json(text, "projects")[1] if _is_json(text) else _whole_html(text).links
    return [str(project.get("name")) for project in projects]


def is_registry(start: bytes) -> bool:
    """Whether an index's first page may start like this."""
    text = start.decode("utf-8-sig", "replace")
    if _is_json(text):
        return '"projects"' in text
    page = _Html(text)
    # Each link has its project's name as its text, and the last may be cut off.
    names = [_name_pattern(link["name"]) + "/?" for link in page.links[:20]]
    named = sum(any(re.fullmatch(name, it, re.I) for it in page.texts[:50]) for name in names)
    plain = page.tags <= _BARE_TAGS | {"a", "li"}
    prose = [it for it in page.prose if not re.search(r"\b(index|links|listing)\b", it, re.I)]
    return bool(page.tags) and (named >= 10 or (plain and not prose and named >= len(names) - 1))


def _files(project: str, text: str) -> tuple[list[dict[str, Any]], object]:
    """A page's files and status. Raises ValueError unless it shows itself to be this project's."""
    name = _name_pattern(project)
    if _is_json(text):
        page, files = _json(text, "files")
        status = (page.get("project-status") or {}).get("status")
        if "name" not in page:
            is_index = not files and page.keys() <= _BARE_KEYS
        elif re.fullmatch(name, page["name"], re.I):
            is_index = "error" not in page and all("filename" in file for file in files)
        else:
            raise ValueError("it is about another project")
    else:
        html = _whole_html(text)
        files, status, is_index = html.links, html.status, _is_empty_index(name, html)
    own = re.compile(name + _ANY_FILE, re.I)
    if not (is_index or any(own.fullmatch(str(file.get("filename"))) for file in files)):
        raise ValueError(f"it is no index of {project}")
    return files, status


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


def _json(text: str, key: str) -> tuple[dict[str, Any], list[dict[str, Any]]]:
    page = msgspec.json.decode(text)
    if not str(page.get("meta", {}).get("api-version", "1.0")).startswith("1"):
        raise ValueError("its api-version is not 1")
    if key not in page:
        raise ValueError(f"it has no list of {key}")
    return page, msgspec.convert(page[key], list[dict[str, Any]])


def _whole_html(text: str) -> "_Html":
    page = _Html(text)
    page.close()
    if page.open:
        raise ValueError("it stops short")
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
            url, fragment = urldefrag(said["href"])
            name = unquote(urlsplit(url).path.rstrip("/").rpartition("/")[2])
            algorithm, _, digest = fragment.partition("=")
            self.links.append(
                {
                    "name": name,
                    "filename": name,
                    "url": urljoin(self._base, url),
                    "hashes": {algorithm: digest},
                    "requires-python": said.get("data-requires-python"),
                    "upload-time": said.get("data-upload-time"),
                    "yanked": "data-yanked" in said and (said["data-yanked"] or True),
                }
            )

    def handle_endtag(self, tag: str) -> None:
        self.open &= tag not in ("html", "body")
        if tag == self._within:
            self._within = ""

    def handle_data(self, data: str) -> None:
        if self._within in ("", "a") and (text := " ".join(data.split())):
            (self.texts if self._within else self.prose).append(text)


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
        (yanked[:MAX_NOTICE] if isinstance(yanked, str) else "") if yanked else None,
    )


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
