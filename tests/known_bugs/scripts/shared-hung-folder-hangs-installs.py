"""Trouble with the shared cache costs only time (SHARE-4, P5), and `--timeout` limits the time without progress (CMD-9).

KEEL_SHARED_CACHE is on a file system that stops answering, as a hard NFS mount or a stalled volume does. A preloaded
library makes mkdir and open below that folder wait for as long as a switch is on. The cluster and KEEL_HOME are well.
Right: `keel fetch --timeout 5` gets its file from the mirror. Today it has neither ended nor said anything after 40 s.
Cause: `SharedCache._opened` and `SharedFolder` make their system calls on the event loop, with no deadline, so no timer
runs either.
Control: with the library and the switch off, and with the switch on and no KEEL_SHARED_CACHE, the fetch exits 0.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import _preloaded, run
from product import HUNG, Cluster, require, wheel

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
#define HANGS(name) int name(const char *path, int one, int two) { \
    while (!strncmp(path, FOLDER, strlen(FOLDER)) && !access(SWITCH, F_OK)) usleep(100000); \
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, #name))(path, one, two); }
HANGS(open)
HANGS(open64)
HANGS(mkdir)
"""


def check(lab):
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        cluster.publish(package := wheel(lab.folder(), "lib", "1.0"))
        shared, switch = lab.folder() / "shared", lab.folder() / "on"
        hanging = _preloaded(lab, SOURCE, f'FOLDER="{shared}"', f'SWITCH="{switch}"')
        sharing = hanging | {"KEEL_SHARED_CACHE": str(shared)}
        cluster.client(env=sharing).fetch(package, patience=5).delivered(
            "cannot judge: a sound shared cache"
        )
        switch.touch()
        cluster.client(env=hanging).fetch(package, patience=5).delivered(
            "cannot judge: no shared cache"
        )
        fetched = cluster.client(env=sharing).fetch(package, patience=5, timeout=40)
        switch.unlink()
    how = "has not ended after 40 s" if fetched.code == HUNG else f"exits {fetched.code}"
    require(
        fetched.right,
        f"with the shared cache hung, keel fetch --timeout 5 {how}, and says {fetched.result.text[:100]!r}",
    )
    return f"delivered after {fetched.result.seconds:.0f} s"


run(check)
