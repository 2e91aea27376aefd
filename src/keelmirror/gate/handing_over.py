"""Which programs the gate hands over as they start, and to what.

An installer goes to a launcher, as it would through its shim, and so gets keel's settings and exit
codes. A setuid program goes outside the gate, and a downloader with a pipe goes to a relay.
None of it is a judgement: the gate judges what stays.
"""

from __future__ import annotations

import os
import stat
import sys

from keelmirror.gate import certifi_bundles, outside, starting
from keelmirror.gate.interpreters import own_words
from keelmirror.gate.libraries import built_library
from keelmirror.gate.programs import RELAY, call_of_installer, command_line, is_relay
from keelmirror.gate.replacing import replace

SETTINGS = "KEEL_HANDING_OVER"  # the launcher's path, and three lists of names, between bars
CLEARED = "KEEL_CLEARED"  # tells that launcher that a script had taken keel's variables away
_SHIMS = "/keel-shims/"
_DOWNLOADERS = {"curl", "wget"}
_PROXY, _TRUST = "KEEL_PROXY", "/run/trust/"
_LOADERS_ADDRESS = 7  # AT_BASE
_MOST_NOTED = 10_000


class HandOver:
    def __init__(self, env: dict[str, str]) -> None:
        """`env` is the shell's, or the command's."""
        self._launcher, *lists = env[SETTINGS].rsplit("|", 3)
        self._installers, self._interpreters, carried = ({*it.split(",")} for it in lists)
        self._carried = [os.fsencode(f"{it}={env[it]}") for it in carried if it in env]
        self._needed = sys.executable, self._launcher, env["KEEL_HOME"]
        agent = env.get(_PROXY, "").rpartition("/")[2] or _TRUST
        network = (f"{name}={it}" for name, it in env.items() if agent in it or _TRUST in it)
        self._network = [*map(os.fsencode, network)]
        self._ca = env.get("SSL_CERT_FILE", "")
        self._has_library = bool(built_library("_restart"))
        self._gone_outside = set[tuple[int, bytes]]()

    def to_outside(self, program: str, pid: int) -> bool:
        """Once, since it comes back if it cannot be started there."""
        if not (starting.gains_privileges(program, any_setuid=True) and self._can_run_keel(pid)):
            return False
        if len(self._gone_outside) > _MOST_NOTED:
            self._gone_outside.clear()
        process = pid, _read(pid, "stat").rpartition(b")")[2].split()[19]
        if process in self._gone_outside:
            return False
        self._gone_outside.add(process)
        return replace(pid, [*map(os.fsencode, outside.command(program, named=True))], [])

    def to_launcher(self, program: str, pid: int) -> bool:
        """What has lost keel's variables gets those back by which the launcher finds the agent."""
        if not (self._is_installer(program, pid) and self._can_run_keel(pid)):
            return False
        names = {*map(os.fsencode, _variables(pid))}
        lost = [it for it in self._carried if it.partition(b"=")[0] not in names]
        lost.append(os.fsencode(f"{CLEARED}=1"))
        first = sys.executable, "-IS", self._launcher, "--handed", program
        return replace(pid, [*map(os.fsencode, first)], [] if b"KEEL_HOME" in names else lost)

    def with_network(self, program: str, pid: int) -> bool:
        """Where no launcher could reach the agent, an installer that has lost keel's variables
        starts again with just the proxy and the CA. Java would not heed them.
        """
        if _PROXY in _variables(pid) or program.endswith("/java") or not _sees(pid, self._ca):
            return False
        own = program.removeprefix(f"/proc/{pid}/root")
        return replace(pid, [], self._network, os.fsencode(own))

    def with_hook(self, program: str, pid: int) -> bool:
        """A Python in which the gate's library cannot run the hook starts again with the hook on
        PYTHONPATH. That puts the variable back, so no script or child sees it. One that heeds no
        PYTHONPATH starts again without the variables that the hook would have made harmless.
        """
        if (name := _plain_name(program)) not in ("python", "pypy"):
            return False
        if name == "python" and self._has_library and not _is_static(pid):
            return False
        env, words = _variables(pid), command_line(pid).split(b"\0")[1:6]
        if starting.BEFORE_HOOK in env:
            return False
        if any(map(_skips_pythonpath, words)):
            emptied = [*map(os.fsencode, certifi_bundles.changes_for(env))]
            may_start = emptied and name == "python" and _sees(pid, self._ca)
            return bool(may_start and replace(pid, [], emptied, os.fsencode(program)))
        if not _sees(pid, hook := env.get("KEEL_PYTHON_HOOK", "")):
            return False
        path = ":".join(filter(None, [os.path.dirname(hook), own := env.get("PYTHONPATH")]))
        before = os.fsdecode(_read(pid, "comm")) + ("" if own is None else f"={own}")
        changes = f"PYTHONPATH={path}", f"{starting.BEFORE_HOOK}={before}"
        return replace(pid, [], [*map(os.fsencode, changes)], os.fsencode(program))

    def to_relay(self, program: str, pid: int) -> bool:
        """A downloader whose output another program reads, unless a relay has started it."""
        names = program, os.fsdecode(command_line(pid).partition(b"\0")[0])  # as BusyBox has one
        if _DOWNLOADERS.isdisjoint(map(_plain_name, names)):
            return False
        if stat.S_IFMT(os.stat(f"/proc/{pid}/fd/1").st_mode) not in (stat.S_IFIFO, stat.S_IFSOCK):
            return False
        parent = int(_read(pid, "stat").rpartition(b")")[2].split()[1])
        if is_relay(parent) or not self._can_run_keel(pid):
            return False
        first = sys.executable, "-IS", RELAY, self._needed[-1], program
        return replace(pid, [*map(os.fsencode, first)], [])

    def _can_run_keel(self, pid: int) -> bool:
        return _sees(pid, *self._needed)

    def _is_installer(self, program: str, pid: int) -> bool:
        words = os.fsdecode(call := _read(pid, "cmdline")).split("\0")[:-1]
        if not words or self._launcher in words[:12]:
            return False
        if self._is_named(program) or self._is_named(words[0]):
            return True
        for name in map(_plain_name, (program, words[0])):
            if name in self._interpreters:
                return self._interprets_installer(own_words(name, words), pid)
        return call_of_installer(program, call) not in (b"", call)  # a native one, renamed

    def _is_named(self, path: str) -> bool:
        """As `Installer.answers_to`."""
        suffix = (name := os.path.basename(path)).partition(".")[2]
        is_listed = (
            name if suffix and not suffix[0].isdigit() else _plain_name(name)
        ) in self._installers
        return is_listed and _SHIMS not in path

    def _interprets_installer(self, words: list[str], pid: int) -> bool:
        """An option's value counts too, as a jar on the class path does."""
        for at, word in enumerate(words[1:], 1):
            if not word.startswith("-"):
                if self._is_named(word) or self._is_named(_linked_program(word, pid)):
                    return True
            elif not word.startswith("--") and "m" in word:
                module = word.partition("m")[2] or "".join(words[at + 1 : at + 2])
                return _plain_name(module) in self._installers
        return False


def _sees(pid: int, *paths: str) -> bool:
    """Not as another user, or in a container."""
    try:
        is_own = os.stat(f"/proc/{pid}").st_uid == os.geteuid()
        pairs = ((os.stat(it), os.stat(f"/proc/{pid}/root{it}")) for it in paths)
        return is_own and all(os.path.samestat(*it) for it in pairs)
    except OSError:
        return False


def _variables(pid: int) -> dict[str, str]:
    pairs = (os.fsdecode(it).partition("=") for it in _read(pid, "environ").split(b"\0"))
    return {name: value for name, _, value in pairs}


def _is_static(pid: int) -> bool:
    told = memoryview(_read(pid, "auxv")).cast("L")
    return (_LOADERS_ADDRESS, 0) in zip(told[::2], told[1::2], strict=False)


def _skips_pythonpath(word: bytes) -> bool:
    return word[:1] == b"-" and word[1:].lstrip(b"bBdiOqPRsuvx")[:1] in (b"I", b"E", b"S")


def _plain_name(path: str) -> str:
    return os.path.basename(path).partition(".")[0].rstrip("0123456789-")


def _linked_program(word: str, pid: int) -> str:
    try:
        mode = os.stat(path := os.path.join(f"/proc/{pid}/cwd", word)).st_mode
    except OSError:
        return ""
    return os.path.realpath(path) if stat.S_ISREG(mode) and mode & stat.S_IXUSR else ""


def _read(pid: int, name: str) -> bytes:
    with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
        return file.read()
