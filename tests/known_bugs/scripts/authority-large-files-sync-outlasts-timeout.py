"""Any file of up to 16 GiB can be published (FILE-1), and with slow disks "writes go at their pace" (docs/reliability.md).

A replica takes a large upload into the page cache, and syncs it once at the end. A sound disk of 125 MB/s needs 34 s for
4 GiB, against the default timeout of 30 s. This is scaled down: a preloaded library makes a sync take a second for each
4 MiB written to that file since its last one, and the file has 160 MiB. The timeout is the default.
Right: the publish exits 0. Today it exits 1, "may or may not have been saved: no progress for 30 s", and saves nothing.
With three replicas, four tries in a row fail so.
Cause: `OriginStore._take_large` sends nothing while `BlobStore._keep` syncs the whole spool, and nothing is synced
while it arrives. `Copier._fill` waits for a follower's sync in the same way.
Control: 160 MiB in 8 files take as long on the same disk, and are published.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import _preloaded, run
from authority_kit import Site
from product import require

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static ino_t inodes[4096];
static off_t sizes[4096];
static void take_time(int fd) {
    char link[64], path[4096] = "";
    struct stat it;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 4095) < 0 || !strstr(path, "/spool/") || fstat(fd, &it)) return;
    int at = it.st_ino % 4096;
    long ms = (it.st_size - (inodes[at] == it.st_ino && sizes[at] < it.st_size ? sizes[at] : 0)) / 4194;
    inodes[at] = it.st_ino, sizes[at] = it.st_size;
    for (struct timespec left = {ms / 1000, ms % 1000 * 1000000}; nanosleep(&left, &left);) {}
}
#define SYNC(name) int name(int fd) { take_time(fd); return ((int (*)(int))dlsym(RTLD_NEXT, #name))(fd); }
SYNC(fsync)
SYNC(fdatasync)
"""


def check(lab):
    with Site(lab, mirrors=1, max_age=90, arguments=["--signers", 0]) as site:
        for replica in site.authorities:
            replica.kill()
            replica.start(_preloaded(lab, SOURCE))
            replica.wait_healthy()

        def publish(name, count):
            paths = [lab.folder() / f"{number}.bin" for number in range(count)]
            for path in paths:
                path.write_bytes(os.urandom((160 << 20) // count))
            return site.admin.keel("publish", "--as", f"pkg:generic/{name}@1", *paths)

        control = publish("control", 8).ok("cannot judge: the control")
        result = publish("model", 1)
    figure = f"8 files took {control.seconds:.0f} s; one of that size exits {result.code} after {result.seconds:.0f} s"
    require(result.code == 0, f"{figure}: {result.text[:130]}")
    return figure


run(check)
