"""Holds if revocations are saved and installs go on while the disk of one replica of three has
stalled, and that one leads.

P2 and P5 let any minority fail, and docs/reliability.md says that installs do not notice a
frozen leader, and that a node which is stuck for 20 s aborts. Here every sync below the leader's
data folder waits, as when a network volume hangs. Then one file is revoked. Today the leader
waits for its catalog's commit in a thread, while its event loop goes on sending heartbeats. So
nobody is elected, the watchdog sees nothing, no further entry is made, and no beat: for as long
as the stall lasts nothing can be revoked, and from `max-age` on every install is refused, with
two sound replicas standing by.
Control: the same stall on a follower disturbs nothing.
"""

import time

from lib.authority_kit import Site
from lib.product import Lab, Node, require, run_check, sleep_until, wheel

MAX_AGE, STALL = 30, 40

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int synced(const char *name, int fd) {
    char link[64], path[4096] = "";
    const char *folder = getenv("STALL_FOLDER"), *flag = getenv("STALL_FLAG");
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder)))
        while (!access(flag, F_OK)) usleep(20000);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}
int fsync(int fd) { return synced("fsync", fd); }
int fdatasync(int fd) { return synced("fdatasync", fd); }
"""


def check(lab: Lab) -> str:
    folder = lab.folder()
    (folder / "stall.c").write_text(SOURCE)
    lab.sh("cc", "-shared", "-fPIC", "-o", "stall.so", "stall.c", "-ldl", cwd=folder).ok("cannot judge: cc")
    good, *bad = (wheel(folder, f"stall-{number}", "1.0") for number in range(5))
    with Site(lab, authorities=3, mirrors=2, max_age=MAX_AGE) as site:
        site.publish(good, *bad)
        for node in site.authorities:
            node.kill()
            node.start({"LD_PRELOAD": str(folder / "stall.so"), "STALL_FOLDER": str(node.dir.resolve()),
                        "STALL_FLAG": str(folder / node.name)})  # fmt: skip
            node.wait_healthy()
        for mirror in site.mirrors:
            site.client(mirror).fetch(good).delivered("cannot judge: before any stall")

        def stalled(node: Node) -> tuple[int, int, str]:
            """The exit codes of a revocation and of a valid fetch, late in the stall."""
            began = time.monotonic()
            (folder / node.name).touch()
            try:
                site.try_revoke(bad.pop(), patience=10)
                sleep_until(began + STALL - 10)
                revoked = site.try_revoke(bad.pop(), patience=10)
                sleep_until(began + STALL)
                fetched = site.client().fetch(good, patience=10)
                states = ", ".join(site.status_of(it).get("state", "down") for it in site.authorities)
                print(f"{node.name} stalled: {states}\n{revoked.text[:300]}\n{fetched.result.text[:300]}")
                return revoked.code, fetched.code, site.status_of(node).get("state", "down")
            finally:
                (folder / node.name).unlink()

        leader = site.leader()
        follower = next(it for it in site.authorities if it is not leader)
        control = stalled(follower)
        require(control[:2] == (0, 0), f"cannot judge: with a follower's disk stalled, the exit codes are {control[:2]}")
        if not follower.processes():
            follower.start()
        follower.wait_healthy()
        time.sleep(3)
        revoke, fetch, state = stalled(site.leader())
    figure = (f"{STALL} s into a stall of the leader's disk, `keel revoke` exits {revoke}, a valid fetch exits {fetch},"
              f" and that replica is {state}")  # fmt: skip
    require((revoke, fetch) == (0, 0), figure)
    return figure


run_check(check)
