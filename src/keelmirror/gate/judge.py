"""The gate's decisions, which need no knowledge of any installer.

Below `keel run`, no process opens a stopped archive, or reads or runs a file of a stopped package.
Only the package's description stays readable, so that its installer can replace it. A command that
fails after such a denial, or that has installed a stopped package, ends with the refusal. So does
one whose installer has met a stopped package, and has left it in place. An installer opens no local
archive of unknown origin, and a stopped file that the command has downloaded does not run.
"""

from __future__ import annotations

import _thread
import os
import stat
import time

from keelmirror.gate import bytecode, marks, outputs
from keelmirror.gate.folders import Folders, Stop, changed_at
from keelmirror.gate.line import AgentLine
from keelmirror.gate.programs import call_of_installer, command_line, is_uv
from keelmirror.gate.renames import Movers, Renames
from keelmirror.gate.sandboxes import SandboxedInstall
from keelmirror.home import ALLOW_UNKNOWN, home_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable, Sequence

    from keelmirror.gate.folders import Answer, Key
    from keelmirror.gate.line import Message

_SHOWN = 20
_SCRIPT = b"#!"  # a zip may follow, as in a zipapp or in a jar with a launch script
_ZIP_END, _ZIP_TAIL = b"PK\5\6", 22 + 0xFFFF  # its last record, and the bytes that have that
_KILLED = -9  # as a program is that may not start
_MOST_PROGRAMS = 100_000
_ANYONE, _BYSTANDERS, _PROGRAM = "anyone", "bystanders", "as a program"


class Command:
    """What the processes below one `keel run` or shim have done."""

    def __init__(self, pid: int, proxy: str = "") -> None:
        self.proxy = proxy  # the agent's, if it was given that
        self.installs: dict[str, Message] = {}  # as the agent has described their starts
        self.sandboxed: dict[object, SandboxedInstall] = {}  # the latest of each project
        self.renames = Renames()
        self.pid, self.since = pid, time.clock_gettime_ns(outputs.FILE_CLOCK)
        self.denied: dict[tuple[str, ...], Stop] = {}
        self.made: dict[str, int] = {}  # the folders that stand for packages, by `renames.count`
        # For each command line, the folders whose descriptions and notes it has read.
        self.consulted: dict[bytes, set[str]] = {}
        # Once a daemon of an earlier command may be working for it: the agent's count of refusals.
        self.mark: int | None = None
        self.has_own_store = False  # it has read a store of pnpm's that is not keel's
        self.kept: list[str] = []  # the copies of what was taken out
        self.downloaded: list[Stop] = []  # the stopped files that it has saved
        self.allows_unknown = False  # files of unknown origin
        self.may_leave_unknown = False  # since it allows them, or a command below it has


class GateJudge:
    """Implements `interface.Judge`."""

    magics: Sequence[tuple[int, bytes]] = (
        *((0, it) for it in (b"PK\3\4", b"\x1f\x8b", b"BZh", b"\xfd7zXZ", b"\x28\xb5\x2f\xfd")),
        *((0, it) for it in (b"!<arch>\ndebian", b"\xed\xab\xee\xdb", b"7z\xbc\xaf")),
        (257, b"ustar"),
        (0, _SCRIPT),
    )

    def __init__(self, home: str, env: dict[str, str], forget: Callable[[], None]) -> None:
        self._agent, self._forget = AgentLine(home, env), forget
        self._home, self._folders = home, Folders(forget)
        self._movers, self._mounts = Movers(), os.readlink("/proc/self/ns/mnt")
        self._started: dict[int, tuple[int, bool]] = {}  # when, and whether it is an install
        self._archives: set[tuple[object, object]] = set()  # which may be opened, and by whom
        self._bystanders: set[tuple[int, bytes]] = set()  # programs that are no installers
        self._commands: list[Command] = []  # the outermost first
        self._above: dict[int, list[Command]] = {}
        self._outputs = outputs.Outputs()
        self._first = Command(0)  # for a daemon that has outlived them all
        self._watching, self._watched = _thread.allocate_lock(), set[bytes | None]()

    def folder_is_clean(self, folder: str) -> bool:
        if marks.is_in_metadata(folder) or folder.endswith(f"/{marks.MODULES}"):
            return False
        if marks.is_in_foreign_store(folder):
            for command in self._commands:
                command.has_own_store = True
        for answer in map(self._folders.known, self._folders.holders(folder)):
            if not (answer and answer.is_settled) or answer.is_unvetted:
                return False
            if any(it.reaches(folder) for it in answer.stops):
                return False
        return not bytecode.may_have_distant_sources(folder)

    def may_open(self, path: str, pid: int) -> bool:
        folder, _, name = path.rpartition("/")
        is_note = name.startswith(".") and folder.endswith(f"/{marks.MODULES}")
        if is_note or marks.is_description(path):
            for command in self._commands_above(pid):
                command.consulted.setdefault(command_line(pid), set()).add(folder)
            stop = self._stop_of(path, folder, pid) if marks.precedes_uvs_links(path) else None
            return not (stop and stop.is_foreign and self._deny(stop, pid))
        stop = self._stop_of(path, folder, pid)
        if not stop or not os.path.lexists(path) or self._movers.is_copying(path, pid):
            return True
        return _is_uv_copying(stop, pid) or not self._deny(stop, pid)

    def moving(self, path: str, pid: int) -> None:
        if (target := self._movers.moving(path, pid)) and os.path.isdir(path):
            for command in self._commands_above(pid):
                command.renames.note(path, target)

    def may_run_in(self, folder: str, pid: int) -> bool:
        return not ((stop := self._stop_of(folder, folder, pid)) and self._deny(stop, pid))

    def may_start(self, program: str, pid: int) -> bool:
        """An install needs fresh metadata and keel's proxy. Its project is judged at the end."""
        if len(self._started) > _MOST_PROGRAMS:
            running = {*os.listdir("/proc")}
            self._started = {at: it for at, it in [*self._started.items()] if str(at) in running}
        self._started[pid] = (now := time.time_ns()), False
        self._folders.note_links_in(line := command_line(pid), pid)
        words = os.fsdecode(line).split("\0")
        if not self._may_run_written(program, words, pid):
            return False
        self._outputs.settle(pid)
        if kind := outputs.kind_of(program, words):
            above = self._commands_above(pid)
            self._outputs.follow(kind, words, pid, lambda it, by: self._wrote(kind, it, above, by))
        if not (call := call_of_installer(program, line)):
            return True
        command = self._command(pid)
        facts = {"by": pid, "launched": self._has_launcher(pid)}
        answer = self._ask({"starting": call} | facts, command)
        self._started[pid] = now, answer["installs"]
        if answer["caught up"]:
            self._forget_verdicts()
        for each in self._commands_above(pid):
            if install := answer["install"]:
                more = {"renames": each.renames.count, "is_own": each is command}
                more["mark"] = answer["mark"]
                each.installs.setdefault(repr(install), install | more)
            if marks.WITH_DAEMON in call and each.mark is None:
                each.mark = answer["mark"]
        if (install := answer["install"]) and install["sandboxed"]:
            self._follow_into_sandbox(install, command, next(iter(_lineage(pid)), pid))
        stops = answer["stops"]
        return not (stops and self._deny(Stop(stops[0]), pid))

    def _may_run_written(self, program: str, words: list[str], pid: int) -> bool:
        """A program that the command has written may be a download, and counts by its digest."""
        allowed, above = self._archives, self._commands_above(pid)
        paths = outputs.written_code(program, words, pid, [*above, self._first][0].since)
        keys = {it: ((it, changed_at(it)), _PROGRAM) for it in paths}
        texts = outputs.inline_code(program, words, pid) if self._outputs.has_downloaded else []
        if not ((new := [it for it in paths if keys[it] not in allowed]) or texts):
            return True
        answer = self._ask({"written": new, "scripts": texts}, self._command(pid))
        if answer["stops"]:
            return not self._deny(Stop(answer["stops"][0]), pid)
        allowed.update(() if answer["unchecked"] or not above else keys.values())
        return True

    def _wrote(self, kind: str, files: list[str], above: list[Command], pid: int) -> None:
        """A build's packages are noted as built here. A stopped download is taken out, and `pid`
        hears of that.
        """
        command = [self._first, *above][-1]
        answer = self._ask({"built" if kind == outputs.BUILD else "written": files}, command)
        for stop in map(Stop, answer.get("stops", ())):
            self._deny(stop, pid)
            command.kept += _take_out(stop, command.since, self._home)
            for each in above:
                each.downloaded.append(stop)

    def _follow_into_sandbox(self, install: Message, command: Command, pid: int) -> None:
        def judge(ended: Message) -> Message:
            return self._ask({"installs": [ended], "told": [], "failed": False}, command)

        try:
            here = os.stat(f"/proc/{pid}/cwd")
            project = here.st_dev, here.st_ino, *sorted(install["sandboxed"])
            command.sandboxed[project] = SandboxedInstall(pid, install, judge)
        except (FileNotFoundError, ProcessLookupError):  # it has been killed
            return

    def _has_launcher(self, pid: int) -> bool:
        return not {os.getpid(), self._command(pid).pid}.isdisjoint([*_lineage(pid)][1:2])

    def _is_own_work(self, written: int, pid: int) -> bool:
        """Whether a file is younger than the program that reads it, or than an install above that.
        What an earlier step of a script has written may as well be a copy of any release.
        """
        known = [it for each in _lineage(pid) if (it := self._started.get(each))]
        return any(written > began for began, _ in (*known[:1], *(it for it in known if it[1])))

    def _stop_of(self, path: str, folder: str, pid: int) -> Stop | None:
        sources = bytecode.sources(path) if path.endswith(bytecode.SUFFIX) else []
        folders = {folder, *(it.rpartition("/")[0] for it in sources)}
        holders = {key: None for it in folders for key in self._folders.holders(it)}
        answers = self._folders.answers(
            [*holders], lambda keys: self._ask_about(keys, self._command(pid))
        )
        for key, answer in zip(holders, answers, strict=True):
            if answer.is_unvetted and pid not in answer.bystanders:
                self._vet(key, answer, pid)
        stops = (stop for it in answers for stop in it.stops)
        return next((it for it in stops if any(map(it.covers, (path, *sources)))), None)

    def _vet(self, key: Key, answer: Answer, pid: int) -> None:
        told = self._ask({"using": key, "by": next(iter(_lineage(pid)), pid)}, self._command(pid))
        if told["vetted"]:
            answer.settle([*map(Stop, told["stops"])])
        else:
            answer.bystanders.add(pid)

    def may_open_archive(self, path: str, fd: int, pid: int) -> bool:
        self._outputs.settle(pid, with_running_builds=path.endswith(outputs.PACKAGES))
        status, allowed, command = os.fstat(fd), self._archives, self._command(pid)
        is_script = os.pread(fd, len(_SCRIPT), 0) == _SCRIPT
        if is_script and _ZIP_END not in os.pread(
            fd, _ZIP_TAIL, max(0, status.st_size - _ZIP_TAIL)
        ):
            return True
        written = min(status.st_mtime_ns, status.st_ctime_ns)
        is_new = command.since <= written and self._is_own_work(written, pid)
        key = path, status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns, is_new
        if (key, _ANYONE) in allowed:
            return True
        # What `cat` may read in a cache, its installer may not be allowed to take from there.
        program = (reader := next(iter(_lineage(pid)), pid)), command_line(pid)
        if (key, _BYSTANDERS if program in self._bystanders else program) in allowed:
            return True
        question = {"archive": path, "open": f"/proc/{os.getpid()}/fd/{fd}", "by": reader}
        answer = self._ask(question | {"new": is_new}, command)
        if answer.get("stops"):
            self._deny(Stop(answer["stops"][0]), pid)
            if answer.get("ends"):
                os.kill(reader, -_KILLED)
            return False
        # A daemon may get its next job before word of a stop has reached its gate.
        if self._commands and not answer.get("unchecked"):
            if answer.get("only for") == _BYSTANDERS:
                self._bystanders.add(program)
                allowed.add((key, _BYSTANDERS))
            else:
                allowed.add((key, program if answer.get("only for") else _ANYONE))
        return True

    def made(self, path: str, pid: int) -> None:
        self._movers.made(path, pid)
        self._outputs.made(path)
        if holder := marks.holder_of(path):
            self._folders.forget_listing(holder)
        if holder or (path.endswith(f"/{marks.MODULES}") and not os.path.lexists(path)):
            for command in self._commands_above(pid):
                command.made.setdefault(path, command.renames.count)

    def begin(self, argv: list[str], cwd: str, env: dict[str, str], pid: int) -> Command:
        """Its launcher has just had the agent catch up, of which no word may have come yet."""
        command = Command(pid, env.get("KEEL_PROXY", ""))
        above = self._commands_above(pid)
        if env.get(ALLOW_UNKNOWN) == "1" or any(it.allows_unknown for it in above):
            command.allows_unknown = True
            for each in (*above, command):
                each.may_leave_unknown = True
        self._commands, self._above = [*self._commands, command], {}
        self._forget_verdicts()
        return command

    def conclude(self, command: object, code: int) -> tuple[int | None, list[str]]:
        assert isinstance(command, Command)
        self._outputs.settle(command.pid, with_running_builds=True)
        self._commands, self._above = [it for it in self._commands if it is not command], {}
        stops = [*self._left_by(command), *command.downloaded]
        denied = [*command.denied.values()]
        code = 1 if denied and code == _KILLED else code
        by_installs = self._left_by_installs(command, [*stops, *denied * (code > 0)], code > 0)
        stops += (it for it in by_installs if it.code)
        # Where a repair has got by without a package and removed it, there is nothing to say.
        told = [*stops, *by_installs, *(it for it in denied if code or it.is_still_there())]
        stops += denied if code > 0 else ()
        if code > 0 and not told and command.mark is not None:
            answer = self._agent.ask_briefly({"denied since": command.since, "mark": command.mark})
            stops = told = [*map(Stop, answer.get("stops", ()))]
        said = list(dict.fromkeys(it.lines for it in sorted(told, key=lambda it: it.code)))
        lines = [line for each in said[:_SHOWN] for line in each]
        lines += [f"and {len(said) - _SHOWN} more"] * (len(said) > _SHOWN)
        lines += (f"keel: a copy of what was taken out is in {it}" for it in command.kept)
        if not self._commands:
            self._archives, self._bystanders = set(), set()
            self._agent.end_stand_in()
        # A signal says more, and is a failure too.
        return min(it.code for it in stops) if stops and code >= 0 else None, lines

    def _left_by_installs(self, command: Command, told: list[Stop], has_failed: bool) -> list[Stop]:
        """What else is stopped in its installs' projects, wherever those are by now."""
        if not command.installs:
            return []
        follow = command.renames.follow
        installs = [
            it | {"folders": [*follow(dict.fromkeys(it["folders"], int(it["renames"])))]}
            for it in [*command.installs.values()]
        ]
        said = [it.lines[0].partition(": ")[0] for it in told]
        answers = [it.answer() for it in [*command.sandboxed.values()]]
        question = {"installs": installs, "told": said, "failed": has_failed}
        answers.append(self._ask(question | (_used_by(command) if has_failed else {}), command))
        command.kept += (it for each in answers for it in each["kept"])
        stops = (Stop(it) for each in answers for it in each["stops"])
        return [it for it in stops if it.lines[0].partition(": ")[0] not in said]

    def _left_by(self, command: Command) -> list[Stop]:
        """The stopped packages that are still there. Those that it has installed are taken out."""
        made = *command.made, *filter(_may_be_installed, command.renames.follow(command.made))
        laid, seen = {it for it in made if changed_at(it) >= command.since}, set[str]()
        for modules in [it for it in laid if it.endswith(f"/{marks.MODULES}")]:
            laid.update(marks.installed(modules))  # it may have been moved there whole
        for package in [*filter(marks.is_in_modules, laid)]:  # and so has what it bundles
            inside = marks.installed(f"{package}/{marks.MODULES}")
            laid.update(it for it in inside if changed_at(it) >= command.since)
        # No opened file tells an install that finds nothing to do from `pip list`.
        calls = [*command.consulted]
        calls = self._agent.ask({"installing": calls})["installing"] if calls else []
        met = {it for call in calls for it in [*command.consulted[call]]}
        met = {it for it in met if not marks.is_in_store(it)}
        for modules in [it for it in met if it.endswith(f"/{marks.MODULES}")]:
            met.update(marks.reachable(modules, seen))  # an installer may read only its notes
        for site in {marks.holder_of(it) for it in laid if it.endswith(".dist-info")}:
            met.update(marks.releases_in(site or ""))  # pip may lay one over another unread
        holders = {holder for it in (*laid, *met) if (holder := marks.holder_of(it) or it)}
        keys = [key for it in holders for key in self._folders.marked(it) if os.path.isdir(it)]
        keys = [it for it in keys if it[0] in marks.INSTALLED]
        left = {"laid": [*laid], "met": [*met], "allows unknown": command.may_leave_unknown}
        answers = self._folders.read(keys, lambda keys: self._ask_about(keys, command, left))
        self._folders.forget_answers()  # which were only about these packages
        stops = [stop for it in answers.values() for stop in it.stops]
        for stop in stops:
            if stop.place in laid and stop.is_installed:
                command.kept += _take_out(stop, command.since, self._home)
        return stops

    def _ask_about(
        self, keys: list[Key], command: Command, left: Message | None = None
    ) -> list[Message]:
        return list(self._ask({"folders": keys, "left": left}, command)["folders"])

    def _ask(self, question: Message, command: Command) -> Message:
        facts: Message = {"since": command.since, "pid": command.pid, "proxy": command.proxy}
        facts |= {"own store": command.has_own_store, "gate": os.getpid(), "mounts": self._mounts}
        facts["allows unknown"] = command.allows_unknown
        answer = self._agent.ask(question | facts)
        if "error" in answer:
            raise OSError(answer["error"])
        record = answer["record"]
        with self._watching:
            if record not in self._watched:
                self._watched.add(record)
                _thread.start_new_thread(self._watch, (record,))
        return answer

    def _watch(self, record: bytes | None) -> None:
        """The agent answers once the catalog has changed. The next question renews this."""
        try:
            self._agent.ask({"changes": record}, may_start=False)
        except OSError:
            time.sleep(0.1)
        self._watched.discard(record)
        self._forget_verdicts()

    def _forget_verdicts(self) -> None:
        self._folders.forget_answers()
        self._archives, self._bystanders = set(), set()
        self._forget()

    def _deny(self, stop: Stop, pid: int) -> bool:
        for command in self._commands_above(pid):
            command.denied[stop.lines] = stop
            if stop.place.endswith(".dist-info"):  # an installer that goes on has met it
                command.consulted.setdefault(command_line(pid), set()).add(stop.place)
        if not self._commands:  # a daemon, which may be working for a command below another gate
            self._agent.ask_briefly({"denied": {"code": stop.code, "lines": stop.lines}})
        return True

    def _command(self, pid: int) -> Command:
        return [self._first, *self._commands_above(pid)][-1]

    def _commands_above(self, pid: int) -> list[Command]:
        """The outermost first, which also answers for a process that has lost its parent."""
        commands, above = self._commands, self._above
        if len(commands) < 2:
            return commands
        if pid not in above:
            lineage = set(_lineage(pid))
            above[pid] = [it for it in commands if it.pid in lineage or it is commands[0]]
        return above[pid]


def _used_by(command: Command) -> Message:
    """The packages that it has installed, and those that it has looked at, if they are there."""
    made = filter(_may_be_installed, command.renames.follow(command.made))
    met, seen = {it for each in [*command.consulted.values()] for it in [*each]}, set[str]()
    for modules in [it for it in met if it.endswith(f"/{marks.MODULES}")]:
        met.update(marks.reachable(modules, seen))
    return {
        "has installed": any(marks.holder_of(it) and os.path.isdir(it) for it in made),
        "met": [*filter(os.path.isdir, met)],
    }


def _lineage(pid: int) -> Iterable[int]:
    while pid:
        try:
            with open(f"/proc/{pid}/status", "rb") as file:
                status = file.read()
        except OSError:
            return
        own, pid = (int(status.partition(it)[2].split()[0]) for it in (b"\nTgid:", b"\nPPid:"))
        yield own


def _is_uv_copying(stop: Stop, pid: int) -> bool:
    """A denial would leave half a package installed. The whole copy is denied, and taken out."""
    if stop.is_foreign or not stop.place.rpartition("/")[0].rpartition("/")[2].startswith(
        "archive-v"
    ):
        return False
    return os.path.realpath(f"/proc/{pid}/exe").endswith("/uv") or is_uv(pid)


def _may_be_installed(path: str) -> bool:
    """uv also renames the wheels that it unpacks into its cache."""
    if path.endswith(".dist-info"):
        return os.path.exists(f"{path}/INSTALLER")
    return bool(marks.holder_of(path)) or path.endswith(f"/{marks.MODULES}")


def _take_out(stop: Stop, since: int, home: str) -> list[str]:
    """Only if all of it was written since then. So go the notes that its installer has written
    beside it, by which the next install would find nothing to do. Gives the copy, if it has.
    """
    import shutil

    from keelmirror.gate.taken_out import keep_copy

    paths = [it for it in (stop.place, *stop.files) if os.path.lexists(it)]
    below = (
        f"{folder}/{name}"
        for path in paths
        for folder, folders, names in os.walk(path)
        for name in (*folders, *names)
    )
    if not paths or any(os.lstat(it).st_ctime_ns < since for it in (*paths, *below)):
        return []
    beside = [*marks.by_products(stop.place, stop.files)]
    try:
        kept = keep_copy(home, [*paths, *(it for it in beside if not os.path.isdir(it))])
    except OSError:  # then it stays denied
        return []
    for path in (*paths, *beside):
        try:
            if stat.S_ISDIR((status := os.lstat(path)).st_mode) and path in paths:
                shutil.rmtree(path)
            elif status.st_ctime_ns >= since:
                os.rmdir(path) if stat.S_ISDIR(status.st_mode) else os.unlink(path)
        except OSError:  # then it stays denied
            continue
    return [kept]


def make_judge(env: dict[str, str], forget: Callable[[], None]) -> GateJudge:
    return GateJudge(home_of(env), env, forget)
