"""The process side of `keel run` and its shims: ask the agent, then do as it says.

Every install waits for this file, so it imports little.
"""

from __future__ import annotations

import marshal
import os
import sys
import time

TYPE_CHECKING = False
if TYPE_CHECKING:
    import socket
    from collections.abc import Callable
    from typing import Any

    from keelmirror.gate.interface import JudgeMaker
    from keelmirror.gate.launching import Ungated
else:  # its wrapper takes milliseconds to build enums
    import _socket as socket

FORMAT = 8  # of the messages. It and control.FORMAT rise with that of the catalog
HEAD = 4  # bytes, which give a message's length
FOLDER, SOCKET, NAMESPACES = "run", "socket", "namespaces"  # in KEEL_HOME
SHIMS = "keel-shims"  # in that folder
PATIENCE = 300.0
# Seconds. An agent that has been silent for the first must show within the second that it runs.
_PULSE, _PULSE_PATIENCE = 5.0, 25.0
KEPT = "_WITHOUT_KEEL"  # ends the name of the variable that keeps the user's own value
ISOLATED, GATED, TRIGGER = "KEEL_ISOLATED", "KEEL_GATED", "KEEL_TRIGGER"
PROXY = "KEEL_PROXY"  # the agent's address, wherever the baseline applies
GUESSED = "KEEL_CONFIG_GUESSED"  # a shim has put back the KEEL_CONFIG of the latest command
COMMAND = "KEEL_RUN"  # the same for everything below one `keel run`
CLOSED = "KEEL_SHELL_CLOSED"  # in a shell that could not be put below the gate
_REVIVALS = 3
_IN_CLOSED_SHELL = [
    "refused this installer: unsafe (its shell could not be put below the gate)",
    "next: put `keel run --` in front of it, or start the shell with `keel run -- sh`",
]
_WITHOUT_GATE = (
    "keel: without the gate, only downloads, keel's caches and what is left at the end are judged."
    " A stopped package that is already on this machine can run."
)


class CommandRefused(Exception):
    """The command must not run. The arguments are the exit code and the lines that say why."""


def home_of(env: dict[str, str]) -> str:
    from keelmirror import home  # which a shim can import only once it has begun

    return home.home_of(env)


def restore_own_proxy() -> None:
    """For keel's own commands. Through the agent, intake would meet the catalog upstream."""
    agent = os.environ.get("KEEL_PROXY")
    for name in ("http_proxy", "https_proxy", "all_proxy", "no_proxy") if agent else ():
        for spelling in (name, name.upper()):
            if (os.environ.get(spelling) or agent) == agent:
                os.environ.pop(spelling, None)
                if own := os.environ.get(spelling + KEPT):
                    os.environ[spelling] = own


def place() -> list[object]:
    """What differs between containers. An agent serves only its own."""
    root = os.stat("/")
    return [
        root.st_dev,
        root.st_ino,
        *(os.readlink(f"/proc/self/ns/{it}") for it in ("net", "pid")),
    ]


def installation() -> list[str]:
    """Where this keel is. The agent's shims and variables lead to its own."""
    return [os.path.realpath(it) for it in (os.path.dirname(sys.executable), __file__)]


def at_socket(home: str, use: Callable[[str], None], name: str = SOCKET) -> None:
    """Bind or connect by way of a descriptor, since a socket's address has only 107 bytes."""
    folder = os.open(os.path.join(home, FOLDER), os.O_PATH)
    try:
        use(f"/proc/self/fd/{folder}/{name}")
    finally:
        os.close(folder)


def encoded(message: dict[str, Any]) -> bytes:
    """Importing json takes longer than all the rest. Every Python reads this version of marshal."""
    body = marshal.dumps(message, 2)
    return len(body).to_bytes(HEAD, "big") + body


def writer() -> list[object]:
    """What decides which files a process can make, and how they turn out."""
    with open("/proc/self/status", "rb") as status:
        fields = (b"Umask", b"Uid", b"Gid", b"Groups", b"CapEff")
        lines = [line for line in status if line.startswith(fields)]
    namespaces = (os.readlink(f"/proc/self/ns/{it}") for it in ("mnt", "user"))
    return [*lines, *namespaces, *installation()]


class Line:
    """A connection to this home's agent."""

    def connect(self, env: dict[str, str], patience: float | None = PATIENCE) -> bool:
        self._socket, self._unread = socket.socket(socket.AF_UNIX), b""
        try:
            at_socket(home_of(env), self._socket.connect)
        except OSError:
            return False
        self._socket.settimeout(patience)
        return True

    def say(self, message: dict[str, Any]) -> dict[str, Any]:
        """The agent's answer, which is empty if it has none."""
        return self.hear() if self.tell(message) else {}

    def tell(self, message: dict[str, Any]) -> bool:
        try:
            self._socket.sendall(encoded(message))
        except OSError:
            return False
        return True

    def hear(self) -> dict[str, Any]:
        data = self._unread
        try:
            while len(data) < (end := HEAD + int.from_bytes(data[:HEAD], "big")):
                if not (more := self._receive()):
                    return {}
                data += more
        except OSError:
            return {}
        self._unread = data[end:]
        return dict(marshal.loads(data[HEAD:end]))

    def _receive(self) -> bytes:
        return self._socket.recv(1 << 16)

    def close(self) -> None:
        self._socket.close()


class Conversation(Line):
    """A request to the agent, which `start` starts if need be."""

    def __init__(
        self,
        request: dict[str, Any],
        env: dict[str, str],
        start: Callable[[], None],
        meanwhile: Callable[[], None] = lambda: None,
    ):
        request = {**request, "format": FORMAT, "cwd": os.getcwd(), "env": env}
        request["since"], request["installation"] = time.time(), installation()
        self._request, self._env, self._hangs, self._meanwhile = request, env, False, meanwhile
        if not env.get(ISOLATED):
            request["place"], request["users"] = place(), os.readlink("/proc/self/ns/user")
        self.answer = self._reach(start)
        while "elsewhere" in self.answer:  # another container, cluster or keel has this home
            self.close()
            env["KEEL_HOME"] = os.environ["KEEL_HOME"] = os.path.join(home_of(env), "beside")
            self.answer = self._reach(start)
        if not self.answer:
            raise CommandRefused(1, [self._silence()])
        if "exit" in self.answer:
            raise CommandRefused(self.answer["exit"], self.answer["lines"])

    def _receive(self) -> bytes:
        """An agent may take long over an answer, but one that hangs is not waited for."""
        self._socket.settimeout(_PULSE)
        for _ in range(int(PATIENCE / _PULSE)):
            try:
                return super()._receive()
            except TimeoutError:
                if not self._has_pulse():
                    self._hangs = True
                    break
        self.close()  # or its late answer would be taken for the next one
        return b""

    def _has_pulse(self) -> bool:
        other = Line()
        try:
            if other.connect(self._env, _PULSE_PATIENCE):
                other._socket.sendall(encoded({}))
                other._receive()  # it hangs up on an empty request
        except OSError as error:
            return not isinstance(error, TimeoutError)
        finally:
            other.close()
        return True

    def _silence(self) -> str:
        log = os.path.join(home_of(self._env), "agent", "log")
        return f"keel: the agent does not answer; see {log}, and `keel agent --stop`"

    def finish(self, code: int, start: Callable[[], None]) -> dict[str, Any]:
        """The agent's last word on a command that has ended. An install needs one to succeed."""
        ending = self.say({"code": code})
        if ending or code or not self.answer.get("judged"):
            return ending
        self.close()
        self._request["resumed"] = self._request["ended"] = True
        try:
            ending = self._reach(start)
        except CommandRefused as stop:
            return {"exit": stop.args[0], "lines": stop.args[1]}
        ending = self.say({"code": code}) if "resumed" in ending else ending
        lines = ["keel: what the command has installed could not be judged", self._silence()]
        return ending if "lines" in ending else {"exit": 1, "lines": lines}

    def _reach(self, start: Callable[[], None]) -> dict[str, Any]:
        answer = self._open()
        for _ in range(_REVIVALS):  # another installation of keel may start its own meanwhile
            if answer or self._hangs:
                break
            try:
                start()
            except Exception:
                if answer := self._open():  # another container was quicker
                    return answer
                raise
            answer = self._open()
        return answer

    def _open(self) -> dict[str, Any]:
        if self._hangs or not (self.connect(self._env) and self.tell(self._request)):
            return {}
        self._meanwhile()
        return self.hear()

    def keep_alive(self) -> None:
        """Start another agent if this one has died, unless it was told to stop. SIGIO says when."""
        import fcntl

        for _ in range(_REVIVALS):
            try:
                fcntl.fcntl(self._socket, fcntl.F_SETOWN, os.getpid())
                self._socket.setblocking(False)
                fcntl.fcntl(self._socket, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
                self._socket.recv(1, socket.MSG_PEEK)
            except BlockingIOError:
                self._socket.settimeout(PATIENCE)
                return
            except (OSError, ValueError):  # it is closed
                pass
            self.close()
            if not os.path.exists(os.path.join(home_of(self._env), FOLDER, SOCKET)):
                return
            self._request["resumed"] = True
            try:  # noqa: SIM105 (contextlib is slow to import)
                self._reach(start_elsewhere)
            except (CommandRefused, OSError):
                pass


def run(
    argv: list[str],
    how: str,
    start: Callable[[], None],
    *,
    gated: bool = True,
    concludes: bool = True,
    program: str = "",
    variables: dict[str, str] | None = None,
) -> int:
    """Run a command as the agent says, below the gate, and end as it does. Unless it `concludes`,
    the launcher above it speaks for the gate. Without a `program`, the first word names it.
    """
    from keelmirror.gate import below, launching, starting

    env = starting.first_environment() | (variables or {})
    if "KEEL_HOME" not in env:  # it was cleared, with no gate above
        carried = os.fsdecode(bytes.fromhex(env.get(TRIGGER, "").rpartition("|")[2]))
        for name, _, value in (it.partition("=") for it in carried.split("\0") if it):
            os.environ[name] = env.setdefault(name, value)
    env.update({} if gated else {below.NO_GATE: "1"})
    if not gated and COMMAND not in env:  # as in a `keel setup` shell
        from keelmirror.gate import outside

        arguments = ["run", "--no-gate"] + ["--isolate"] * (how == "isolate") + ["--", *argv]
        if (ended := outside.run_keel(arguments, env)) is not None:
            return starting.end_as(ended)
    if outer := below.join():
        gate: Ungated = launching.Joined(outer, concludes)
    elif env.get(below.NO_GATE) == "1":
        gate = launching.Ungated()
    elif how == "shim" and CLOSED in env:
        tell(_IN_CLOSED_SHELL)
        return 3
    else:
        gate = launching.Outermost(_judge_maker)
    is_gated = type(gate) is not launching.Ungated
    env.update({GATED: "1"}) if is_gated else env.pop(GATED, None)
    try:
        request = {"how": how, "argv": argv, "program": program}
        agent = Conversation(request, env, start, gate.load)
        launch = agent.answer
        tell(launch.get("lines", []))
        tell([_WITHOUT_GATE] if not is_gated and COMMAND not in env else [])
        try:
            code = gate.run(launch["program"], launch["argv"], launch["env"], agent.keep_alive)
        except launching.GateMissing:
            if not launch.get("optional gate"):
                raise
            agent.close()
            return run(argv, how, start, gated=False, program=program, variables=variables)
        except OSError as error:
            denied, lines = gate.conclude(126)
            cannot = [f"keel: cannot run {argv[0]!r}: {error.strerror}"]
            raise CommandRefused(denied or 2, lines if denied else cannot) from None
        ending = agent.finish(code, start)
        refused, lines = gate.conclude(code)
        if ending and "exit" not in ending:  # the agent answers once it has sent the report
            names = [it.partition(": ")[0] for it in lines if refused]
            steps = agent.say({"denied": names}).get("lines", ())
            lines += [it for it in steps if it not in lines]
    except (CommandRefused, launching.GateRefused) as stop:
        tell(stop.args[1])
        return int(stop.args[0])
    finally:
        gate.close()
    said = ending.get("lines", [])
    tell(_merged(said, lines) if "exit" in ending else _merged(lines, said))
    return starting.end_as(int(ending.get("exit", code if refused is None else refused)))


def _judge_maker() -> JudgeMaker:
    from keelmirror.gate.restoring import make_judge

    return make_judge


def _merged(first: list[str], then: list[str]) -> list[str]:
    """The agent and the gate may refuse one package, each with a next step."""
    named = {it.partition(": ")[0] for it in first if it.startswith("refused ")}
    lines, is_repeated = [*first], False
    for line in then:
        if not line.startswith("next: "):
            is_repeated = line.partition(": ")[0] in named
        lines += [] if is_repeated else [line]
    return lines


def start_elsewhere() -> None:
    """Start the agent from a Python that has not loaded keel's dependencies."""
    if os.environ.get(ISOLATED):  # one in here would reach no mirror, and the launcher starts one
        return time.sleep(2)
    argv = [sys.executable, "-I", "-m", "keelmirror", "run", "--start"]
    if os.waitpid(os.posix_spawn(argv[0], argv, os.environ, setsigmask=()), 0)[1]:
        raise CommandRefused(1, [])
    return None


def tell(lines: list[str]) -> None:
    for line in lines:
        print(line, file=sys.stderr, flush=True)


if __name__ == "__main__":  # a shim
    try:
        sys.path.append(os.path.dirname(os.path.dirname(os.path.dirname(__file__))))
        if sys.argv[1] == "--handed":  # by a shell's gate, or by the trigger
            sys.exit(run(sys.argv[3:], "shim", start_elsewhere, program=sys.argv[2]))
        sys.exit(run(sys.argv[1:], "shim", start_elsewhere))
    except KeyboardInterrupt:
        sys.exit(130)
