"""The judge of a shell's gate, below which most programs have no launcher to speak for them.

A shell may last for weeks, so each such program counts as a command of its own. It hears of a
denial at once, on its standard error, and what it has installed is judged as soon as it ends.
"""

from __future__ import annotations

import _thread
import os
import select

from keelmirror.gate import marks, outputs, telling
from keelmirror.gate.attributes import setters
from keelmirror.gate.handing_over import HandOver
from keelmirror.gate.judge import Command
from keelmirror.gate.programs import command_line
from keelmirror.gate.restoring import RestoringJudge
from keelmirror.home import ALLOW_UNKNOWN

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Collection

    from keelmirror.gate.folders import Stop

_MOST_PROGRAMS, _KILL = 2000, 9


class ShellJudge(RestoringJudge):
    def __init__(
        self,
        home: str,
        env: dict[str, str],
        forget: Callable[[], None],
        shell: int,
        launchers: Collection[int],
    ) -> None:
        """`launchers` has the process of each command that is running, of any cluster."""
        super().__init__(home, env, forget)
        self._first = Command(shell, env.get("KEEL_PROXY", ""))
        self._launchers, self._hand_over = launchers, HandOver(env)
        self._allows_unknown = env.get(ALLOW_UNKNOWN) == "1"
        self._programs: dict[int, Command] = {}
        # Those whose end is awaited, each with its start and a lock, held until it is judged.
        self._followed: dict[Command, tuple[bytes, _thread.LockType]] = {}

    def may_start(self, program: str, pid: int) -> bool:
        is_alone = not self._launchers_above(pid)
        try:
            words = os.fsdecode(command_line(pid)).split("\0")
            if self._hand_over.to_outside(program, pid):
                setters.follow(program, words, pid)
                return True
            if is_alone and self._hand_over.to_launcher(program, pid):
                return True
        except (FileNotFoundError, ProcessLookupError):  # it has been killed
            return True
        self._programs.pop(pid, None)  # an earlier one had this id
        self._await_ended()
        may_start = super().may_start(program, pid)
        self._follow(pid, is_writer=is_alone and bool(outputs.kind_of(program, words)))
        return may_start

    def _await_ended(self) -> None:
        """What a program has laid is judged before the next one could run it, or move it."""
        for program, (began, judging) in [*self._followed.items()]:
            if program.made and outputs.start_of(program.pid) != began:
                with judging:
                    pass

    def made(self, path: str, pid: int) -> bool:
        """`may_open` needs each package that a program without a launcher has laid."""
        is_quiet = super().made(path, pid)
        if marks.holder_of(path) or path.endswith(f"/{marks.MODULES}"):
            self._follow(pid)
        return is_quiet and bool(self._launchers_above(pid))

    def may_open(self, path: str, pid: int) -> bool:
        """No launcher will change its exit code, so one that has laid a stopped package dies."""
        folder = path.rpartition("/")[0]
        if self._followed and (program := self._programs.get(_process_of(pid))):
            stop = self._stop_of(path, folder, pid) if folder in program.made else None
            if stop and stop.is_verdict and self._deny(stop, pid):
                os.kill(program.pid, _KILL)
                return False
        return super().may_open(path, pid)

    def _deny(self, stop: Stop, pid: int) -> bool:
        if self._launchers_above(pid) & {it.pid for it in self._commands}:
            return super()._deny(stop, pid)
        if stop.lines not in (denied := self._command(pid).denied):
            denied.update({stop.lines: stop} if telling.tell(pid, [*stop.lines]) else {})
        if marks.DAEMON in command_line(pid):  # which may be working for any command
            self._agent.ask_briefly({"denied": {"code": stop.code, "lines": stop.lines}})
        return True

    def _commands_above(self, pid: int) -> list[Command]:
        launchers = self._launchers_above(pid)
        if launched := [it for it in self._commands if it.pid in launchers]:
            return launched
        if not (program := self._programs.get(process := _process_of(pid))):
            if len(self._programs) > _MOST_PROGRAMS:
                running = {*os.listdir("/proc")}
                self._programs = {
                    at: it for at, it in [*self._programs.items()] if str(at) in running
                }
            program = Command(process, self._first.proxy)
            program.since = self._first.since
            program.allows_unknown = program.may_leave_unknown = self._allows_unknown
            program = self._programs.setdefault(process, program)
        return [program]

    def _launchers_above(self, pid: int) -> set[int]:
        found = set[int]()
        try:
            while pid and self._launchers:
                process, pid = telling.ids_of(pid)
                found.update([process] if process in self._launchers else [])
        except OSError:
            pass
        return found

    def _follow(self, pid: int, *, is_writer: bool = False) -> None:
        """Its standard error is held, so whoever reads that waits for the judgement too."""
        program = self._programs.get(_process_of(pid))
        if not (program and (is_writer or program.made or program.installs)):
            return
        mine = outputs.start_of(program.pid), _thread.allocate_lock()
        mine[1].acquire()
        if self._followed.setdefault(program, mine) is mine:
            ends = telling.handle_of(program.pid), telling.stream_of(program.pid)
            _thread.start_new_thread(self._conclude_program, (program, *ends))

    def _conclude_program(self, program: Command, handle: int, stream: int) -> None:
        if handle >= 0:
            (ended := select.poll()).register(handle, select.POLLIN)
            ended.poll()
            os.close(handle)
        said, program.denied = {line for it in program.denied for line in it}, {}
        try:
            lines = [it for it in self.conclude(program, 0)[1] if it not in said]
        except Exception as error:
            lines = [f"keel: what a program has installed could not be judged: {error!r}"]
        self._followed[program][1].release()
        telling.write(stream, lines)
        del self._followed[program]

    def is_busy(self) -> bool:
        """Whether a program has ended whose installs are yet to be judged."""
        return bool(self._followed)


def _process_of(pid: int) -> int:
    try:
        return telling.ids_of(pid)[0]
    except OSError:
        return pid
