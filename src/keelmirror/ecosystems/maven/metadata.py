"""maven-metadata.xml, which lists the versions of an artifact, or the files of a snapshot."""

import re
import time
from collections.abc import Iterable, Mapping, Sequence
from functools import cmp_to_key
from xml.etree.ElementTree import Element, SubElement, indent, tostring

from keelmirror.ecosystems.documents import parse_xml
from keelmirror.ecosystems.listing import Listing, Page
from keelmirror.ecosystems.maven.paths import TIMESTAMP, base_version, tails_of
from keelmirror.ecosystems.maven.pom import texts
from keelmirror.ecosystems.maven.versions import order
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry

XML = "application/xml"
MAX_METADATA = 16 << 20

_Build = tuple[list[str], Entry]  # a file, after its timestamp and number


def read_metadata(data: bytes) -> Element:
    if len(data) > MAX_METADATA or (root := parse_xml(data)).tag != "metadata":
        raise ValueError("it is no maven-metadata.xml")
    return root


def artifact_page(listing: Listing) -> Page:
    """Upstream's order and choices stand, as far as those versions are offered."""
    entries = [it.entry for it in listing.offers]
    said = listing.upstream.fields if listing.upstream else {}
    offered, stated = {base_version(it.version) for it in entries}, said.get("versions", [])
    # The catalog knows of a snapshot only once a build of it has been asked for.
    versions = [it for it in stated if it in offered or it.endswith("SNAPSHOT")]
    own = offered if not versions else {base_version(it.version) for it in entries if it.is_own}
    versions += sorted(own.difference(versions), key=lambda it: (order(it), it))
    releases = [it for it in versions if not it.endswith("SNAPSHOT")]
    root = _document(listing.project)
    versioning = SubElement(root, "versioning")
    for tag, among in (("latest", versions), ("release", releases)):
        chosen = said[tag] if said.get(tag) in among else max(among, key=order, default="")
        _add(versioning, {tag: chosen})
    listed = SubElement(versioning, "versions")
    for version in versions:
        _add(listed, {"version": version})
    _add(versioning, {"lastUpdated": said.get("lastUpdated") or _updated(entries)})
    return Page(XML, _encoded(root))


def with_plugins(page: bytes | None, uploaded: bytes) -> bytes:
    """A group's path may be an artifact's too. An upload has that one's versions as they were."""
    said = read_metadata(uploaded)
    if page is None and said.find("versioning") is None:
        return uploaded
    root = read_metadata(page or b"<metadata/>")
    root.extend(said.findall("plugins"))
    return _encoded(root)


def snapshot_page(
    snapshot: Target, entries: Sequence[Entry], single: Sequence[Entry] = ()
) -> bytes | None:
    """Names the newest build of each file. None if these have no timestamps.

    The build of a `single` file is not named as the last, since Gradle takes all from that one.
    """
    if not (builds := _builds(entries)):
        return None
    return _snapshot_page(snapshot, builds[-1][0], _builds([*entries, *single]))


def _builds(entries: Sequence[Entry]) -> list[_Build]:
    builds = ((stamp, it) for it in entries if (stamp := _stamp(it.version)))
    return sorted(builds, key=cmp_to_key(_compare))


def stopped_page(snapshot: Target, builds: Iterable[Target]) -> bytes | None:
    """A deploy needs the last number, and any other build is refused that one's files."""
    stamps = [it for each in builds if (it := _stamp(each.version or ""))]
    return _snapshot_page(snapshot, max(stamps, key=lambda it: int(it[1])), []) if stamps else None


def _compare(one: _Build, other: _Build) -> int:
    """A timestamp is when its machine began to build, and a number may start again. Where the two
    disagree, the later upload is the newer.
    """
    (a, first), (b, second) = one, other
    by_time, by_number = (a[0] > b[0]) - (a[0] < b[0]), int(a[1]) - int(b[1])
    if by_time * by_number < 0:
        return first.published - second.published or by_number
    return by_time or by_number


def _snapshot_page(snapshot: Target, last: list[str], builds: Sequence[_Build]) -> bytes:
    (timestamp, number), root = last, _document(snapshot.project)
    root.set("modelVersion", "1.1.0")
    _add(root, {"version": snapshot.version or ""})
    versioning = SubElement(root, "versioning")
    _add(SubElement(versioning, "snapshot"), {"timestamp": timestamp, "buildNumber": number})
    _add(versioning, {"lastUpdated": timestamp.replace(".", "")})
    files = SubElement(versioning, "snapshotVersions")
    newest = {
        tail: (stamp[0], it.version) for stamp, it in builds for tail in tails_of(Target.of(it))
    }
    for (classifier, extension), (timestamp, version) in newest.items():
        fields = {"classifier": classifier, "extension": extension, "value": version}
        _add(SubElement(files, "snapshotVersion"), fields | {"updated": timestamp.replace(".", "")})
    return _encoded(root)


def builds_in(snapshot: Target, data: bytes) -> set[str]:
    """The versions that a snapshot's metadata names."""
    root, start = read_metadata(data), (snapshot.version or "").removesuffix("SNAPSHOT")
    stamp = "-".join(
        texts(root, "versioning/snapshot/timestamp", "versioning/snapshot/buildNumber")
    )
    named = [*texts(root, "versioning/snapshotVersions/snapshotVersion/value"), start + stamp]
    return {it for it in named if base_version(it) == snapshot.version}


def _stamp(version: str) -> list[str] | None:
    return found[0].split("-") if (found := re.search(f"{TIMESTAMP}$", version)) else None


def _updated(entries: Iterable[Entry]) -> str:
    newest = max((it.published for it in entries), default=0)
    return time.strftime("%Y%m%d%H%M%S", time.gmtime(newest))


def _document(project: str) -> Element:
    root = Element("metadata")
    _add(root, dict(zip(("groupId", "artifactId"), project.split("/"), strict=True)))
    return root


def _add(parent: Element, fields: Mapping[str, str]) -> None:
    for tag, text in fields.items():
        if text:
            SubElement(parent, tag).text = text


def _encoded(root: Element) -> bytes:
    indent(root)
    return bytes(tostring(root, "UTF-8", xml_declaration=True))
