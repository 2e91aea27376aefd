"""Reading requirement files, and single requirements."""

import codecs
import os
import re
import shlex
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

from keelmirror.ecosystems.pins import Holding, Pin, file_reader, marked_encoding, open_regular
from keelmirror.ecosystems.pypi import PyPI
from keelmirror.ecosystems.pypi.filenames import file_target, filename_in, release_of
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.toolchains.pypi.scan.lockfiles import digests_in, is_lockfile, read_lock
from keelmirror.toolchains.scan.finder import START

ARCHIVES = (*PyPI.suffixes, ".tar", ".tar.bz2", ".tbz", ".tar.xz", ".txz")  # that pip unpacks
_NAMED = re.compile(
    r"(?P<name>[A-Za-z0-9]([\w.-]{0,248}[A-Za-z0-9])?+)\s*+(\[[^\]]*+\])?\s*+"
    r"(@\s*+(?P<url>.+)|\(?(?P<versions>([<>=!~][^;)]*+)?)\)?\s*+(;.*)?)",
    re.ASCII,
)
_EXACT = re.compile(r"(?:^|,)\s*+===?\s*+([\w.!+-]++)\s*+(?:,|$)")
_OPTION = re.compile(r"(--[a-z][a-z-]*+|-[a-zA-Z])=?(.*)", re.DOTALL)
_OWN_OPTIONS = re.compile(r"\s(?=--[a-z]|-C)")
INCLUDES = ("-r", "--requirement", "--requirements")
CONSTRAINTS = ("-c", "--constraint", "--constraints")
EDITABLES = ("-e", "--editable")
INDEXES = ("-f", "--find-links", "-i", "--index-url", "--extra-index-url", "--pypi-url")
FOR_ONE_BUILD = ("-C", "--config-settings", "--global-option", "--install-option")
_HASH = re.compile(r"--hash[= ]*+(\S*)")
_VALUED = (
    *(*INCLUDES, *CONSTRAINTS, *EDITABLES, *INDEXES, *FOR_ONE_BUILD, "--hash"),
    *("--no-binary", "--only-binary", "--trusted-host", "--use-feature"),
    *("--all-releases", "--only-final"),
)
_FLAGS = ("--no-index", "--pre", "--prefer-binary", "--require-hashes", "--no-require-hashes")
OPTIONS = (*_VALUED, *_FLAGS)
_CODING = re.compile(rb"(?:.*\n)??#.*?coding[:=][ \t]*+([-\w.]+)")


class RequirementLine(NamedTuple):
    """One requirement, or one option with its value. A line may have several options."""

    option: str  # its full name, or "" for a requirement
    value: str  # with variables filled in
    written: str  # the line without them, since they may be secrets
    hashes: tuple[str, ...] = ()  # such as sha256:HEX

    @property
    def digests(self) -> tuple[bytes, ...]:
        return digests_in(" ".join(self.hashes))


class Requirement(NamedTuple):
    """A project with its specifiers, or a path or an address."""

    project: str = ""
    versions: str = ""
    place: str = ""

    @property
    def release(self) -> Target | None:
        exact = _EXACT.search(self.versions)
        return release_of(self.project, exact[1]) if exact else None


@dataclass
class WantedPackages:
    """What a command asks for."""

    holdings: list[Holding] = field(default_factory=list)
    versions: dict[str, str] = field(default_factory=dict)  # the specifiers, by project
    paths: list[Path] = field(default_factory=list)  # local archives, indexes and source trees
    indexes: set[Path] = field(default_factory=set)  # those of them that are named as indexes
    wheels: list[Target] = field(default_factory=list)  # those that it names by address
    _seen: set[tuple[Path, bool]] = field(default_factory=set)

    def add_words(self, words: Iterable[str], cwd: Path) -> None:
        """Requirements from a command line."""
        pins = [pin for word in words if (pin := self._requirement(word, (), [cwd]))]
        self.holdings.append(Holding(Path("the command"), tuple(pins)))

    def add_file(self, path: Path, cwd: Path, env: Mapping[str, str], pinned: bool = True) -> None:
        """A requirement file with those that it includes, or a lockfile.

        Without `pinned` only its places count, as for constraints.
        """
        self._add([(path, pinned)], cwd, env)

    def add_text(self, text: str, cwd: Path, env: Mapping[str, str], pinned: bool = True) -> None:
        """As `add_file`, for requirements on standard input."""
        lines = _requirement_lines(split_lines(text), env)
        self._add(self._add_lines(lines, cwd / "standard input", cwd, env, pinned), cwd, env)

    def _add(self, queue: list[tuple[Path, bool]], cwd: Path, env: Mapping[str, str]) -> None:
        while queue:
            path, pinned = queue.pop()
            if (key := (path.resolve(), pinned)) in self._seen:
                continue
            self._seen.add(key)
            if not holds_lock(path):
                queue += self._add_lines(read_requirements(path, env), path, cwd, env, pinned)
                continue
            pins = list((lock := read_lock(path)).pins())
            self.add_places(lock.paths(), [path.parent])
            releases = (pin.release for pin in pins if pin.release)
            self.versions |= {it.project: f"=={it.version}" for it in releases}
            self.holdings += [_holding(path, pins)] if pinned else []

    def _add_lines(
        self,
        lines: Iterable[RequirementLine],
        path: Path,
        cwd: Path,
        env: Mapping[str, str],
        pinned: bool,
    ) -> list[tuple[Path, bool]]:
        """Gives the files that they include, and whether each is pinned."""
        pins: list[Pin] = []
        included: list[tuple[Path, bool]] = []
        folders = [cwd, path.parent]  # installers differ on where paths start
        for line in lines:
            if not line.option:
                pins += filter(None, [self._requirement(line.value, line.digests, folders)])
            elif line.option in EDITABLES + INDEXES:
                self.add_places(_readings(line, env), folders, indexes=line.option in INDEXES)
            elif line.option in INCLUDES + CONSTRAINTS:
                files = [local_path(it, path.parent) for it in _readings(line, env)]
                found = [it for it in files if it and os.path.exists(it)] or files[:1]
                included += ((it, pinned and line.option in INCLUDES) for it in found if it)
        self.holdings += [_holding(path, pins)] if pinned else []
        return included

    def add_places(
        self, places: Iterable[str], folders: list[Path], *, indexes: bool = False
    ) -> None:
        """In each way that an installer may read them: as a path, or as a URL without a scheme."""
        for place in places:
            bare = re.split("[#?\0]", place)[0]
            readings = dict.fromkeys((place, bare, unquote(bare), os.path.expanduser(bare)))
            paths = [local_path(it, folder) for it in readings if it for folder in folders]
            self.paths += filter(None, paths)
            self.indexes.update(filter(None, paths) if indexes else ())
            if place.lower().startswith("http") and filename_in(place).endswith(".whl"):
                self.wheels += filter(None, [file_target(filename_in(place))])

    def _requirement(
        self, text: str, digests: tuple[bytes, ...], folders: list[Path]
    ) -> Pin | None:
        asked = parse_requirement(text)
        if not (place := asked.place):
            if asked.project:
                self.versions[asked.project] = asked.versions
            return Pin(release, digests) if (release := asked.release) else None
        self.add_places([place], folders)
        if (file := file_target(filename_in(place))) is None:
            return None
        self.versions[file.project] = f"=={file.version}"
        if local_path(place, folders[0]):
            return None  # it is judged by its bytes
        return Pin(file.release, digests or digests_in(place), (filename_in(place),))


def _holding(path: Path, pins: Iterable[Pin]) -> Holding:
    return Holding(path, tuple(pins), f"choose another version of {{name}} in {path.name}")


def _readings(line: RequirementLine, env: Mapping[str, str]) -> list[str]:
    """An option's value as pip reads it, and as uv does, which takes all the rest of the line."""
    rest = _OPTION.fullmatch(expanded(line.written, env))
    # The rest of the line belongs to its first option alone.
    whole = rest[2].strip(" \t=") if rest and rest[1] == line.option else ""
    return list(dict.fromkeys([line.value, whole or line.value]))


def parse_requirement(text: str) -> Requirement:
    """As loosely as any installer does. What is no project is taken for a place."""
    named = _NAMED.fullmatch(text := text.strip())
    if named and not named["url"] and not named["name"].lower().endswith(ARCHIVES):
        return Requirement(PyPI().normalize(named["name"]), named["versions"].strip())
    project, place = (named["name"], named["url"]) if named and named["url"] else ("", text)
    place = re.sub(r"\[[\w ,.-]*+\]$", "", place.partition(";")[0].strip())
    return Requirement(project and PyPI().normalize(project), place=place)


def holds_lock(path: Path) -> bool:
    """Whether a file that is given as requirements is a lockfile instead."""
    with suppress(OSError, KeelError), open_regular(path) as file:
        return is_lockfile(path.name, file.read(START).removeprefix(codecs.BOM_UTF8))
    return False


def read_requirements(path: Path, env: Mapping[str, str]) -> Iterator[RequirementLine]:
    """One file's own lines. An option that is garbled comes as "-"."""
    yield from _requirement_lines(_read_lines(path), env)


def _requirement_lines(
    lines: Iterable[tuple[str, str]], env: Mapping[str, str]
) -> Iterator[RequirementLine]:
    for written, own_options in lines:
        text = expanded(written, env)
        if text.startswith("-"):
            options = list(_options_in(f"{text} {expanded(own_options, env)}")) or [("-", "")]
            yield from (RequirementLine(*each, written) for each in options)
        else:
            yield RequirementLine("", text, written, tuple(_HASH.findall(own_options)))
            if rest := _HASH.sub("", own_options).strip():
                for name, value in _options_in(expanded(rest, env)):
                    if (
                        name in (*FOR_ONE_BUILD, "--hash") or name not in OPTIONS
                    ):  # pip reads no other
                        yield RequirementLine(name, value, written)


def _options_in(line: str) -> Iterator[tuple[str, str]]:
    """The options of a line that starts with one, each under its full name and with its value."""
    try:
        words = iter(shlex.split(line[:4096]))
    except ValueError:  # an open quote
        words = iter(line.split(maxsplit=1))
    for word in words:
        if option := _OPTION.fullmatch(word):
            name, value = option.groups()
            if name not in OPTIONS:  # pip takes any start of a name that is unambiguous
                fitting = {it.removesuffix("s"): it for it in OPTIONS if it.startswith(name)}
                name = fitting.popitem()[1] if len(fitting) == 1 else name
            yield name, value or (next(words, "") if name in _VALUED else "")


def expanded(text: str, env: Mapping[str, str]) -> str:
    return re.sub(r"\$\{(\w++)\}", lambda it: env.get(it[1], it[0]), text) if "${" in text else text


def local_path(place: str, folder: Path) -> Path | None:
    """Where a path or a file: URL leads. None for other URLs."""
    if "${" in place:
        place = re.sub(r"^(?:(file:)/*)?\$\{PROJECT_ROOT\}/", r"\1./", place)
    if place.lower().startswith("file:"):
        url = urlsplit(place)
        host = "" if url.netloc == "localhost" else url.netloc
        return folder / unquote(host + url.path)
    return None if "://" in place or "\0" in place else folder / place


def decode(data: bytes) -> str:
    """As pip does, by a byte order mark or a `# coding:` line, and else as UTF-8."""
    declared = _CODING.match(data[:START])
    encoding = marked_encoding(data) or (declared[1].decode() if declared else "utf-8")
    with suppress(LookupError, ValueError):
        if codecs.lookup(encoding).name not in ("punycode", "idna"):  # which take quadratic time
            return data.decode(encoding)
    return data.decode(errors="replace")  # such as a comment in the locale's encoding


def split_lines(text: str) -> list[tuple[str, str]]:
    """The logical lines without comments: what comes before a later option, and the rest."""
    joined = re.sub(r"(?m)^[ \t]*+#.*", "", "\n".join(text.splitlines()))
    joined = re.sub(r"\\[ \t]*+(\n|\Z)", "", joined)
    lines = (re.split(r"(?:^|\s)#", line, maxsplit=1)[0].strip() for line in joined.split("\n"))
    parts = (_OWN_OPTIONS.split(line, maxsplit=1) for line in lines if line)
    return [(first.strip(), "".join(rest)) for first, *rest in parts]


_read_lines = file_reader(split_lines, decode)
