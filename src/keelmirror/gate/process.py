"""The gate's own process, which stands between the launcher and its command.

It is an ancestor of everything below the gate, orphans included, since many kernels let only an
ancestor read a process's memory. It has a session of its own, so no signal for the command's job
reaches it. It ends with the last process below it, which may be long after the launcher.
"""

from __future__ import annotations

import _thread
import errno
import os
import resource

from keelmirror.gate import below, kernel
from keelmirror.gate.below import Channel
from keelmirror.gate.loop import Loop
from keelmirror.gate.plain_loop import peek
from keelmirror.gate.starting import PASSED, become_when_told, exit_code, suspends

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
    from collections.abc import Iterable

    from keelmirror.gate.interface import Judge, JudgeMaker
else:
    import _signal as signal


class GateProcess:
    def __init__(self, launcher: Channel, make_judge: JudgeMaker) -> None:
        """All signals must be blocked."""
        self._launcher, self._make_judge = launcher, make_judge
        self._judges: dict[tuple[str | None, ...], Judge] = {}
        self._running: list[Judge] = []  # once for each command
        self._launchers = set[int]()  # of the nested commands
        self._changing, self._sending = _thread.allocate_lock(), _thread.allocate_lock()
        self._concluded, self._parent = _thread.allocate_lock(), os.getppid()
        self._has_concluded = False

    def run(self) -> None:
        kind, *order = self._launcher.receive()
        if kind != "start":
            return
        program, argv, env, mask, stdin = order
        os.dup2(stdin, 0)
        kernel.adopt_orphans()
        ours, theirs = Channel.pair()
        if not (command := os.fork()):
            _become_command(theirs, program, argv, env, mask)
        theirs.close()
        cwd = os.getcwd()
        os.setsid()
        while signal.sigtimedwait(PASSED, 0):  # sent to the whole job
            pass
        below.take_name(below.GATE_NAME)
        let_go_of_caller({ours.fd, self._launcher.fd})
        kind, *rest = ours.receive()
        try:
            if kind != "listener":
                raise kernel.NoGate(*rest)
            _require_sight(command)
            self._tell("held", command)
            self._loop = Loop(self._admit)
            judge, judged = self._begin(argv, cwd, env, os.getpid())
            self._loop.start(rest[0])
            if self._launcher.receive()[0] != "go on":
                raise ProcessLookupError("the launcher has gone")
        except BaseException:
            os.kill(command, signal.SIGKILL)
            os.waitpid(command, 0)
            raise
        with self._sending:  # or a request of the command's could overtake this
            ours.send("go on")
            self._launcher.send("started", *ours.receive()[1:])
        ours.close()
        self._concluded.acquire()
        _thread.start_new_thread(self._conclude_outermost, (judge, judged))
        self._reap(command)
        self._concluded.acquire()
        if not self._has_concluded:  # its launcher was killed, and what it has laid is still there
            self._conclude(judge, judged, -signal.SIGKILL)

    def _tell(self, *message: object, fds: Iterable[int] = ()) -> None:
        with self._sending:
            self._launcher.send(*message, fds=[*fds])

    def _reap(self, command: int) -> None:
        """Until nothing is left below the gate. A signal for the command's parent is passed on."""
        code, is_suspended = None, False
        while True:
            try:
                pid, status = os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED)
            except ChildProcessError:
                break
            if pid and pid == command:
                if is_suspended and os.getppid() == self._parent:  # which has followed it
                    os.kill(self._parent, signal.SIGCONT)
                if is_suspended := suspends(status):
                    self._tell("suspended")
                elif os.WIFEXITED(status) or os.WIFSIGNALED(status):
                    command, code = 0, exit_code(status)
            elif not pid:
                if code is not None:
                    self._tell("ended", code, False)
                    code = None
                got = signal.sigwaitinfo({signal.SIGCHLD, *PASSED}).si_signo
                if command and got != signal.SIGCHLD:
                    try:  # noqa: SIM105 (contextlib is slow to import)
                        os.kill(command, got)
                    except OSError:
                        pass
        if code is not None:
            self._tell("ended", code, True)

    def _begin(
        self, argv: list[str], cwd: str, env: dict[str, str], pid: int
    ) -> tuple[Judge, object]:
        """A nested command may be of another cluster, whose stops then count too."""
        with self._changing:
            if not (judge := self._judges.get(key := cluster_of(env))):
                judge = self._judges[key] = self._make_judge(env, self._loop.forget)
            is_new = judge not in self._running
            self._running.append(judge)
            self._loop.judges = [*dict.fromkeys(self._running)]
            if is_new:
                self._loop.forget()
        return judge, judge.begin(argv, cwd, env, pid)

    def _conclude(self, judge: Judge, judged: object, code: int) -> tuple[int | None, list[str]]:
        try:
            return judge.conclude(judged, code)
        except Exception as error:
            return (1 if code == 0 else None), [f"keel: the command could not be judged: {error!r}"]

    def _conclude_outermost(self, judge: Judge, judged: object) -> None:
        try:
            kind, *rest = self._launcher.receive()
            if kind == "conclude":
                self._has_concluded = True
                code, lines = self._conclude(judge, judged, rest[0])
                if failures := [*self._loop.failures]:
                    lines += map(could_not_judge, failures)
                    code = code or (1 if rest[0] == 0 else None)
                if unseen := _plain(", ".join([*self._loop.unseen])):
                    lines.append(
                        f"keel: the files that {unseen} opened were not judged, since the kernel"
                        " does not let keel look into that process"
                    )
                self._tell("concluded", code, lines)
        finally:
            self._launcher.close()
            self._concluded.release()

    def _admit(self, pid: int) -> int:
        """Another user's process only learns that it is below a gate."""
        ours, theirs = Channel.pair()
        if _facts(pid, b"Uid") == _facts("self", b"Uid"):
            _thread.start_new_thread(self._serve_nested, (ours, pid))
        else:
            ours.close()
        return theirs.detach()

    def _serve_nested(self, nested: Channel, pid: int) -> None:
        try:
            kind, *rest = nested.receive()
            if kind == "outside" and _is_confined_only_by_gate(pid):
                self._tell("outside", fds=[nested.fd])
            elif kind == "piped":
                code = max(it.refusal_of_stream(rest[0], rest[2], pid) for it in self._loop.judges)
                if code and rest[1]:  # a part of it has gone on
                    from keelmirror.gate.pipes import end_readers

                    end_readers(pid)
                nested.send("judged", code)
            elif kind == "begin":
                judge, judged = self._begin(rest[0], rest[1], rest[2], pid)
                self._launchers.add(pid)
                try:
                    nested.send("begun")
                    kind, *rest = nested.receive()
                    if kind == "conclude":
                        nested.send("concluded", *self._conclude(judge, judged, rest[0]))
                finally:
                    self._launchers.discard(pid)
                    with self._changing:
                        self._running.reverse()  # the outermost stays first
                        self._running.remove(judge)
                        self._running.reverse()
                        self._loop.judges = [*dict.fromkeys(self._running)]
        except Exception as error:
            nested.send("failed", repr(error))
        finally:
            nested.close()


def _become_command(
    gate: Channel, program: str, argv: list[str], env: dict[str, str], mask: list[int]
) -> None:
    try:
        gate.send("listener", fds=[listener := kernel.install()[0]])
        os.close(listener)  # or it would wait for ever for a gate that has died
        become_when_told(gate, program, argv, env, mask)
    except kernel.NoGate as error:
        gate.send("no gate", *error.args)
    except OSError as error:
        gate.send("cannot run", error.errno or errno.EIO)
    finally:
        os._exit(126)


def _require_sight(command: int) -> None:
    """Or the gate would let everything through. It is a fork, so it has the same addresses."""
    if os.readlink("/proc/self") != str(os.getpid()):
        raise kernel.NoGate("/proc is that of another PID namespace")
    try:
        peek(command, id(None), 1)
    except OSError as error:
        reason = os.strerror(error.errno or 0)
        raise kernel.NoGate(f"keel may not read its own child's memory: {reason}") from None


def cluster_of(env: dict[str, str]) -> tuple[str | None, ...]:
    return env.get("KEEL_HOME"), env.get("KEEL_CONFIG")


def let_go_of_caller(kept: set[int]) -> None:
    """Whoever reads the command's output, or unmounts its folder, must not wait for the gate."""
    os.chdir("/")
    nowhere = os.open(os.devnull, os.O_RDWR)
    for fd in range(3):
        os.dup2(nowhere, fd)
    for fd in set(map(int, os.listdir("/proc/self/fd"))) - {0, 1, 2, *kept}:
        os.closerange(fd, fd + 1)
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def _facts(pid: int | str, *names: bytes) -> list[bytes]:
    with open(f"/proc/{pid}/status", "rb") as status:
        return [it.partition(b":")[2].strip() for it in status if it.partition(b":")[0] in names]


def _is_confined_only_by_gate(pid: int) -> bool:
    """Or a start from outside the gate would be a way out of `--isolate`, or another sandbox."""
    links = ("root", *(f"ns/{it}" for it in ("user", "mnt", "net", "pid")))
    theirs, ours = ([os.readlink(f"/proc/{of}/{it}") for it in links] for of in (pid, "self"))
    filters = [sum(map(int, _facts(of, b"Seccomp_filters"))) for of in (pid, "self")]
    return theirs == ours and filters[0] == filters[1] + 1


def could_not_judge(failure: str) -> str:
    return f"keel: could not judge {_plain(failure)}"


def _plain(text: str) -> str:
    """A name that a package chose must not drive the terminal."""
    return "".join(it if it.isprintable() else ascii(it)[1:-1] for it in text)
