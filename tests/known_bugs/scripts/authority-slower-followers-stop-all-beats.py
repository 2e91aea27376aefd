"""Holds if installs go on under a steady stream of writes while the leader's disk is faster than
the other replicas' (P5).

No node is down, and every write is confirmed. Each sync takes 30 ms on the two followers, as on
spinning or network disks, and one job revokes one digest after another through a `Writer`. A
write is saved once a follower has it in its log, which takes one sync, and nothing else holds
the leader back. But a follower applies each entry in a commit of its own, which takes two, and
signs nothing while it is over 8 entries behind. So today the followers fall ever further behind,
no beat is signed for as long as the writes last, no saved revocation reaches a mirror, and from
`max-age` on every install is refused.
Controls: the same writes with even disks, and the slow disks with no writes, refuse nothing.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wheel
from lib.time_kit import beat_age

MAX_AGE, SYNC_MS = 20, 30
SECONDS = MAX_AGE + 15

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
import asyncio, os, pathlib, sys
from keelmirror.client.writer import Writer
from keelmirror.config import load_client_config
from keelmirror.wire.writes import Stop
async def main():
    saved = 0
    async with Writer(load_client_config(to="write")) as writer:
        while not pathlib.Path(sys.argv[1]).exists():
            await writer.write([Stop("revoke", "sha256:" + os.urandom(32).hex(), "from a threat feed")])
            saved += 1
    print(saved)
asyncio.run(main())
"""


def check(lab: Lab) -> str:
    folder = lab.folder()
    (folder / "slow.c").write_text(SOURCE)
    build = "cc", "-shared", "-fPIC", f"-DSYNC_MS={SYNC_MS}", "-o", "slow.so", "slow.c", "-ldl"
    lab.sh(*build, cwd=folder).ok("cannot judge: cc")
    good = wheel(folder, "steady", "1.0")
    with Site(lab, authorities=3, mirrors=1, max_age=MAX_AGE) as site:
        site.publish(good)
        for node in site.authorities:
            node.kill()
            node.start({"LD_PRELOAD": str(folder / "slow.so"), "SLOW_FOLDER": str(node.dir.resolve()),
                        "SLOW_FLAG": str(folder / node.name)})  # fmt: skip
            node.wait_healthy()

        def phase(slow: bool, writes: bool) -> tuple[int, str]:
            leader, over = site.leader(), lab.folder() / "over"
            for node in site.authorities:
                (folder / node.name).touch() if slow and node is not leader else (folder / node.name).unlink(missing_ok=True)
            if not writes:
                over.touch()
            with ThreadPoolExecutor() as pool:
                job = pool.submit(site.admin.plain, lab.keel.with_name("python"), "-c", JOB, over)
                time.sleep(SECONDS)
                fetched, age = site.client().fetch(good, patience=10), beat_age(site.mirrors[0])
                states = [(it.get("state"), it.get("version")) for it in map(site.status_of, site.authorities)]
                over.touch()
            print(states, fetched.result.text[:250].strip())
            saved = job.result().ok("cannot judge: the job").out.strip()
            return fetched.code, f"all {saved} writes were confirmed, and the beat is {age:.0f} s old"

        for slow, writes in ((False, True), (True, False)):
            code, how = phase(slow, writes)
            require(code == 0, f"cannot judge: in a control a fetch exits {code}: {how}")
        code, how = phase(True, True)
    figure = f"after {SECONDS} s of writes with slower followers a valid fetch exits {code}: {how}"
    require(code == 0, figure)
    return figure


run_check(check)
