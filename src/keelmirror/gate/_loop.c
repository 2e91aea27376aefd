/* The gate's loop: it finds the file that a paused call means, and asks Python about what its table
 * does not show to be clean. plain_loop.py is the same in Python without a table, and loop.py says more. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include "_table.h"

enum { READ, READ_HOW, START, EXEC, MAKE, MOVE, MOVE_FROM, ACCESS, CONFINE }; /* as in kernel.py */
enum { FOLDER, OPEN, ARCHIVE, RUN_IN, MADE, UNSEEN, JOIN, MOVING, STARTED, AS_ITS_USER, AS_THE_GATE, HAS_LIST, SUPPLY,
       LEVEL, EXPIRED, CONFINING, DEEP_READ, DEEP_MAKE, DEEP_MOVE, TOLD }; /* questions, as in plain_loop.py */
enum { JOINING = -0x6b65656c, PAGE = 4096, LONG_PATH = 2 * PATH_MAX + 64, OPENAT2 = 437, IN_ROOT = 0x10 };
static const char GO_STARTS[] = "/sys/kernel/mm/transparent_hugepage/hpage_pmd_size"; /* by opening this */
static const char LIST[] = "/etc/ld.so.preload", LIBRARY[] = "/keel-gate/restart-before-libasan.so"; /* as in preloading.py */

struct call { uint32_t arch; int32_t number, kind, folder, path; };
struct add_fd { uint64_t id; uint32_t flags, source, target, target_flags; };
enum { HELD = 512 }; /* more than there are threads */
struct noted { uint64_t last; struct seccomp_notif first; _Atomic uint64_t held[HELD]; }; /* as in plain_loop.py */
struct gate { int listener; Py_buffer calls, noted; PyObject *ask; };
struct found { int fd, missing; struct stat status; char path[LONG_PATH]; };

static struct table unshared = {0}, *table = &unshared;
static _Atomic uint64_t received, receivers;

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

static const char *after(const char *text, const char *start) {
    return strncmp(text, start, strlen(start)) ? NULL : text + strlen(start);
}

/* It changes when the folder or one above it does, or a description in one. 0 if a further change might not show. */
static uint64_t stamp_with_all_above(char *folder, char *end) {
    uint64_t stamp = 1;
    int64_t settled = now(CLOCK_REALTIME) - SETTLED_NS, changed = 0;
    for (identify(AT_FDCWD, "/", &stamp, &changed); end > folder + 1; end = (char *)last_slash(folder, end)) {
        if (!(stamp = stamp_of(folder, end, stamp, fits_any(table->named, folder, end), &changed)) || changed > settled) return 0;
        stamp = with_descriptions(folder, end, stamp, &changed);
    }
    return changed > settled ? 0 : stamp;
}

static uint64_t with_all_manifests(char *folder, char *end, uint64_t state) {
    for (; end > folder + 1; end = (char *)last_slash(folder, end)) state = with_manifest(table, folder, end, state);
    return state;
}

static int ask_about_level(void *gate, const char *folder) { return ask(gate, LEVEL, 0, folder, -1); }

/* A folder may be clean though one above it is not, as beside a stopped package in an environment.
 * Such an answer is trusted as briefly as in `is_clean`. */
static int folder_answer(struct gate *gate, int pid, char *folder, int64_t written) {
    char *end = folder + strlen(folder);
    int64_t time = now(CLOCK_REALTIME);
    uint64_t hash = hash_of(FOLDER, folder, end), key = mix(hash, table->epoch);
    uint64_t state = mix(mix(key, table->changes), time / TRUSTED_NS);
    _Atomic uint64_t *recent = &table->recent[hash % RECENT & -2]; /* the second word is with the manifests */
    if (recent[0] == state && !is_new(written, time) && recent[1] == with_all_manifests(folder, end, state)) return YES;
    if (!after(folder, "/proc/") && is_clean(table, folder, end, written, ask_about_level, gate)) return YES;
    uint64_t with_manifests = with_all_manifests(folder, end, state), stamp = stamp_with_all_above(folder, end);
    int answer = stamp && has(table, mix(key, stamp)) ? YES : ask(gate, FOLDER, pid, folder, -1);
    if (answer == YES) recent[0] = state, recent[1] = with_manifests;
    if (answer == YES && stamp && !has(table, mix(key, stamp))) add(table, mix(key, stamp));
    return answer;
}

static void tell_of_made(struct gate *gate, int pid, int kind, const char *path) {
    const char *end = path + strlen(path), *tree = end_of_tree(path, end);
    uint64_t epoch = table->epoch, hash = NO_PATH;
    note_change(table, path, end);
    if (kind == MOVE || fits_any(table->made, path, end)) table->laid++;
    for (const char *at = path; tree && at < end; at++) {
        hash = mix(hash, (unsigned char)*at);
        if (at >= tree && (at + 1 == end || at[1] == '/')) table->has_told[hash % AGES] = true;
    }
    if (tree && kind == MOVE) table->was_moved[hash % AGES] = true;
    if (ask(gate, MADE, pid, path, -1) == QUIET && tree && !has(table, quiet_key(epoch, path, tree)))
        add(table, quiet_key(epoch, path, tree));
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

/* 0 or an errno. With `as_missing`, or for missing notes, the name's folder is what has to be there. */
static int find(int pid, int folder, char *name, int as_missing, struct found *found) {
    char link[32], real[PATH_MAX];
    const char *last = "";
    found->fd = as_missing ? -1 : reach(pid, folder, name);
    if ((found->missing = found->fd < 0)) {
        if (!as_missing && (errno != ENOENT || !may_be_notes(name))) return errno;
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
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", found->fd);
    int answer = YES, fd = open(link, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    if (fd < 0) return errno == EMFILE || errno == ENFILE ? ask(gate, UNSEEN, pid, "", errno) : YES;
    snprintf(link, sizeof link, "/proc/%d/exe", pid);
    if (may_be_archive(table, fd) || may_be_new_code(table, nanoseconds(found->status.st_ctim), link))
        answer = ask(gate, ARCHIVE, pid, found->path, fd);
    close(fd);
    return answer;
}

static int file_answer(struct gate *gate, int pid, struct found *found) {
    if (!found->missing && !S_ISREG(found->status.st_mode)) return YES;
    char *last = strrchr(found->path, '/');
    *last = 0;
    int64_t written = found->missing ? 0 : nanoseconds(found->status.st_ctim);
    int answer = folder_answer(gate, pid, *found->path ? found->path : (char[]){"/"}, written);
    *last = '/';
    if (answer == THIS_ONCE) return YES;
    if (answer == NO && ask(gate, OPEN, pid, found->path, -1) == NO) return NO;
    return found->missing ? YES : archive_answer(gate, pid, found);
}

static int answer_for(struct gate *gate, int pid, int kind, int folder, char *name) {
    struct found found;
    char copy[PATH_MAX];
    int answer = YES, error = find(pid, folder, strcpy(copy, name), kind >= MAKE, &found);
    if (error == EPERM || error == EMFILE || error == ENFILE || error == ENOMEM) answer = ask(gate, UNSEEN, pid, "", error);
    else if (error == EOVERFLOW && kind != MOVE_FROM)
        answer = ask(gate, kind == MAKE ? DEEP_MAKE : kind == MOVE ? DEEP_MOVE : DEEP_READ, pid, name, folder);
    else if (error) answer = YES; /* the call fails in the same way, or it is about no file */
    else if (kind == MAKE && !access(found.path, F_OK)) answer = YES; /* as by `mkdir -p` */
    else if (kind == MOVE_FROM) ask(gate, MOVING, pid, found.path, -1);
    else if (kind >= MAKE) tell_of_made(gate, pid, kind, found.path);
    else if (name[0] == '.' && !name[1] && kind == EXEC)
        answer = folder_answer(gate, pid, found.path, 0) != NO ? YES : ask(gate, RUN_IN, pid, found.path, -1);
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

/* As in certifi_bundles.py. */
static bool may_be_bundle(const char *name) {
    const char *last = strrchr(name, '/');
    return last && (!strcmp(last, "/cacert.pem") || !strcmp(last, "/ca-certificates.crt") || !strcmp(last, "/tls-ca-bundle.pem"));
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
    if (call->kind == CONFINE) {
        ask(gate, CONFINING, pid, "", -1);
        table->confined++;
        note_change(table, "", "");
        return;
    }
    if (has_expired(table)) ask(gate, EXPIRED, pid, "", -1);
    if (call->kind == READ && folder == TELLING) {
        char part[TOLD_AT_ONCE + 1] = "";
        int answer = ask(gate, TOLD, pid, memcpy(part, arguments + 3, TOLD_AT_ONCE), arguments[1] & INT_MAX);
        reply->error = answer == NO ? -EACCES : answer == HIDDEN ? -EHIDDEN : -ENOENT, reply->flags = 0;
        return;
    }
    uint64_t flags = 0, width = paused->data.arch & 0x80000000 ? UINT64_MAX : UINT32_MAX;
    if (call->kind == READ_HOW) peek(pid, arguments[2] & width, &flags, sizeof flags);
    if (flags & NOT_READING) return;
    if (call->kind == START || call->kind == EXEC) note_change(table, "", "");
    char name[PATH_MAX], here[] = ".";
    int kind = call->kind, answer = YES, error = kind == START ? 0 : read_name(pid, arguments[call->path] & width, name);
    if (kind == ACCESS) {
        if (!error && !strcmp(name, LIST) && ask(gate, HAS_LIST, pid, "", -1) == YES) reply->flags = 0;
        return;
    }
    int is_supplied = kind == READ && !error && (!strcmp(name, LIST) || !strcmp(name, LIBRARY) || !strcmp(name, TABLE));
    is_supplied |= kind == READ && !error && !(arguments[call->path + 1] & O_CLOEXEC) && may_be_bundle(name);
    if (is_supplied && give(gate, ask(gate, SUPPLY, pid, name, -1), reply)) return;
    if (kind == START || (!error && !strcmp(name, GO_STARTS))) kind = START, strcpy(name, "/proc/self/exe");
    if (!error) answer = answer_for(gate, pid, kind, folder, name);
    else if (error != EFAULT && error != ENAMETOOLONG)
        answer = ask(gate, UNSEEN, pid, kind == READ && arguments[0] >> 32 == CAN_TELL ? "it can tell" : "", error);
    if (answer == HIDDEN) reply->error = -EHIDDEN, reply->flags = 0;
    if (!error && answer != NO && (kind == START || kind == EXEC)) answer = answer_for(gate, pid, EXEC, AT_FDCWD, here);
    int has_folders = call->folder >= 0;
    if (call->kind == MOVE && !read_name(pid, arguments[has_folders] & width, name))
        answer_for(gate, pid, MOVE_FROM, has_folders ? (int)arguments[0] : AT_FDCWD, name);
    if (answer == NO && kind == START) kill(pid, SIGKILL);
    if (answer == NO) reply->error = -EACCES, reply->flags = 0;
}

/* Waking each side on the other's core makes one thread's call six times as quick. But it also puts
 * threads that take turns on one core, so it is on only while few do. Linux 6.6 was the first to have it. */
static void choose_wakeups(struct gate *gate, int pid) {
    static _Atomic int last, turns, is_on;
    turns += atomic_exchange(&last, pid) != pid;
    if (received % 32 != 1) return;
    int wanted = turns <= 8;
    if (wanted != is_on) ioctl(gate->listener, _IOW('!', 4, uint64_t), (unsigned long)wanted);
    is_on = wanted;
    turns = 0;
}

/* Until another thread has taken over, or nothing is left below the gate. */
static void run(struct gate *gate) {
    static _Atomic int runs;
    struct noted *noted = gate->noted.buf;
    for (bool is_first = !runs++ && !noted->last; !receivers; is_first = false) {
        struct seccomp_notif paused = {0};
        for (receivers++; ioctl(gate->listener, SECCOMP_IOCTL_NOTIF_RECV, is_first ? &noted->first : &paused);) {
            struct pollfd listener = {gate->listener, POLLIN, 0};
            if (poll(&listener, 1, -1) > 0 && listener.revents & (POLLHUP | POLLNVAL)) return;
        }
        if (is_first) paused = noted->first;
        noted->last = paused.id;
        _Atomic uint64_t *held = noted->held;
        for (uint64_t none = 0; !atomic_compare_exchange_strong(held, &none, paused.id); none = 0)
            if (++held == noted->held + HELD) held = noted->held;
        received++;
        receivers--;
        choose_wakeups(gate, paused.pid);
        struct seccomp_notif_resp reply = {paused.id, 0, 0, 1 /* let the call go on */};
        decide(gate, &paused, &reply);
        if (again) {
            ask(gate, AS_ITS_USER, paused.pid, "", -1);
            decide(gate, &paused, &reply);
            ask(gate, AS_THE_GATE, paused.pid, "", -1);
            again = 0;
        }
        ioctl(gate->listener, _IOWR('!', 1, struct seccomp_notif_resp), &reply);
        *held = 0;
    }
}

static PyObject *serve(PyObject *module, PyObject *arguments) {
    struct gate gate;
    if (!PyArg_ParseTuple(arguments, "iy*Ow*", &gate.listener, &gate.calls, &gate.ask, &gate.noted)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    if (gate.noted.len == sizeof(struct noted)) run(&gate);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&gate.calls), PyBuffer_Release(&gate.noted);
    Py_RETURN_NONE;
}

static PyObject *prepare(PyObject *module, PyObject *arguments) {
    const char *rules;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "y#", &rules, &size)) return NULL;
    if (size != offsetof(struct table, epoch)) return PyErr_Format(PyExc_ValueError, "the rules have another size");
    /* A kernel that has given the mark a meaning takes it in this call, and then nothing is shared. */
    uint64_t how[] = {O_RDONLY | O_CLOEXEC | JUDGED, 0, 0};
    int fd = syscall(OPENAT2, AT_FDCWD, "/", how, sizeof how);
    if (fd >= 0) close(fd), fd = -1;
    else fd = syscall(SYS_memfd_create, "keel-gate", 3 /* it is closed on exec, and can be sealed */);
    struct table *shared = MAP_FAILED;
    if (fd >= 0 && !ftruncate(fd, sizeof *table) && !fcntl(fd, 1033, 7 /* its size is final */))
        shared = mmap(NULL, sizeof *table, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (shared != MAP_FAILED) table = shared;
    else if (fd >= 0) close(fd), fd = -1;
    memcpy(table->rules, rules, size);
    table->until_boot = table->until_real = table->new_since = INT64_MAX;
    return PyLong_FromLong(fd);
}

static PyObject *forget(PyObject *module, PyObject *nothing) {
    table->epoch++;
    Py_RETURN_NONE;
}

static PyObject *epoch(PyObject *module, PyObject *nothing) { return PyLong_FromUnsignedLongLong(table->epoch); }

static PyObject *end_at(PyObject *module, PyObject *arguments) {
    long long boot, real;
    if (!PyArg_ParseTuple(arguments, "LL", &boot, &real)) return NULL;
    table->until_boot = boot;
    table->until_real = real;
    Py_RETURN_NONE;
}

static PyObject *switch_to(PyObject *module, PyObject *arguments) {
    int lists, tells_all;
    long long new_since;
    if (!PyArg_ParseTuple(arguments, "ppL", &lists, &tells_all, &new_since)) return NULL;
    table->new_since = new_since;
    table->lists = lists;
    table->tells_all = tells_all;
    Py_RETURN_NONE;
}

static PyObject *stamp(PyObject *module, PyObject *arguments) {
    const char *folder;
    char path[PATH_MAX + 32] = "";
    int must_be_settled;
    if (!PyArg_ParseTuple(arguments, "yp", &folder, &must_be_settled)) return NULL;
    char *end = stpncpy(path, folder, PATH_MAX);
    int64_t settled = now(CLOCK_REALTIME) - SETTLED_NS, changed = 0;
    uint64_t found = stamp_of(path, end, hash_of(NO_PATH, path, end), true, &changed);
    return PyLong_FromUnsignedLongLong(changed <= settled || !must_be_settled ? found : 0);
}

/* Takes that descriptor. INT64_MAX if anything cannot be read. */
static int64_t last_change_in(int fd, int depth) {
    DIR *folder = fd < 0 || depth > 100 ? NULL : fdopendir(fd);
    int64_t last = folder ? 0 : INT64_MAX;
    for (struct dirent *it; last < INT64_MAX && (errno = 0, it = readdir(folder));) {
        struct stat status;
        if (!strcmp(it->d_name, ".") || !strcmp(it->d_name, "..")) continue;
        int64_t own = fstatat(fd, it->d_name, &status, AT_SYMLINK_NOFOLLOW) ? INT64_MAX : nanoseconds(status.st_ctim), below = 0;
        if (own < INT64_MAX && S_ISDIR(status.st_mode))
            below = last_change_in(openat(fd, it->d_name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC), depth + 1);
        last = Py_MAX(last, Py_MAX(own, below));
    }
    if (errno) last = INT64_MAX;
    if (folder) closedir(folder);
    else if (fd >= 0) close(fd);
    return last;
}

static PyObject *last_change(PyObject *module, PyObject *arguments) {
    const char *folder;
    int64_t last;
    if (!PyArg_ParseTuple(arguments, "y", &folder)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    last = last_change_in(open(folder, O_RDONLY | O_DIRECTORY | O_CLOEXEC), 0);
    Py_END_ALLOW_THREADS
    return PyLong_FromLongLong(last);
}

static PyObject *vouch(PyObject *module, PyObject *arguments) {
    unsigned long long since;
    const char *stamps;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "Ky#", &since, &stamps, &size)) return NULL;
    for (uint64_t each; size >= 8; stamps += 8, size -= 8) {
        memcpy(&each, stamps, 8);
        if (!has(table, mix(each, since))) add(table, mix(each, since));
    }
    Py_RETURN_NONE;
}

static PyObject *progress(PyObject *module, PyObject *nothing) {
    table->heard_at = now(CLOCK_BOOTTIME);
    return Py_BuildValue("KK", (unsigned long long)received, (unsigned long long)receivers);
}

static PyMethodDef functions[] = {
    {"serve", serve, METH_VARARGS, NULL},   {"prepare", prepare, METH_VARARGS, NULL},     {"forget", forget, METH_NOARGS, NULL},
    {"epoch", epoch, METH_NOARGS, NULL},    {"end_at", end_at, METH_VARARGS, NULL},       {"stamp", stamp, METH_VARARGS, NULL},
    {"vouch", vouch, METH_VARARGS, NULL},   {"switch_to", switch_to, METH_VARARGS, NULL}, {"progress", progress, METH_NOARGS, NULL},
    {"last_change", last_change, METH_VARARGS, NULL}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_loop", NULL, -1, functions};

PyMODINIT_FUNC PyInit__loop(void) { return PyModule_Create(&definition); }
