/* Calls that name a path with the text $HUNG_PATH never return. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define HANGS(name)                                                                    \
    int name(const char *path, int one, int two) {                                     \
        while (strstr(path, getenv("HUNG_PATH")))                                      \
            sleep(1);                                                                  \
        return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, #name))(path, one, two); \
    }

HANGS(open)
HANGS(open64)
HANGS(mkdir)

int openat64(int folder, const char *path, int flags, int mode) {
    while (strstr(path, getenv("HUNG_PATH")))
        sleep(1);
    int (*real)(int, const char *, int, int) = dlsym(RTLD_NEXT, "openat64");
    return real(folder, path, flags, mode);
}
