"""What `keel check` reads of Python's: requirement files, lockfiles, projects and environments."""

import glob
import os
import re
import tomllib
from collections.abc import Iterable
from contextlib import suppress
from email.parser import HeaderParser
from pathlib import Path

from keelmirror.ecosystems.npm.specs import GIT_ARCHIVE
from keelmirror.ecosystems.pins import (
    MAX_LOCKFILE,
    READ_ERRORS,
    Holding,
    Pin,
    Reader,
    Reading,
    Reference,
    Skipped,
    Unread,
    cause_of,
    file_reader,
    open_regular,
    read_bytes,
)
from keelmirror.ecosystems.pypi import holdings, projects, requirements
from keelmirror.ecosystems.pypi.filenames import file_target, filename_in, release_of
from keelmirror.ecosystems.pypi.lockfiles import digests_in, read_lock, read_pipfile_lock
from keelmirror.ecosystems.pypi.requirements import PYLOCK, Requirement, local_path
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

LISTS = (".txt", ".in", ".pip", ".lock")  # the suffixes that a requirement file may have
SCRIPTS = (".py", ".pyw")
INSTALLED = (".dist-info", ".egg-info", ".egg")
SITES = ("site-packages", "dist-packages")
SAMPLE = 64 << 10  # of a file with another name, to tell whether it is a requirement file

_LOCKFILE = re.compile(rf"(.+[._-])?((uv|poetry|pdm|pipfile)\.lock|{PYLOCK.pattern})|.+\.py\.lock")
_ANY_SUFFIX = re.compile(r"(.*[-_.])?(requirements?|constraints|reqs)([-_.].*)?")
_PLACEHOLDER = re.compile(r"(?<!\$)\{(?!root:uri)\w+(:[^}]*)?\}")  # which Hatch fills in
_OPTION = re.compile(r"--?[a-z]")
_TELLING = re.compile(
    r"[\w.-]+ *(\[[\w ,.-]*\])? *(\(? *([<>~=!]=+|[<>]) *v?\d|@ *\S+:)"
    r"|(-[rc]|--requirement|--constraint)[ =]*\S+\.(txt|in|pip)$|\S+\.whl$"
)
_ADDRESS = re.compile(r"[a-z][a-z+]*://\S+", re.IGNORECASE)
_VCS = re.compile(rf"(git|hg|svn|bzr)[+:]|{GIT_ARCHIVE}", re.IGNORECASE)
_HASH = re.compile(r"--hash[= ]*(\S*)")
_WHOLE_HASH = re.compile(r"sha256:[0-9a-f]{64}|sha384:[0-9a-f]{96}|sha512:[0-9a-f]{128}", re.I)

_read_toml = file_reader(tomllib.loads)


def lockfile_reader(name: str) -> Reader | None:
    """For a file whose name, in lower case, says that it lists packages."""
    if _LOCKFILE.fullmatch(name):
        return lockfile
    return requirement_file if name.endswith(LISTS) and has_usual_stem(name) else None


def has_usual_stem(name: str) -> bool:
    """Such as `requirements` and `requirements.frozen`, in lower case."""
    return bool(_ANY_SUFFIX.fullmatch(name))


def in_usual_folder(path: Path) -> bool:
    """Such as requirements/dev.txt and requirements/py311/dev.txt."""
    return any(has_usual_stem(it.lower()) for it in path.absolute().parts[-3:-1])


def looks_like_requirements(path: Path, likely: bool = False) -> bool:
    """Whether most of its first lines are requirements, and one of them is more than a word.

    Where one is `likely`, either will do, and so does what is no text at all.
    """
    with open_regular(path) as file:
        data = file.read(SAMPLE)
    try:
        text = requirements.decode(data)
    except (ValueError, LookupError):
        text = data.decode(errors="replace")
    if not likely and not re.search(r"=[= ]*v?\d|[<>] *\d|@|-[rc]|\.whl", text):
        return False
    lines = [line.text for line in requirements.split_lines(text)[:50]]
    telling = any(map(_TELLING.match, lines))
    if not (telling or likely):
        return False
    # npm's NAME@VERSION would pass for a project at an address.
    plain = {it for it in lines if "@" not in it and _is_valid(it)}
    valid = sum(bool(it in plain or _TELLING.match(it) or _OPTION.match(it)) for it in lines)
    if likely:
        return telling or 2 * valid >= len(lines) or "\0" in text or "\ufffd" in text
    return 2 * valid > len(lines)


def lockfile(path: Path) -> Reading:
    lock = (read_pipfile_lock if path.name.lower().endswith("pipfile.lock") else read_lock)(path)
    yield Holding(path, lock.pins, f"choose another version of {{name}} in {path.name}")
    yield from (Unread(path, cause) for cause in lock.unknown)
    # It says which release each of its local files is, so one that is gone has been judged.
    for place in filter(None, (local_path(it, path.parent) for it in lock.paths)):
        if holdings.is_archive(place):
            yield Reference(place)
        elif path.name.lower().endswith("pipfile.lock") and not place.is_dir():
            yield Unread(path, f"it names {place}, which is not there")
    if path.name == "uv.lock":
        # Entries are sorted, so a cut loses the last names.
        last = max(lock.names, default="")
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
    for line in requirements.read_lines(path):
        text = requirements.expanded(line.text, os.environ)
        if not all(map(_WHOLE_HASH.fullmatch, _HASH.findall(line.options))):
            yield Unread(path, f"{_shown(line.text)} has a hash that is cut short or garbled")
        if not text.startswith("-"):
            yield from _requirement(path, text, line.text, digests_in(line.options), pins)
            continue
        options = list(requirements.options_in(text))
        if not options or any(name not in requirements.OPTIONS for name, _ in options):
            yield Unread(path, f"{_shown(line.text)} is not an option that pip knows")
        for option, value in options:
            if option in requirements.EDITABLES:
                yield from _requirement(path, value, line.text, (), pins)
            elif option in requirements.INDEXES:
                places = _places(value, path)
                yield from (Reference(it) for at in places for it in holdings.archives_under(at))
            elif option not in requirements.INCLUDES + requirements.CONSTRAINTS:
                continue
            elif included := local_path(value, path.parent):
                is_lock = PYLOCK.fullmatch(included.name)
                yield Reference(included, lockfile if is_lock else requirement_file)
            else:
                cause = "names a URL, which keel does not fetch: download that file and check it"
                yield Unread(path, f"{_shown(line.text)} {cause}")
    yield Holding(path, tuple(pins), f"choose another version of {{name}} in {path.name}")


def project_file(path: Path) -> Reading:
    """pyproject.toml, a Pipfile, uv.toml or hatch.toml."""
    return _project(path, projects.as_pyproject(path.name, _read_toml(path)))


def script(path: Path) -> Reading:
    """Gives nothing for a program without inline metadata."""
    with open_regular(path) as file:
        is_script = path.suffix.lower() in SCRIPTS or file.read(2) == b"#!"
        data = file.read(MAX_LOCKFILE) if is_script else b""
    if b"# /// script" in data and (
        found := projects.of_script(data.decode("utf-8-sig", "replace"))
    ):
        yield from _project(path, found)


def _project(path: Path, document: projects.Table) -> Reading:
    pins: list[Pin] = []
    trees = _workspace_trees(path) | projects.source_trees(document)
    for text in projects.declared(document):
        asked = requirements.parse_requirement(text)
        is_own_extra = asked.project == projects.own_name(document) and "[" in text
        if _PLACEHOLDER.search(text):
            yield Skipped(path, f"{_shown(text)} is completed only when it is installed")
        elif asked.place or not (is_own_extra or trees.get(asked.project)):
            yield from _requirement(path, text, text, (), pins)
    for name in projects.requirement_files(document):
        yield Reference(path.parent / name, requirement_file)
    for tool in {"tox", "pixi"}.intersection(document.get("tool", ())):
        yield Skipped(path, f"keel does not read its table tool.{tool}")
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
        pins.append(Pin(asked.release or Target("pypi", asked.project), digests))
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
    except InvalidRequirement:
        return False
    return True


def _shown(text: str) -> str:
    return repr(re.sub(r"//[^/\s]*@", "//", text)[:200])


def is_installed(name: str, in_site: bool) -> bool:
    """Whether a folder's entry stands for an installed package. A source tree has NAME.egg-info."""
    lower = name.lower()
    if not lower.endswith(INSTALLED) or name.startswith("._"):
        return False
    return in_site or lower.endswith(".dist-info") or bool(holdings.INSTALLED.fullmatch(name))


def is_standard_library(name: str, inside: set[str]) -> bool:
    return name.startswith(("python", "pypy")) and "os.py" in inside


def site(folder: Path, names: Iterable[str]) -> Reading:
    """`names` are its entries that stand for installed packages."""
    pins: list[Pin] = []
    for path in (folder / name for name in names):
        try:
            if path.name.startswith("~"):
                yield Skipped(path, "an interrupted pip left it, under a name that nothing imports")
            elif holdings.INSTALLED.fullmatch(path.name):
                pins += (found := holdings.installed(path))
                if not found:
                    yield Skipped(path, "it was installed from a source tree")
            else:
                pins.append(Pin(stated_release(read_bytes(_metadata_in(path))), installed=True))
        except READ_ERRORS as error:
            yield Unread(path, cause_of(error))
    yield Holding(folder, tuple(pins), "uninstall {name}")


def _metadata_in(info: Path) -> Path:
    files = (info / name for name in ("METADATA", "PKG-INFO", "EGG-INFO/PKG-INFO"))
    return next(filter(os.path.exists, files), info)


def stated_release(metadata: bytes) -> Target:
    headers = HeaderParser().parsestr(metadata.decode("utf-8-sig", "replace"))
    if not headers["Name"] or not headers["Version"]:
        raise KeelError("its metadata lacks a Name or a Version")
    return release_of(str(headers["Name"]), str(headers["Version"]))


def installed_names(folder: Path, infos: Iterable[str]) -> set[str]:
    """The entries of a folder that belong to the packages installed in it."""
    names = set()
    for info in infos:
        with suppress(*READ_ERRORS):  # then they count as the user's own files
            record = read_bytes(folder / info / "RECORD").decode(errors="replace")
            names.update(re.findall(r"(?m)^([^/,\n]+)/", record))
    return names
