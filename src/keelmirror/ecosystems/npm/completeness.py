"""Telling a whole lockfile from one that is empty, cut short or garbled.

Installers accept many such files and resolve anew, so an install does not ask this. A check must,
since it cannot know what is missing.
"""

import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec
import yaml

from keelmirror.ecosystems.npm.lockfiles import NAME_AT, PNPM_PACKAGES, blocks, sides
from keelmirror.ecosystems.npm.project import Project, settings
from keelmirror.ecosystems.pins import as_node_decodes, file_reader

NEWEST_PACKAGE_LOCK = 4
MAX_NESTING = 100
_LOADER = getattr(yaml, "CBaseLoader", yaml.BaseLoader)
_WORD = r"""(?:"(?:[^"\\]|\\.)*+"|'[^']*+'|[^\s"',\0\ufffd]++)"""
# A comment, a key that opens a block, or an indented key with its value.
_YARN_1_LINE = re.compile(
    rf"\s*(#.*)?|\s*{_WORD}(,\s*{_WORD})*+:?(?<=:)\s*|\s+{_WORD}:?\s+(\"[^\"]*\"|[^\"]+)\s*"
)
_YARN_1_NEED = re.compile(r"""^ +"?dependencies"?: *\n((?:(?: {3}.*| *)(?:\n|\Z))*+)""", re.M)
_OPEN_END = re.compile(r"(:\s*|\n\s*integrity:? +\S*[^=\s\"'])\Z")
_NEEDS = ("dependencies", "devDependencies", "optionalDependencies")

_read = file_reader(str, as_node_decodes)


class _Outline(msgspec.Struct, rename="camel"):
    lockfile_version: int = 0
    packages: dict[str, msgspec.Raw] | None = None
    dependencies: dict[str, msgspec.Raw] | None = None


def defects(path: Path, kind: str) -> Iterator[str]:
    """What is wrong with a lockfile that its reader has accepted. `kind` is its usual name."""
    if not (text := _read(path)).strip():
        yield "it is empty"
        return
    for side in sides(text):
        if kind.endswith(".json") and side.strip():
            yield from _of_package_lock(side)
        elif kind == "pnpm-lock.yaml":
            for document in yaml_documents(side):
                yield from _of_pnpm_lock(document, side)
            if "\npackages:" not in side and (wanted := _wanted(path.parent, ())):
                yield f"it is cut short or out of date: it has no entry for {min(wanted)[:200]!r}"
        elif kind == "yarn.lock":
            yield from _of_yarn_lock(side, path.parent)


def _of_package_lock(text: str) -> Iterator[str]:
    outline = msgspec.json.decode(text, type=_Outline)
    if outline.lockfile_version > NEWEST_PACKAGE_LOCK:
        yield f"its format, {outline.lockfile_version}, is newer than this release of keel reads"
    elif not outline.lockfile_version and outline.packages is outline.dependencies is None:
        yield "it has no lockfileVersion"


def yaml_documents(text: str) -> list[Any]:
    try:
        depth = 0  # libyaml's composer recurses without a limit
        for event in yaml.parse(text, _LOADER):
            depth += isinstance(event, yaml.CollectionStartEvent)
            depth -= isinstance(event, yaml.CollectionEndEvent)
            if depth > MAX_NESTING:
                raise ValueError(f"it is nested deeper than the limit of {MAX_NESTING}")
        return [each for each in yaml.load_all(text, _LOADER) if each]
    except yaml.YAMLError as error:
        raise ValueError(f"it is not valid YAML: {' '.join(str(error).split())}") from None


def _of_pnpm_lock(document: dict[str, Any], text: str) -> Iterator[str]:
    packages, snapshots = document.get("packages") or {}, document.get("snapshots") or {}
    read = {key for section in PNPM_PACKAGES.findall(text) for key, _ in blocks(section)}
    if missed := sorted(set(packages) - read):
        yield f"the entry {missed[0][:200]!r} is not laid out as pnpm writes it"
    if "" in (document.get("importers"), document.get("packages"), *packages.values()):
        yield "it is cut short: a key has no value"
        return
    importers = [document, *(document.get("importers") or {}).values()]
    needs = [
        (name, wanted.get("version", "") if isinstance(wanted, dict) else wanted)
        for each in (*importers, *packages.values(), *snapshots.values())
        for kind in _NEEDS
        for name, wanted in ((each or {}).get(kind) or {}).items()
    ]
    needs = [(name, version) for name, version in needs if not version.startswith("link:")]
    # A key is the name and the version, or the version alone for an alias or an address.
    keys = {key.removeprefix("/").partition("(")[0] for key in packages}
    for name, reference in needs:
        version = reference.removeprefix("/").partition("(")[0]
        if not keys & {f"{name}@{version}", f"{name}/{version}", version}:
            yield f"it is cut short: it needs {name[:200]!r} and has no entry for it"
            return
    # From version 9 on, only the snapshots at the end say what the packages need.
    if needs and float(document["lockfileVersion"]) >= 9 and len(snapshots) < len(packages):
        yield "it is cut short: it has fewer snapshots than packages"


def _of_yarn_lock(text: str, folder: Path) -> Iterator[str]:
    entries = dict(blocks(text))
    if "__metadata" in entries:
        (document,) = yaml_documents(text)
        needs = {name for entry in document.values() for name in entry.get("dependencies", ())}
        last_entry = document[next(reversed(document))]
        if len(entries) == 1:  # the project itself has an entry
            yield "it is cut short: it has no entries"
        elif (
            "linkType" if "cacheKey" in entries["__metadata"] else "resolution"
        ) not in last_entry:
            yield "it is cut short in its last entry"
    else:
        for number, line in enumerate(text.split("\n")):  # a side starts with an empty line
            if not _YARN_1_LINE.fullmatch(line):
                yield f"line {number} is garbled: {line[:80]!r}"
                return
        if not entries and "yarn lockfile v1" not in text:
            yield "it has neither entries nor Yarn's heading"
        elif entries and _OPEN_END.search(text[-400:]):
            yield "it is cut short in its last entry"
        lines = (line for each in _YARN_1_NEED.findall(text) for line in each.split("\n"))
        needs = {line.split()[0].strip("\"':") for line in lines if line.strip()}
    needs = _wanted(folder, needs)
    # Entries are sorted, so a cut loses the last names. Others may be missing for good reasons.
    names = (NAME_AT.match(it.strip("\"' ")) for key in entries for it in key.split(","))
    have = {named[1] for named in names if named}
    last = NAME_AT.match(next(reversed(entries), ""))
    if lost := sorted(it for it in needs - have if not last or f"{it}@" > f"{last[1]}@"):
        yield f"it is cut short or out of date: it has no entry for {lost[0][:200]!r}"


def _wanted(folder: Path, more: Iterable[str]) -> set[str]:
    """These names and those that the project in a folder needs, less its own packages."""
    if not (folder / "package.json").is_file():
        return set(more)
    project = Project(folder.absolute())
    own = {str(settings(each / "package.json").get("name")) for each in project.members}
    return {*more, *(name for name, _ in project.wants())} - own
