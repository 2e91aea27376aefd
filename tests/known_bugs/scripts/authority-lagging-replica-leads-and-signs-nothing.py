"""Holds if installs go on through an election that comes soon after a replica has returned (FLT-1,
P5).

Five replicas, all with disks that take 10 ms for a sync. One is down during some thousand small
writes, and starts again. It has the log within a second, and so votes and stands, but needs a
commit for each entry to bring its catalog up to date. Meanwhile the leader stalls for two
seconds, a few times, until the returned replica has won. Today it then keeps the lead while it
works off its backlog, and until then makes no entry: no write is saved and no beat is signed,
though four replicas are up to date and well.
Control: the same stalls disturb no install once it has caught up.
"""

import time

from lib.authority_kit import Site
from lib.product import Lab, Node, paused, require, run_check, wait_for, wheel

MAX_AGE, SYNC_MS, WRITES = 15, 10, 3000

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void linger(int fd) {
    char link[64], path[4096] = "";
    const char *folder = getenv("SLOW_FOLDER");
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder))
        && !access(getenv("SLOW_FLAG"), F_OK)) usleep(SYNC_MS * 1000);
}
#define SYNC(name) int name(int fd) { linger(fd); return ((int (*)(int))dlsym(RTLD_NEXT, #name))(fd); }
#define WRITE(name) ssize_t name(int fd, const void *data, size_t size, off_t at) { \
    if (fcntl(fd, F_GETFL) & O_DSYNC) linger(fd); \
    return ((ssize_t (*)(int, const void *, size_t, off_t))dlsym(RTLD_NEXT, #name))(fd, data, size, at); }
SYNC(fsync) SYNC(fdatasync) WRITE(pwrite) WRITE(pwrite64)
"""

JOB = """
import asyncio, os, sys
from keelmirror.client.writer import Writer
from keelmirror.config import load_client_config
from keelmirror.wire.writes import Stop
async def main():
    async with Writer(load_client_config(to="write")) as writer:
        for _ in range(int(sys.argv[1])):
            await writer.write([Stop("revoke", "sha256:" + os.urandom(32).hex(), "from a threat feed")])
asyncio.run(main())
"""


def check(lab: Lab) -> str:
    folder = lab.folder()
    (folder / "slow.c").write_text(SOURCE)
    lab.sh("cc", "-shared", "-fPIC", f"-DSYNC_MS={SYNC_MS}", "-o", "slow.so", "slow.c", "-ldl", cwd=folder).ok("cannot judge: cc")
    good, bad = (wheel(folder, name, "1.0") for name in ("steady", "stopped"))
    with Site(lab, authorities=5, mirrors=1, max_age=MAX_AGE, arguments=["--signers", "0"]) as site:

        def start(node: Node) -> None:
            node.start({"LD_PRELOAD": str(folder / "slow.so"), "SLOW_FOLDER": str(node.dir.resolve()),
                        "SLOW_FLAG": str(folder / "slow")})  # fmt: skip

        def stall_leaders(until: Node) -> None:
            for _ in range(12):
                if (leader := site.leader()) is until:
                    return
                with paused(leader):
                    time.sleep(2)
                time.sleep(0.3)

        site.publish(good, bad)
        *others, late = site.authorities
        for node in others:
            node.kill()
            start(node)
            node.wait_healthy()
        late.kill()
        site.admin.plain(lab.keel.with_name("python"), "-c", JOB, WRITES, timeout=400).ok("cannot judge: the writes")
        newest = site.status_of(site.leader())["version"]
        (folder / "slow").touch()  # only now, to keep the check short
        start(late)
        wait_for(lambda: site.status_of(late).get("version", 0) > 10, 60, "cannot judge: it did not start to catch up")
        stall_leaders(late)
        won = site.status_of(late)
        revoked = site.try_revoke(bad, patience=MAX_AGE)
        fetched = site.client().fetch(good, patience=5)
        print([(it.get("state"), it.get("version")) for it in map(site.status_of, site.authorities)], fetched.result.text[:250])
        site.await_version(newest, [late], 300)
        late.wait_healthy()
        with paused(site.leader()):
            time.sleep(2)
        stall_leaders(late)
        time.sleep(MAX_AGE)
        site.client().fetch(good).delivered("cannot judge: after elections among replicas that are up to date")
    figure = (f"the returned replica is {won['state']} at version {won['version']} of {newest};"
              f" `keel revoke` then exits {revoked.code}, and a valid fetch {fetched.code}")  # fmt: skip
    require(revoked.code == fetched.code == 0, figure)
    return figure


run_check(check)
