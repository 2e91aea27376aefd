"""Finding packages by whatever people paste: a name or a part of one, a pin, a file or a URL."""

import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from typing import NamedTuple
from urllib.parse import unquote

from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.view import View
from keelmirror.dashboard.artifacts import (
    image_references,
    images_by_short_digest,
    plain_file_at,
    plain_files,
)
from keelmirror.dashboard.pasted import other_meanings, subject_of
from keelmirror.ecosystems import ECOSYSTEMS, Ecosystem
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError
from keelmirror.node.bundled import as_installed
from keelmirror.node.restrictions import limited, may_ask
from keelmirror.node.spellings import other_spellings
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.trust.restrictions import UNRESTRICTED, ReadAccess
from keelmirror.verify.leaves import Entry, Project, own_key

MAX_RESULTS = 20
MAX_CANDIDATES = 200  # projects that are searched for a file's name
MAX_PIECES = 5  # of a pin, which may also have a type, a scope or a hash
STRIDE = 5000  # names that are searched as one string
_DIGEST = re.compile(r"[0-9a-fA-F]{64}")
_ECOSYSTEM = re.compile(r"(?:pkg:/*)?([^/:]+)[/:](.*)", re.IGNORECASE | re.DOTALL)
_EXTRAS = re.compile(r"\[[^\[\]]*\]")
_CONSTRAINT = re.compile(r"\s*([<>;,]|[~!]=).*", re.DOTALL)
_REQUIREMENT = re.compile(r"[\w.-]+(\s*(\[|[=~!]=)|[<>])")  # as only Python writes one
_BEFORE_VERSION = re.compile(r"[-_](?=v?\d)")
_VERSION = re.compile(r"v?\d")
_AFTER_NAME = re.compile(r"v?\d|\W|$")
_IN_REGISTRY = re.compile(r"/([^/]+)(?=/(?:-|v?\d[^/]*)/)")  # NAME/-/ or NAME/VERSION/
_SCOPE = re.compile(r"(/@[^/]+)/")
_EXTENSION = re.compile(r"\.[a-z][a-z0-9]*\Z")
_PUNCTUATION = re.compile(r"[^a-z0-9\n]")


class _Reading(NamedTuple):
    kind: Ecosystem
    name: str  # or a part of one
    version: str = ""


async def search(
    whole: View, store: BlobStore, text: str, access: ReadAccess = UNRESTRICTED
) -> dict[str, object]:
    """What the text names exactly, then names that start with it, then those that contain it."""
    view = limited(whole, access)
    text = subject_of(text.encode(errors="replace").decode().strip())
    found = await find_targets(view, text.strip("\"'`"))
    for meaning in () if found else other_meanings(unquote(text)):
        if found := _named(view, _all_readings(meaning.strip())):
            break
    results = [
        {"target": str(target), "state": (await as_installed(view, store, target)).text}
        if may_ask(whole, access, target)
        else {"target": str(target), "state": "restricted"}
        for target in found[:MAX_RESULTS]
    ]
    return {"results": results, "more": len(found) > MAX_RESULTS} | (
        {"limited": True} if access.is_limited else {}
    )


async def find_targets(view: View, typed: str) -> list[Target]:
    if images := await images_by_short_digest(view, typed):
        return images
    if files := plain_file_at(view, unquote(typed)):
        return files
    if _DIGEST.fullmatch(typed) or typed.lower().startswith("sha256:"):
        return [parse_target("sha256:" + typed.rpartition(":")[2])]
    if typed.lower().startswith("pkg:"):
        with suppress(KeelError):  # half of one is read as a part of a name
            target = parse_target(typed)
            others = other_spellings(view, target)
            if others and target.project in _listed_as(view, target.whole):
                return [target, *others]
            # A name in another case may be another package, which can be held before it enters.
            same = (_alike(it.ecosystem, it.project) for it in others)
            is_same = others and _alike(target.ecosystem, target.project) in same
            return others if is_same else [*others, target]
    text, readings = unquote(typed), _all_readings(typed)
    if typed.lower().startswith("pkg:") and not _ecosystem_of(text)[0]:
        parse_target(typed)  # to say what is wrong with it
    found = dict.fromkeys(_named(view, readings))
    if any(target.version for target in found):
        return list(found)
    if not found:
        found = dict.fromkeys(await _files(view, text))
        if any(target.filename for target in found):
            return list(found)
    else:
        found |= dict.fromkeys(await plain_files(view, text.lower()))
    parts = dict.fromkeys((it.kind.name, _spelling(it.kind, it.name.lower())) for it in readings)
    starting = (
        Target(kind, name[len(kind) + 1 :])
        for kind, part in parts
        for name in islice(view.projects(f"{kind}/{part}"[:500]), MAX_RESULTS + 1)
    )
    found |= dict.fromkeys(sorted(starting, key=lambda target: target.project))
    pace = TimeSlicer()
    for kind, spelled in parts:
        part = _alike(kind, spelled)
        for names in _strides(view, kind):
            if len(found) > MAX_RESULTS:
                break
            if part in (plain := _alike(kind, "\n".join(names).lower())):
                pairs = zip(names, plain.split("\n"), strict=True)
                found.update((Target(kind, name), None) for name, it in pairs if part in it)
            if pace.due():
                await pace.rest()
    return list(found)


def targets_in(text: str) -> list[Target]:
    """What a pasted text may name exactly, the likeliest first, without asking the catalog."""
    bare = (text := subject_of(text.strip())).strip("\"'`")
    with suppress(KeelError):
        if (target := parse_target(bare)).project:
            return [target.release]
    readings = (
        it for each in (bare, *other_meanings(unquote(text))) for it in _all_readings(each.strip())
    )
    found = dict.fromkeys(filter(None, map(_target_of, readings)))
    return sorted(found, key=lambda it: not it.version)


def _target_of(reading: _Reading) -> Target | None:
    kind, name, version = reading
    with suppress(KeelError):
        if is_exact := bool(version and (kind.by_digest or kind.is_exact(version))):
            kind.check_version(version)
        return Target(kind.name, kind.normalize(name), version if is_exact else None)
    return None


def _all_readings(typed: str) -> list[_Reading]:
    """In the ecosystem that the text begins with, and then in each."""
    text, kinds = unquote(typed), _likeliest_first(typed)
    if _REQUIREMENT.match(text):
        kinds = [ECOSYSTEMS["pypi"]]
    meant, rest = _ecosystem_of(text)
    return [*_readings(meant, rest), *(it for it in _readings(kinds, text) if it.name)]


def _ecosystem_of(text: str) -> tuple[list[Ecosystem], str]:
    if not (named := _ECOSYSTEM.fullmatch(text)):
        return [], text
    word = named[1].lower()
    return [it for it in ECOSYSTEMS.values() if word in (it.name, *it.other_names)], named[2]


def _likeliest_first(text: str) -> list[Ecosystem]:
    """A name may be in several. A pin is first that of the one which the commands would read."""
    pinning = [it for it in ECOSYSTEMS.values() if it.pin_separator in text[1:]]
    others = [it for _, it in sorted(ECOSYSTEMS.items()) if it not in pinning]
    return sorted(pinning + others, key=lambda it: not it.has_installers)


def _readings(kinds: list[Ecosystem], text: str) -> Iterator[_Reading]:
    """As a name, and as a name with a version somewhere after it. A range means the project."""
    text = _CONSTRAINT.sub("", _EXTRAS.sub("", text)).strip()
    for kind in kinds:
        yield _Reading(kind, text)
        if kind.by_digest:
            yield from (_Reading(kind, *it) for it in image_references(text))
        for separator in dict.fromkeys((kind.pin_separator, "==", "@", " ")):
            pieces = text.split(separator, MAX_PIECES)
            for end in range(len(pieces) - 1, 0, -1):
                rest = [piece.strip(" \"'") for piece in pieces[end:]]
                if separator == " " and not _AFTER_NAME.match(rest[0]):
                    continue  # the first word of a command or a sentence names no package
                version = next(filter(_VERSION.match, rest), rest[0])
                if name := separator.join(pieces[:end]).strip(" ="):
                    yield _Reading(kind, name, version)


def _named(view: View, readings: list[_Reading]) -> list[Target]:
    found: dict[Target, None] = {}
    for target in filter(None, map(_target_of, readings)):
        with suppress(KeelError):
            for listed in _listed_as(view, target.whole):
                found[Target(target.ecosystem, listed, target.version)] = None
    return list(found)


def _listed_as(view: View, project: Target) -> list[str]:
    """Its own name if the catalog has that, or else its other spellings."""
    if any(type(it) is Project and project.concerns(it) for it in view.at(own_key(project.prefix))):
        return [project.project]
    return [it.project for it in other_spellings(view, project)]


def _alike(kind: str, text: str) -> str:
    """With one letter for all that its registry takes for one another."""
    letters = ECOSYSTEMS[kind].alike
    return text.translate(dict.fromkeys(map(ord, letters), letters[0])) if letters else text


def _spelling(kind: Ecosystem, part: str) -> str:
    """A part of a name as that ecosystem would normalize it inside a whole one."""
    with suppress(KeelError):
        return kind.normalize(f"x{part}x")[1:-1]
    return part


def _strides(view: View, kind: str) -> Iterator[list[str]]:
    names, start = view.projects(f"{kind}/"), len(kind) + 1
    while some := [name[start:] for name in islice(names, STRIDE)]:
        yield some


async def _files(view: View, text: str) -> list[Target]:
    """The files of this name, also at the end of a path or a URL. Or else their likely projects.

    A file's name starts with the end of its project's, in some punctuation, and then its version.
    """
    path = "/" + re.split(r"[?#]", text)[0].replace("\\", "/").lower()
    filename = path.rpartition("/")[2]
    stems = [filename[: it.start()] for it in _BEFORE_VERSION.finditer(filename)]
    ends = tuple(filter(None, (_PUNCTUATION.sub("", stem) for stem in stems)))
    # Projects of different scopes or groups have files of one name. A registry's address has all.
    has_name = any(_PUNCTUATION.sub("", it) in ends for it in _IN_REGISTRY.findall(path))
    found, likely, pace = await plain_files(view, filename), [], TimeSlicer()
    for kind in ECOSYSTEMS.values() if ends and _EXTENSION.search(filename) else ():
        candidates: list[str] = []
        for names in _strides(view, kind.name):
            plain = _PUNCTUATION.sub("", "\n".join(names).lower()).split("\n")
            candidates += (it for it, end in zip(names, plain, strict=True) if end.endswith(ends))
            if pace.due():
                await pace.rest()
        spelled = sorted((it for it in candidates if _spells(path, it)), key=len, reverse=True)
        others = [] if has_name else sorted(candidates, key=len)
        for name in list(dict.fromkeys(spelled + others))[:MAX_CANDIDATES]:
            likely.append(project := Target(kind.name, name))
            for _, leaf in view.leaves(project.prefix):
                if type(leaf) is Entry and leaf.project == name and _is_named(leaf, filename):
                    found.append(Target.of(leaf))
                if pace.due():
                    await pace.rest()
    return found or sorted(likely, key=lambda it: not _is_usual(ECOSYSTEMS[it.ecosystem], filename))


def _spells(path: str, project: str) -> bool:
    """Whether its folders have a project's whole name. Its punctuation may differ there."""
    texts = path.rpartition("/")[0] + "/", f"/{project.lower()}/"
    # A scope is joined to its name, which so does not pass for a name without one.
    folders, name = (re.sub("[._-]", "/", _SCOPE.sub(r"\1:", it)) for it in texts)
    return name in folders


def _is_usual(kind: Ecosystem, filename: str) -> bool:
    return filename.endswith((*kind.suffixes[:1], *kind.zip_suffixes))


def _is_named(entry: Entry, filename: str) -> bool:
    """A packing tool may put the rest of the project's name in front."""
    own = entry.filename.lower()
    front = _PUNCTUATION.sub("", filename.removesuffix(own))
    return filename.endswith(own) and _PUNCTUATION.sub("", entry.project.lower()).startswith(front)
