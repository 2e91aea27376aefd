"""The judge of `keel run`, which gives an installer keel's variables back instead of refusing it.

One that has lost them, as below `env -i`, would download past the catalog. So a launcher starts in
its place, just as if `keel run --` stood right in front of it. Where none can, it stays refused.
"""

from __future__ import annotations

import os

from keelmirror.gate import marks
from keelmirror.gate.handing_over import SETTINGS, HandOver
from keelmirror.gate.judge import Command, GateJudge
from keelmirror.gate.programs import command_line
from keelmirror.home import home_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from keelmirror.gate.folders import Stop

_SHELLS = "/sh", "/dash", "/bash", "/busybox"


class RestoringJudge(GateJudge):
    def __init__(self, home: str, env: dict[str, str], forget: Callable[[], None]) -> None:
        super().__init__(home, env, forget)
        self._hand_overs: dict[Command, HandOver] = {}
        self._starting: dict[int, str] = {}  # the programs that are being judged

    def begin(self, argv: list[str], cwd: str, env: dict[str, str], pid: int) -> Command:
        command = super().begin(argv, cwd, env, pid)
        if SETTINGS in env:
            self._hand_overs[command] = HandOver(env)
        return command

    def conclude(self, command: object, code: int) -> tuple[int | None, list[str]]:
        assert isinstance(command, Command)
        self._hand_overs.pop(command, None)
        return super().conclude(command, code)

    def may_start(self, program: str, pid: int) -> bool:
        """The script of Maven or Gradle reads keel's variables before it starts the installer."""
        if program.endswith(_SHELLS) and _has_no_proxy(pid) and self._restore(program, pid):
            return True
        self._starting[pid] = program
        try:
            return super().may_start(program, pid)
        finally:
            del self._starting[pid]

    def _deny(self, stop: Stop, pid: int) -> bool:
        """One that was told to use no index, and names an address all the same, stays refused."""
        has_lost = marks.LOST_VARIABLES in stop.lines[0] and b"\0--no-index\0" not in command_line(
            pid
        )
        program = self._starting.get(pid) if has_lost else None
        return not (program and self._restore(program, pid)) and super()._deny(stop, pid)

    def _restore(self, program: str, pid: int) -> bool:
        """In namespaces of its own, the launcher might not reach the same agent."""
        try:
            links = (f"/proc/{{}}/ns/{it}" for it in ("mnt", "net", "pid", "user"))
            if any(os.readlink(it.format(pid)) != os.readlink(it.format("self")) for it in links):
                return False
            hand_over = self._hand_overs.get(self._command(pid))
            return bool(hand_over and hand_over.to_launcher(program, pid))
        except OSError:
            return False


def _has_no_proxy(pid: int) -> bool:
    try:
        with open(f"/proc/{pid}/environ", "rb", buffering=0) as file:
            return b"_proxy=" not in file.read().lower()
    except OSError:
        return False


def make_judge(env: dict[str, str], forget: Callable[[], None]) -> RestoringJudge:
    return RestoringJudge(home_of(env), env, forget)
