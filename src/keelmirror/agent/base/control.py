"""Finding, starting and stopping the agent of one KEEL_HOME. Light to import.

An agent holds a lock in its home for as long as it lives, and the kernel says which process
holds it. So whatever else listens on the port, or has taken an old pid, is never mistaken for it.
"""

import errno
import fcntl
import json
import os
import signal
import socket
import struct
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from hashlib import sha256
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from keelmirror.agent.base import ca, daemon
from keelmirror.disk import locked, replace_file
from keelmirror.errors import Cause, KeelError, Refusal, Refused, UsageError
from keelmirror.home import DEFAULT_AGENT_PORT
from keelmirror.run import launcher

if TYPE_CHECKING:
    from keelmirror.config import ClientConfig

FORMAT = 7  # of the state file and the /keel/ requests. An agent with another is replaced
HOST = "127.0.0.1"
DEFAULT_PORT = DEFAULT_AGENT_PORT
PATIENCE = 60.0
_STOP_PATIENCE = 10.0
_AT_ONCE = 4  # connections, which an agent begins while it loads if a command waits for it
_FLOCK = struct.Struct("hhqqi4x")  # type, whence, start, length, pid


class Agent(NamedTuple):
    """A running agent, as it describes itself in its home."""

    pid: int
    port: int
    asked_port: int  # differs from `port` if that was taken
    settings: str  # the fingerprint of its configuration
    format: int = FORMAT
    dormant: bool = False  # it only holds its sockets, until the first connection
    foreground: bool = False  # `keel agent` has started it, as a service manager does
    retired: bool = False  # it gives way to another installation of keel

    @property
    def url(self) -> str:
        return f"http://{HOST}:{self.port}"

    def serves(self, port: int | None) -> bool:
        """Whether it will do for someone who asks for this port."""
        is_usable = self.format == FORMAT and not self.retired
        return is_usable and port in (None, self.asked_port, self.port)


class Folder:
    """The agent's files in a KEEL_HOME."""

    def __init__(self, home: Path) -> None:
        self.path = home / "agent"
        self.alive = self.path / "alive.lock"  # held by the agent
        self.changing = self.path / "changing.lock"  # held by whoever starts or stops it
        self.state = self.path / "state.json"
        self.settings = self.path / "settings.json"  # how a configuration is handed over
        self.log = self.path / "log"
        self.run = home / launcher.FOLDER  # what `keel run` needs: its socket, shims and caches

    def create(self) -> "Folder":
        try:
            self.path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            for each in (self.path, self.run):
                each.mkdir(mode=0o700, exist_ok=True)
        except OSError as error:
            raise KeelError(f"cannot create {self.path}: {error.strerror}") from None
        return self

    def listen(self, name: str = launcher.SOCKET) -> socket.socket:
        """A private socket, for the agent that has claimed the home."""
        (self.run / name).unlink(missing_ok=True)
        listener = socket.socket(socket.AF_UNIX)
        launcher.at_socket(str(self.run.parent), listener.bind, name)
        listener.listen(1024)
        return listener

    def announce(self, agent: Agent) -> None:
        replace_file(self.state, json.dumps(agent._asdict()).encode(), sync=False)

    def last_port(self, asked: int) -> int:
        """What an earlier agent had for that, since the commands that are running know it."""
        with suppress(OSError, ValueError, KeyError):
            if (state := json.loads(self.state.read_bytes()))["asked_port"] == asked:
                return int(state["port"])
        return asked

    def holder(self) -> int | None:
        """The agent's pid. It must not call this itself: closing the file would drop its lock."""
        try:
            with self.alive.open("rb") as file:
                answer = fcntl.fcntl(file, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
        except FileNotFoundError:
            return None
        kind, *_, pid = _FLOCK.unpack(answer)
        if kind == fcntl.F_UNLCK:
            return None
        if pid <= 0:
            raise KeelError(f"the agent of {self.path.parent} runs in another container or host")
        return int(pid)

    @contextmanager
    def claimed(self) -> Iterator[int]:
        """Make this process the home's agent. Gives the lock's descriptor."""
        fd = os.open(self.alive, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            try:
                fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except (BlockingIOError, PermissionError):
                raise KeelError(
                    f"the agent of {self.path.parent} is already running; "
                    "`keel agent --stop` stops it"
                ) from None
            self.state.unlink(missing_ok=True)
            yield fd
        finally:
            os.close(fd)


def asked_port(env: Mapping[str, str] = os.environ) -> int | None:
    """The port that KEEL_AGENT_PORT names, if any. With 0 the kernel picks one."""
    text = env.get("KEEL_AGENT_PORT", "").strip()
    if text and not (text.isdecimal() and int(text) < 65536):
        raise UsageError(f"KEEL_AGENT_PORT is {text!r}, which is not a port number")
    return int(text) if text else None


def encode_settings(config: "ClientConfig") -> bytes:
    """A configuration as the agent has it: with a token that can only read."""
    import msgspec

    from keelmirror.trust.tokens import reading_token

    return msgspec.json.encode(msgspec.structs.replace(config, token=reading_token(config.token)))


def fingerprint(settings: bytes) -> str:
    return sha256(settings).hexdigest()


def listen(port: int, *, or_any: bool = False) -> socket.socket:
    try:
        return socket.create_server((HOST, port), backlog=1024)
    except OSError as error:
        if or_any and error.errno == errno.EADDRINUSE:
            return listen(0)
        raise KeelError(
            f"the agent cannot listen on port {port}: {os.strerror(error.errno or 0)}; "
            "KEEL_AGENT_PORT picks another"
        ) from None


def find(home: Path) -> Agent | None:
    """This home's agent, if it is running and listens."""
    folder = Folder(home)
    if (pid := folder.holder()) is None:
        return None
    try:
        state = json.loads(folder.state.read_bytes())
    except (FileNotFoundError, ValueError):
        return None
    if state["format"] != FORMAT:
        return Agent(pid, 0, 0, "", state["format"])
    return Agent(**state) if state["pid"] == pid else None


def ensure(config: "ClientConfig", home: Path, port: int | None = None) -> Agent:
    """This home's agent with this configuration, started in the background if need be.

    Where something else has the port, the agent takes a free one. It may still be loading when
    this returns: connections wait for it. It forks, so no other thread may be at work.
    """
    settings = encode_settings(config)
    agent = find(home)
    if agent and _will_do(agent, home, port) and agent.settings == fingerprint(settings):
        return agent
    folder = Folder(home).create()
    with locked(folder.changing):
        _wait(lambda: folder.holder() is None or find(home) is not None, PATIENCE)
        agent = find(home)
        if agent is None or not _will_do(agent, home, port):
            _stop(folder)
            replace_file(folder.settings, settings, sync=False)
            return _start(folder, DEFAULT_PORT if port is None else port, settings, _AT_ONCE)
        if agent.settings != fingerprint(settings):
            # It changes over in place, so that installs under way are not cut.
            replace_file(folder.settings, settings, sync=False)
            call(agent, "POST", "/keel/reload", os.environ.get("ACTIONS_ID_TOKEN_REQUEST_TOKEN"))
        return agent._replace(settings=fingerprint(settings))


def _will_do(agent: Agent, home: Path, port: int | None) -> bool:
    """No command can reach one whose socket was deleted, as with the caches to make room."""
    return agent.serves(port) and (Folder(home).run / launcher.SOCKET).exists()


def start_soon(config: "ClientConfig", home: Path, port: int | None) -> None:
    """Start one if there is none, without waiting. A `stop` that comes next does wait for it.

    It forks, so no other thread may be at work.
    """
    folder = Folder(home).create()
    with locked(folder.changing, wait=False):
        if folder.holder() is None and not os.fork():  # the child has the lock until it ends
            try:
                os.setsid()
                for stream in range(3):
                    os.dup2(os.open(os.devnull, os.O_RDWR), stream)
                replace_file(folder.settings, settings := encode_settings(config), sync=False)
                _start(folder, DEFAULT_PORT if port is None else port, settings)
            finally:
                os._exit(0)


def stop(home: Path, then_dormant: "ClientConfig | None" = None) -> bool:
    """Stop this home's agent and wait until it is gone. False if there was none.

    With `then_dormant`, a dormant agent with that configuration takes over its port.
    """
    folder = Folder(home)
    if not folder.path.is_dir():
        return False
    with locked(folder.changing):
        if folder.holder() is not None:  # the commands that are running are not to start another
            (folder.run / launcher.SOCKET).unlink(missing_ok=True)
        agent, stopped = find(home), _stop(folder)
        ca.forget(home)
        if agent and then_dormant:
            replace_file(folder.settings, settings := encode_settings(then_dormant), sync=False)
            _start(folder, agent.asked_port, settings, dormant=True)
        else:
            folder.state.unlink(missing_ok=True)
        return stopped


def call(agent: Agent, method: str, path: str, message: object = None) -> Any:
    """One JSON request to the agent. Its refusals are raised as Refused."""
    body = b"" if message is None else json.dumps(message).encode()
    head = f"{method} {path} HTTP/1.0\r\nHost: {HOST}\r\nContent-Length: {len(body)}\r\n\r\n"
    try:
        # Importing http.client would take longer than this whole exchange.
        with socket.socket() as connection:
            connection.settimeout(PATIENCE)
            connection.connect((HOST, agent.port))
            connection.sendall(head.encode() + body)
            with connection.makefile("rb") as stream:
                status, _, content = stream.read().partition(b"\r\n\r\n")
        answer = json.loads(content)
    except (OSError, ValueError) as error:
        raise KeelError(
            f"the agent at {agent.url} does not answer ({error}); its log is agent/log in "
            "KEEL_HOME, and `keel agent --stop` stops it"
        ) from None
    if status.split()[1] == b"200":
        return answer
    if "refusals" in answer:
        raise Refused(map(read_refusal, answer["refusals"]))
    raise KeelError(answer["detail"])


def read_refusal(fields: dict[str, Any]) -> Refusal:
    return Refusal(**fields)._replace(cause=Cause(fields["cause"]))


def _start(
    folder: Folder, port: int, settings: bytes, connections: int = 0, dormant: bool = False
) -> Agent:
    """With `connections`, a command waits for it."""
    home = folder.path.parent
    with listen(folder.last_port(port), or_any=True) as listener, folder.log.open("wb") as log:
        words = home, port, listener.fileno(), fingerprint(settings), connections, int(dormant)
        pid, pipe = daemon.start([*map(str, words)], listener, log, in_place=connections > 0)
    with suppress(BrokenPipeError), pipe:
        pipe.write(ca.kept(home) or ca.create())
    _wait(lambda: daemon.has_ended(pid) or find(home) is not None, PATIENCE)
    if agent := find(home):
        return agent
    last_line = folder.log.read_text(errors="replace").strip().rpartition("\n")[2]
    raise KeelError(f"the agent did not start: {last_line or 'no word from it'}")


def _stop(folder: Folder) -> bool:
    if (pid := folder.holder()) is None:
        return False
    for numbers in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
        with suppress(ProcessLookupError):
            for number in numbers:
                os.kill(pid, number)
        if _wait(lambda: folder.holder() != pid, _STOP_PATIENCE):
            return True
    raise KeelError(f"the agent, process {pid}, does not stop")


def _wait(done: Callable[[], bool], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not done():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.003)
    return True
