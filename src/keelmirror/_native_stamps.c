/* The stamps of folders, without the GIL. install/trees/stamps.py has the same, and says more. */

#include "_native.h"

#include <dirent.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/syscall.h>

#define OPENSSL_SUPPRESS_DEPRECATED /* as in _native.c */
#include <openssl/sha.h>

enum { FIELDS = 5, MOST_THREADS = 8, LISTING = 32 << 10, AT_ONCE = 128 };

static void state_of(const struct stat *it, uint64_t *state) {
    state[0] = it->st_ino, state[1] = it->st_mode;
    if (S_ISDIR(it->st_mode)) state[2] = it->st_uid, state[3] = it->st_gid, state[4] = 0;
    else {
        state[2] = it->st_size;
        state[3] = (uint64_t)it->st_mtim.tv_sec * 1000000000 + it->st_mtim.tv_nsec;
        state[4] = (uint64_t)it->st_ctim.tv_sec * 1000000000 + it->st_ctim.tv_nsec;
    }
}

uint64_t stamp_term(const char *key, uint64_t parent, const char *name, size_t length,
                    const struct stat *status) {
    uint64_t fields[1 + FIELDS] = {parent}, digest[4];
    SHA256_CTX hash;
    state_of(status, fields + 1);
    SHA256_Init(&hash);
    SHA256_Update(&hash, key, STAMP_KEY);
    SHA256_Update(&hash, fields, sizeof fields);
    SHA256_Update(&hash, name, length);
    SHA256_Final((byte *)digest, &hash);
    return digest[0];
}

typedef struct {
    uint64_t inode, sum;
} Known;

typedef struct {
    const char *path;
    uint64_t sum;
    int has_hidden, failed;
} Folder;

typedef struct {
    const char *key, *without;
    Py_ssize_t without_size, known_size, count;
    const char *known;
    Folder *folders;
    _Atomic Py_ssize_t next;
} Walk;

static int by_inode(const void *inode, const void *known) {
    uint64_t one = *(const uint64_t *)inode, other;
    memcpy(&other, known, sizeof other);
    return (one > other) - (one < other);
}

static int is_left_out(const Walk *walk, const char *path) {
    for (const char *it = walk->without; it < walk->without + walk->without_size; it += strlen(it) + 1)
        if (!strcmp(it, path)) return 1;
    return 0;
}

/* Adds all that a folder holds. `path` has room for PATH_MAX bytes, which bounds the depth. */
static int add_inside(const Walk *walk, Folder *to, int above, const char *name, uint64_t inode,
                      char *path, int depth) {
    const char *found = bsearch(&inode, walk->known, walk->known_size / sizeof(Known), sizeof(Known), by_inode);
    if (found) {
        Known known;
        memcpy(&known, found, sizeof known);
        return to->sum += known.sum, 0;
    }
    int fd = openat(above, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    if (fd < 0) return -1;
    char *listing = malloc(LISTING);
    size_t end = strlen(path);
    long size = -1;
    while (listing && (size = syscall(SYS_getdents64, fd, listing, LISTING)) > 0) {
        for (long at = 0; at < size;) {
            const char *inner = listing + at + offsetof(struct dirent64, d_name);
            unsigned short step;
            struct stat status;
            memcpy(&step, listing + at + offsetof(struct dirent64, d_reclen), sizeof step);
            at += step;
            if (!strcmp(inner, ".") || !strcmp(inner, "..")) continue;
            size_t length = strlen(inner);
            if (end + length + 2 > PATH_MAX) goto failed;
            path[end] = '/', memcpy(path + end + 1, inner, length + 1);
            if (is_left_out(walk, path)) continue;
            if (fstatat(fd, inner, &status, AT_SYMLINK_NOFOLLOW)) goto failed;
            to->sum += stamp_term(walk->key, inode, inner, length, &status);
            to->has_hidden |= depth == 1 && *inner == '.';
            if (S_ISDIR(status.st_mode) && add_inside(walk, to, fd, inner, status.st_ino, path, depth + 1))
                goto failed;
        }
    }
failed:
    free(listing);
    close(fd);
    return size ? -1 : 0;
}

/* Each thread takes its work from a counter, so it needs no other to have started. */
static void on_threads(void *(*work)(void *), void *shared, Py_ssize_t count) {
    pthread_t others[MOST_THREADS];
    int started = 0;
    Py_BEGIN_ALLOW_THREADS;
    while (started + 1 < Py_MIN(count, MOST_THREADS) && !pthread_create(others + started, NULL, work, shared))
        started++;
    work(shared);
    while (started) pthread_join(others[--started], NULL);
    Py_END_ALLOW_THREADS;
}

static void *walk_all(void *shared) {
    Walk *walk = shared;
    char path[PATH_MAX];
    struct stat status;
    for (Py_ssize_t at; (at = walk->next++) < walk->count;) {
        Folder it = walk->folders[at];
        if (!(it.failed = lstat(it.path, &status) || !S_ISDIR(status.st_mode))) {
            it.sum = stamp_term(walk->key, 0, "", 0, &status);
            it.failed = add_inside(walk, &it, AT_FDCWD, it.path, status.st_ino, strcpy(path, "."), 0);
        }
        walk->folders[at] = it;
    }
    return NULL;
}

PyObject *stamp_folders(PyObject *self, PyObject *args) {
    Walk walk = {0};
    const char *paths;
    Py_ssize_t key_size, size, threads;
    if (!PyArg_ParseTuple(args, "y#y#y#y#n", &walk.key, &key_size, &paths, &size, &walk.without,
                          &walk.without_size, &walk.known, &walk.known_size, &threads))
        return NULL;
    if (key_size != STAMP_KEY) return PyErr_Format(PyExc_ValueError, "the key has the wrong length");
    for (Py_ssize_t at = 0; at < size; at++) walk.count += !paths[at];
    if (!(walk.folders = PyMem_Calloc(walk.count + 1, sizeof(Folder)))) return PyErr_NoMemory();
    for (Py_ssize_t at = 0; at < walk.count; at++, paths += strlen(paths) + 1) walk.folders[at].path = paths;
    on_threads(walk_all, &walk, Py_MIN(threads, walk.count));
    PyObject *result = PyList_New(walk.count);
    for (Py_ssize_t at = 0; result && at < walk.count; at++) {
        const Folder *it = walk.folders + at;
        PyObject *each = Py_BuildValue("y#O", &it->sum, (Py_ssize_t)(it->failed ? 0 : sizeof it->sum),
                                       it->has_hidden || it->failed ? Py_True : Py_False);
        if (each) PyList_SET_ITEM(result, at, each);
        else Py_CLEAR(result);
    }
    PyMem_Free(walk.folders);
    return result;
}

typedef struct {
    int folder;
    const char **paths;
    uint64_t *states;
    Py_ssize_t count;
    _Atomic Py_ssize_t next;
} Listed;

static void *read_listed(void *shared) {
    Listed *it = shared;
    struct stat status;
    for (Py_ssize_t first; (first = atomic_fetch_add(&it->next, AT_ONCE)) < it->count;)
        for (Py_ssize_t at = first; at < Py_MIN(first + AT_ONCE, it->count); at++)
            if (!fstatat(it->folder, it->paths[at], &status, AT_SYMLINK_NOFOLLOW))
                state_of(&status, it->states + at * FIELDS);
    return NULL;
}

PyObject *states_of(PyObject *self, PyObject *args) {
    const char *folder, *rows;
    Py_ssize_t size, threads;
    Listed it = {0};
    if (!PyArg_ParseTuple(args, "yy#n", &folder, &rows, &size, &threads)) return NULL;
    const char *end = rows + size, *row = rows, *past;
    for (; (past = memchr(row, '\n', end - row)); row = past + 1) it.count++;
    char *copy = PyMem_Malloc(size + 1), *path = copy;
    it.paths = PyMem_Calloc(it.count + 1, sizeof *it.paths);
    it.states = PyMem_Calloc(it.count * FIELDS + 1, sizeof *it.states);
    PyObject *result = NULL;
    if (!(copy && it.paths && it.states)) PyErr_NoMemory();
    else if ((it.folder = open(folder, O_PATH | O_DIRECTORY | O_CLOEXEC)) < 0) PyErr_SetFromErrno(PyExc_OSError);
    else {
        for (Py_ssize_t at = 0; at < it.count; at++, rows = past + 1) {
            const char *comma = memchr(rows, ',', (past = memchr(rows, '\n', end - rows)) - rows);
            path = mempcpy((char *)(it.paths[at] = path), rows, (comma ? comma : past) - rows);
            *path++ = 0;
        }
        on_threads(read_listed, &it, Py_MIN(threads, it.count / AT_ONCE));
        close(it.folder);
        result = PyBytes_FromStringAndSize((char *)it.states, it.count * FIELDS * sizeof *it.states);
    }
    PyMem_Free(copy), PyMem_Free(it.paths), PyMem_Free(it.states);
    return result;
}
