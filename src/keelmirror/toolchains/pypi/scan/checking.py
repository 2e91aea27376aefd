"""What `keel check` reads of a Python project: requirement files, lockfiles and manifests."""

import glob
import json
import os
import re
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.documents import Table, parse_toml
from keelmirror.ecosystems.pins import (
    GIT_ARCHIVE,
    READ_ERRORS,
    Holding,
    Pin,
    Reading,
    Reference,
    Skipped,
    Uncompared,
    Unread,
    file_reader,
    guarded,
    open_regular,
    read_bytes,
)
from keelmirror.ecosystems.pypi.filenames import file_target, filename_in
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.pypi.scan import holdings, projects, requirements
from keelmirror.toolchains.pypi.scan.known_locks import unknown_parts
from keelmirror.toolchains.pypi.scan.lockfiles import digests_in, read_lock
from keelmirror.toolchains.pypi.scan.requirements import Requirement, local_path
from keelmirror.toolchains.pypi.scan.written_pins import pins_in

SAMPLE = 64 << 10  # of a file that is found, to tell whether it is a requirement file

_PLACEHOLDER = re.compile(r"(?<!\$)\{(?!root:uri)\w++(:[^{}]*+)?\}")  # which Hatch fills in
_TELLING = re.compile(
    r"[\w.-]++ *+(\[[\w ,.-]*+\])? *+(\(? *+([<>~=!]=++|[<>]) *+v?\d|@ *+\S+:)"
    r"|(-[rc]|--requirement|--constraint)[ =]*+\S+\.(txt|in|pip)$|\S+\.whl$"
)
_OPTION_OR_PLACE = re.compile(r"--?[a-z]|\.\.?(/|\[|$)|[a-z+]++://|\$\{")
# What a failed download or checkout leaves under a requirement file's name.
_NO_TEXT = re.compile(r"\0|\ufffd|\A\s*+<(!doctype|html)|\Aversion https://git-lfs", re.IGNORECASE)
_ADDRESS = re.compile(r"[a-z][a-z+]*://\S+", re.IGNORECASE)
_VCS = re.compile(rf"(git|hg|svn|bzr)[+:]|{GIT_ARCHIVE}", re.IGNORECASE)
_WHOLE_HASH = re.compile(r"sha256:[0-9a-f]{64}|sha384:[0-9a-f]{96}|sha512:[0-9a-f]{128}", re.I)

_read_toml = file_reader(parse_toml)


def likely_list(path: Path) -> Reading:
    """Its name or its folder's says that it has requirements, but it may be prose about some."""
    text, lines = _sample(path)
    if 2 * sum(map(_fits_a_list, lines)) >= len(lines) or _NO_TEXT.search(text):
        yield Reference(path, requirement_file)
    elif any(_TELLING.match(it) and _is_valid(it) for it in lines):
        yield from guarded(path, requirement_file, is_data=True)
    else:
        yield Skipped(path, "it is no requirement file")


def possible_list(path: Path) -> Reading:
    """It is one if most of its first lines are requirements, and one is more than a word."""
    lines = _sample(path)[1]
    if any(map(_TELLING.match, lines)) and 2 * sum(map(_fits_a_list, lines)) > len(lines):
        yield Reference(path, requirement_file)


def _sample(path: Path) -> tuple[str, list[str]]:
    with open_regular(path) as file:
        text = requirements.decode(file.read(SAMPLE))
    return text, [line for line, _ in requirements.split_lines(text)[:50]]


def _fits_a_list(line: str) -> bool:
    # Without an address, NAME@VERSION is another ecosystem's way to write a pin.
    is_plain = "@" not in line or bool(_TELLING.match(line))
    return bool(_OPTION_OR_PLACE.match(line) or line.endswith(".whl")) or (
        is_plain and (_is_valid(line) or bool(re.fullmatch(r"[\w.-]++==\S*", line)))
    )


def lockfile(path: Path) -> Reading:
    lock = read_lock(path)
    yield Holding(path, tuple(lock.pins()), f"choose another version of {{name}} in {path.name}")
    yield from (Unread(path, cause) for cause in (*lock.faults, *unknown_parts(lock)))
    # It says which release each of its local files is, so one that is gone has been judged.
    for place in filter(None, (local_path(it, path.parent) for it in lock.paths())):
        if holdings.is_archive(place):
            yield Reference(place)
        elif lock.tool == "pipenv" and not place.is_dir():
            yield Unread(path, f"it names {place}, which is not there")
    if path.name == "uv.lock":
        # Entries are sorted, so a cut loses the last names.
        last = max((it.name for it in lock.packages), default="")
        if lost := [it for it in _own_names(path.with_name("pyproject.toml")) if it > last]:
            yield Unread(path, f"it is cut short or out of date: it has no entry for {lost[0]!r}")


def _own_names(pyproject: Path) -> list[str]:
    """A project's name, and those that it needs on every platform."""
    with suppress(*READ_ERRORS):  # which its own reader reports
        project = _read_toml(pyproject)["project"]
        texts = [project["name"], *project.get("dependencies", ())]
        return [requirements.parse_requirement(it).project for it in texts if ";" not in it]
    return []


def requirement_file(path: Path) -> Reading:
    """Constraints count too, since a dependency of a dependency may ask for any of them."""
    pins: list[Pin] = []
    for line in requirements.read_requirements(path, os.environ):
        option, value, written, hashes = line
        if not all(map(_WHOLE_HASH.fullmatch, hashes)):
            yield Unread(path, f"{_shown(written)} has a hash that is cut short or garbled")
        elif len(line.digests) < len(hashes):
            yield Uncompared(path, "only its SHA-256 hashes were compared")
        if not option or option in requirements.EDITABLES:
            yield from _requirement(path, value, written, line.digests, pins)
        elif option not in requirements.OPTIONS:
            yield Unread(path, f"{_shown(written)} is not an option that pip knows")
        elif option in requirements.INDEXES:
            places = _places(value, path)
            yield from (Reference(it) for at in places for it in holdings.archives_under(at))
        elif option not in requirements.INCLUDES + requirements.CONSTRAINTS:
            continue
        elif included := local_path(value, path.parent):
            is_lock = requirements.holds_lock(included)
            yield Reference(included, lockfile if is_lock else requirement_file)
        else:
            cause = "names a URL, which keel does not fetch: download that file and check it"
            yield Unread(path, f"{_shown(written)} {cause}")
    yield Holding(path, tuple(pins), f"choose another version of {{name}} in {path.name}")


def project_file(path: Path) -> Reading:
    """pyproject.toml, a Pipfile, uv.toml or hatch.toml."""
    return _project(path, projects.as_pyproject(path.name, _read_toml(path)))


def script(path: Path) -> Reading:
    """Gives nothing for a program without inline metadata."""
    data = read_bytes(path)
    if b"# /// script" in data and (
        found := projects.of_script(data.decode("utf-8-sig", "replace"))
    ):
        yield from _project(path, found)


def quoted_script(path: Path) -> Reading:
    """A program may only quote such metadata, so what is wrong with that is no fault."""
    return guarded(path, script, is_data=True)


def _project(path: Path, document: Table) -> Reading:
    pins: list[Pin] = []
    trees = _workspace_trees(path) | projects.source_trees(document)
    for text in projects.declared(document):
        asked = requirements.parse_requirement(text)
        is_own_extra = asked.project == projects.own_name(document) and "[" in text
        if _PLACEHOLDER.search(text):
            yield Skipped(path, f"{_shown(text)} is completed only when it is installed")
        elif asked.place or not (is_own_extra or trees.get(asked.project)):
            yield from _requirement(path, text, text, (), pins)
    pins += (
        Pin(requirements.parse_requirement(it).release) for it in projects.other_pins(document)
    )
    for name in projects.requirement_files(document):
        yield Reference(path.parent / name, requirement_file)
    for tool in {"tox", "pixi"}.intersection(document.get("tool", ())):
        pins += pins_in(json.dumps(document["tool"][tool], separators=(",", "="), default=str))
        yield Skipped(path, f"keel reads only the versions that its table tool.{tool} writes out")
    way_out = f"choose another version of {{name}} in {path.name}"
    yield Holding(path, tuple(dict.fromkeys(pins)), way_out)


def _workspace_trees(path: Path) -> dict[str, bool]:
    """The members of a uv workspace inherit the sources of its root."""
    folder = Path(os.path.abspath(path.parent))
    for root in folder.parents if path.name == "pyproject.toml" else ():
        with suppress(*READ_ERRORS):
            document = _read_toml(root / path.name)
            workspace = document["tool"]["uv"]["workspace"]
            member, excluded = (
                any(folder.match(f"{glob.escape(str(root))}/{it}") for it in workspace.get(key, ()))
                for key in ("members", "exclude")
            )
            return projects.source_trees(document) if member and not excluded else {}
    return {}


def _requirement(
    path: Path, text: str, written: str, digests: tuple[bytes, ...], pins: list[Pin]
) -> Reading:
    """Adds to `pins`. `written` is the text before variables, which may be secrets, were put in."""
    asked = requirements.parse_requirement(text)
    if asked.place:
        yield from _place(path, asked, _shown(written), digests or digests_in(asked.place), pins)
        return
    if asked.project:
        pins.append(Pin(asked.release or Target("pypi", asked.project), digests, required=True))
    if not _is_valid(text):
        yield Unread(path, f"{_shown(written)} is not a requirement")


def _place(
    path: Path, asked: Requirement, shown: str, digests: tuple[bytes, ...], pins: list[Pin]
) -> Reading:
    filename = filename_in(asked.place)
    file = file_target(filename)
    if _VCS.match(asked.place):
        yield Skipped(path, f"{shown} is source code from version control")
    elif found := _places(asked.place, path):
        for each in found:
            if not each.is_dir():
                yield Reference(each)
            elif (each / "pyproject.toml").is_file():
                yield Reference(each / "pyproject.toml", project_file)
    elif _ADDRESS.fullmatch(asked.place) and not asked.place.lower().startswith("file:"):
        if file or digests:
            pins.append(Pin(file and file.release, digests, (filename,)))
        else:
            yield Unread(path, f"{shown} names a URL that says neither its version nor its hash")
    elif file:
        pins.append(Pin(file.release, digests, (filename,)))
        yield Unread(path, f"{shown} names a file that is not there")
    else:
        yield Unread(path, f"{shown} is not a requirement, nor a path that exists")


def _places(place: str, naming: Path) -> list[Path]:
    """Installers start at the folder that they run in, which is likely one of these."""
    if place.lower().startswith("file:"):
        place = place.partition("#")[0]
    place = os.path.expanduser(place.replace("{root:uri}", "."))
    for folders in ((naming.parent, Path()), naming.absolute().parents[1:3]):
        paths = filter(None, (local_path(place, folder) for folder in folders))
        if found := [each for each in paths if os.path.exists(each)]:
            return found if "/" in place or os.path.isfile(found[0]) else found[:1]
    return []


def _is_valid(text: str) -> bool:
    if re.fullmatch(r"[A-Za-z0-9][\w.-]*(==\d+(\.\d+)*)?", text):  # which spares a slow import
        return True
    from packaging.requirements import InvalidRequirement
    from packaging.requirements import Requirement as Strict

    try:
        Strict(text)
    except (InvalidRequirement, RecursionError):
        return False
    return True


def _shown(text: str) -> str:
    return repr(re.sub(r"//[^/\s]*@", "//", text)[:200])
