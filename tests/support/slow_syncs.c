/* Each sync waits for the milliseconds that the symbolic link $SLOW_SYNCS names at the time.
   With $SLOW_BELOW, only those of paths that have that text do. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static long delay_ms(void) {
    char text[32] = "";
    return readlink(getenv("SLOW_SYNCS"), text, sizeof text - 1) > 0 ? atol(text) : 0;
}

static int is_slow(int fd) {
    char link[32], path[4096] = "", *below = getenv("SLOW_BELOW");
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return !below || (readlink(link, path, sizeof path - 1) > 0 && strstr(path, below));
}

static int slowly(const char *name, int fd) {
    for (long waited = 0; is_slow(fd) && waited < delay_ms(); waited += 10)
        usleep(10000);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}

int fsync(int fd) { return slowly("fsync", fd); }
int fdatasync(int fd) { return slowly("fdatasync", fd); }
