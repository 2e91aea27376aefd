"""What the gate knows of folders: which may hold packages, and which of those are stopped."""

from __future__ import annotations

import _thread
import errno
import os
import struct
import time

from keelmirror.gate import marks
from keelmirror.gate.crates import AllowedCrates
from keelmirror.gate.table import built, table
from keelmirror.install.ancestors import HELD

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable

    from keelmirror.gate.line import Message

    Key = tuple[str, str]  # an ecosystem and a folder
    _Files = tuple[Key, set[tuple[str, int, int, int]]]

_TICK = 20_000_000  # ns. Within one, a folder can change again and keep its date
_BRIEFLY, _LONGEST_PAUSE = 0.5, 5  # seconds
_OUT_OF_MEANS = errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EIO
_MANY_NAMES = 200
# Seconds spent on single packages, after which their whole tree is read. Below `keel install` none
# takes a round trip, and most scripts load a few. See journal/around-the-scripts.md.
_ONE_BY_ONE = 0.2 if HELD in os.environ else 0.02
_SLOW = 0.1  # seconds
_MOST_FOLDERS = 200_000


def changed_at(path: str) -> int:
    try:
        return os.stat(path or "/").st_ctime_ns
    except OSError:
        return 0


def _node_path(pid: int) -> list[str]:
    """The folders in its NODE_PATH, each with a slash at its end."""
    try:
        with open(f"/proc/{pid}/environ", "rb") as file:
            value = (b"\0" + file.read()).partition(b"\0NODE_PATH=")[2].partition(b"\0")[0]
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return []
    return [f"{it}/" for it in os.fsdecode(value).split(":") if it]


class Stop:
    """A package that must not be used, and where it lies."""

    def __init__(self, told: Message) -> None:
        self.code: int = told["code"]
        self.lines: tuple[str, ...] = tuple(told["lines"])
        self.place: str = told.get("place", "")  # the folder or file that stands for it
        self.files = frozenset(told.get("files", ()))  # its others. A folder counts with all in it
        self._changed = changed_at(self.place)
        self.is_installed: bool = told.get("installed", False)  # and not in a cache, or a source
        self.is_unsettled: bool = told.get("unsettled", False)  # its installer may yet clear it
        self.is_foreign: bool = told.get("foreign", False)  # so a copy of it would not be denied
        self.is_verdict: bool = not told.get("not known")  # or it is new, and none could be had

    def is_still_there(self) -> bool:
        return not self.place or changed_at(self.place) == self._changed

    def covers(self, path: str) -> bool:
        while path and path != self.place and path not in self.files:
            path = path.rpartition("/")[0]
        return bool(path)

    def reaches(self, folder: str) -> bool:
        """Whether any file directly in the folder may be one of its own."""
        folder = folder.removesuffix("/__pycache__")
        paths = *self.files, *filter(os.path.isfile, [self.place])
        return self.covers(folder) or any(it.rpartition("/")[0] == folder for it in paths)


class Answer:
    """The agent's, on one folder. It holds while the paths that it was read from are unchanged."""

    def __init__(self, dates: dict[str, int], told: Message, files: _Files | None = None) -> None:
        self._files = files
        self.stops = [*map(Stop, told.get("stops", ()))]
        self.is_settled = not told.get("unsettled")  # or an installer is still writing there
        self.is_unvetted = bool(told.get("unvetted"))  # a cached download, asked about once in use
        self.packages: dict[str, bytes] = told.get("packages", {})  # of builds, by their places
        self.bystanders = set[int]()  # the processes that have read it, and are not its installer
        self._dates = dates | told.get("unsettled", {})
        # A stop is rare, so it is read again soon: the package may have been replaced in place.
        is_passing = self.stops or told.get("unchecked")
        self._until = time.monotonic() + _BRIEFLY if is_passing else float("inf")

    def settle(self, stops: list[Stop]) -> None:
        """With the outcome of vetting it."""
        if stops:
            self.stops, self._until = self.stops + stops, time.monotonic() + _BRIEFLY
        self.is_unvetted = False

    def package_at(self, path: str) -> list[bytes]:
        """The one that this file or folder is part of, if any."""
        while self.packages and path and path not in self.packages:
            path = path.rpartition("/")[0]
        return [self.packages[path]] if path in self.packages else []

    def holds(self) -> bool:
        dates = self._dates.items()
        if self._files and self._files != _files_of(self._files[0]):
            return False
        return time.monotonic() < self._until and all(changed_at(at) == it for at, it in dates)


_CLEAN = Answer({}, {})


class _Area:
    """A node_modules or a cache, whose packages are being asked about."""

    def __init__(self, is_fit: bool) -> None:
        self.is_fit = is_fit  # the agent may clear it in one pass
        self.asking, self.is_new = _thread.allocate_lock(), True
        self.arrived = list[str]()  # the packages that have just been put there
        self.spent = 0.0  # on single packages, less ten times what its readings have taken
        self.is_slow = False  # to clear, when that was last done


class Folders:
    def __init__(self, forget: Callable[[], None]) -> None:
        """`forget` is called if a folder that was taken for clean may hold packages after all."""
        self._forget = forget
        self._linked: dict[str, str] = {}  # each folder that a link named node_modules leads to
        self._listed: dict[str, tuple[int, float, list[Key]]] = {}
        self._answers: dict[Key, Answer] = {}
        self._looked_around: dict[Key, float] = {}
        self._cleared: dict[str, int] = {}  # npm packages, with their stamps
        self._areas: dict[str, _Area] = {}
        self._crates = AllowedCrates()

    def forget_answers(self, *, may_recur: bool = False) -> None:
        """Stops may follow each other faster than a large tree is cleared. So it is not asked about
        again before its single packages have taken a while.
        """
        self._crates = AllowedCrates()  # first, since `clears_crate` takes it last
        areas = [*self._areas.items()] if may_recur else []
        slow = {at: it for at, it in areas if it.is_fit and (it.is_slow or it.asking.locked())}
        self._answers, self._looked_around, self._cleared, self._areas = {}, {}, {}, slow
        for area in slow.values():
            area.spent = -_SLOW

    def forget_listing(self, folder: str) -> None:
        self._listed.pop(folder, None)

    def is_listed_now(self, folder: str) -> bool:
        """Or `marked` has gone by an earlier listing of a large folder."""
        known = self._listed.get(folder)
        return not known or known[0] == changed_at(folder)

    def holders(self, folder: str) -> list[Key]:
        """The folders whose packages the files in this one may belong to."""
        found: list[Key] = []
        while folder:
            found += self.marked(folder)
            folder = folder.rpartition("/")[0]
        return found

    def marked(self, folder: str) -> list[Key]:
        if marks.is_in_modules(folder):
            return [("npm", folder)]
        keys, link = self._by_names(folder), self._linked.get(folder)
        if link and os.path.realpath(link) == folder:
            others = (it for it in keys if it[0] != marks.OTHER_MODULES)
            return [*others, (marks.OTHER_MODULES, link)]
        return keys

    def note_links_in(self, call: bytes, pid: int) -> None:
        """A program that is started through a project's link may never read in that project."""
        for word in (*os.fsdecode(call).split("\0"), *_node_path(pid)):
            project, found, _ = word.partition(f"{marks.MODULES}/")
            project = os.path.join(f"/proc/{pid}/cwd", project) if found else ""
            try:
                if project and os.path.islink(f"{project}/{marks.MODULES}"):
                    self._note_link(f"{os.path.realpath(project)}/{marks.MODULES}")
            except (FileNotFoundError, ProcessLookupError):  # it has been killed
                return

    def _note_link(self, link: str) -> None:
        """A program reads or starts in a project before it follows that project's link."""
        real = os.path.realpath(link) if os.path.islink(link) else link
        if not real.endswith(f"/{marks.MODULES}") and self._linked.get(real) != link:
            self._linked[real] = link
            table.stop_listing()
            self._forget()

    def _by_names(self, folder: str) -> list[Key]:
        date, known = changed_at(folder), self._listed.get(folder)
        if known and (known[0] == date or time.monotonic() < known[1]):
            return known[2]
        is_recent = time.time_ns() - _TICK < date <= time.time_ns()
        began = time.monotonic()
        if known and known[1]:  # it is large, so the other threads need not list it too
            self._listed[folder] = known[0], float("inf"), known[2]
        try:
            names = os.listdir(folder)
        except OSError as error:
            if error.errno in _OUT_OF_MEANS:
                self.forget_listing(folder)
                raise
            names = []
        if marks.MODULES in names:
            self._note_link(f"{folder}/{marks.MODULES}")
        keys = [(it, folder) for it in marks.ecosystems_in(folder, names)]
        keys += (("pypi", it) for it in marks.sites_beside(folder))
        # A folder that a build fills must not be listed again for each file.
        pause = min(max(_BRIEFLY, 20 * (time.monotonic() - began)), _LONGEST_PAUSE)
        until = time.monotonic() + pause if len(names) > _MANY_NAMES and not keys else 0
        if len(self._listed) > _MOST_FOLDERS:
            self._listed = {}
        self._listed[folder] = -1 if is_recent else date, until, keys
        return keys

    def known(self, key: Key) -> Answer | None:
        stamp = self._cleared.get(key[1]) if key[0] == "npm" else 0
        if stamp and stamp == built.stamp(os.fsencode(key[1]), False):
            return _CLEAN
        answer = self._answers.get(key)
        return answer if answer and answer.holds() else None

    def note_arrived(self, copies: Iterable[str]) -> None:
        """Their installer reads them next."""
        for copy in copies:
            if cache := marks.cache_of(copy):
                self._areas.setdefault(cache, _Area(True)).arrived.append(copy)

    def clears_crate(self, key: Key, ask: Callable[[Message], Message]) -> Answer | None:
        """For an installer's own read, at which the agent would also look for edits."""
        kept, now, date, crates = self._answers, time.time_ns(), changed_at(key[1]), self._crates

        def digests() -> dict[str, bytes]:
            told = ask({"crates": True})
            crates.packages |= told.get("packages", {})
            return dict(told["crates"])

        if not crates.clears(key[1], digests):
            return None
        package = crates.packages.get(key[1].rpartition("/")[2].lower())
        answer = Answer({key[1]: date}, {"packages": {key[1]: package} if package else {}})
        if not now - _TICK < date <= now:
            kept[key] = answer
        return answer

    def clear_around(self, package: str, ask: Callable[[Message], Message]) -> None:
        """Before an npm package is asked about by itself. A first question gets what the agent has
        read earlier, or what is locked.
        """
        cache, tree = marks.cache_of(package), marks.tree_of(package)
        if not (cache or tree):
            return
        area = self._areas.setdefault(
            cache or tree, _Area(bool(cache) or "/run/caches/" not in tree)
        )
        with area.asking:
            own, area.arrived = area.arrived, []
            may_read = area.spent > _ONE_BY_ONE
            is_due = own or ((area.is_new or may_read) and not self.known(("npm", package)))
            if not (area.is_fit and is_due):
                return
            question: Message = {"tree": tree}
            if cache:
                question = {"cache": cache, "own": own, "locked": area.is_new}
            epoch, kept = built.epoch(), self._cleared  # both of which a stop may replace
            began = time.monotonic()
            cleared = ask(question | {"package": package, "may read": may_read})["cleared"]
            area.is_fit, area.is_new = bool(cleared), False
            area.is_slow = (taken := time.monotonic() - began) > _SLOW
            area.spent = -10 * taken if may_read else area.spent
            if kept is not self._cleared:  # it came too late, and the next will be quicker
                area.spent = -_SLOW
            if cleared:
                kept.update(stamps := cleared["stamps"])
                table.vouch(epoch, struct.pack(f"{len(stamps)}Q", *stamps.values()))

    def _area_of(self, key: Key) -> _Area | None:
        path = marks.cache_of(key[1]) or marks.tree_of(key[1])
        area = self._areas.get(path) if key[0] == "npm" else None
        return area if area and area.is_fit else None

    def answers(self, keys: list[Key], ask: Callable[[list[Key]], list[Message]]) -> list[Answer]:
        """What is not known is asked in one batch, with the packages around it."""
        found = {key: it for key in keys if (it := self.known(key))}
        if missing := [key for key in keys if key not in found]:
            began, areas = time.monotonic(), {it: self._area_of(it) for it in missing}
            found |= self.read(
                [*missing, *self._around([it for it in missing if not areas[it]])], ask
            )
            for area in {it for it in areas.values() if it}:
                area.spent += time.monotonic() - began
        return [found[key] for key in keys]

    def read(
        self, keys: Iterable[Key], ask: Callable[[list[Key]], list[Message]]
    ) -> dict[Key, Answer]:
        kept, now = self._answers, time.time_ns()  # which a stop may replace meanwhile
        files = {key: _files_of(key) for key in keys}
        dates = {
            key: {} if listed else {at: changed_at(at) for at in _sources(key)}
            for key, listed in files.items()
        }
        told = ask([*dates]) if dates else []
        answers = {
            key: Answer(dates[key], it, files[key]) for key, it in zip(dates, told, strict=True)
        }
        for key, answer in answers.items():
            if not any(now - _TICK < it <= now for it in dates[key].values()):
                kept[key] = answer
        return answers

    def _around(self, keys: list[Key]) -> list[Key]:
        found: list[Key] = []
        for ecosystem, folder in keys:
            top, is_npms, _ = folder.partition(f"/{marks.MODULES}/")
            area = ecosystem, top if is_npms else folder.rpartition("/")[0]
            if (began := time.monotonic()) > self._looked_around.get(area, 0):
                others = ((ecosystem, it) for it in marks.neighbours(ecosystem, folder))
                found += (
                    it for it in others if it not in self._answers and it in self.marked(it[1])
                )
                # While an installer fills it, most of the time is left for that.
                self._looked_around[area] = began + 10 * (time.monotonic() - began)
        return found


def _files_of(key: Key) -> _Files | None:
    """Where an installer writes locks and checksums beside each download, the folder's own date
    would make each of them a question. There an answer holds while the other files are the same.
    """
    ecosystem, folder = key
    if ecosystem == "maven":
        aside = marks.BESIDE_MAVENS_FILES
    elif ecosystem == "golang" and folder.endswith("/@v"):
        aside = marks.BESIDE_GOS_FILES
    else:
        return None
    try:
        names = (it for it in os.listdir(folder) if not f"/{it}".endswith(aside))
        found = ((name, os.lstat(f"{folder}/{name}")) for name in names)
        return key, {(name, it.st_ino, it.st_size, it.st_ctime_ns) for name, it in found}
    except OSError:
        return None


def _sources(key: Key) -> list[str]:
    ecosystem, folder = key
    if ecosystem == "npm":
        return [f"{folder}/package.json"]
    if ecosystem == marks.OTHER_MODULES:
        return [folder, *marks.scopes_in(folder)]
    return [folder, *(f"{folder}/{it}" for it in marks.TOLD_BY.get(ecosystem, ()))]
