"""Gradle's lockfiles and verification metadata."""

import re
from pathlib import Path

from keelmirror.ecosystems.documents import parse_xml, sides
from keelmirror.ecosystems.maven.paths import file_named, file_of, release_of
from keelmirror.ecosystems.pins import Holding, Pin, Reading, Unread, file_reader, marked_encoding
from keelmirror.ecosystems.targets import Target

VERIFICATION = "verification-metadata.xml"
_LOCKED = re.compile(r"([^:=\s]*):([^:=\s]+):([^=\s]*)\s*(=.*)?")
_SHA256 = re.compile(r"[0-9a-f]{64}", re.IGNORECASE)


def required(release: Target) -> Pin:
    """A version with no file named stands for its jar."""
    return Pin(release, filenames=(file_of(release, "jar").filename or "",))


def _decode(data: bytes) -> str:
    return data.decode(marked_encoding(data) or "utf-8")


def _parse_lockfile(text: str) -> tuple[tuple[Pin, ...], str]:
    pins, flaw = dict[Pin, None](), "" if text.strip() else "it is empty"
    for line in (it.strip() for side in sides(text) for it in side.split("\n")):
        if locked := _LOCKED.fullmatch(line):
            if release := release_of(locked[1], locked[2], locked[3]):  # flatDir's have no group
                pins[required(release)] = None
        elif line and not line.startswith(("#", "empty=")):
            flaw = flaw or f"{line[:100]!r} is not GROUP:NAME:VERSION"
    return tuple(pins), flaw


def _parse_verification(text: str) -> tuple[Pin, ...]:
    if (root := parse_xml(text)).tag != "verification-metadata":
        raise ValueError("it is not Gradle's verification metadata")
    pins = []
    for component in root.iterfind("components/component"):
        group, name, version = (component.get(it, "") for it in ("group", "name", "version"))
        release = release_of(group, name, version)
        for artifact in component.iterfind("artifact"):
            stated = [*artifact.iterfind("sha256"), *artifact.iterfind("sha256/also-trust")]
            values = filter(_SHA256.fullmatch, (it.get("value", "").strip() for it in stated))
            digests = tuple(map(bytes.fromhex, values))
            file = release and file_named(release.project, version, artifact.get("name", ""))
            if file:
                pins.append(Pin(file.release, digests, (file.filename or "",)))
            elif release or digests:
                pins.append(Pin(release, digests))
    return tuple(pins)


locked_in = file_reader(_parse_lockfile, _decode)
verified_in = file_reader(_parse_verification, _decode)


def read_lockfile(path: Path) -> Reading:
    pins, flaw = locked_in(path)
    way_out = "choose another version of {name}, and run `gradle dependencies --write-locks`"
    yield Holding(path, pins, way_out)
    if flaw:
        yield Unread(path, flaw)


def read_verification(path: Path) -> Reading:
    yield Holding(path, verified_in(path), "use another version of {name}, and take this one out")
