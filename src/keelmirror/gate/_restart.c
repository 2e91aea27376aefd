/* The library that the gate has glibc's loader add to each program. See preloading.py.
 *
 * A paused call fails with EINTR if a signal comes before the gate has received it. It has then
 * done nothing, so these wrappers make it again.
 *
 * A pause costs far more than the call. So where the gate's table already has the verdict, they
 * apply it themselves, and mark the call so that the filter lets it pass.
 *
 * In a Python, they also run the file that KEEL_PYTHON_HOOK names.
 *
 * It names no C library, so it loads under any version. The wrappers may run in a signal handler.
 */
#define _GNU_SOURCE
#undef _FILE_OFFSET_BITS
#include <dlfcn.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include "_table.h"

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

enum { FEW_CALLS = 8, SHORT_PATH = 1024, ROOM = SHORT_PATH + MORE };

/* Null for a program's first calls, which cost less than getting it, and if the gate gives none.
 * It is asked again after any process has added a filter, or changed its root or its mounts. */
static struct table *usable_table(void) {
    static struct table *_Atomic table;
    static _Atomic uint64_t calls, confined;
    struct table *it = table;
    if (it ? it->confined == confined : calls > FEW_CALLS || calls++ != FEW_CALLS) return it;
    uint64_t count = it ? it->confined : 0;
    int fd;
    while ((fd = syscall(SYS_openat, AT_FDCWD, TABLE, O_RDWR | O_CLOEXEC)) < 0 && errno == EINTR) continue;
    if (fd < 0) return table = NULL;
    if (!it) {
        it = (void *)syscall(SYS_mmap, NULL, sizeof *it, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0L);
        if (it == MAP_FAILED || syscall(SYS_mprotect, it, (size_t)RULES, PROT_READ)) it = NULL;
        table = it;
    }
    syscall(SYS_close, fd);
    confined = count;
    return it && it->confined == count ? it : NULL;
}

/* The end of a descriptor's real path, or null. */
static char *path_of(int fd, char *path) {
    char link[40] = "/proc/thread-self/fd/", *end = link + sizeof "/proc/thread-self/fd/" - 1;
    for (int rest = fd; rest >= 10; rest /= 10) end++;
    do *end-- = '0' + fd % 10;
    while (fd /= 10);
    long size = syscall(SYS_readlinkat, AT_FDCWD, link, path, (size_t)SHORT_PATH);
    return size > 0 && size < SHORT_PATH && *path == '/' ? path + size : NULL;
}

static bool is_the_kernels(const char *path, const char *end) {
    return (end - path > 6 && fits("/corp/", path, path + 6)) || (end - path > 5 && fits("/sys/", path, path + 5));
}

/* Has the gate judge a descriptor. ENOENT is its leave, since the kernel then finds no such name. */
static int verdict_on(int fd) {
    while (syscall(SYS_openat, (long)CAN_TELL << 32 | (uint32_t)fd, "", O_RDONLY) < 0 && errno == EINTR) continue;
    return errno;
}

/* Likewise by its path, for a process that the gate cannot look into. */
static int verdict_on_told(const char *path, const char *end, long inode) {
    for (;; path += TOLD_AT_ONCE) {
        uint64_t part[TOLD_AT_ONCE / 8] = {0};
        for (int at = 0; at < TOLD_AT_ONCE && path + at < end; at++) part[at / 8] |= (uint64_t)(unsigned char)path[at] << at % 8 * 8;
        while (syscall(SYS_openat, (long)TELLING, inode, 0L, part[0], part[1], part[2]) < 0 && errno == EINTR) continue;
        if (errno != ENOENT || end - path < TOLD_AT_ONCE) return errno;
    }
}

/* Judges the result of a marked open. False if the call is to be made again, and paused. */
static bool conclude_open(struct table *table, int *fd, const char *name) {
    if (*fd < 0) return errno == ENOENT ? !may_be_notes(name) : errno == ENOTDIR || errno == EINTR;
    char path[ROOM], *end;
    struct stat status;
    bool is_seen = !syscall(SYS_fstat, *fd, &status);
    if (is_seen && !S_ISREG(status.st_mode)) return true;
    if (is_seen && (end = path_of(*fd, path))) {
        if (is_the_kernels(path, end)) return true; /* to read it might wait, or use it up */
        char *folder_end = (char *)last_slash(path, end);
        int64_t written = nanoseconds(status.st_ctim);
        if (table && is_clean(table, path, folder_end, written, NULL, NULL) && !may_be_archive(table, *fd) &&
            !may_be_new_code(table, written, "/proc/self/exe")) return true;
        /* To close it would end the program's locks on the file. So the gate judges the descriptor. */
        uint64_t judged = hash_of(NO_PATH, path, end);
        int error = verdict_on(*fd);
        if (error == EHIDDEN) error = verdict_on_told(path, end, status.st_ino);
        if (error == EHIDDEN) return syscall(SYS_close, *fd), false;
        if (error != ENOENT) return syscall(SYS_close, *fd), *fd = -1, errno = error, true;
        /* The judges object to no file that has gone meanwhile, as when it was taken out. */
        if ((end = path_of(*fd, path)) && hash_of(NO_PATH, path, end) == judged && !fits(")deteled( ", path, end)) return true;
    }
    syscall(SYS_close, *fd);
    return false;
}

/* The end of the real path that a name is to have. Null, and ENOENT only if its folder is missing. */
static char *place_of(int at, const char *name, char *path) {
    const char *end = name;
    while (*end) end++;
    while (end > name + 1 && end[-1] == '/') end--;
    const char *slash = last_slash(name, end), *last = slash + (*slash == '/');
    if (end - name >= SHORT_PATH || last == end || end[-1] == '.') return errno = 0, NULL;
    char *to = path;
    for (const char *from = name; from < last;) *to++ = *from++;
    to[0] = '.', to[1] = 0;
    int fd = syscall(SYS_openat, at, path, O_PATH | O_DIRECTORY | O_CLOEXEC);
    if (fd < 0) return NULL;
    to = path_of(fd, path);
    syscall(SYS_close, fd);
    if (!to || to - path < 2 || to - path + (end - last) >= SHORT_PATH) return errno = 0, NULL;
    for (*to++ = '/'; last < end;) *to++ = *last++;
    return to;
}

enum place { ELSEWHERE, MODULES, STORE, SLOT, PACKAGE };

/* In a tree that the command has made, its end finds the packages that `marks.installed` gives. */
static enum place place_in_quiet_tree(struct table *table, const char *path, const char *end) {
    const char *at = end_of_tree(path, end), *next;
    if (!at || !has(table, quiet_key(table->epoch, path, at))) return ELSEWHERE;
    enum place place = at < end ? MODULES : ELSEWHERE;
    for (; at < end && place; at = next) {
        for (next = at + 1; next < end && *next != '/';) next++;
        bool is_store = fits("mpnp./", at, next) || fits("nub./", at, next) || fits("erots./", at, next);
        if (place == MODULES) place = is_store ? STORE : at[1] == '@' ? MODULES : at[1] == '.' ? ELSEWHERE : PACKAGE;
        else place = place == STORE ? SLOT : IS_MODULES(at, next) ? MODULES : ELSEWHERE;
    }
    return place;
}

/* After a rename has failed, the gate must see whether the program makes the target and copies. */
static _Atomic int to_be_paused;

static struct table *table_for_change(void) {
    struct table *table = usable_table();
    return table && !table->tells_all && (to_be_paused <= 0 || to_be_paused-- <= 0) ? table : NULL;
}

/* The kernel reads only the lower half of a descriptor, and the filter reads the upper one. */
#define MARKED(at) ((long)JUDGED << 32 | (uint32_t)(at))

/* These two give 0, -1, or 1 for a call of which the judges must hear. Their first call also shows
 * that the name can be read. */
static int make_unpaused(int at, const char *name, mode_t mode) {
    struct table *table = table_for_change();
    struct stat status;
    char path[ROOM], *end;
    if (!table) return 1;
    if (!syscall(SYS_newfstatat, at, name, &status, AT_SYMLINK_NOFOLLOW)) return errno = EEXIST, -1;
    if (errno != ENOENT) return 1;
    if (!(end = place_of(at, name, path))) return errno == ENOENT ? -1 : 1;
    if (fits_any(table->made, path, end) && !place_in_quiet_tree(table, path, end)) return 1;
    int result = syscall(SYS_mkdirat, MARKED(at), name, mode);
    note_change(table, path, end);
    return result;
}

static int move_unpaused(int from, const char *old, int to, const char *new, unsigned flags) {
    struct table *table = table_for_change();
    struct stat moved, status;
    char source[ROOM], path[ROOM], *source_end, *end;
    if (!table || flags & ~RENAME_NOREPLACE || syscall(SYS_newfstatat, from, old, &moved, AT_SYMLINK_NOFOLLOW)) return 1;
    if ((syscall(SYS_newfstatat, to, new, &status, AT_SYMLINK_NOFOLLOW) && errno != ENOENT) || !(end = place_of(to, new, path))) return 1;
    if (!S_ISREG(moved.st_mode) || fits_any(table->made, path, end)) {
        if (place_in_quiet_tree(table, path, end) != PACKAGE || !(source_end = place_of(from, old, source))) return 1;
        const char *tree = end_of_tree(source, source_end);
        if (!tree || hash_of(0, source, tree) != hash_of(0, path, end_of_tree(path, end))) return 1;
        uint64_t hash = NO_PATH;
        for (const char *at = source; at < source_end; hash = mix(hash, (unsigned char)*at++))
            if (at >= tree && *at == '/' && table->was_moved[hash % AGES]) return 1;
        if (table->has_told[hash % AGES]) return 1;
    }
    if (flags ? syscall(SYS_renameat2, MARKED(from), old, to, new, flags) : syscall(SYS_renameat, MARKED(from), old, to, new)) return 1;
    note_change(table, path, end);
    return 0;
}

/* A file such as PKG-INFO makes a package of its folder, so all folders are looked at again. */
static void note_created(const char *name) {
    int before = errno;
    struct table *table = name ? usable_table() : NULL;
    errno = before;
    if (!table) return;
    char last[NAME_MAX + 2], *end = last + 1;
    for (*last = '/'; *name; name++)
        if (*name == '/') end = last + 1;
        else if (end < last + sizeof last) *end++ = *name;
    if (fits_any(table->held, last, end)) note_change(table, "", "");
}

/* Calls the next definition of `name`, or else evaluates `plain`. */
#define NEXT(name, plain, ...)                                                                     \
    ({                                                                                             \
        static __typeof__(&name) next;                                                             \
        if (!next && dlsym) next = dlsym(RTLD_NEXT, #name);                                        \
        errno = before;                                                                            \
        next ? next(__VA_ARGS__) : plain;                                                          \
    })

#define RESTARTING(name, failure, restarts, created, plain, ...)                                   \
    for (;;) {                                                                                     \
        __auto_type result = NEXT(name, plain, __VA_ARGS__);                                       \
        if (result != failure) note_created(created);                                              \
        if (result != failure || errno != EINTR || !(restarts)) return result;                     \
    }

#define CHANGE(name, parameters, is_move, unpaused, plain, ...)                                    \
    int name parameters {                                                                          \
        int before = errno, result = unpaused;                                                     \
        if (!result) errno = before;                                                               \
        if (result <= 0) return result;                                                            \
        while ((result = NEXT(name, plain, __VA_ARGS__)) && errno == EINTR) continue;              \
        if (is_move && result && errno != ENOENT && errno != EEXIST && errno != ENOTEMPTY)         \
            to_be_paused = 100;                                                                    \
        return result;                                                                             \
    }

CHANGE(mkdir, (const char *path, mode_t mode), false, make_unpaused(AT_FDCWD, path, mode),
       syscall(SYS_mkdirat, AT_FDCWD, path, mode), path, mode)
CHANGE(mkdirat, (int at, const char *path, mode_t mode), false, make_unpaused(at, path, mode),
       syscall(SYS_mkdirat, at, path, mode), at, path, mode)
CHANGE(rename, (const char *old, const char *new), true, move_unpaused(AT_FDCWD, old, AT_FDCWD, new, 0),
       syscall(SYS_renameat, AT_FDCWD, old, AT_FDCWD, new), old, new)
CHANGE(renameat, (int from, const char *old, int to, const char *new), true, move_unpaused(from, old, to, new, 0),
       syscall(SYS_renameat, from, old, to, new), from, old, to, new)
CHANGE(renameat2, (int from, const char *old, int to, const char *new, unsigned flags), true,
       move_unpaused(from, old, to, new, flags), syscall(SYS_renameat2, from, old, to, new, flags), from, old, to, new, flags)

/* Only the loader's own call is of interest, which does not come this way. */
int access(const char *path, int mode) {
    int before = errno;
    if (mode == R_OK && usable_table()) return errno = before, syscall(SYS_faccessat, MARKED(AT_FDCWD), path, mode);
    RESTARTING(access, -1, true, NULL, syscall(SYS_faccessat, AT_FDCWD, path, mode), path, mode)
}

#ifdef __aarch64__ /* where these are paused too */
#define CALL(name, parameters, plain, ...)                                                         \
    int name parameters {                                                                          \
        int before = errno;                                                                        \
        RESTARTING(name, -1, true, NULL, plain, __VA_ARGS__)                                       \
    }
CALL(execve, (const char *path, char *const *argv, char *const *env),
     syscall(SYS_execve, path, argv, env), path, argv, env)
CALL(execv, (const char *path, char *const *argv), syscall(SYS_execve, path, argv, environ), path, argv)
#endif

#define OPENING(name, at, mode, ...)                                                               \
    int before = errno;                                                                            \
    hook_python();                                                                                 \
    flags &= ~JUDGED;                                                                              \
    bool is_read = !(flags & (NOT_READING | O_CREAT));                                             \
    struct table *table = is_read ? usable_table() : NULL;                                         \
    if (table || (is_read && verdict_on(AT_FDCWD) == EHIDDEN)) {                                   \
        flags |= JUDGED;                                                                           \
        int fd = NEXT(name, syscall(SYS_openat, at, path, flags, mode), __VA_ARGS__);              \
        if (conclude_open(table, &fd, path)) return errno = fd < 0 ? errno : before, fd;           \
        flags &= ~JUDGED;                                                                          \
    }                                                                                              \
    RESTARTING(name, -1, !may_wait(at, path), flags & O_CREAT ? path : NULL,                       \
               syscall(SYS_openat, at, path, flags, mode), __VA_ARGS__)

#define READ_MODE                                                                                  \
    va_list rest;                                                                                  \
    va_start(rest, flags);                                                                         \
    int mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, int) : 0;        \
    va_end(rest)

/* For a plain reading by `fopen`, whose own open does not come this way. Or else -1. */
static int flags_of(const char *how) {
    int flags = *how++ == 'r' ? O_RDONLY : -1;
    for (; flags >= 0 && *how; how++) flags = *how == 'e' ? O_CLOEXEC : *how == 'b' ? flags : -1;
    return flags;
}

static FILE *stream_of(int fd, const char *how) {
    FILE *file = fd < 0 ? NULL : fdopen(fd, how);
    int error = errno;
    if (fd >= 0 && !file) syscall(SYS_close, fd), errno = error;
    return file;
}

static int own_open(const char *path, int flags) { OPENING(open64, AT_FDCWD, 0, path, flags) }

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
        int before = errno;                                                                        \
        if (flags_of(how) >= 0 && (usable_table() || verdict_on(AT_FDCWD) == EHIDDEN))             \
            return errno = before, stream_of(own_open(path, flags_of(how)), how);                  \
        RESTARTING(fopen##size, NULL, !may_wait(AT_FDCWD, path), *how == 'r' ? NULL : path,        \
                   _IO_fopen(path, how), path, how)                                                \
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

#include "_signals.h"
