/* Each sync waits for the milliseconds that the symbolic link $SLOW_SYNCS names at the time. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

static long delay_ms(void) {
    char text[32] = "";
    return readlink(getenv("SLOW_SYNCS"), text, sizeof text - 1) > 0 ? atol(text) : 0;
}

static int slowly(const char *name, int fd) {
    for (long waited = 0; waited < delay_ms(); waited += 10)
        usleep(10000);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}

int fsync(int fd) { return slowly("fsync", fd); }
int fdatasync(int fd) { return slowly("fdatasync", fd); }
