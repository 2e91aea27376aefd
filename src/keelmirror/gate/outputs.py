"""The files that a build or a download has written.

The gate pauses no write. So it notes where such a program was started, and looks there once that
has ended, before any further program can start and write something else.
"""

from __future__ import annotations

import _thread
import os
import stat
import time

from keelmirror.gate.table import table

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator

    # It gets the new files, those of them that their writer may have named, when it began, and the
    # process that is waiting.
    Tell = Callable[[list[str], list[str], int, int], None]

BUILD, DOWNLOAD = "build", "download"
FILE_CLOCK = 5  # CLOCK_REALTIME_COARSE, which dates files
PACKAGES = ".whl", ".tar.gz", ".tgz", ".zip"
UNJUDGED, OF_DOWNLOADS = "run/unjudged", ".downloads"  # the agent's notes, in KEEL_HOME
DOWNLOADERS = "curl", "wget", "aria2c"
SHELLS = "sh", "dash", "bash", "zsh", "ksh", "mksh", "ash", "fish", "busybox"  # as in _table.h
_INTERPRETERS = (
    *SHELLS,
    "python",
    "pypy",
    "node",
    "nodejs",
    "bun",
    "deno",
    "perl",
    "ruby",
    "php",
    "lua",
)
_MODULES = ".py", ".pyc", ".js", ".mjs", ".cjs", ".ts", ".so", ".node", ".pl", ".pm", ".rb", ".php"
_FLAGS = "euxvIBS"  # options of shells and of Python that take no value
LARGEST_SCRIPT = 16 << 20  # bytes, of a file that may as well be a program's data
_OPTION = "-", "+"
_LEADING = *SHELLS, "run"  # the words after which BusyBox, Bun and Deno name a script
# The programs that make Python's and npm's packages, and one of the words that tell them to.
_FOR_PYTHON = "python", "pypy", "uv", "hatch", "rye"
_PYTHON_WORDS = {
    "build",
    "pyproject-build",
    "wheel",
    "sdist",
    "bdist_wheel",
    "repair",
    "_backend.py",
}
_OTHER_WORK = "install", "run", "launcher.py"  # a builder below those is met as it starts
_FOR_NPM = "node", "nodejs", "bun", "pnpm"
_PASSED_OVER = "node_modules", ".git", "site-packages", "__pycache__"
_DEPTH, _MOST_FOLDERS, _MOST_PLACES = 3, 5000, 10_000


class _Writer:
    def __init__(self, kind: str, pid: int, words: list[str], tell: Tell) -> None:
        self.tell = tell
        self.kind, self.pid, self.since = kind, pid, time.clock_gettime_ns(FILE_CLOCK)
        self.began, cwd = start_of(pid), os.readlink(f"/proc/{pid}/cwd")
        named = (part for it in words[1:] for part in (it, it.partition("=")[2], it[2:]))
        self.folders = [cwd, *(os.path.join(cwd, it) for it in named if it and "://" not in it)]
        self.places = {os.path.realpath(f"/proc/{pid}/fd/1")}
        self.words = words

    def named_among(self, files: list[str]) -> list[str]:
        """The others are the work of programs that ran beside a downloader."""
        if self.kind != DOWNLOAD:
            return files
        from keelmirror.gate.saved_names import saved_names

        if not (names := saved_names(self.words)):
            return files
        return [it for it in files if it in self.places or names.fullmatch(os.path.basename(it))]

    def files(self) -> list[str]:
        """Its words may name any file or folder. A build's may lie deeper, as in a workspace."""
        depth = _DEPTH if self.kind == BUILD else 0
        found = {it for top in {*self.folders} for it in _files_in(top, depth)}
        found.update(it for top in [*self.places] for it in _files_in(top, 0))
        if self.kind == BUILD:
            found = {it for it in found if it.endswith(PACKAGES)}
        return [*filter(self._is_new, found)]

    def _is_new(self, path: str) -> bool:
        """A downloader may give it the server's date. A link or a rename builds nothing."""
        try:
            status = os.stat(path)
        except OSError:
            return False
        dates = status.st_ctime_ns, status.st_mtime_ns if self.kind == BUILD else self.since
        return stat.S_ISREG(status.st_mode) and min(dates) >= self.since


class Outputs:
    def __init__(self) -> None:
        self._writers, self._settling = dict[int, _Writer](), _thread.allocate_lock()
        self._switching, self.has_downloaded = _thread.allocate_lock(), False
        self.has_unjudged_stream = self.has_unjudged_files = False

    def heed_notes(self, home: str) -> None:
        """While a saved download has had no verdict, the gate hears of each new file's reader."""
        with self._switching:
            if (has_any := bool(_times_of_notes(home))) != self.has_unjudged_files:
                self.has_unjudged_files = has_any
                table.tell_all((self, UNJUDGED), has_any)

    def follow(self, kind: str, words: list[str], pid: int, tell: Tell) -> None:
        """A program that is about to start."""
        self.has_downloaded |= kind == DOWNLOAD
        try:
            self._writers.setdefault(pid, _Writer(kind, pid, words, tell))
        except (FileNotFoundError, ProcessLookupError, PermissionError):  # it is killed, or hidden
            return
        with self._switching:
            table.tell_all(self, bool(self._writers))

    def made(self, path: str) -> None:
        """A folder, or the target of a rename."""
        for writer in [*self._writers.values()]:
            if len(writer.places) < _MOST_PLACES:
                writer.places.add(path)

    def settle(self, waiting: int, *, with_running_builds: bool = False) -> None:
        """A program such as tox keeps its build backend running while it installs."""
        if not self._writers:
            return
        with self._settling:
            for writer in [*self._writers.values()]:
                has_ended = start_of(writer.pid) != writer.began
                is_due = has_ended or (with_running_builds and writer.kind == BUILD)
                try:
                    if is_due and (files := writer.files()):
                        writer.tell(files, writer.named_among(files), writer.since, waiting)
                finally:
                    if has_ended:
                        del self._writers[writer.pid]
                        with self._switching:
                            table.tell_all(self, bool(self._writers))


def kind_of(program: str, words: list[str]) -> str:
    """BUILD, DOWNLOAD or nothing."""
    if (name := _plain_name(program)) in DOWNLOADERS:
        return DOWNLOAD
    own = {it.rpartition("/")[2] if it.endswith(("-build", ".py")) else it for it in words[1:]}
    if name in _FOR_PYTHON and own.isdisjoint(_OTHER_WORK):
        return BUILD if own & _PYTHON_WORDS else ""
    is_packing = name in _FOR_NPM and "pack" in own
    return BUILD if is_packing or name == "maturin" else ""


def earliest_unjudged(home: str, since: int) -> int:
    """That time, or an earlier one since which downloads were saved that have had no verdict."""
    return min([since, *_times_of_notes(home)])


def _times_of_notes(home: str) -> list[int]:
    try:
        names = [it for it in os.listdir(f"{home}/{UNJUDGED}") if it.endswith(OF_DOWNLOADS)]
    except OSError:
        return []
    return [int(it.partition("-")[0]) for it in names if it[0].isdecimal()]


def written_code(program: str, words: list[str], pid: int, since: int) -> list[str]:
    """A starting program's file, and those that it may take for its script, if they have changed
    since that time. It knows no interpreter's options, so any word after one may be its value.
    """
    is_interpreter, found, own = _plain_name(program) in _INTERPRETERS, [], f"/proc/{pid}"
    scripts = list[str]()
    for at, word in enumerate(words[1:]):
        scripts.append(word.partition("=")[2] if word.startswith("-") else word)
        if not (word.startswith(_OPTION) or words[at].startswith(_OPTION) or word in _LEADING):
            break
    paths = [os.path.join(f"{own}/cwd", it) for it in scripts if it]
    options = [it for it in words if it != "-e" or _plain_name(program) not in SHELLS]
    has_program = (
        any(map(_precedes_code, options)) or "-m" in words or any(map(os.path.isfile, paths))
    )
    reads_code = is_interpreter and (not has_program or "-s" in words or "-" in words[1:2])
    for at, path in enumerate([program, *paths, *[f"{own}/fd/0"] * reads_code]):
        try:
            status = os.stat(path)
            if status.st_ctime_ns < since or not stat.S_ISREG(status.st_mode):
                continue
            may_be_script = is_interpreter and (
                path in paths[:1] or status.st_size < LARGEST_SCRIPT
            )
            if not at or may_be_script or _is_script_of(path, words[0]):
                found.append(os.path.realpath(path))
        except OSError:  # it is no file
            continue
    return found


def started_files(program: str, words: list[str], pid: int) -> list[str]:
    """Those of `written_code` that are sure to run, whatever their names."""
    found, name = [program], _plain_name(program)
    if name in _INTERPRETERS:
        others = [it for it in words[1:] if it and not (it[0] == "-" and not it[1:].strip(_FLAGS))]
        if not others:
            found.append(f"/proc/{pid}/fd/0")
        elif not others[0].startswith(_OPTION):
            found.append(os.path.join(f"/proc/{pid}/cwd", others[0]))
    try:
        return [*map(os.path.realpath, found)]
    except OSError:  # it has been killed
        return []


def may_load(path: str, pid: int) -> bool:
    """Whether a program that is no shell reads that file as a module, or passes it to a shell."""
    try:
        name = _plain_name(os.readlink(f"/proc/{pid}/exe"))
    except OSError:
        return False
    if name != "cat":
        return name in _INTERPRETERS and path.endswith(_MODULES)
    from keelmirror.gate.pipes import feeds_code

    return feeds_code(pid)


def is_shell(pid: int) -> bool:
    try:
        return os.readlink(f"/proc/{pid}/exe").rpartition("/")[2] in SHELLS
    except OSError:
        return False


def inline_code(program: str, words: list[str], pid: int, short: bool) -> list[tuple[bytes, bool]]:
    """The scripts in an interpreter's arguments, as `sh -c "$(curl ...)"` has one, each with
    whether an option makes it one. Those of a single line are given only if `short`.
    """
    if _plain_name(program) not in _INTERPRETERS or not (short or any("\n" in it for it in words)):
        return []
    try:
        with open(f"/proc/{pid}/cmdline", "rb") as file:  # `words` may be cut short
            whole = file.read().split(b"\0")
    except (FileNotFoundError, ProcessLookupError):  # it has been killed
        return []
    found = ((it, _precedes_code(os.fsdecode(whole[at]))) for at, it in enumerate(whole[1:]))
    return [(it, is_code) for it, is_code in found if b"\n" in it or (short and is_code)]


def _precedes_code(word: str) -> bool:
    is_short = word[:1] == "-" and word[1:].isalpha()
    return word in ("--eval", "-e", "-r") or (is_short and word.endswith("c"))


def _is_script_of(path: str, interpreter: str) -> bool:
    with open(path, "rb", buffering=0) as file:
        start = file.read(256)
    return start.startswith(b"#!") and start[2:].split()[:1] == [os.fsencode(interpreter)]


def _plain_name(program: str) -> str:
    return program.rpartition("/")[2].partition(".")[0].rstrip("0123456789")


def start_of(pid: int) -> bytes:
    """Empty once it has ended."""
    try:
        with open(f"/proc/{pid}/stat", "rb") as file:
            fields = file.read().rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return b""
    return b"" if fields[0] in (b"Z", b"X") else fields[19]


def _files_in(top: str, depth: int) -> Iterator[str]:
    yield top
    folders = [(top, depth)]
    for folder, left in folders:
        try:
            with os.scandir(folder) as entries:
                for entry in entries:
                    if not entry.is_dir(follow_symlinks=False):
                        yield entry.path
                    elif left and entry.name not in _PASSED_OVER and len(folders) < _MOST_FOLDERS:
                        folders.append((entry.path, left - 1))
        except OSError:
            continue
