"""The judge of `keel run`, which gives an installer keel's settings instead of refusing it.

One that has lost them, as below `env -i`, or that has a proxy of its own, would download past the
catalog. So a launcher starts in its place, just as if `keel run --` stood right in front of it. In
a sandbox it gets only the proxy and the CA back. Where neither can be done, it stays refused.
"""

from __future__ import annotations

import os

from keelmirror.gate.handing_over import SETTINGS, HandOver
from keelmirror.gate.judge import Command, GateJudge
from keelmirror.gate.programs import command_line, is_relay
from keelmirror.home import home_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

_SHELLS = "/sh", "/dash", "/bash", "/busybox"


class RestoringJudge(GateJudge):
    def __init__(self, home: str, env: dict[str, str], forget: Callable[[], None]) -> None:
        super().__init__(home, env, forget)
        self._hand_overs: dict[Command, HandOver] = {}
        self._for_anyone = HandOver(env) if SETTINGS in env else None
        self._handed = set[int]()  # the launchers that have taken an installer's place

    def begin(self, argv: list[str], cwd: str, env: dict[str, str], pid: int) -> Command:
        command = super().begin(argv, cwd, env, pid)
        if SETTINGS in env:
            self._hand_overs[command] = HandOver(env)
        return command

    def conclude(self, command: object, code: int) -> tuple[int | None, list[str]]:
        assert isinstance(command, Command)
        self._hand_overs.pop(command, None)
        self._handed.discard(command.pid)
        return super().conclude(command, code)

    def may_start(self, program: str, pid: int) -> bool:
        """The script of Maven or Gradle reads keel's variables before it starts the installer."""
        is_lacking = program.endswith(_SHELLS) and (_has_no_proxy(pid) or self._lacks_plan(pid))
        if is_lacking and self._to_launcher(program, pid):
            return True
        if is_relay(pid) or self._starts_anew(program, pid):  # and is judged then
            return True
        return super().may_start(program, pid)

    def _lacks_plan(self, pid: int) -> bool:
        """Once the script of Maven or Gradle has started Java, no launcher can stand in for it."""
        script = command_line(pid).partition(b"\0")[2]
        if not script.partition(b"\0")[0].endswith((b"/mvn", b"/mvnw", b"/gradle", b"/gradlew")):
            return False
        return bool(self._agent.ask_briefly({"script": script, "by": pid}).get("needs launcher"))

    def _starts_anew(self, program: str, pid: int) -> bool:
        try:
            it = self._for_anyone
            return bool(it and (it.to_relay(program, pid) or it.with_hook(program, pid)))
        except OSError:  # it has been killed, or has no output
            return False

    def _mend_start(self, program: str, pid: int) -> bool:
        if self._to_launcher(program, pid):
            return True
        try:
            hand_over = self._hand_overs.get(self._command(pid))
            return bool(hand_over and hand_over.with_network(program, pid))
        except OSError:
            return False

    def _to_launcher(self, program: str, pid: int) -> bool:
        """Only once. In namespaces of its own, the launcher might not reach the same agent."""
        command = self._command(pid)
        if command.pid in self._handed and self._has_launcher(pid):
            return False
        try:
            links = (f"/proc/{{}}/ns/{it}" for it in ("mnt", "net", "pid", "user"))
            if any(os.readlink(it.format(pid)) != os.readlink(it.format("self")) for it in links):
                return False
            hand_over = self._hand_overs.get(command)
            if not (hand_over and hand_over.to_launcher(program, pid)):
                return False
        except OSError:
            return False
        self._handed.add(pid)
        return True


def _has_no_proxy(pid: int) -> bool:
    try:
        with open(f"/proc/{pid}/environ", "rb", buffering=0) as file:
            return b"_proxy=" not in file.read().lower()
    except OSError:
        return False


def make_judge(env: dict[str, str], forget: Callable[[], None]) -> RestoringJudge:
    return RestoringJudge(home_of(env), env, forget)
