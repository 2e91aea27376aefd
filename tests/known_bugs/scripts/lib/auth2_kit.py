"""For checks of the authority: a restore that leaves a mirror out, a cut route, and a slow disk."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterable
from pathlib import Path

from authority_kit import Site, empty
from product import Lab, Node, run_check, wait_for, wheel


class Parted(Site):
    """Two mirrors. `near` shares the replicas' fate, and `late` is down during the restore."""

    def __init__(self, lab: Lab, arguments: Iterable[object] = (), authorities: int = 1) -> None:
        super().__init__(
            lab, authorities=authorities, mirrors=2, arguments=["--signers", 0, *arguments]
        )
        self.saved = lab.folder() / "backup"

    @property
    def near(self) -> Node:
        return self.mirrors[0]

    @property
    def late(self) -> Node:
        return self.mirrors[1]

    def back_up(self) -> None:
        self.backup(self.saved).ok("cannot judge: the backup")

    def settle(self, *nodes: Node) -> None:
        """Until these nodes, or all mirrors, have the leader's version."""
        self.await_version(
            self.status_of(self.leader())["version"], list(nodes) or self.mirrors, 60
        )

    def lose_and_restore(self, late_is_down: bool = True) -> None:
        """All nodes but `late` lose their disks, and the backup is restored as the manual says."""
        self.settle()
        lost = [node for node in self.nodes if node is not self.late]
        for node in [*lost, *[self.late] * late_is_down]:
            node.kill()
        for node in lost:
            empty(node)
        without = [*self.authorities[1:], self.near, *[self.late] * late_is_down]
        self.restore(self.saved, *without).ok("cannot judge: the restore")
        for node in lost:
            node.start()
        for node in lost:
            wait_for(node.healthy, 60, f"cannot judge: {node.name} did not serve after the restore")

    def late_returns(self) -> None:
        """And is merged."""
        if not self.late.processes():
            self.late.start()
        self.settle(self.late)
        time.sleep(1)
        self.settle()


_CUT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
int connect(int fd, const struct sockaddr *to, socklen_t size) {
    if (to->sa_family == AF_INET && ntohs(((struct sockaddr_in *)to)->sin_port) == PORT) return errno = EHOSTUNREACH, -1;
    return ((int (*)(int, const struct sockaddr *, socklen_t))dlsym(RTLD_NEXT, "connect"))(fd, to, size);
}
"""
_SLOW = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>
#define SYNC(name) int name(int fd) { \
    struct timespec left = {MS / 1000, MS % 1000 * 1000000L}; \
    while (!access(SWITCH, F_OK) && nanosleep(&left, &left)) {} \
    return ((int (*)(int))dlsym(RTLD_NEXT, #name))(fd); }
SYNC(fsync)
SYNC(fdatasync)
"""


def _preloaded(lab: Lab, source: str, *defines: str) -> dict[str, str]:
    (folder := lab.folder("fault")).joinpath("fault.c").write_text(source)
    build = (
        "cc",
        "-shared",
        "-fPIC",
        *(f"-D{it}" for it in defines),
        "fault.c",
        "-o",
        "fault.so",
        "-ldl",
    )
    lab.sh(*build, cwd=folder).ok("cannot judge: the C compiler")
    return {"LD_PRELOAD": str(folder / "fault.so")}


def cut_off_from(lab: Lab, node: Node) -> dict[str, str]:
    """The environment of a command that has no route to this node."""
    return _preloaded(lab, _CUT, f"PORT={node.url.rpartition(':')[2]}")


def slow_disk(lab: Lab, seconds: float, switch: Path) -> dict[str, str]:
    """The environment of a node whose every sync takes so long, once the file `switch` exists."""
    return _preloaded(lab, _SLOW, f"MS={int(seconds * 1000)}", f'SWITCH="{switch}"')


def many_wheels(lab: Lab, count: int) -> Path:
    """A folder of them. Each makes two blobs: itself and its metadata."""
    folder = lab.folder("many")
    for number in range(count):
        wheel(folder, f"p{number % 2000}", f"{number}.0")
    return folder


def within(seconds: float, probe: Callable[[], object], every: float = 0.3):
    """The first true answer of `probe`, or else its last."""
    deadline = time.monotonic() + seconds
    while not (answer := probe()) and time.monotonic() < deadline:
        time.sleep(every)
    return answer


def run(check: Callable[[Lab], str]) -> None:
    run_check(check, setup=not Path(".venv/bin/keel").exists())
