"""The gate's connections to the agent, which reads packages and gives the verdicts."""

from __future__ import annotations

import _thread
import marshal
import os
import sys
import time

from keelmirror.gate.below import Channel

TYPE_CHECKING = False
if TYPE_CHECKING:
    import socket
    from collections.abc import Callable
    from typing import Any

    Message = dict[str, Any]
else:  # its wrapper takes milliseconds to build enums
    import _socket as socket

SOCKET = "gate"  # in the folder `run` of KEEL_HOME
HEAD = 4  # bytes, which give a message's length
_PULSE = 5.0  # seconds. Whoever is silent so long must then answer an empty question as soon
_STAND_INS = 3  # that are tried for one question, since one may be just ending
_REST = 30.0  # after which an agent that has hung is asked again


def encoded(message: Message) -> bytes:
    body = marshal.dumps(message)
    return len(body).to_bytes(HEAD, "big") + body


def _receive(connection: socket.socket, on_silence: Callable[[], object] | None) -> Message:
    data = bytearray()
    while len(data) < (end := HEAD + int.from_bytes(data[:HEAD], "big")):
        try:
            if not (more := connection.recv(min(end - len(data), 1 << 20))):
                raise ConnectionResetError
            data += more
        except TimeoutError:
            if not on_silence:
                raise
            on_silence()
    return dict(marshal.loads(data[HEAD:]))


class _Connections:
    """To one process. Any number of threads may ask at once."""

    def __init__(self) -> None:
        self._idle = list["socket.socket"]()

    def ask(
        self,
        question: Message,
        connect: Callable[[], socket.socket],
        on_silence: Callable[[], object] | None = None,
    ) -> Message:
        while True:
            try:
                connection, is_new = self._idle.pop(), False
            except IndexError:
                connection, is_new = connect(), True
            try:
                connection.sendall(encoded(question))
                answer = _receive(connection, on_silence)
            except OSError as error:
                connection.close()
                if is_new or isinstance(error, TimeoutError):
                    raise
            else:
                self._idle.append(connection)
                return answer


class AgentLine:
    """While the agent is gone or hangs, a stand-in answers, which the gate starts as its child.
    So it does for good once the agent could not see a folder, as among a job's own mounts.
    """

    def __init__(self, home: str, env: dict[str, str]) -> None:
        self._folder, self._env = f"{home}/run", env | {"KEEL_HOME": home}
        self._agent, self._stand_in = _Connections(), _Connections()
        self._child: Channel | None = None
        self._starting, self._hung_until = _thread.allocate_lock(), 0.0

    def ask(self, question: Message, *, may_start: bool = True) -> Message:
        """Raises OSError if neither answers."""
        if time.monotonic() > self._hung_until:
            try:
                answer = self._agent.ask(
                    question, self._to_agent, lambda: self._agent.ask({}, self._to_agent)
                )
            except TimeoutError:
                self._hung_until = time.monotonic() + _REST
            except OSError:
                pass
            else:
                if "unseen" not in answer:
                    self.end_stand_in()
                    return answer
                self._hung_until = float("inf")
        for _ in range(_STAND_INS if may_start else bool(self._child)):
            try:
                return self._stand_in.ask(question, lambda: self._to_stand_in(may_start))
            except OSError:
                continue
        raise OSError("the agent does not answer, and no stand-in for it could be started")

    def ask_briefly(self, question: Message) -> Message:
        """For what only adds to a message. Empty without a prompt answer of the agent's."""
        try:
            is_hung = time.monotonic() <= self._hung_until
            return {} if is_hung else self._agent.ask(question, self._to_agent)
        except OSError:
            return {}

    def end_stand_in(self) -> None:
        with self._starting:
            if self._child:
                self._child.close()
            self._child = None

    def _to_agent(self) -> socket.socket:
        """By way of a descriptor, since a socket's address has only 107 bytes."""
        folder, connection = os.open(self._folder, os.O_PATH), socket.socket(socket.AF_UNIX)
        try:
            connection.settimeout(_PULSE)
            connection.connect(f"/proc/self/fd/{folder}/{SOCKET}")
        except OSError:
            connection.close()
            raise
        finally:
            os.close(folder)
        return connection

    def _to_stand_in(self, may_start: bool) -> socket.socket:
        ours, theirs = socket.socketpair()
        try:
            with self._starting:
                if not (self._child and self._child.send("ask", fds=[theirs.fileno()])):
                    if not may_start:
                        ours.close()
                        raise ConnectionRefusedError
                    self._child = self._start_stand_in()
                    self._child.send("ask", fds=[theirs.fileno()])
        finally:
            theirs.close()
        return ours

    def _start_stand_in(self) -> Channel:
        argv = [sys.executable, "-I", "-m", "keelmirror.agent.stand_in"]
        ours, theirs = Channel.pair()
        as_input = [(os.POSIX_SPAWN_DUP2, theirs.fd, 0)]
        try:
            os.posix_spawn(argv[0], argv, self._env, file_actions=as_input, setsigmask=())
        finally:
            theirs.close()
        return ours
