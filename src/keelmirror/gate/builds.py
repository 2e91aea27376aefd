"""What each running Cargo, Go, Maven or Gradle has read, so that a later stop reaches its build.

A build links, packages and runs what it has compiled or loaded without reading it again. So once a
package that it has read is stopped, no program starts below it, and a JVM's build opens no archive.
The next build starts with nothing read. See journal/stops-during-a-build.md.
"""

from __future__ import annotations

from keelmirror.gate.outputs import start_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Collection, Iterable

    from keelmirror.gate.folders import Stop

    Package = bytes  # which only the agent reads

JVM = "maven"
SPAWNER = "/jspawnhelper"  # which becomes the program that a JVM starts, and is judged then
# keel.init.gradle touches the first file as a build begins, and opens the second before each task.
_BEGUN, BEFORE_TASK = "/keel-repositories", "/installers/extension/keel-maven.jar"


class Build:
    """One process of a build tool, with all below it."""

    def __init__(self, pid: int, ecosystem: str, *, is_daemon: bool = False) -> None:
        self.pid, self.ecosystem, self.is_daemon = pid, ecosystem, is_daemon
        self._began = start_of(pid)
        self.read: dict[Package, int] = {}  # with the round of verdicts in which each was allowed

    def is_running(self) -> bool:
        return bool(self._began) and start_of(self.pid) == self._began

    def judge(self, round_: int, ask: Callable[[list[Package]], list[Stop]]) -> list[Stop]:
        """A stopped package stays due, since its hold may end. Round -1 is for a last look."""
        read = self.read
        due = [package for package, it in [*read.items()] if it != round_ or round_ < 0]
        stops = ask(due) if due else []
        if not stops:
            read.update(dict.fromkeys(due, round_))
        return stops


class Builds:
    def __init__(self, lineage: Callable[[int], Iterable[int]], forget: Callable[[], None]) -> None:
        """`forget` ends the table's entries, by which a new build would read packages unseen."""
        self._lineage, self._forget = lineage, forget
        self._running: dict[int, Build] = {}
        self._has_cleared = False

    def begin(self, build: Build) -> None:
        self.running()
        self._running[build.pid] = build
        self._watch_again()

    def _watch_again(self) -> None:
        if self._has_cleared:
            self._has_cleared = False
            self._forget()

    def end(self, pid: int) -> None:
        """That process has become another program, as `cargo run` does."""
        self._running.pop(pid, None)

    def renew(self, words: list[str], pid: int) -> None:
        """If that program marks the start of a daemon's next build."""
        if words[0] == "touch" and "".join(words[1:]).endswith(_BEGUN):
            for build in [it for it in self.above(pid) if it.is_daemon][:1]:
                build.read = {}
                self._watch_again()

    def running(self) -> list[Build]:
        return [it for it in [*self._running.values()] if self._is_running(it)]

    def _is_running(self, build: Build) -> bool:
        if not (is_running := build.is_running()) and self._running.get(build.pid) is build:
            self.end(build.pid)
        return is_running

    def above(self, pid: int, ecosystem: str = "") -> list[Build]:
        """The innermost first. With an ecosystem, only its builds."""
        known = {at: it for at, it in [*self._running.items()] if ecosystem in ("", it.ecosystem)}
        found = list[Build]()
        for each in self._lineage(pid) if known else ():
            if (build := known.pop(each, None)) and self._is_running(build):
                found.append(build)
            if not known:
                break
        return found

    def have_read(self, ecosystem: str, packages: Collection[Package]) -> bool:
        """Whether all its builds have, so that the gate need not see who reads them next."""
        self._has_cleared |= bool(packages)
        return not any(
            it.ecosystem == ecosystem
            and any(package not in it.read for package in packages)
            and self._is_running(it)
            for it in ([*self._running.values()] if packages else ())
        )
