"""Which programs the gate hands over as they start, and to what.

An installer goes to a launcher, as it would through its shim, and so gets keel's settings and exit
codes. A setuid program goes outside the gate. Neither is a judgement: the gate judges what stays.
"""

from __future__ import annotations

import os
import stat
import sys

from keelmirror.gate import outside, starting
from keelmirror.gate.programs import call_of_installer
from keelmirror.gate.replacing import replace

SETTINGS = "KEEL_HANDING_OVER"  # the launcher's path, and three lists of names, between bars
_SHIMS = "/keel-shims/"
_MOST_NOTED = 10_000


class HandOver:
    def __init__(self, env: dict[str, str]) -> None:
        """`env` is the shell's, or the command's."""
        self._launcher, *lists = env[SETTINGS].rsplit("|", 3)
        self._installers, self._interpreters, carried = ({*it.split(",")} for it in lists)
        self._carried = [os.fsencode(f"{it}={env[it]}") for it in carried if it in env]
        self._needed = sys.executable, self._launcher, env["KEEL_HOME"]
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
        names = {it.partition(b"=")[0] for it in _read(pid, "environ").split(b"\0")}
        lost = [it for it in self._carried if it.partition(b"=")[0] not in names]
        first = sys.executable, "-IS", self._launcher, "--handed", program
        return replace(pid, [*map(os.fsencode, first)], [] if b"KEEL_HOME" in names else lost)

    def _can_run_keel(self, pid: int) -> bool:
        """Not as another user, or in a container."""
        try:
            is_own = os.stat(f"/proc/{pid}").st_uid == os.geteuid()
            pairs = ((os.stat(it), os.stat(f"/proc/{pid}/root{it}")) for it in self._needed)
            return is_own and all(os.path.samestat(*it) for it in pairs)
        except OSError:
            return False

    def _is_installer(self, program: str, pid: int) -> bool:
        words = os.fsdecode(call := _read(pid, "cmdline")).split("\0")[:-1]
        if not words or self._launcher in words[:12]:
            return False
        if self._is_named(program) or self._is_named(words[0]):
            return True
        if not self._interpreters.isdisjoint(map(_plain_name, (program, words[0]))):
            return self._interprets_installer(words, pid)
        return call_of_installer(program, call) not in (b"", call)  # a native one, renamed

    def _is_named(self, path: str) -> bool:
        """As `Installer.answers_to`."""
        suffix = (name := os.path.basename(path)).partition(".")[2]
        is_listed = (
            name if suffix and not suffix[0].isdigit() else _plain_name(name)
        ) in self._installers
        return is_listed and _SHIMS not in path

    def _interprets_installer(self, words: list[str], pid: int) -> bool:
        """It knows no option, so each word after one may be its value, or else the script."""
        for at, word in enumerate(words[1:], 1):
            if word == "-c":
                break
            if not word.startswith("-"):
                if self._is_named(word) or self._is_named(_linked_program(word, pid)):
                    return True
                if not words[at - 1].startswith("-"):
                    break
            elif not word.startswith("--") and "m" in word:
                module = word.partition("m")[2] or "".join(words[at + 1 : at + 2])
                return _plain_name(module) in self._installers
        return False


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
