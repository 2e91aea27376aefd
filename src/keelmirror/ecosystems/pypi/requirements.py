"""Reading requirement files, and single requirements."""

import codecs
import locale
import re
import shlex
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

from keelmirror.ecosystems.pins import Holding, Pin, file_reader
from keelmirror.ecosystems.pypi import PyPI
from keelmirror.ecosystems.pypi.filenames import file_target, filename_in, release_of
from keelmirror.ecosystems.pypi.lockfiles import digests_in, read_lock
from keelmirror.ecosystems.targets import Target

_NAMED = re.compile(
    r"(?P<name>[A-Za-z0-9]([\w.-]{0,248}[A-Za-z0-9])?)\s*(\[[^\]]*\])?\s*"
    r"(@\s*(?P<url>.+)|\(?(?P<versions>([<>=!~][^;)]*)?)\)?\s*(;.*)?)",
    re.ASCII,
)
_EXACT = re.compile(r"(?:^|,)\s*===?\s*([\w.!+-]+)\s*(?:,|$)")
_OPTION = re.compile(r"(--[a-z][a-z-]*|-[a-zA-Z])=?(.*)", re.DOTALL)
_OWN_OPTIONS = re.compile(r"\s(?=--(?:hash|config-settings|global-option|install-option)|-C)")
INCLUDES = ("-r", "--requirement", "--requirements")
CONSTRAINTS = ("-c", "--constraint", "--constraints")
EDITABLES = ("-e", "--editable")
INDEXES = ("-f", "--find-links", "-i", "--index-url", "--extra-index-url", "--pypi-url")
_VALUED = (
    *(*INCLUDES, *CONSTRAINTS, *EDITABLES, *INDEXES, "-C", "--config-settings", "--hash"),
    *("--no-binary", "--only-binary", "--trusted-host", "--use-feature"),
    *("--all-releases", "--only-final", "--global-option", "--install-option"),
)
_FLAGS = ("--no-index", "--pre", "--prefer-binary", "--require-hashes", "--no-require-hashes")
OPTIONS = (*_VALUED, *_FLAGS)
# The mark of UTF-32 starts with that of UTF-16.
_MARKS = (
    (codecs.BOM_UTF8, "utf-8-sig"),
    ((codecs.BOM_UTF32_LE, codecs.BOM_UTF32_BE), "utf-32"),
    ((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE), "utf-16"),
)
_CODING = re.compile(rb"(?:.*\n)??#.*?coding[:=][ \t]*([-\w.]+)")
PYLOCK = re.compile(r"pylock(\.[^.]+)?\.toml", re.IGNORECASE)


class Line(NamedTuple):
    """A logical line of a requirement file, without its comment."""

    text: str
    options: str  # those that belong to one requirement, such as its hashes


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
class Wanted:
    """What a command asks for."""

    holdings: list[Holding] = field(default_factory=list)
    versions: dict[str, str] = field(default_factory=dict)  # the specifiers, by project
    paths: list[Path] = field(default_factory=list)  # local archives, indexes and source trees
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
        is_lock = (
            path.suffix.lower() in (".toml", ".lock") and "requirements" not in path.stem.lower()
        )
        queue = [(path, pinned, is_lock)]
        while queue:
            path, pinned, is_lock = queue.pop()
            if (key := (path.resolve(), pinned)) in self._seen:
                continue
            self._seen.add(key)
            pins: list[Pin] = []
            folders = [cwd, path.parent]  # installers differ on where paths start
            if is_lock:
                lock = read_lock(path)
                pins += lock.pins
                self.add_places(lock.paths, [path.parent])
                self.versions |= {
                    pin.release.project: f"=={pin.release.version}" for pin in pins if pin.release
                }
            else:
                for line in read_lines(path):
                    text = expanded(line.text, env)
                    if not text.startswith("-"):
                        digests = digests_in(line.options)
                        pins += filter(None, [self._requirement(text, digests, folders)])
                    for option, value in options_in(text):
                        if option in EDITABLES + INDEXES:
                            self.add_places([value], folders)
                        elif option in INCLUDES + CONSTRAINTS and (
                            included := local_path(value, path.parent)
                        ):
                            is_lock = bool(PYLOCK.fullmatch(included.name))
                            queue.append((included, pinned and option in INCLUDES, is_lock))
            if pinned:
                way_out = f"choose another version of {{name}} in {path.name}"
                self.holdings.append(Holding(path, tuple(pins), way_out))

    def add_places(self, places: Iterable[str], folders: list[Path]) -> None:
        for place in places:
            self.paths += filter(None, (local_path(place, folder) for folder in folders))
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


def parse_requirement(text: str) -> Requirement:
    """As loosely as any installer does. What is no project is taken for a place."""
    named = _NAMED.fullmatch(text := text.strip())
    if named and not named["url"] and not named["name"].lower().endswith(PyPI.suffixes):
        return Requirement(PyPI().normalize(named["name"]), named["versions"].strip())
    project, place = (named["name"], named["url"]) if named and named["url"] else ("", text)
    place = re.sub(r"\[[\w ,.-]*\]$", "", place.partition(";")[0].strip())
    return Requirement(project and PyPI().normalize(project), place=place)


def options_in(line: str) -> Iterator[tuple[str, str]]:
    """The options of a line that starts with one, each under its full name and with its value."""
    if not line.startswith("-"):
        return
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
    return re.sub(r"\$\{(\w+)\}", lambda it: env.get(it[1], it[0]), text) if "${" in text else text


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
    """As pip does: by a byte order mark, a `# coding:` line, as UTF-8, or by the locale."""
    for marks, encoding in _MARKS:
        if data.startswith(marks):
            return data.decode(encoding)
    if declared := _CODING.match(data):
        return data.decode(declared[1].decode())
    try:
        return data.decode()
    except UnicodeDecodeError:
        return data.decode(locale.getencoding())


def split_lines(text: str) -> list[Line]:
    joined = re.sub(r"(?m)^[ \t]*#.*", "", "\n".join(text.splitlines()))
    joined = re.sub(r"\\[ \t]*(\n|\Z)", "", joined)
    lines = (re.split(r"(?:^|\s)#", line, maxsplit=1)[0].strip() for line in joined.split("\n"))
    parts = (_OWN_OPTIONS.split(line, maxsplit=1) for line in lines if line)
    return [Line(first.strip(), "".join(rest)) for first, *rest in parts]


read_lines = file_reader(split_lines, decode)
