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
from keelmirror.gate.attributes import package_laid_at, setters
from keelmirror.gate.bare_installs import BareInstalls
from keelmirror.gate.builds import BEFORE_TASK, JVM, SPAWNER, Build, Builds
from keelmirror.gate.copiers import Copiers
from keelmirror.gate.crates import AllowedCrates
from keelmirror.gate.folders import Folders, Stop, changed_at
from keelmirror.gate.laying import Makers, is_keeper
from keelmirror.gate.line import AgentLine
from keelmirror.gate.magics import ARCHIVES, is_archive
from keelmirror.gate.own_copies import OwnCopies
from keelmirror.gate.programs import call_of_installer, command_line, is_uv
from keelmirror.gate.renames import Movers, Renames
from keelmirror.gate.sandboxes import SandboxedInstall
from keelmirror.gate.table import clocks, table
from keelmirror.home import ALLOW_UNKNOWN, home_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable, Sequence

    from keelmirror.gate.folders import Answer, Key
    from keelmirror.gate.line import Message

_SHOWN = 20
_REPACKED, _FIRST_NAME = b"node_modules/", 30  # a name, and where a zip has its first
_KILLED = -9  # as a program is that may not start
_UNLISTED = 5  # the exit code
_MOST_PROGRAMS, _FEW_ZIPS = 100_000, 3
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
        self.makers = Makers()
        self.judged: dict[str, int] = {}  # when those were last found clear
        # For each command line, the folders whose descriptions and notes it has read.
        self.consulted: dict[bytes, set[str]] = {}
        # Once a daemon of an earlier command may be working for it: the agent's count of refusals.
        self.mark: int | None = None
        self.own_builds = set[Build]()  # whose exit code is the command's
        self.stopped_builds = set[Build]()  # running at word of a stop, and not since repeated
        self.has_own_store = False  # it has read a store of pnpm's that is not keel's
        self.kept: list[str] = []  # the copies of what was taken out
        self.downloaded: list[Stop] = []  # the stopped files that it has saved
        self.linked_cache, self.sealing = "", _thread.allocate_lock()  # until a script starts
        self.ran_in = ""  # the folder of the last program that it has written and run
        self.allows_unknown = False  # files of unknown origin
        self.may_leave_unknown = False  # since it allows them, or a command below it has


class GateJudge:
    """Implements `interface.Judge`."""

    magics: Sequence[tuple[int, bytes]] = ARCHIVES
    named: Sequence[str] = marks.NAMED
    held: Sequence[str] = marks.HELD
    made_at: Sequence[str] = marks.MADE_AT

    def __init__(self, home: str, env: dict[str, str], forget: Callable[[], None]) -> None:
        self._agent, self._forget = AgentLine(home, env), forget
        self._home, self._folders = home, Folders(forget)
        self._movers, self._mounts = Movers(), os.readlink("/proc/self/ns/mnt")
        self._started: dict[int, tuple[int, bool]] = {}  # when, and whether it is an install
        self._archives: set[tuple[object, object]] = set()  # which may be opened, and by whom
        self._bystanders: set[tuple[int, bytes]] = set()  # programs that are no installers
        self._zips: dict[str, tuple[_thread.LockType, list[str], set[object]]] = {}  # by folder
        self._commands: list[Command] = []  # the outermost first
        self._above: dict[int, list[Command]] = {}
        self._outputs, self._own_copies = outputs.Outputs(), OwnCopies()
        self._telling_copies, self._bare_installs = _thread.allocate_lock(), BareInstalls()
        self._round, self._builds = 0, Builds(_lineage, forget)  # of verdicts, until forgotten
        self._crates = AllowedCrates()  # for their archives
        self._packed: dict[str, bytes] = {}  # what each allowed archive is, by its path
        self._first = Command(0)  # for a daemon that has outlived them all
        self._watching, self._watched = _thread.allocate_lock(), set[bytes | None]()
        self._copiers = Copiers(home)
        self._installers = set[int]()  # the processes that may lay packages
        self._moved_away: dict[str, tuple[int, int]] = {}  # see `_is_put_back`
        self._new_since = outputs.earliest_unjudged(home, self._first.since)
        table.ask_about_files_since(self._new_since)
        self._outputs.heed_notes(home)

    def level_is_clean(self, folder: str) -> bool | None:
        if marks.is_in_metadata(folder):
            return False
        self._note_store(folder)
        for key in self._folders.marked(folder):
            answer = self._folders.known(key)
            if not (answer and answer.is_settled) or answer.is_unvetted or answer.stops:
                return False
            if not self._builds.have_read(key[0], answer.packages.values()):
                return False
        if bytecode.may_have_distant_sources(folder):
            return False
        return self._folders.is_listed_now(folder) or None

    def _note_store(self, folder: str) -> None:
        if marks.is_in_foreign_store(folder):
            for command in self._commands:
                command.has_own_store = True

    def folder_is_clean(self, folder: str) -> bool:
        if marks.is_in_metadata(folder):  # all of it may be read, and in a cache it is no install's
            return marks.is_unpacked_in_cache(folder.partition(".dist-info")[0].rpartition("/")[0])
        if folder.endswith(f"/{marks.MODULES}"):
            return False
        self._note_store(folder)
        for key in self._folders.holders(folder):
            answer = self._folders.known(key)
            if not (answer and answer.is_settled) or answer.is_unvetted:
                return False
            if any(it.reaches(folder) for it in answer.stops):
                return False
            inside = answer.packages.values() if key[1] == folder else answer.package_at(folder)
            if not self._builds.have_read(key[0], inside):
                return False
        return not bytecode.may_have_distant_sources(folder)

    def is_outside_packages(self, folder: str) -> bool:
        return not self._folders.holders(folder)

    def may_open(self, path: str, pid: int) -> bool:
        folder, _, name = path.rpartition("/")
        maker = self._own_copies.maker_of(path)
        if maker and maker == self._install_of(pid) and self._command(pid).proxy:
            return True  # what the proxy has just judged
        is_note = name.startswith(".") and folder.endswith(f"/{marks.MODULES}")
        if is_note or marks.is_description(path):
            if marks.cache_of(folder):  # whose other descriptions are then read without a pause
                self._tell_of_own_copies(self._command(pid))
                self._clear_around(folder, pid)
            for command in self._commands_above(pid):
                command.consulted.setdefault(command_line(pid), set()).add(folder)
            stop = self._stop_of(path, folder, pid) if marks.precedes_uvs_links(path) else None
            return not (stop and stop.is_foreign and self._deny(stop, pid))
        stop = self._stop_of(path, folder, pid)
        if not stop or not os.path.lexists(path) or self._movers.is_copying(path, pid):
            return True
        if not stop.is_verdict and is_keeper(pid):  # whose copy would be unjudged too
            return True
        return _is_uv_copying(stop, pid) or not self._deny(stop, pid)

    def moving(self, path: str, pid: int) -> None:
        target = self._movers.moving(path, pid)
        if marks.is_unpacked_in_cache(target) and (mover := self._install_of(pid)):
            self._own_copies.moving(path, target, mover)
        if target and os.path.isdir(path):
            is_old = not any(_is_unjudged(path, it) for it in self._commands_above(pid))
            if is_old and (marks.holder_of(path) or path.endswith(f"/{marks.MODULES}")):
                self._moved_away[path] = _identity(path)
            for command in self._commands_above(pid):
                if _has_made_tree(command, path):  # so it has not heard of all that is in there
                    for folder in filter(marks.is_in_modules, (it[0] for it in os.walk(path))):
                        command.made.setdefault(folder, command.renames.count)
                command.renames.note(path, target)

    def may_run_in(self, folder: str, pid: int) -> bool:
        stop = self._stop_of(folder, folder, pid)
        if stop and not (stop.is_verdict or self._installers.intersection(_lineage(pid))):
            return True  # it is no install script, and is denied the package's files
        return not (stop and self._deny(stop, pid))

    def may_start(self, program: str, pid: int) -> bool:
        """An install needs fresh metadata and keel's proxy. Its project is judged at the end."""
        if len(self._started) > _MOST_PROGRAMS:
            running = {*os.listdir("/proc")}
            self._started = {at: it for at, it in [*self._started.items()] if str(at) in running}
        self._own_copies.settle(is_last_look=True)
        for each in [it for it in self._commands if it.linked_cache]:
            self._seal_before(pid, each)
        self._started[pid] = (now := time.time_ns()), False
        self._installers.discard(pid)
        self._folders.note_links_in(line := command_line(pid), pid)
        words = os.fsdecode(line).split("\0")
        self._builds.renew(words, pid)
        setters.follow(program, words, pid)
        self._copiers.follow(program, pid)
        self._outputs.settle(pid)  # so that a download is known as one
        self._outputs.heed_notes(self._home)
        if not self._may_run_written(program, words, pid):
            return False
        if not (program.endswith(SPAWNER) or self._may_build_on(self._builds.above(pid), pid)):
            return False
        self._builds.end(pid)
        self._bare_installs.settle()
        if kind := outputs.kind_of(program, words):
            above = self._commands_above(pid)
            self._outputs.follow(kind, words, pid, lambda *it: self._wrote(kind, above, *it))
        if not (call := call_of_installer(program, line)):
            return True
        command = self._command(pid)
        facts = {"by": pid, "launched": self._has_launcher(pid)}
        answer = self._ask({"starting": call} | facts, command)
        self._started[pid] = now, answer["installs"]
        self._installers.update([pid] if answer["installs"] or answer["install"] else [])
        if answer["needs launcher"] and self._mend_start(program, pid):
            return True
        if marks.DAEMON in call:
            self._builds.begin(Build(pid, JVM, is_daemon=True))
        elif ecosystem := answer.get("builds"):
            self._builds.begin(build := Build(pid, ecosystem))
            command.own_builds.update([build] if facts["launched"] else [])
            for each in self._commands_above(pid):
                earlier = (it for it in [*each.stopped_builds] if it.ecosystem == ecosystem)
                each.stopped_builds.difference_update([it for it in earlier if not it.is_running()])
        if answer["caught up"]:
            self.forget_verdicts()
        for each in self._commands_above(pid):
            if install := answer["install"]:
                more = {"renames": each.renames.count, "is_own": each is command}
                more["mark"] = answer["mark"]
                each.installs.setdefault(repr(install), install | more)
            if marks.WITH_DAEMON in call and each.mark is None:
                each.mark = answer["mark"]
        if (install := answer["install"]) and install["sandboxed"]:
            self._follow_into_sandbox(install, command, next(iter(_lineage(pid)), pid))
        elif answer["installs"] and not facts["launched"]:
            above = self._commands_above(pid)
            self._bare_installs.follow(pid, lambda: self._judge_laid(command, above))
        stops = answer["stops"]
        return not (stops and self._deny(Stop(stops[0]), pid))

    def _judge_laid(self, command: Command, above: list[Command]) -> None:
        """This only notes that it was clear. A stop is dealt with at the command's end."""
        began = time.clock_gettime_ns(outputs.FILE_CLOCK)
        laid = {it for it in _laid_by(command) if not _was_judged(it, command)}
        if laid and command in self._commands:
            self._tell_of_own_copies(command)
            clear = self._clear_trees(command, laid, set())
            if not self._stopped_among(command, others := laid - clear, set()):
                for each in above:
                    each.judged |= dict.fromkeys((*others, *clear), began)

    def _may_build_on(self, builds: list[Build], pid: int) -> bool:
        for build in builds:
            if stops := self._stops_of(build, self._round):
                return not all(self._deny(it, pid) for it in stops)
        return True

    def _stops_of(self, build: Build, round_: int, command: Command | None = None) -> list[Stop]:
        def ask(read: list[bytes]) -> list[Stop]:
            told = self._ask({"read": read}, command or self._command(build.pid))
            return [*map(Stop, told["stops"])]

        return build.judge(round_, ask)

    def _judge_running_builds(self) -> None:
        """One in its last step may succeed without asking anything. Its command is then refused."""
        for build in (it for it in self._builds.running() if not it.is_daemon):
            if self._stops_of(build, self._round) and build.is_running():
                for command in self._commands_above(build.pid):
                    command.stopped_builds.add(build)

    def _seal_before(self, pid: int, command: Command) -> None:
        """Through Bun's links, a script could change what has yet to be sealed."""
        if command in self._commands_above(pid) and command.pid not in [*_lineage(pid)][:2]:
            with command.sealing:
                if folder := command.linked_cache:
                    try:
                        self._ask({"before scripts": True}, command)
                    finally:
                        if os.path.lexists(mark := f"{folder}/{marks.NO_SCRIPTS}"):
                            os.unlink(mark)
                        command.linked_cache = ""

    def _mend_start(self, program: str, pid: int) -> bool:
        """Whether an installer will start again, with the settings that it lacks."""
        return False

    def _may_run_written(self, program: str, words: list[str], pid: int) -> bool:
        """A program that the command has written may be a download, and counts by its digest."""
        paths = outputs.written_code(program, words, pid, self._new_since)
        downloads, texts = self._outputs, []
        if downloads.has_downloaded:
            texts = outputs.inline_code(program, words, pid, downloads.has_unjudged_stream)
        more: Message = {"started": outputs.started_files(program, words, pid)} if paths else {}
        return self._may_run(paths, more | ({"scripts": texts} if texts else {}), pid)

    def _may_run(self, paths: list[str], more: Message, pid: int) -> bool:
        allowed, above = self._archives, self._commands_above(pid)
        keys = {it: ((it, changed_at(it)), _PROGRAM) for it in paths}
        if not ((new := [it for it in paths if keys[it] not in allowed]) or "scripts" in more):
            return True
        folder, command = "".join(new[:1]).rpartition("/")[0], self._command(pid)
        is_next, command.ran_in = bool(new) and folder == command.ran_in, folder
        answer = self._ask({"written": new, "with others": is_next} | more, command)
        if answer["stops"]:
            return not self._deny(Stop(answer["stops"][0]), pid)
        allowed.update(() if answer["unchecked"] or not above else keys.values())
        return True

    def refusal_of_stream(self, digest: bytes, is_code: bool, pid: int) -> int:
        answer = self._ask({"written": [], "piped": digest}, self._command(pid))
        stops = [*map(Stop, answer["stops"])]
        if not stops and (unknown := answer.get("if code")):
            from keelmirror.gate.pipes import feeds_code

            self._outputs.has_unjudged_stream = True
            stops = [Stop(unknown)] if is_code or feeds_code(pid) else []
        for stop in stops:
            self._deny(stop, pid)
            for each in self._commands_above(pid):
                each.downloaded.append(stop)
        return max((it.code for it in stops), default=0)

    def _wrote(
        self,
        kind: str,
        above: list[Command],
        files: list[str],
        named: list[str],
        since: int,
        pid: int,
    ) -> None:
        """A build's packages are noted as built here. A stopped download is taken out, and `pid`
        hears of that.
        """
        command = [self._first, *above][-1]
        saved = {"written": files, "named": named, "saved since": since}
        answer = self._ask({"built": files} if kind == outputs.BUILD else saved, command)
        self._outputs.heed_notes(self._home)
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
        round_, cleared = self._round, {}
        for key in [it for it in holders if not self._folders.known(it)]:
            if key[0] == "cargo" and (answer := self._clears_crate(key, pid)):
                cleared[key] = answer
                del holders[key]
                continue
            self._tell_of_own_copies(self._command(pid))
            if key[0] == "npm":
                self._clear_around(key[1], pid)
        answers = self._folders.answers(
            [*holders], lambda keys: self._ask_about(keys, self._command(pid))
        )
        for key, answer in zip(holders, answers, strict=True):
            if answer.is_unvetted and pid not in answer.bystanders:
                self._vet(key, answer, pid)
        stops = (stop for it in answers for stop in it.stops)
        stops = (it for it in stops if not (it.is_unsettled and self._install_of(pid)))
        found = next((it for it in stops if any(map(it.covers, (path, *sources)))), None)
        for key, answer in () if found else (*cleared.items(), *zip(holders, answers, strict=True)):
            for package in answer.package_at(path):
                for build in self._builds.above(pid, key[0]):
                    build.read.setdefault(package, round_)
        return found

    def _tell_of_own_copies(self, command: Command) -> None:
        """Before the agent would compare them."""
        with self._telling_copies:
            if arrived := self._own_copies.take():
                self._ask({"unpacked": arrived}, command)
                self._folders.note_arrived(it[0] for it in arrived)

    def _install_of(self, pid: int) -> int:
        """A thread's process, if that is an install."""
        process = next(iter(_lineage(pid)), pid)
        return process if self._started.get(process, (0, False))[1] else 0

    def _clear_around(self, package: str, pid: int) -> None:
        """What comes from a store of the user's own must be vetted, one package at a time."""
        if not (command := self._command(pid)).has_own_store:
            self._folders.clear_around(package, lambda it: self._ask_to_clear(it, command))

    def _ask_to_clear(self, question: Message, command: Command) -> Message:
        began, tree = time.clock_gettime_ns(outputs.FILE_CLOCK), question.get("tree")
        made = (it for it in [*command.made] if tree and f"{it}/".startswith(f"{tree}/"))
        has_laid = any(_is_unjudged(it, command) for it in made)
        answer = self._ask(question | {"has laid": has_laid}, command)
        if has_laid and answer["cleared"]:
            command.judged |= dict.fromkeys(answer["cleared"]["stamps"], began)
        return answer

    def _clears_crate(self, key: Key, pid: int) -> Answer | None:
        if not self._install_of(pid):
            return None
        command = self._command(pid)
        return self._folders.clears_crate(key, lambda it: self._ask(it, command))

    def _vet(self, key: Key, answer: Answer, pid: int) -> None:
        told = self._ask({"using": key, "by": next(iter(_lineage(pid)), pid)}, self._command(pid))
        if told["vetted"]:
            answer.settle([*map(Stop, told["stops"])])
        else:
            answer.bystanders.add(pid)

    def may_open_archive(self, path: str, fd: int, pid: int) -> bool:
        """A daemon opens some between two builds, so it is denied only before a task."""
        if not is_archive(fd):
            return self._may_read_written(path, os.fstat(fd), pid)
        round_, builds = self._round, self._builds.above(pid, JVM)
        in_daemon = any(it.is_daemon for it in builds)
        is_before_task = in_daemon and path.endswith(BEFORE_TASK)
        if (is_before_task or not in_daemon) and not self._may_build_on(builds, pid):
            return False
        if not (is_before_task or self._is_allowed_archive(path, fd, pid)):
            return False
        if package := builds and self._packed.get(path):
            for build in builds:
                build.read.setdefault(package, round_)
        return True

    def _may_read_written(self, path: str, status: os.stat_result, pid: int) -> bool:
        """A shell may run it with no program's start, as by `. FILE`."""
        self._outputs.settle(pid)
        is_script = (
            status.st_ctime_ns >= self._new_since and status.st_size < outputs.LARGEST_SCRIPT
        )
        if not (is_script and status.st_size):
            return True
        if outputs.is_shell(pid):
            return self._may_run([path], {"read by shell": True}, pid)
        may_run = self._outputs.has_unjudged_files and outputs.may_load(path, pid)
        return not may_run or self._may_run([path], {"started": [path], "loaded": True}, pid)

    def _is_allowed_archive(self, path: str, fd: int, pid: int) -> bool:
        self._outputs.settle(pid, with_running_builds=path.endswith(outputs.PACKAGES))
        status, allowed, command = os.fstat(fd), self._archives, self._command(pid)
        for each in self._commands_above(pid) if path.endswith(".zip") else ():
            each.makers.unzipping.add(command_line(pid))
        written = min(status.st_mtime_ns, status.st_ctime_ns)
        reader = next(iter(_lineage(pid)), pid)
        began, is_install = self._started.get(reader, (0, False))
        # Yarn packs what the proxy has just judged, and reads that several times. Others ask.
        is_its_own = is_install and command.proxy and written > began
        if is_its_own and os.pread(fd, len(_REPACKED), _FIRST_NAME) == _REPACKED:
            return True
        is_new = command.since <= written and self._is_own_work(written, pid)
        file = path, status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns
        key = file, is_new
        if (key, _ANYONE) in allowed or self._is_cleared_zip(file, command):
            return True
        if (
            is_install
            and self._commands
            and self._crates.clears_archive(
                path, fd, lambda: self._ask({"crates": True}, command)["crates"]
            )
        ):
            return True
        # What `cat` may read in a cache, its installer may not be allowed to take from there.
        program = reader, command_line(pid)
        if (key, _BYSTANDERS if program in self._bystanders else program) in allowed:
            return True
        question = {"archive": path, "open": f"/proc/{os.getpid()}/fd/{fd}", "by": reader}
        answer = self._ask(question | {"new": is_new}, command)
        if answer.get("stops"):
            if answer["stops"][0].get("is download") and is_keeper(pid, may_unpack=False):
                return True
            self._deny(Stop(answer["stops"][0]), pid)
            if answer.get("ends"):
                os.kill(reader, -_KILLED)
            return False
        if package := answer.get("package"):
            self._packed[path] = package
        # A daemon may get its next job before word of a stop has reached its gate.
        if self._commands and not answer.get("unchecked"):
            if answer.get("only for") == _BYSTANDERS:
                self._bystanders.add(program)
                allowed.add((key, _BYSTANDERS))
            else:
                allowed.add((key, program if answer.get("only for") else _ANYONE))
        return True

    def _is_cleared_zip(self, file: tuple[str, int, int, int, int], command: Command) -> bool:
        """Yarn and Plug'n'Play read hundreds from one folder, so the third has them all judged."""
        folder, _, name = file[0].rpartition("/")
        if not (name.endswith(".zip") and "-npm-" in name):
            return False
        self._tell_of_own_copies(command)
        asking, seen, cleared = self._zips.setdefault(folder, (_thread.allocate_lock(), [], set()))
        with asking:
            if self._commands and len(seen) < _FEW_ZIPS and name not in seen:
                seen.append(name)
                if len(seen) == _FEW_ZIPS:
                    cleared.update(self._ask({"zips": folder}, command)["cleared"])
        return file in cleared

    def made(self, path: str, pid: int) -> bool:
        self._movers.made(path, pid)
        self._outputs.made(path)
        is_for_copy = marks.cache_of(f"{path}/package") and not os.path.lexists(path)
        if is_for_copy and path.endswith(marks.MODULES) and (maker := self._install_of(pid)):
            self._own_copies.making(path, maker)
        if holder := marks.holder_of(path):
            self._folders.forget_listing(holder)
        if holder or (path.endswith(f"/{marks.MODULES}") and not os.path.lexists(path)):
            is_installer = bool(self._installers) and not self._installers.isdisjoint(_lineage(pid))
            for command in self._commands_above(pid):
                command.made.setdefault(path, command.renames.count)
                command.judged.pop(path, None)
                command.makers.note(path, pid, command_line(pid), is_installer=is_installer)
        commands = self._commands_above(pid) if marks.MODULES in path else ()
        return bool(commands) and all(_has_made_tree(it, f"{path}/") for it in commands)

    def begin(self, argv: list[str], cwd: str, env: dict[str, str], pid: int) -> Command:
        """Its launcher has just had the agent catch up, of which no word may have come yet."""
        command = Command(pid, env.get("KEEL_PROXY", ""))
        if (cache := env.get("BUN_INSTALL_CACHE_DIR", "")).endswith("/bun-linked"):
            command.linked_cache = cache
        above = self._commands_above(pid)
        if env.get(ALLOW_UNKNOWN) == "1" or any(it.allows_unknown for it in above):
            command.allows_unknown = True
            for each in (*above, command):
                each.may_leave_unknown = True
        self._commands, self._above = [*self._commands, command], {}
        self.forget_verdicts()
        return command

    def conclude(self, command: object, code: int) -> tuple[int | None, list[str]]:
        assert isinstance(command, Command)
        self._copiers.settle()
        self._outputs.settle(command.pid, with_running_builds=True)
        self._commands, self._above = [it for it in self._commands if it is not command], {}
        self._forget()  # that it needed no word of the packages in its own trees
        self._tell_of_own_copies(command)
        laid, met, began = _laid_by(command), self._met_by(command), time.time_ns()
        met -= self._clear_cached(command, met - laid)
        clear = self._clear_trees(command, laid, met)
        stops = [*self._left_by(command, others := laid - clear, met - clear), *command.downloaded]
        for build in command.own_builds | command.stopped_builds:
            stops += self._stops_of(build, -1, command)
        for each in self._commands if laid and not stops else ():
            each.judged |= dict.fromkeys((*others, *clear), began)
        denied = [*command.denied.values()]
        code = 1 if denied and code == _KILLED else code
        told = [*stops, *denied * (code > 0)]
        by_installs = self._left_by_installs(command, told, clear, has_failed=code > 0)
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
            self._archives, self._bystanders, self._zips = set(), set(), {}
            self._agent.end_stand_in()
        # A signal says more, and is a failure too.
        return min(it.code for it in stops) if stops and code >= 0 else None, lines

    def _met_by(self, command: Command) -> set[str]:
        """No opened file tells an install that finds nothing to do from `pip list`."""
        calls = [*command.consulted]
        calls = self._agent.ask({"installing": calls})["installing"] if calls else []
        met = {it for call in calls for it in [*command.consulted[call]]}
        return {it for it in met if not marks.is_in_store(it)}

    def _clear_cached(self, command: Command, met: set[str]) -> set[str]:
        """Yarn 1 reads the manifest of each package in its cache, so they are judged in a batch."""
        by_cache, clear = dict[str, list[str]](), set[str]()
        for package in met:
            by_cache.setdefault(marks.cache_of(package), []).append(package)
        for cache, own in (it for it in by_cache.items() if it[0]):
            question = {"cache": cache, "own": own, "package": own[0], "has ended": True}
            cleared = self._ask(question | {"locked": False, "may read": False}, command)["cleared"]
            clear.update(cleared["stamps"] if cleared else ())
        return clear

    def _clear_trees(self, command: Command, laid: set[str], met: set[str]) -> set[str]:
        """The npm packages, and the folders of them, in which neither judge could find a stop."""
        places = *laid, *met, *(at for it in _installs_of(command) for at in it["folders"])
        trees = {marks.tree_of(f"{it}/") for it in places} - {""}
        if not trees or command.has_own_store:
            return set()
        cleared = self._ask({"trees": [*trees], "has laid": bool(laid)}, command)["cleared"]
        return {*cleared["whole"], *cleared["stamps"]} if cleared and cleared["whole"] else set()

    def _left_by_installs(
        self, command: Command, told: list[Stop], clear: set[str], *, has_failed: bool
    ) -> list[Stop]:
        """What else is stopped in its installs' projects."""
        if not (installs := _installs_of(command)):
            return []
        for install in installs:
            others = [it for it in install["folders"] if it not in clear]
            if not any(map(os.path.lexists, others)):
                install["folders"] = others
        said = [it.lines[0].partition(": ")[0] for it in told]
        answers = [it.answer() for it in [*command.sandboxed.values()]]
        question = {"installs": installs, "told": said, "failed": has_failed}
        answers.append(self._ask(question | (_used_by(command) if has_failed else {}), command))
        command.kept += (it for each in answers for it in each["kept"])
        stops = (Stop(it) for each in answers for it in each["stops"])
        return [it for it in stops if it.lines[0].partition(": ")[0] not in said]

    def _left_by(self, command: Command, laid: set[str], met: set[str]) -> list[Stop]:
        """The refused packages that are still there. Those that it has laid are taken out if they
        are stopped, and otherwise only if they are an installer's work.
        """
        stops = self._stopped_among(command, laid, met)
        self._folders.forget_answers()
        for stop in stops:
            is_stopped = stop.is_verdict and stop.code != _UNLISTED
            may_go = is_stopped or command.makers.is_installers(stop.place, command.consulted)
            if stop.place in laid and stop.is_installed and may_go:
                command.kept += _take_out(stop, command.since, self._home)
        return stops

    def _stopped_among(self, command: Command, laid: set[str], met: set[str]) -> list[Stop]:
        """Both sets gain the packages that they stand for. No answer is kept, since each is only
        about these packages, and not about its whole folder.
        """
        seen = set[str]()
        for modules in [it for it in laid if it.endswith(f"/{marks.MODULES}")]:
            laid.update(marks.installed(modules))  # it may have been moved there whole
        for package in [*filter(marks.is_in_modules, laid)]:  # and so has what it bundles
            inside = marks.installed(f"{package}/{marks.MODULES}")
            laid.update(it for it in inside if changed_at(it) >= command.since)
        for modules in [it for it in met if it.endswith(f"/{marks.MODULES}")]:
            met.update(marks.reachable(modules, seen))  # an installer may read only its notes
        for site in {marks.holder_of(it) for it in laid if it.endswith(".dist-info")}:
            met.update(marks.releases_in(site or ""))  # pip may lay one over another unread
        holders = {holder for it in (*laid, *met) if (holder := marks.holder_of(it) or it)}
        keys = [key for it in holders for key in self._folders.marked(it) if os.path.isdir(it)]
        keys = [it for it in dict.fromkeys(keys) if it[0] in marks.INSTALLED]
        left = {"laid": [*laid], "met": [*met], "allows unknown": command.may_leave_unknown}
        left["installed"] = [it for it in laid if _is_installed(it, command)]
        unjudged = [it for it in laid if not _was_judged(it, command)]
        unjudged = [it for it in unjudged if not self._is_put_back(it)]
        question = {"folders": keys, "left": left, "unjudged": unjudged}
        answers = self._ask(question, command)["folders"] if keys else []
        return [Stop(it) for each in answers for it in each.get("stops", ())]

    def _is_put_back(self, package: str) -> bool:
        """Whether it was here before, and has only been renamed and renamed back."""
        places = (it for it in (package, marks.tree_of(package)) if it in self._moved_away)
        return any(self._moved_away[it] == _identity(it) for it in places)

    def _ask_about(self, keys: list[Key], command: Command) -> list[Message]:
        began, unjudged = time.clock_gettime_ns(outputs.FILE_CLOCK), list[str]()
        for kind, folder in keys if command.made else ():
            places = marks.releases_in(folder) if kind == "pypi" else [folder]
            unjudged += (it for it in places if _is_unjudged(it, command))
        unjudged = [it for it in unjudged if not self._is_put_back(it)]
        answer = self._ask({"folders": keys, "left": None, "unjudged": unjudged}, command)
        if not answer["unchecked"]:
            command.judged |= dict.fromkeys(unjudged, began)
        return list(answer["folders"])

    def _ask(self, question: Message, command: Command) -> Message:
        facts: Message = {"since": command.since, "pid": command.pid, "proxy": command.proxy}
        facts |= {"own store": command.has_own_store, "gate": os.getpid(), "mounts": self._mounts}
        facts |= {"allows unknown": command.allows_unknown, "top": self._first.pid or os.getpid()}
        facts["spans"] = setters.spans if "folders" in question or "archive" in question else []
        asked_at = clocks()
        answer = self._agent.ask(question | facts)
        if answer.get("lasts"):
            table.end_within(answer["lasts"], asked_at)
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
        self.forget_verdicts(may_recur=True)
        try:
            self._judge_running_builds()
        except OSError:  # each is judged again at its next step
            return

    def forget_verdicts(self, *, may_recur: bool = False) -> None:
        self._round += 1  # twice, so that no answer from before counts for the new round
        self._folders.forget_answers(may_recur=may_recur)
        self._crates = AllowedCrates()
        self._archives, self._bystanders, self._zips = set(), set(), {}
        if len(self._packed) > _MOST_PROGRAMS:
            self._packed = {}
        self._round += 1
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


def _laid_by(command: Command) -> set[str]:
    made = *command.made, *filter(_may_be_installed, command.renames.follow(command.made))
    return {it for it in made if changed_at(it) >= command.since}


def _was_judged(path: str, command: Command) -> bool:
    when = command.judged.get(path)
    return bool(when and 0 < package_laid_at(path, setters.spans) < when)


def _is_unjudged(path: str, command: Command) -> bool:
    """Whether the command has laid it, and has had no verdict on it since."""
    is_made = path in command.made or _has_made_tree(command, path)
    return is_made and changed_at(path) >= command.since and not _was_judged(path, command)


def _is_installed(package: str, command: Command) -> bool:
    """And not copied."""
    if command.makers.is_installers(package, command.consulted):
        return True
    return command.makers.may_be_installers(package, command.since, command.consulted)


def _identity(folder: str) -> tuple[int, int]:
    """A rename keeps it. Anything that is laid into the folder, or in its place, does not."""
    try:
        status = os.lstat(folder)
    except OSError:
        return 0, 0
    return status.st_ino, status.st_mtime_ns


def _installs_of(command: Command) -> list[Message]:
    """With their projects, wherever those are by now."""
    follow = command.renames.follow
    return [
        it | {"folders": [*follow(dict.fromkeys(it["folders"], int(it["renames"])))]}
        for it in [*command.installs.values()]
    ]


def _has_made_tree(command: Command, path: str) -> bool:
    """Whether that lies in a node_modules which was not there before."""
    return marks.tree_of(path) in command.made


def _used_by(command: Command) -> Message:
    """The packages that it has installed, and those that it has looked at, if they are there."""
    made = [*filter(_may_be_installed, command.renames.follow(command.made))]
    made += [at for it in made if it.endswith(f"/{marks.MODULES}") for at in marks.installed(it)]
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
