/* The gate's loop: it finds the file that a paused call means, and asks Python about what it does not
 * know to be clean. It knows no ecosystem. plain_loop.py is the same in Python, and loop.py says more. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <fcntl.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>

enum { READ, READ_HOW, START, EXEC, MAKE, MOVE, MOVE_FROM, ACCESS }; /* as in kernel.py */
enum { FOLDER, OPEN, ARCHIVE, RUN_IN, MADE, UNSEEN, JOIN, MOVING, STARTED, AS_ITS_USER, AS_THE_GATE, HAS_LIST, SUPPLY }; /* questions, as in loop.py */
enum { NO, YES, THIS_ONCE, AGAIN };                                    /* answers */
enum { JOINING = -0x6b65656c, HEAD = 512, SLOTS = 1 << 15, PAGE = 4096, LONG_PATH = 2 * PATH_MAX + 64 };
enum { NOT_READING = O_WRONLY | O_TRUNC | O_EXCL | O_DIRECTORY | O_PATH };
enum { OPENAT2 = 437, IN_ROOT = 0x10, TRUSTED_NS = 10000000, SETTLED_NS = 20000000 };
static const char GO_STARTS[] = "/sys/kernel/mm/transparent_hugepage/hpage_pmd_size"; /* by opening this */
static const char LIST[] = "/etc/ld.so.preload", LIBRARY[] = "/keel-gate/restart-before-libasan.so"; /* as in preloading.py */

struct call { uint32_t arch; int32_t number, kind, folder, path; };
struct magic { uint32_t offset, size; char bytes[24]; };
struct add_fd { uint64_t id; uint32_t flags, source, target, target_flags; };
struct gate { int listener; Py_buffer calls, magics; PyObject *ask; };
struct found { int fd, missing; struct stat status; char path[LONG_PATH]; };

static struct slot { uint64_t key, age, stamp; int64_t until; int answer; } slots[SLOTS];
static pthread_mutex_t slots_lock = PTHREAD_MUTEX_INITIALIZER;
/* `forget` raises the epoch, and each start, mkdir and rename the age. */
static _Atomic uint64_t epoch, age, received, receivers;

static _Thread_local int again; /* the call is to be decided once more, as its process's user */

static int ask(struct gate *gate, int question, int pid, const char *path, int fd) {
    PyGILState_STATE state = PyGILState_Ensure();
    PyObject *said = PyObject_CallFunction(gate->ask, "iiyi", question, pid, path, fd);
    int answer = said ? PyLong_AsLong(said) : -1;
    if (PyErr_Occurred()) PyErr_Clear(), answer = question == JOIN || question == SUPPLY ? -1 : NO;
    Py_XDECREF(said);
    PyGILState_Release(state);
    if (question == UNSEEN && answer == AGAIN) again = 1;
    return answer;
}

static uint64_t mix(uint64_t hash, const void *data, size_t size) {
    for (const unsigned char *byte = data; size--; byte++) hash = (hash ^ *byte) * 0x100000001b3;
    return hash;
}

static int64_t nanoseconds(struct timespec time) { return (uint64_t)time.tv_sec * 1000000000 + time.tv_nsec; }

static int64_t now(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return nanoseconds(time);
}

/* It changes when the folder or one above it does. 0 if a further change might not show. */
static uint64_t stamp_of(const char *folder) {
    char path[LONG_PATH];
    uint64_t stamp = 1;
    int64_t settled = now(CLOCK_REALTIME) - SETTLED_NS;
    for (strcpy(path, folder);;) {
        struct stat status;
        if (stat(*path ? path : "/", &status) || nanoseconds(status.st_ctim) > settled) return 0;
        uint64_t facts[] = {status.st_dev, status.st_ino, nanoseconds(status.st_ctim)};
        stamp = mix(stamp, facts, sizeof facts);
        char *last = strrchr(path, '/');
        if (!last || !path[1]) return stamp;
        *last = 0;
    }
}

static int folder_answer(struct gate *gate, int pid, const char *folder) {
    uint64_t since = epoch, key = mix(mix(0xcbf29ce484222325, &since, sizeof since), folder, strlen(folder));
    struct slot *slot = &slots[(key ^ key >> 32) % SLOTS], fresh = {key, age, 0, now(CLOCK_MONOTONIC), NO};
    pthread_mutex_lock(&slots_lock);
    struct slot known = *slot;
    pthread_mutex_unlock(&slots_lock);
    if (known.key == key && known.age == fresh.age && fresh.until < known.until) return known.answer;
    fresh.until += TRUSTED_NS, fresh.stamp = stamp_of(folder);
    int stands = known.key == key && fresh.stamp && known.stamp == fresh.stamp;
    fresh.answer = stands ? known.answer : ask(gate, FOLDER, pid, folder, -1);
    if (fresh.answer == YES) {
        pthread_mutex_lock(&slots_lock);
        *slot = fresh;
        pthread_mutex_unlock(&slots_lock);
    }
    return fresh.answer;
}

static ssize_t peek(int pid, uint64_t address, void *to, size_t size) {
    struct iovec here = {to, size}, there = {(void *)address, size};
    return process_vm_readv(pid, &here, 1, &there, 1, 0);
}

/* 0 or an errno. A page at a time, since the next may not be mapped. */
static int read_name(int pid, uint64_t address, char *name) {
    for (size_t have = 0, size; have < PATH_MAX; have += size) {
        size = PAGE - (address + have) % PAGE;
        if (size > PATH_MAX - have) size = PATH_MAX - have;
        if (peek(pid, address + have, name + have, size) < 0) return errno;
        if (memchr(name + have, 0, size)) return 0;
    }
    return ENAMETOOLONG;
}

static const char *after(const char *text, const char *start) {
    return strncmp(text, start, strlen(start)) ? NULL : text + strlen(start);
}

/* An O_PATH descriptor of what the name means to that process. */
static int reach(int pid, int folder, const char *name) {
    char base[64];
    const char *rest;
    int own = snprintf(base, sizeof base, "/proc/%d/", pid), fd = -1, rooted = 0;
    if ((rest = after(name, "/proc/self/")) || (rest = after(name, "/proc/thread-self/"))) name = rest;
    else if ((rest = after(name, "/dev/fd/"))) name = rest, strcpy(base + own, "fd");
    else if (!strcmp(name, "/dev/stdin")) name = "fd/0";
    else if ((rooted = *name == '/')) strcpy(base + own, "root");
    else if (folder == AT_FDCWD) strcpy(base + own, "cwd");
    else snprintf(base + own, sizeof base - own, "fd/%d", folder);
    int start = open(base, O_PATH | O_CLOEXEC);
    if (start < 0) return errno = errno == EACCES ? EPERM : errno, -1;
    name += strspn(name, "/");
    if (!*name) return start;
    uint64_t how[] = {O_PATH | O_CLOEXEC, 0, IN_ROOT}; /* where absolute links lead in its root */
    if (rooted) fd = syscall(OPENAT2, start, name, how, sizeof how);
    if (fd < 0 && !(rooted && errno == ENOENT)) fd = openat(start, name, O_PATH | O_CLOEXEC);
    int error = errno;
    close(start);
    return errno = error, fd;
}

/* The kernel names a file from the top of its mounts, also for a process that has changed its root. */
static const char *below_root(const char *link, const char *real) {
    char root[PATH_MAX];
    ssize_t size = readlink(link, root, sizeof root);
    return size > 1 && !strncmp(real, root, size) && (real[size] == '/' || !real[size]) ? real + size : real;
}

/* 0 or an errno. With `as_missing`, or if it is, the name's folder is what has to be there. */
static int find(int pid, int folder, char *name, int as_missing, struct found *found) {
    char link[32], real[PATH_MAX];
    const char *last = "";
    found->fd = as_missing ? -1 : reach(pid, folder, name);
    if ((found->missing = found->fd < 0)) {
        if (!as_missing && errno != ENOENT) return errno;
        for (size_t size = strlen(name); size > 1 && name[size - 1] == '/';) name[--size] = 0;
        char *slash = strrchr(name, '/');
        last = slash ? slash + 1 : name;
        if (slash) *slash = 0;
        if ((found->fd = reach(pid, folder, !slash ? "." : *name ? name : "/")) < 0) return errno;
    }
    snprintf(link, sizeof link, "/proc/self/fd/%d", found->fd);
    ssize_t size = readlink(link, real, sizeof real - 1);
    if (size < 0 || fstat(found->fd, &found->status)) return errno == ENAMETOOLONG ? EOVERFLOW : errno;
    real[size] = 0;
    if (*real != '/' || after(real, "/proc/") || after(real, "/sys/")) return ENOENT;
    struct stat ours;
    int is_ours = !stat(real, &ours) && ours.st_dev == found->status.st_dev && ours.st_ino == found->status.st_ino;
    int root = is_ours || !found->status.st_nlink ? 0 : snprintf(found->path, LONG_PATH, "/proc/%d/root", pid);
    const char *own = root ? below_root(found->path, real) : real;
    snprintf(found->path + root, LONG_PATH - root, "%s%s%s", own, *last && size > 1 ? "/" : "", last);
    return 0;
}

static int archive_answer(struct gate *gate, int pid, struct found *found) {
    char link[32], head[HEAD];
    snprintf(link, sizeof link, "/proc/self/fd/%d", found->fd);
    int answer = YES, fd = open(link, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    if (fd < 0) return errno == EMFILE || errno == ENFILE ? ask(gate, UNSEEN, pid, "", errno) : YES;
    ssize_t size = pread(fd, head, HEAD, 0);
    const struct magic *magic = gate->magics.buf, *end = magic + gate->magics.len / sizeof *magic;
    while (magic < end && (magic->offset + (ssize_t)magic->size > size || memcmp(head + magic->offset, magic->bytes, magic->size)))
        magic++;
    if (magic < end) answer = ask(gate, ARCHIVE, pid, found->path, fd);
    close(fd);
    return answer;
}

static int file_answer(struct gate *gate, int pid, struct found *found) {
    if (!found->missing && !S_ISREG(found->status.st_mode)) return YES;
    char *last = strrchr(found->path, '/');
    *last = 0;
    int answer = folder_answer(gate, pid, *found->path ? found->path : "/");
    *last = '/';
    if (answer == THIS_ONCE) return YES;
    if (answer == NO && ask(gate, OPEN, pid, found->path, -1) == NO) return NO;
    return found->missing ? YES : archive_answer(gate, pid, found);
}

static int answer_for(struct gate *gate, int pid, int kind, int folder, char *name) {
    struct found found;
    int answer = YES, error = find(pid, folder, name, kind >= MAKE, &found);
    if (error == EPERM || error == EMFILE || error == ENFILE || error == ENOMEM || error == EOVERFLOW)
        answer = ask(gate, UNSEEN, pid, "", error);
    else if (error) answer = YES; /* the call fails in the same way, or it is about no file */
    else if (kind == MAKE && !access(found.path, F_OK)) answer = YES; /* as by `mkdir -p` */
    else if (kind >= MAKE) ask(gate, kind == MOVE_FROM ? MOVING : MADE, pid, found.path, -1);
    else if (name[0] == '.' && !name[1] && kind == EXEC)
        answer = folder_answer(gate, pid, found.path) != NO ? YES : ask(gate, RUN_IN, pid, found.path, -1);
    else if (kind < START || !found.missing) answer = file_answer(gate, pid, &found);
    if (!error && kind == START && answer != NO) answer = ask(gate, STARTED, pid, found.path, -1);
    if (found.fd >= 0) close(found.fd);
    return answer;
}

/* Makes that descriptor the result of an open, and closes it. False if there is none. */
static int give(struct gate *gate, int fd, struct seccomp_notif_resp *reply) {
    struct add_fd adding = {reply->id, 0, fd, 0, O_CLOEXEC};
    if (fd < 0) return 0;
    int theirs = ioctl(gate->listener, _IOW('!', 3, struct add_fd), &adding);
    *reply = (struct seccomp_notif_resp){reply->id, theirs < 0 ? 0 : theirs, theirs < 0 ? -errno : 0, 0};
    close(fd);
    return 1;
}

static void decide(struct gate *gate, struct seccomp_notif *paused, struct seccomp_notif_resp *reply) {
    const struct call *call = gate->calls.buf, *end = call + gate->calls.len / sizeof *call;
    while (call < end && (call->arch != paused->data.arch || call->number != paused->data.nr)) call++;
    if (call == end) return;
    const __u64 *arguments = paused->data.args;
    int pid = paused->pid, folder = call->folder < 0 ? AT_FDCWD : (int)arguments[call->folder];
    if (call->kind == READ && folder == JOINING) {
        give(gate, ask(gate, JOIN, pid, "", -1), reply);
        return;
    }
    uint64_t flags = 0, width = paused->data.arch & 0x80000000 ? UINT64_MAX : UINT32_MAX;
    if (call->kind == READ_HOW) peek(pid, arguments[2] & width, &flags, sizeof flags);
    if (flags & NOT_READING) return;
    if (call->kind >= START && call->kind != ACCESS) age++;
    char name[PATH_MAX], here[] = ".";
    int kind = call->kind, answer = YES, error = kind == START ? 0 : read_name(pid, arguments[call->path] & width, name);
    if (kind == ACCESS) {
        if (!error && !strcmp(name, LIST) && ask(gate, HAS_LIST, pid, "", -1) == YES) reply->flags = 0;
        return;
    }
    int is_supplied = kind == READ && !error && (!strcmp(name, LIST) || !strcmp(name, LIBRARY));
    if (is_supplied && give(gate, ask(gate, SUPPLY, pid, name, -1), reply)) return;
    if (kind == START || (!error && !strcmp(name, GO_STARTS))) kind = START, strcpy(name, "/proc/self/exe");
    if (!error) answer = answer_for(gate, pid, kind, folder, name);
    else if (error != EFAULT && error != ENAMETOOLONG) answer = ask(gate, UNSEEN, pid, "", error);
    if (!error && answer != NO && (kind == START || kind == EXEC)) answer = answer_for(gate, pid, EXEC, AT_FDCWD, here);
    int has_folders = call->folder >= 0;
    if (call->kind == MOVE && !read_name(pid, arguments[has_folders] & width, name))
        answer_for(gate, pid, MOVE_FROM, has_folders ? (int)arguments[0] : AT_FDCWD, name);
    if (answer == NO && kind == START) kill(pid, SIGKILL);
    if (answer == NO) reply->error = -EACCES, reply->flags = 0;
}

/* Until another thread has taken over, or nothing is left below the gate. */
static void run(struct gate *gate) {
    while (!receivers) {
        struct seccomp_notif paused = {0};
        for (receivers++; ioctl(gate->listener, SECCOMP_IOCTL_NOTIF_RECV, &paused);) {
            struct pollfd listener = {gate->listener, POLLIN, 0};
            if (poll(&listener, 1, -1) > 0 && listener.revents & (POLLHUP | POLLNVAL)) return;
        }
        received++;
        receivers--;
        struct seccomp_notif_resp reply = {paused.id, 0, 0, 1 /* let the call go on */};
        decide(gate, &paused, &reply);
        if (again) {
            ask(gate, AS_ITS_USER, paused.pid, "", -1);
            decide(gate, &paused, &reply);
            ask(gate, AS_THE_GATE, paused.pid, "", -1);
            again = 0;
        }
        ioctl(gate->listener, _IOWR('!', 1, struct seccomp_notif_resp), &reply);
    }
}

static PyObject *serve(PyObject *module, PyObject *arguments) {
    struct gate gate;
    if (!PyArg_ParseTuple(arguments, "iy*y*O", &gate.listener, &gate.calls, &gate.magics, &gate.ask)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    run(&gate);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&gate.calls), PyBuffer_Release(&gate.magics);
    Py_RETURN_NONE;
}

static PyObject *forget(PyObject *module, PyObject *nothing) {
    epoch++;
    Py_RETURN_NONE;
}

static PyObject *progress(PyObject *module, PyObject *nothing) {
    return Py_BuildValue("KK", (unsigned long long)received, (unsigned long long)receivers);
}

static PyMethodDef functions[] = {
    {"serve", serve, METH_VARARGS, NULL}, {"forget", forget, METH_NOARGS, NULL}, {"progress", progress, METH_NOARGS, NULL}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_loop", NULL, -1, functions};

PyMODINIT_FUNC PyInit__loop(void) { return PyModule_Create(&definition); }
