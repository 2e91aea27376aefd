"""The process at the other end of a proxy connection, as the kernel describes it.

Its command line, environment and folder say which hosts are sources of packages for it, and which
proxy it would use without keel. So a connection needs no session, and survives a new agent.
"""

import os
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import suppress
from contextvars import ContextVar
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Protocol

from keelmirror.agent.base.access import Address, listening_socket, peer_socket
from keelmirror.run.installers import INSTALLERS, INTERPRETER, installer_in, installer_named
from keelmirror.run.launcher import COMMAND, PROXY
from keelmirror.run.sources import configured_sources, machine_defaults, named_sources
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.installer import Installer, Invocation, own_value
from keelmirror.wire.no_proxy import is_exempt

Require = Callable[[list[bytes]], Awaitable[None]]  # raises Refused if a digest is stopped

_SHORT = ("-f", "-i")  # pip's options for sources, which mean other things to curl
_RETRYING = ("--retry", "--retry-delay", "--retry-max-time")  # curl's
_LONGEST_PAUSE = 600  # seconds, as curl has it
_KEPT_SECONDS = 0.5
_recent: deque[int] = deque(maxlen=8)
_installer: "tuple[Process | None, float]" = None, 0.0  # the latest that has called, and until when


class Process:
    """Reading a part of one that has ended, or is another user's, raises OSError."""

    def __init__(self, pid: int) -> None:
        self.pid, self._folder = pid, Path(f"/proc/{pid}")
        _, self.parent, self._started = self._status()

    def _status(self) -> tuple[bytes, int, bytes]:
        fields = (self._folder / "stat").read_bytes().rpartition(b")")[2].split()
        return fields[0], int(fields[1]), fields[19]

    @property
    def alive(self) -> bool:
        with suppress(OSError):
            state, _, started = self._status()
            return state != b"Z" and started == self._started
        return False

    @cached_property
    def identity(self) -> str:
        """Unlike its id, no later process has it."""
        return f"{self.pid}-{int(self._started)}"

    @property
    def age(self) -> float:
        started = int(self._started) / os.sysconf("SC_CLK_TCK")
        return time.clock_gettime(time.CLOCK_BOOTTIME) - started

    @property
    def user(self) -> int:
        """The real one, which a program such as sudo does not change by starting."""
        return int((self._folder / "status").read_bytes().partition(b"\nUid:")[2].split()[0])

    @cached_property
    def lineage(self) -> list["Process"]:
        """Itself, and then its ancestors."""
        with suppress(OSError):
            return [self, *Process(self.parent).lineage]
        return [self]

    def descendants(self) -> list[int]:
        """But for the agent, which a launcher may have started."""
        children: dict[int, list[int]] = {}
        for pid in set(_newest_first()) - {os.getpid()}:
            with suppress(OSError):
                children.setdefault(Process(pid).parent, []).append(pid)
        found = children.get(self.pid, [])
        for pid in found:
            found += children.get(pid, [])
        return found

    @cached_property
    def env(self) -> dict[str, str]:
        return dict(it.split("=", 1) for it in self._words("environ") if "=" in it)

    @cached_property
    def call(self) -> Invocation:
        program, cwd = ((self._folder / link).readlink() for link in ("exe", "cwd"))
        return call_of(self.words)._replace(program=program, cwd=cwd, env=self.env)

    @cached_property
    def words(self) -> list[str]:
        return self._words("cmdline")

    @property
    def installer(self) -> Installer | None:
        return installer_of(self.call)

    def _words(self, name: str) -> list[str]:
        return os.fsdecode((self._folder / name).read_bytes()).removesuffix("\0").split("\0")


def call_of(words: list[str]) -> Invocation:
    """Named after its script or module, where the program is an interpreter."""
    if not any(words[1:]):  # it has put its title there
        words = "".join(words[:1]).split()
    name, *arguments = words or [""]
    if INTERPRETER.fullmatch(os.path.basename(name)):
        plain = (at for at, it in enumerate(words) if at and not it.startswith("-"))
        name, *arguments = words[installer_in(words)[1] or next(plain, 0) :]
    return Invocation(os.path.basename(name), Path(name), arguments, Path("/"), {})


def installer_of(call: Invocation) -> Installer | None:
    running = (it for it in INSTALLERS if it.is_running(call))
    return installer_named(call.name) or next(running, None)


class Launches(Protocol):
    latest: dict[str, str]  # the last baseline that the agent has given out

    def given_by(self, pid: int) -> dict[str, str]:
        """The environment of a launcher's command."""

    def verb_above(self, process: Process) -> str:
        """That of the nearest launcher's command, if it is an installer."""


class ProxyCaller:
    """Looked up on first use, which must come while the connection is open."""

    def __init__(self, peer: Address, own: Address, launches: Launches) -> None:
        self._ends, self._launches = (peer, own), launches
        self.is_own_user = False  # once the server has admitted a request, and found so
        self.reuses = True  # whether the connection may carry another request
        self.wants_only_packages = True  # so what it reads and the catalog lacks is refused
        self.embeds_installer = False  # only its request shows that a Python installer is asking
        self.only_as = ""  # the one ecosystem that answers, where its host is not known as a source
        self.pipes_code = False  # what it downloads is unpacked or run, with no file in between
        self.is_watched = False  # the gate judges what it downloads, if that arrives whole
        self.awaits_server = False  # for the answer to a request that `direct` has left to it
        self.held_back = False  # whether the answer under way leaves out something that is held
        self.require: Require | None = None  # for the answers that the proxy passes on

    @cached_property
    def process(self) -> Process | None:
        """Another user's is found only by root, and only below a command of root's."""
        if (found := peer_socket(*self._ends)) and os.geteuid() in (0, found.user):
            for pid in _candidates():
                with suppress(OSError):
                    if _has_socket(pid, found.inode):
                        if pid not in _recent:
                            _recent.appendleft(pid)
                        process, is_own = _process_of(pid), found.user == os.geteuid()
                        return process if is_own or self._inherited(process) else None
        return None

    @cached_property
    def pids(self) -> frozenset[int]:
        return frozenset(it.pid for it in self.process.lineage) if self.process else frozenset()

    @cached_property
    def identities(self) -> frozenset[str]:
        """Of its process and the ancestors."""
        return frozenset(it.identity for it in (self.process.lineage if self.process else ()))

    @cached_property
    def env(self) -> dict[str, str]:
        if not self.process:
            return {}
        with suppress(OSError):  # a title has overwritten it, and a shell does not show its own
            if not (self._inherited(self.process) or self.process.env):
                return self._launches.latest
        return self._inherited(self.process)

    def _inherited(self, process: Process) -> dict[str, str]:
        """The nearest that has the baseline, since a tool such as tox passes on only a part.
        Another user's own does not count, or anybody could use the agent.
        """
        for each in process.lineage:
            if given := self._launches.given_by(each.pid):
                return given
            with suppress(OSError):
                if PROXY in each.env and each.user == os.geteuid():
                    return each.env
        return {}

    @property
    def command(self) -> str:
        """A key for the outermost `keel run`, or else for the process. Empty if it is unknown."""
        return self.env.get(COMMAND) or (str(self.process.pid) if self.process else "")

    def is_own_server(self, address: Address) -> bool:
        """Whether a process of its own command listens there, as in a test suite."""
        is_local = address[0] == "::1" or address[0].startswith("127.")
        with suppress(OSError):
            if is_local and (found := listening_socket(address)) and COMMAND in self.env:
                server = _owner_of_listener(found.inode)
                return bool(server and self._inherited(server).get(COMMAND) == self.env[COMMAND])
        return False

    @property
    def launched_verb(self) -> str:
        return self._launches.verb_above(self.process) if self.process else ""

    @cached_property
    def indexes(self) -> list[str]:
        """The sources that it names."""
        return self._read(named_sources)

    @cached_property
    def configured(self) -> list[str]:
        """Those of them that are in installers' own files and variables."""
        return self._read(configured_sources)

    @cached_property
    def defaults(self) -> list[str]:
        """Those of them that are only this machine's default index."""
        return self._read(machine_defaults)

    @cached_property
    def may_compare_provenance(self) -> bool:
        with suppress(OSError):
            if self.process and (installer := self.process.installer):
                return installer.may_compare_provenance(self.process.call)
        return True

    def _read(self, find: Callable[[Invocation], Iterable[str]]) -> list[str]:
        with suppress(OSError):
            if self.process:
                call = self.process.call
                if call.name == "curl":  # but a program that keel does not know may be like pip
                    call = call._replace(
                        arguments=[it for it in call.arguments if it not in _SHORT]
                    )
                return list(find(call._replace(env=self.env | dict(call.env))))
        return []

    def addresses_for(self, host: str, port: int) -> list[str]:
        """curl leaves the lookup of a name to its proxy, also if `--resolve` has the answer."""
        with suppress(OSError):
            if self.process and (call := self.process.call).name == "curl":
                given = Words(call.arguments, ["--resolve"]).values("--resolve")
                entries = (it.lower().removeprefix("+").split(":", 2) for it in given)
                stated = {(it[0], it[1]): it[2] for it in entries if len(it) == 3}
                found = stated.get((host, str(port))) or stated.get(("*", str(port))) or host
                return [it.strip("[]") for it in found.split(",")]
        return [host]

    def retry_pauses(self) -> Iterator[float]:
        """Those that curl is told to make while a port is closed. It cannot see that by a proxy."""
        with suppress(OSError, ValueError):
            if not self.process or (call := self.process.call).name != "curl":
                return
            words = Words(call.arguments, _RETRYING)
            if not words.has("--retry-connrefused") or words.has("--retry-all-errors"):
                return
            times, pause, limit = (float(words.value(it) or 0) for it in _RETRYING)
            began = time.monotonic()
            for number in range(int(times)):
                if limit and time.monotonic() - began >= limit:
                    return
                yield pause or min(2**number, _LONGEST_PAUSE)

    def proxy_for(self, scheme: str, authority: str) -> str:
        """The user's own proxy for `host:port`, or nothing."""

        def setting(name: str) -> str:
            return own_value(self.env, name) or own_value(self.env, name.upper()) or ""

        if not (proxy := setting(f"{scheme}_proxy") or setting("all_proxy")):
            return ""
        if is_exempt(authority, setting("no_proxy")):
            return ""
        return proxy if "://" in proxy else f"http://{proxy}"


CALLER: ContextVar[ProxyCaller | None] = ContextVar("caller", default=None)


def _process_of(pid: int) -> Process:
    """What was read of an installer is kept for a moment, since Yarn connects for each file."""
    global _installer
    new, now, (known, until) = Process(pid), time.monotonic(), _installer
    if known and now < until and (known.identity, known.parent) == (new.identity, new.parent):
        return known if known.words == new.words else new
    with suppress(OSError):
        _installer = (new, now + _KEPT_SECONDS) if new.installer else _installer
    return new


@lru_cache(maxsize=256)
def _owner_of_listener(inode: int) -> Process | None:
    for pid in _candidates():
        with suppress(OSError):
            if _has_socket(pid, inode):
                return Process(pid)
    return None


def _candidates() -> Iterator[int]:
    yield from tuple(_recent)
    yield from _newest_first()


def _newest_first() -> list[int]:
    pids = [int(name) for name in os.listdir("/proc") if name.isdecimal()]
    last = int(Path("/proc/loadavg").read_text().split()[-1])
    return sorted(pids, key=lambda pid: (pid > last, -pid))


def _has_socket(pid: int, inode: int) -> bool:
    wanted = f"socket:[{inode}]"
    for name in reversed(os.listdir(f"/proc/{pid}/fd")):
        with suppress(FileNotFoundError):
            if os.readlink(f"/proc/{pid}/fd/{name}") == wanted:
                return True
    return False
