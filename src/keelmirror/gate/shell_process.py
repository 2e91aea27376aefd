"""The gate of a `keel setup` shell, which goes below it in one of two ways.

The shell runs this file as a command, which attaches to it. Where the kernel forbids that,
`_shell.c` runs it with the id of a child, in which the shell goes on. Standard input then leads to
that child, and standard output to the process that stands in for it.

A second process, the keeper, stays in the shell's session. It starts programs outside the gate, as
a launcher would. If the gate is killed it takes its place, since the shell could open no file more.
Both end with the last process below the gate.
"""

from __future__ import annotations

import _thread
import mmap
import os
import select
import struct
import sys
import time

if __name__ == "__main__":
    sys.path.append(os.path.dirname(os.path.dirname(os.path.dirname(__file__))))

from keelmirror.gate import below, kernel, outside, starting
from keelmirror.gate.below import Channel
from keelmirror.gate.loop import Loop
from keelmirror.gate.plain_loop import NOTED_BYTES, interrupt_unanswered, peek
from keelmirror.gate.process import GateProcess, cluster_of, could_not_judge, let_go_of_caller
from keelmirror.gate.restoring import make_judge
from keelmirror.gate.shell_judge import ShellJudge
from keelmirror.gate.telling import tell
from keelmirror.home import home_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
    import socket
else:
    import _signal as signal
    import _socket as socket

_HOW, _LONGEST_FILTER = struct.Struct("II"), 1 << 14  # as `struct filter` in _shell.c


class ShellGate(GateProcess):
    def __init__(self, keeper: Channel, env: dict[str, str], shell: int) -> None:
        super().__init__(keeper, make_judge)
        self._loop = Loop(self._admit, lambda pid, text: tell(pid, [could_not_judge(text)]))
        self._judge = judge = ShellJudge(
            home_of(env), env, self._loop.forget, shell, self._launchers
        )
        self._judges[cluster_of(env)] = judge
        self._running.append(judge)
        self._loop.judges = [judge]

    def serve(self, listener: int, noted: memoryview) -> None:
        self._loop.start(listener, noted)
        (unused := select.poll()).register(listener, 0)
        unused.poll()
        self._tell("ended")
        while self._judge.is_busy():
            time.sleep(0.01)


def attach_to_parent() -> int:
    """As a command of the shell's. The exit code says whether that is now below the gate."""
    from keelmirror.gate.attaching import install_in

    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    shell, (ours, theirs) = os.getppid(), socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    try:
        os.close(os.open(f"/proc/{shell}/mem", os.O_RDONLY))
        if not os.fork():
            ours.close()
            be_gate(shell, theirs, None)
        theirs.close()
        if not (described := ours.recv(_LONGEST_FILTER)):
            return 1
        flags, drops_privileges = _HOW.unpack_from(described)
        listener = install_in(shell, flags, drops_privileges, described[_HOW.size :])
    except OSError:  # the shell has another way, or says that it has none
        return 1
    ours.sendmsg([b"+"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", listener))])
    return 0


def be_gate(shell: int, line: socket.socket, stand_in: Channel | None) -> None:
    """It does not return. Over `line` it sends the filter, once it is ready to serve, and gets
    the listener. All signals must be blocked.
    """
    try:
        _require_sight(shell)
        described, env = _tried_filter(), starting.first_environment()
        let_go_of_caller({line.fileno(), *([stand_in.fd] if stand_in else [])})
        if stand_in:
            kernel.adopt_orphans()
        keeper, reported = Keeper(), _thread.allocate_lock()
        if to_keeper := keeper.fork():
            gate = ShellGate(to_keeper, env, shell)
            line.send(described)
            ((_, _, number),) = line.recvmsg(1, socket.CMSG_SPACE(4), socket.MSG_CMSG_CLOEXEC)[1]
            keeper.listener = int.from_bytes(number, "little")
            to_keeper.send("listener", fds=[keeper.listener])
            line.close()
        else:
            line.close()
            if stand_in:
                stand_in.close()
            gate, stand_in = ShellGate(keeper.await_own_turn(), env, shell), None
        if stand_in:
            reported.acquire()
            _thread.start_new_thread(_end_with_stand_in, (stand_in, shell, reported))
        _thread.start_new_thread(_reap, (stand_in, shell, reported))
        gate.serve(keeper.listener, keeper.noted)
        reported.acquire()
    except kernel.NoGate as error:
        print(f"keel: there is no gate here: {error}", file=sys.stderr, flush=True)
    finally:
        os._exit(0)


class Keeper:
    def __init__(self) -> None:
        self.listener, self.noted = -1, memoryview(mmap.mmap(-1, NOTED_BYTES))

    def fork(self) -> Channel | None:
        """The gate's line to it. None in the keeper itself."""
        ours, self._gate = Channel.pair()
        if os.fork():
            self._gate.close()
            below.take_name(below.GATE_NAME)
            if os.getpgrp() != os.getpid():
                os.setsid()
            return ours
        ours.close()
        below.take_name(below.KEEPER_NAME)
        os.setpgid(0, 0)
        return None

    def await_own_turn(self) -> Channel:
        """It returns once the gate was killed, with the line to the next keeper."""
        while True:
            kind, *rest = self._gate.receive()
            if kind == "listener":
                self.listener = rest[0]
            elif kind == "outside":
                outside.serve(rest[0], for_shell=True)
            elif kind == "ended" or self.listener < 0:
                os._exit(0)
            else:
                self._gate.close()
                interrupt_unanswered(self.listener, self.noted)
                if to_keeper := self.fork():
                    return to_keeper


def _require_sight(shell: int) -> None:
    """Or the gate would let everything through."""
    if os.readlink("/proc/self") != str(os.getpid()):
        raise kernel.NoGate("/proc is that of another PID namespace")
    try:
        with open(f"/proc/{shell}/stat", "rb") as status:
            peek(shell, int(status.read().rpartition(b")")[2].split()[25]), 1)
    except OSError as error:
        reason = os.strerror(error.errno or 0)
        raise kernel.NoGate(f"keel may not read the shell's memory: {reason}") from None


def _tried_filter() -> bytes:
    """A fork tries it first, since the shell could not get back the privileges that it gives up."""
    ours, theirs = Channel.pair()
    if not (child := os.fork()):
        try:
            theirs.send("installed", *kernel.install()[1:])
        except kernel.NoGate as error:
            theirs.send("no gate", *error.args)
        finally:
            os._exit(0)
    theirs.close()
    kind, *rest = ours.receive()
    ours.close()
    os.waitpid(child, 0)
    if kind != "installed":
        raise kernel.NoGate(*rest or ["a sandbox kills whoever asks for a seccomp listener"])
    return _HOW.pack(*rest) + kernel.packed_program()


def _reap(stand_in: Channel | None, shell: int, reported: _thread.LockType) -> None:
    while signal.sigwaitinfo({signal.SIGCHLD}):
        try:
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                if stand_in and ended[0] == shell:
                    fd, stand_in = stand_in.fd, None
                    try:
                        os.write(fd, struct.pack("i", ended[1]))
                    finally:
                        reported.release()
        except OSError:  # it has no child, or the stand-in has gone
            continue


def _end_with_stand_in(stand_in: Channel, shell: int, reported: _thread.LockType) -> None:
    """Which could not pass on a SIGKILL."""
    stand_in.receive()
    try:
        if reported.locked():
            os.kill(shell, signal.SIGKILL)
    except ProcessLookupError:
        pass


if __name__ == "__main__":
    if sys.argv[1:]:
        be_gate(int(sys.argv[1]), socket.socket(fileno=os.dup(0)), Channel(os.dup(1)))
    sys.exit(attach_to_parent())
