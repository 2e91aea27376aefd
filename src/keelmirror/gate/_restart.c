/* The library that the gate has glibc's loader add to each program. See preloading.py.
 *
 * A paused call fails with EINTR if a signal comes before the gate has received it. It has then
 * done nothing, so these wrappers make it again.
 *
 * In a Python, they also run the file that KEEL_PYTHON_HOOK names.
 *
 * It names no C library, so it loads under any version. The wrappers may run in a signal handler.
 */
#define _GNU_SOURCE
#undef _FILE_OFFSET_BITS
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#pragma weak dlsym /* which before glibc 2.34 only some programs have */
FILE *_IO_fopen(const char *, const char *) __attribute__((weak));

int Py_IsInitialized(void) __attribute__((weak));
int Py_AddPendingCall(int (*)(void *), void *) __attribute__((weak));
int PyRun_SimpleStringFlags(const char *, void *) __attribute__((weak));
int PySys_AddAuditHook(void *, void *) __attribute__((weak)); /* which 3.8 was the first to have */

static int run_hook(void *unused) {
    PyRun_SimpleStringFlags(
        "exec('import posix, sys\\n"
        "try:\\n"
        " __file__ = posix.environ[b\"KEEL_PYTHON_HOOK\"].decode(errors=\"surrogateescape\")\\n"
        " with open(__file__, \"rb\") as file: sys.flags.no_site or exec(file.read())\\n"
        "except (OSError, KeyError): pass', {'__name__': 'keel_imports'})", NULL);
    return 0;
}

/* A Python's first open after its start comes before any import from a file. It holds no lock of
 * Python's then, so its main thread is asked to do the work. */
static void hook_python(void) {
    static bool is_done;
    if (is_done || !PySys_AddAuditHook || !Py_IsInitialized()) return;
    is_done = true;
    if (getenv("KEEL_PYTHON_HOOK")) Py_AddPendingCall(run_hook, NULL);
}

/* Opening a pipe or a device may wait by itself, and a signal must still end that. */
static bool may_wait(int folder, const char *path) {
    struct stat status;
    bool waits = !syscall(SYS_newfstatat, folder, path, &status, 0) &&
                 (S_ISFIFO(status.st_mode) || (S_ISCHR(status.st_mode) && status.st_rdev >> 8 != 1));
    errno = EINTR; /* major number 1 has /dev/null and /dev/urandom */
    return waits;
}

/* Calls the next definition of `name`, or else evaluates `plain`. */
#define RESTARTING(name, failure, restarts, plain, ...)                                            \
    static __typeof__(&name) next;                                                                 \
    int before = errno;                                                                            \
    if (!next && dlsym) next = dlsym(RTLD_NEXT, #name);                                            \
    for (;;) {                                                                                     \
        errno = before;                                                                            \
        __auto_type result = next ? next(__VA_ARGS__) : plain;                                     \
        if (result != failure || errno != EINTR || !(restarts)) return result;                     \
    }

#define CALL(name, parameters, plain, ...)                                                         \
    int name parameters { RESTARTING(name, -1, true, plain, __VA_ARGS__) }

CALL(mkdir, (const char *path, mode_t mode), syscall(SYS_mkdirat, AT_FDCWD, path, mode), path, mode)
CALL(mkdirat, (int at, const char *path, mode_t mode), syscall(SYS_mkdirat, at, path, mode), at, path, mode)
CALL(rename, (const char *old, const char *new),
     syscall(SYS_renameat, AT_FDCWD, old, AT_FDCWD, new), old, new)
CALL(renameat, (int from, const char *old, int to, const char *new),
     syscall(SYS_renameat, from, old, to, new), from, old, to, new)
CALL(renameat2, (int from, const char *old, int to, const char *new, unsigned flags),
     syscall(SYS_renameat2, from, old, to, new, flags), from, old, to, new, flags)
CALL(access, (const char *path, int mode), syscall(SYS_faccessat, AT_FDCWD, path, mode), path, mode)
#ifdef __aarch64__ /* where these are paused too */
CALL(execve, (const char *path, char *const *argv, char *const *env),
     syscall(SYS_execve, path, argv, env), path, argv, env)
CALL(execv, (const char *path, char *const *argv), syscall(SYS_execve, path, argv, environ), path, argv)
#endif

#define OPENING(name, at, mode, ...)                                                               \
    hook_python();                                                                                 \
    RESTARTING(name, -1, !may_wait(at, path), syscall(SYS_openat, at, path, flags, mode), __VA_ARGS__)

#define READ_MODE                                                                                  \
    va_list rest;                                                                                  \
    va_start(rest, flags);                                                                         \
    int mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, int) : 0;        \
    va_end(rest)

/* The names that end in _2 are those of _FORTIFY_SOURCE. */
#define OPENS(size)                                                                                \
    int open##size(const char *path, int flags, ...) {                                             \
        READ_MODE;                                                                                 \
        OPENING(open##size, AT_FDCWD, mode, path, flags, mode)                                     \
    }                                                                                              \
    int openat##size(int at, const char *path, int flags, ...) {                                   \
        READ_MODE;                                                                                 \
        OPENING(openat##size, at, mode, at, path, flags, mode)                                     \
    }                                                                                              \
    int __open##size##_2(const char *path, int flags) {                                            \
        OPENING(__open##size##_2, AT_FDCWD, 0, path, flags)                                        \
    }                                                                                              \
    int __openat##size##_2(int at, const char *path, int flags) {                                  \
        OPENING(__openat##size##_2, at, 0, at, path, flags)                                        \
    }                                                                                              \
    FILE *fopen##size(const char *path, const char *how) {                                         \
        RESTARTING(fopen##size, NULL, !may_wait(AT_FDCWD, path), _IO_fopen(path, how), path, how)  \
    }
OPENS()
OPENS(64)

/* A failure leaves the name that it has tried in place of the six X. */
char *mkdtemp(char *path) {
    static __typeof__(&mkdtemp) next;
    if (!next && dlsym) next = dlsym(RTLD_NEXT, "mkdtemp");
    for (;; memset(path + strlen(path) - 6, 'X', 6)) {
        if (next ? next(path) != NULL : *mktemp(path) && !mkdir(path, 0700)) return path;
        if (errno != EINTR && errno != EEXIST) return NULL;
    }
}
