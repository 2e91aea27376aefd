/* The store's loops over thousands of files, without the GIL.
 *
 * Each function does what its namesake in install/store/files.py, toolchains/installers/tagging.py,
 * client/transfer/large.py or install/tuning.py does. `make fuzz` runs them under sanitizers.
 */

#include "_native.h"

#include <dirent.h>
#include <malloc.h>
#include <openssl/evp.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>

enum { KEY = 16, TAG = 16, SHA256 = 32, STEP = 1 << 17 };
enum { LINK, COPY, COPY_EXECUTABLE };
enum { DEEPEST = PATH_MAX / 2, HUGE_PAGE = 2 << 20 };
enum { SYMLINK };

static const char *numbered(char *name, size_t number) {
    char *at = name + 23;
    *at = 0;
    do *--at = '0' + number % 10;
    while (number /= 10);
    return at;
}

static int closing(int fd, int result) {
    int error = errno;
    if (close(fd) && !result) return -1;
    errno = error;
    return result;
}

/* GMAC is AES-GCM with nothing to encrypt. Each key is used once, so the nonce can be fixed. */

static EVP_CIPHER_CTX *new_mac(void) {
    EVP_CIPHER_CTX *mac = EVP_CIPHER_CTX_new();
    if (mac && EVP_EncryptInit_ex(mac, EVP_aes_128_gcm(), NULL, NULL, NULL)) return mac;
    EVP_CIPHER_CTX_free(mac);
    return NULL;
}

static int start_mac(EVP_CIPHER_CTX *mac, const byte *key) {
    return EVP_EncryptInit_ex(mac, NULL, NULL, key, (byte[12]){0});
}

static int feed_mac(EVP_CIPHER_CTX *mac, const byte *data, size_t size) {
    int unused;
    return EVP_EncryptUpdate(mac, NULL, &unused, data, size);
}

static int end_mac(EVP_CIPHER_CTX *mac, byte *tag) {
    int unused;
    return EVP_EncryptFinal_ex(mac, tag, &unused) &&
           EVP_CIPHER_CTX_ctrl(mac, EVP_CTRL_GCM_GET_TAG, TAG, tag);
}

static int write_file(int at, const char *name, const Py_buffer *content, int executable,
                      EVP_CIPHER_CTX *mac) {
    int fd = openat(at, name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, executable ? 0777 : 0666);
    if (fd < 0) return -1;
    const byte *data = content->buf;
    for (ssize_t left = content->len, done; left; left -= done, data += done) {
        if ((done = write(fd, data, Py_MIN(left, 1 << 20))) < 0) return closing(fd, -1);
        if (!feed_mac(mac, data, done)) return errno = EINVAL, closing(fd, -1);
    }
    return closing(fd, 0);
}

static PyObject *write_files(PyObject *self, PyObject *args) {
    const char *folder, *key, *executable;
    Py_ssize_t key_size, count, held = 0;
    PyObject *list, *result = NULL;
    if (!PyArg_ParseTuple(args, "yy#O!y#", &folder, &key, &key_size, &PyList_Type, &list,
                          &executable, &count))
        return NULL;
    if (key_size != KEY || count != PyList_GET_SIZE(list))
        return PyErr_Format(PyExc_ValueError, "an argument has the wrong length");
    Py_buffer *contents = PyMem_Calloc(count + 1, sizeof *contents);
    if (!contents) return PyErr_NoMemory();
    while (held < count &&
           !PyObject_GetBuffer(PyList_GET_ITEM(list, held), &contents[held], PyBUF_SIMPLE))
        held++;
    if (held == count) {
        byte tag[TAG];
        char name[24];
        int failed = 1;
        Py_BEGIN_ALLOW_THREADS;
        EVP_CIPHER_CTX *mac = new_mac();
        int at = open(folder, O_PATH | O_DIRECTORY | O_CLOEXEC);
        if (at >= 0) {
            errno = ENOMEM;
            failed = !mac || !start_mac(mac, (const byte *)key);
            for (Py_ssize_t each = 0; each < count && !failed; each++)
                failed = write_file(at, numbered(name, each), &contents[each], executable[each], mac);
            failed = closing(at, failed || !end_mac(mac, tag));
        }
        EVP_CIPHER_CTX_free(mac);
        Py_END_ALLOW_THREADS;
        result = failed ? PyErr_SetFromErrnoWithFilename(PyExc_OSError, folder)
                        : PyBytes_FromStringAndSize((char *)tag, TAG);
    }
    while (held) PyBuffer_Release(&contents[--held]);
    PyMem_Free(contents);
    return result;
}

typedef struct {
    const char *folder, *key, *tag, *sizes, *executable;
    Py_ssize_t count;
    int mode, sound;
} Check;

static int open_to_read(int at, const char *name) {
    int flags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
    int fd = openat(at, name, flags | O_NOATIME); /* or reading would dirty every inode */
    return fd < 0 && errno == EPERM ? openat(at, name, flags) : fd;
}

static int feed_file(int at, const char *name, uint64_t size, mode_t mode, EVP_CIPHER_CTX *mac,
                     byte *buffer) {
    struct stat status;
    int fd = open_to_read(at, name);
    if (fd < 0) return 0;
    int sound = !fstat(fd, &status) && status.st_mode == mode && (uint64_t)status.st_size == size;
    for (ssize_t done; sound && size; size -= done)
        sound = (done = read(fd, buffer, Py_MIN(size, STEP))) > 0 && feed_mac(mac, buffer, done);
    close(fd);
    return sound;
}

static int is_sound(const Check *job, EVP_CIPHER_CTX *mac, byte *buffer) {
    char name[24];
    int at = open(job->folder, O_PATH | O_DIRECTORY | O_CLOEXEC);
    if (at < 0) return 0;
    int sound = start_mac(mac, (const byte *)job->key);
    for (Py_ssize_t each = 0; each < job->count && sound; each++) {
        uint64_t size;
        memcpy(&size, job->sizes + each * sizeof size, sizeof size);
        mode_t mode = S_IFREG | (job->mode & (job->executable[each] ? 0777 : 0666));
        sound = feed_file(at, numbered(name, each), size, mode, mac, buffer);
    }
    close(at);
    return sound && end_mac(mac, buffer) && !memcmp(buffer, job->tag, TAG);
}

static PyObject *check_files(PyObject *self, PyObject *jobs) {
    if (!PyTuple_Check(jobs)) return PyErr_Format(PyExc_TypeError, "expected a tuple");
    Py_ssize_t count = PyTuple_GET_SIZE(jobs), key_size, tag_size, sizes_size;
    Check *checks = PyMem_Calloc(count + 1, sizeof *checks), *end = checks + count;
    byte *buffer = PyMem_Malloc(STEP);
    EVP_CIPHER_CTX *mac = new_mac();
    PyObject *result = checks && buffer && mac ? PyList_New(count) : PyErr_NoMemory();
    for (Check *it = checks; result && it < end; it++) {
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(jobs, it - checks), "yy#y#y#y#i", &it->folder,
                              &it->key, &key_size, &it->tag, &tag_size, &it->sizes, &sizes_size,
                              &it->executable, &it->count, &it->mode))
            Py_CLEAR(result);
        else
            it->sound = key_size == KEY && tag_size == TAG && sizes_size == it->count * 8;
    }
    if (result) {
        Py_BEGIN_ALLOW_THREADS;
        for (Check *it = checks; it < end; it++) it->sound = it->sound && is_sound(it, mac, buffer);
        Py_END_ALLOW_THREADS;
        for (Check *it = checks; it < end; it++)
            PyList_SET_ITEM(result, it - checks, PyBool_FromLong(it->sound));
    }
    EVP_CIPHER_CTX_free(mac);
    PyMem_Free(buffer);
    PyMem_Free(checks);
    return result;
}

static int tag_file(int at, const char *path, EVP_CIPHER_CTX *mac, byte *buffer, struct stat *status) {
    int fd = open_to_read(at, path);
    if (fd < 0) return 0;
    int sound = !fstat(fd, status) && S_ISREG(status->st_mode);
    uint64_t fields[] = {status->st_mode, status->st_uid, status->st_size};
    sound = sound && feed_mac(mac, (const byte *)fields, sizeof fields);
    for (ssize_t done, left = status->st_size; sound && left; left -= done)
        sound = (done = read(fd, buffer, Py_MIN(left, STEP))) > 0 && feed_mac(mac, buffer, done);
    close(fd);
    return sound;
}

static PyObject *tag_files(PyObject *self, PyObject *args) {
    const char *folder, *key, *path;
    Py_ssize_t key_size, size, count = 0;
    if (!PyArg_ParseTuple(args, "yy#y#", &folder, &key, &key_size, &path, &size)) return NULL;
    if (key_size != KEY) return PyErr_Format(PyExc_ValueError, "the key has the wrong length");
    for (Py_ssize_t at = 0; at < size; at++) count += !path[at];
    uint64_t *links = PyMem_Calloc(2 * count + 1, sizeof *links);
    byte *buffer = PyMem_Malloc(STEP);
    EVP_CIPHER_CTX *mac = new_mac();
    PyObject *result = NULL;
    if (links && buffer && mac) {
        long long newest = 0;
        int sound;
        Py_BEGIN_ALLOW_THREADS;
        struct stat it = {0};
        int at = open(folder, O_PATH | O_DIRECTORY | O_CLOEXEC);
        sound = start_mac(mac, (const byte *)key);
        for (Py_ssize_t each = 0; each < count && sound; each++, path += strlen(path) + 1) {
            sound = tag_file(at, path, mac, buffer, &it);
            newest = Py_MAX(newest, it.st_mtim.tv_sec * 1000000000LL + it.st_mtim.tv_nsec);
            links[2 * each] = it.st_ino, links[2 * each + 1] = it.st_nlink;
        }
        if (at >= 0) close(at);
        sound = sound && end_mac(mac, buffer);
        Py_END_ALLOW_THREADS;
        result = Py_BuildValue("y#Ly#", buffer, (Py_ssize_t)(sound * TAG), sound * newest, links,
                               (Py_ssize_t)(sound * 2 * count * sizeof *links));
    } else
        PyErr_NoMemory();
    EVP_CIPHER_CTX_free(mac);
    PyMem_Free(buffer);
    PyMem_Free(links);
    return result;
}

static int hash_file(int at, const char *path, EVP_MD_CTX *hash, byte *buffer, byte *digest) {
    struct stat status;
    int fd = open_to_read(at, path);
    if (fd < 0) return 0;
    int sound = !fstat(fd, &status) && S_ISREG(status.st_mode) && EVP_DigestInit_ex(hash, NULL, NULL);
    for (ssize_t done, left = sound ? status.st_size : 0; sound && left; left -= done)
        sound = (done = read(fd, buffer, Py_MIN(left, STEP))) > 0 && EVP_DigestUpdate(hash, buffer, done);
    close(fd);
    return sound && EVP_DigestFinal_ex(hash, digest, NULL);
}

static PyObject *hash_files(PyObject *self, PyObject *args) {
    const char *folder, *path;
    Py_ssize_t size, count = 0;
    if (!PyArg_ParseTuple(args, "yy#", &folder, &path, &size)) return NULL;
    for (Py_ssize_t at = 0; at < size; at++) count += !path[at];
    byte *digests = PyMem_Calloc(count + 1, SHA256), *buffer = PyMem_Malloc(STEP);
    EVP_MD_CTX *hash = EVP_MD_CTX_new();
    PyObject *result = NULL;
    if (digests && buffer && hash) {
        int sound;
        Py_BEGIN_ALLOW_THREADS;
        int at = open(folder, O_PATH | O_DIRECTORY | O_CLOEXEC);
        sound = at >= 0 && EVP_DigestInit_ex(hash, EVP_sha256(), NULL);
        for (Py_ssize_t each = 0; each < count && sound; each++, path += strlen(path) + 1)
            sound = hash_file(at, path, hash, buffer, digests + each * SHA256);
        if (at >= 0) close(at);
        Py_END_ALLOW_THREADS;
        result = PyBytes_FromStringAndSize((char *)digests, sound * count * SHA256);
    } else
        PyErr_NoMemory();
    EVP_MD_CTX_free(hash);
    PyMem_Free(buffer);
    PyMem_Free(digests);
    return result;
}

typedef struct {
    const char *folder, *to, *paths, *actions, *members, *key;
    Py_ssize_t paths_size, count, members_size, key_size;
    Py_buffer archive;
    uint64_t changed, inode, stamp; /* the inode of `to`, if the stamp is of all that it has done */
    int is_damaged;
} Placing;

/* A job's way through its paths, with the inodes of the folders around the last one. */
typedef struct {
    Placing *job;
    int at, depth;
    const char *last, *name;
    uint64_t inodes[DEEPEST];
} Cursor;

static int start_cursor(Cursor *it, Placing *job, int at) {
    struct stat status;
    it->job = job, it->at = at, it->last = "";
    if (job->key_size != STAMP_KEY) return 0;
    if (fstat(at, &status)) return -1;
    job->inode = it->inodes[0] = status.st_ino;
    return 0;
}

static void add_term(Cursor *it, const char *end, const struct stat *status) {
    Placing *job = it->job;
    if (job->inode) job->stamp += stamp_term(job->key, it->inodes[it->depth], it->name, end - it->name, status);
}

/* Goes to a path, and calls `enter` for its folders but for those of the last one. That gives 1 for
 * a folder that counts towards the stamp.
 */
static int move_cursor(Cursor *it, const char *path, int (*enter)(Cursor *, const char *, struct stat *)) {
    char parent[PATH_MAX];
    struct stat status;
    const char *same = path;
    while (*same && *same == it->last[same - path]) same++;
    it->last = it->name = path, it->depth = 0;
    for (const char *slash; (slash = strchr(it->name, '/')); it->name = slash + 1, it->depth++) {
        if (slash - path >= PATH_MAX || it->depth + 1 == DEEPEST) return errno = ENAMETOOLONG, -1;
        if (slash < same) continue;
        *(char *)mempcpy(parent, path, slash - path) = 0;
        status.st_ino = 0;
        int counts = enter(it, parent, &status);
        if (counts < 0) return -1;
        if (counts) add_term(it, slash, &status);
        it->inodes[it->depth + 1] = status.st_ino;
    }
    return 0;
}

static int stamp_file(Cursor *it) {
    struct stat status;
    if (!it->job->inode) return 0;
    if (fstatat(it->at, it->last, &status, AT_SYMLINK_NOFOLLOW)) return -1;
    return add_term(it, strchr(it->name, 0), &status), 0;
}

/* No link is taken for a folder. Of a package's parts, the one that makes a folder counts it. */
static int make_inner(Cursor *it, const char *path, struct stat *status) {
    int is_new = !mkdirat(it->at, path, 0777);
    if (is_new && !it->job->inode) return 0;
    if ((!is_new && errno != EEXIST) || fstatat(it->at, path, status, AT_SYMLINK_NOFOLLOW)) return -1;
    return S_ISDIR(status->st_mode) ? is_new : (errno = ENOTDIR, -1);
}

static int make_folder(const char *path);

/* After a call on the path has failed, if that was for lack of its folder. */
static int make_parent(const char *path) {
    char parent[PATH_MAX];
    const char *slash = strrchr(path, '/');
    if (errno != ENOENT || !slash || slash == path || slash - path >= PATH_MAX) return -1;
    *(char *)mempcpy(parent, path, slash - path) = 0;
    return make_folder(parent);
}

static int make_folder(const char *path) {
    if (!mkdir(path, 0777) || errno == EEXIST) return 0;
    return make_parent(path) || (mkdir(path, 0777) && errno != EEXIST) ? -1 : 0;
}

static uint64_t ctime_of(const struct stat *status) {
    return status->st_ctim.tv_sec * 1000000000ULL + status->st_ctim.tv_nsec;
}

static int copy_bytes(int source, int to, off_t left) {
    for (ssize_t done, clones = 1; left > 0; left -= done) {
        if (clones && (done = copy_file_range(source, NULL, to, NULL, left, 0)) <= 0) clones = 0;
        if (!clones && (done = sendfile(to, source, NULL, left)) <= 0) return done;
    }
    return 0;
}

static int copy_file(int from, const char *name, int at, const char *path, int executable,
                     uint64_t *changed) {
    struct stat status;
    int source = open_to_read(from, name);
    if (source < 0) return -1;
    if (fstat(source, &status)) return closing(source, -1);
    mode_t mode = executable || status.st_mode & 0111 ? 0777 : 0666;
    int fd = openat(at, path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
    if (fd < 0) return closing(source, errno == EEXIST ? 0 : -1);
    int failed = copy_bytes(source, fd, status.st_size) || fstat(source, &status);
    *changed = Py_MAX(*changed, ctime_of(&status));
    return closing(source, closing(fd, -failed));
}

static int place_files(Placing *job, int from, int at) {
    char buffer[24];
    struct stat status;
    const char *path = job->paths, *end = path + job->paths_size;
    Cursor cursor;
    job->key_size = 0; /* the next link to one of these files would change its state */
    start_cursor(&cursor, job, at);
    int links = !flock(from, LOCK_EX | LOCK_NB);
    futimens(from, NULL);
    for (Py_ssize_t each = 0; each < job->count && path < end; each++, path += strlen(path) + 1) {
        if (!*path) continue;
        if (move_cursor(&cursor, path, make_inner)) return -1;
        const char *name = numbered(buffer, each);
        if (links && job->actions[each] == LINK) {
            if (fstatat(from, name, &status, AT_SYMLINK_NOFOLLOW)) return -1;
            if (status.st_nlink == 1) {
                if (!linkat(from, name, at, path, 0) || errno == EEXIST) continue;
                links = 0;
            }
        }
        if (copy_file(from, name, at, path, job->actions[each] == COPY_EXECUTABLE, &job->changed))
            return -1;
    }
    return 0;
}

static int write_closing(int fd, const char *content, size_t size) {
    for (ssize_t done; size; size -= done, content += done)
        if ((done = write(fd, content, size)) < 0) return closing(fd, -1);
    return closing(fd, 0);
}

static int write_members(Placing *job, int at, Inflater *inflater) {
    const char *path = job->paths, *end = path + job->paths_size;
    Cursor cursor;
    Span span;
    if (job->members_size != job->count * (Py_ssize_t)(sizeof span + 1)) return errno = EINVAL, -1;
    if (start_cursor(&cursor, job, at)) return -1;
    for (Py_ssize_t each = 0; each < job->count && path < end; each++, path += strlen(path) + 1) {
        if (!*path) continue;
        memcpy(&span, job->members + each * sizeof span, sizeof span);
        const byte *content = content_of(inflater, &job->archive, &span);
        if (!content) return (job->is_damaged = errno == EBADMSG) ? 0 : -1;
        if (move_cursor(&cursor, path, make_inner)) return -1;
        int runs = job->members[job->count * sizeof span + each] || job->actions[each] == COPY_EXECUTABLE;
        int fd = openat(at, path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, runs ? 0777 : 0666);
        if (fd < 0 && errno == EEXIST) job->inode = 0;
        else if (fd < 0 || write_closing(fd, (const char *)content, span.size) || stamp_file(&cursor))
            return -1; /* it is read after closing, which sets the times on a network's disk */
    }
    return 0;
}

static int open_new_folder(const char *path) {
    return make_folder(path) ? -1 : open(path, O_PATH | O_DIRECTORY | O_CLOEXEC);
}

static int place(Placing *job, Inflater *inflater) {
    if (job->archive.len) {
        int at = open_new_folder(job->to);
        return at < 0 ? -1 : closing(at, write_members(job, at, inflater));
    }
    int from = open(job->folder, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (from < 0) return -1;
    int at = open_new_folder(job->to);
    return closing(from, at < 0 ? -1 : closing(at, place_files(job, from, at)));
}

static int add_ctime(Cursor *it, const char *path, struct stat *status) {
    if (fstatat(it->at, path, status, AT_SYMLINK_NOFOLLOW)) return -1;
    return it->job->changed += ctime_of(status), 1;
}

static int sum_ctimes(Placing *job, int renews) {
    const char *path = job->paths, *end = path + job->paths_size;
    struct stat status;
    Cursor cursor;
    int at = open(job->to, O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    if (at < 0) return 0;
    int failed = start_cursor(&cursor, job, at) || add_ctime(&cursor, ".", &status) < 0;
    for (; !failed && path < end; path += strlen(path) + 1)
        failed = *path && (move_cursor(&cursor, path, add_ctime) || add_ctime(&cursor, path, &status) < 0 ||
                           (renews && (utimensat(at, path, NULL, AT_SYMLINK_NOFOLLOW) || stamp_file(&cursor))));
    if (failed) job->changed = 0;
    if (failed || !renews) job->inode = 0;
    return closing(at, 0);
}

static int stamp(Placing *job, Inflater *unused) { return sum_ctimes(job, 0); }

static int renew(Placing *job, Inflater *unused) { return sum_ctimes(job, 1); }

static PyObject *for_each_placing(PyObject *jobs, int (*work)(Placing *, Inflater *)) {
    if (!PyTuple_Check(jobs)) return PyErr_Format(PyExc_TypeError, "expected a tuple");
    Py_ssize_t count = PyTuple_GET_SIZE(jobs);
    Placing *placings = PyMem_Calloc(count + 1, sizeof *placings), *end = placings + count, *it;
    if (!placings) return PyErr_NoMemory();
    PyObject *result = PyList_New(count);
    for (it = placings; result && it < end; it++)
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(jobs, it - placings), "yyy#y#y*y#y#", &it->folder,
                              &it->to, &it->paths, &it->paths_size, &it->actions, &it->count,
                              &it->archive, &it->members, &it->members_size, &it->key, &it->key_size))
            Py_CLEAR(result);
    if (result) {
        Py_BEGIN_ALLOW_THREADS;
        Inflater inflater = {0};
        for (it = placings; it < end && !work(it, &inflater);) it++;
        int error = errno;
        end_inflater(&inflater);
        errno = error;
        Py_END_ALLOW_THREADS;
        if (it < end) Py_SETREF(result, PyErr_SetFromErrnoWithFilename(PyExc_OSError, it->to));
    }
    for (it = placings; it < end; PyBuffer_Release(&it++->archive)) {
        typedef unsigned long long wide;
        PyObject *each = !result           ? NULL
                         : it->is_damaged ? Py_NewRef(Py_None)
                                          : Py_BuildValue("KKK", (wide)it->changed, (wide)it->inode,
                                                          (wide)(it->inode ? it->stamp : 0));
        if (each) PyList_SET_ITEM(result, it - placings, each);
        else Py_CLEAR(result);
    }
    PyMem_Free(placings);
    return result;
}

static PyObject *link_files(PyObject *self, PyObject *jobs) { return for_each_placing(jobs, place); }

static PyObject *stamp_files(PyObject *self, PyObject *jobs) { return for_each_placing(jobs, stamp); }

static PyObject *renew_files(PyObject *self, PyObject *jobs) { return for_each_placing(jobs, renew); }

/* Both are buffers of PATH_MAX. An empty folder is not replaced, since a thread may be filling it. */
static int move(char *from, char *to) {
    enum { NO_REPLACE = 1 };
    struct stat status;
    if (!syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, NO_REPLACE)) return 0;
    if (errno != EEXIST) return -1;
    DIR *folder = opendir(from);
    if (!folder) return errno == ENOTDIR ? unlink(from) : -1;
    size_t from_size = strlen(from), to_size = strlen(to);
    int failed = lstat(to, &status) || (!S_ISDIR(status.st_mode) && (errno = ENOTDIR));
    for (struct dirent *it; !failed && (it = readdir(folder)); from[from_size] = to[to_size] = 0) {
        if (!strcmp(it->d_name, ".") || !strcmp(it->d_name, "..")) continue;
        if ((failed = Py_MAX(from_size, to_size) + strlen(it->d_name) + 2 > PATH_MAX)) {
            errno = ENAMETOOLONG;
            break;
        }
        strcpy(stpcpy(from + from_size, "/"), it->d_name);
        strcpy(stpcpy(to + to_size, "/"), it->d_name);
        failed = move(from, to);
    }
    closedir(folder);
    return failed ? -1 : rmdir(from);
}

static int move_folder(const char *folder, const char *place) {
    char from[PATH_MAX], to[PATH_MAX];
    if (Py_MAX(strlen(folder), strlen(place)) >= PATH_MAX) return errno = ENAMETOOLONG, -1;
    return move(strcpy(from, folder), strcpy(to, place)) && (make_parent(to) || move(from, to));
}

static PyObject *move_folders(PyObject *self, PyObject *jobs) {
    if (!PyTuple_Check(jobs)) return PyErr_Format(PyExc_TypeError, "expected a tuple");
    Py_ssize_t count = PyTuple_GET_SIZE(jobs);
    struct { const char *folder, *to; } *all, *it;
    all = PyMem_Calloc(count + 1, sizeof *all);
    PyObject *result = all ? PyList_New(0) : PyErr_NoMemory();
    for (it = all; result && it < all + count; it++)
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(jobs, it - all), "yy", &it->folder, &it->to))
            Py_CLEAR(result);
    if (result) {
        Py_BEGIN_ALLOW_THREADS;
        for (it = all; it < all + count && !move_folder(it->folder, it->to);) it++;
        Py_END_ALLOW_THREADS;
        if (it < all + count) Py_SETREF(result, PyErr_SetFromErrnoWithFilename(PyExc_OSError, it->to));
    }
    PyMem_Free(all);
    return result;
}

static int add_entry(const char *path, const char *content, Py_ssize_t size, int mode) {
    if (mode == SYMLINK) return symlink(content, path);
    int fd = open(path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
    return fd < 0 ? -1 : write_closing(fd, content, size);
}

static int make_way(const char *path) {
    return errno == EEXIST ? unlink(path) : make_parent(path);
}

static PyObject *add_entries(PyObject *self, PyObject *jobs) {
    if (!PyTuple_Check(jobs)) return PyErr_Format(PyExc_TypeError, "expected a tuple");
    Py_ssize_t count = PyTuple_GET_SIZE(jobs);
    struct { const char *path, *content; Py_ssize_t size; int mode; } *all, *it;
    all = PyMem_Calloc(count + 1, sizeof *all);
    PyObject *result = all ? PyList_New(0) : PyErr_NoMemory();
    for (it = all; result && it < all + count; it++)
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(jobs, it - all), "yy#i", &it->path, &it->content,
                              &it->size, &it->mode))
            Py_CLEAR(result);
    if (result) {
        Py_BEGIN_ALLOW_THREADS;
        it = all;
        for (int tries = 0; it < all + count;) /* another thread may link a file there meanwhile */
            if (!add_entry(it->path, it->content, it->size, it->mode)) it++, tries = 0;
            else if (++tries > 8 || make_way(it->path)) break;
        Py_END_ALLOW_THREADS;
        if (it < all + count) Py_SETREF(result, PyErr_SetFromErrnoWithFilename(PyExc_OSError, it->path));
    }
    PyMem_Free(all);
    return result;
}

static PyObject *prefault(PyObject *self, PyObject *mapping) {
    enum { POPULATE_WRITE = 23 }; /* one huge page at a time, since others' mmaps wait */
    Py_buffer it;
    if (PyObject_GetBuffer(mapping, &it, PyBUF_WRITABLE)) return NULL;
    Py_BEGIN_ALLOW_THREADS;
    for (Py_ssize_t at = 0; at < it.len; at += HUGE_PAGE)
        if (madvise((char *)it.buf + at, Py_MIN(it.len - at, HUGE_PAGE), POPULATE_WRITE)) break;
    Py_END_ALLOW_THREADS;
    PyBuffer_Release(&it);
    Py_RETURN_NONE;
}

static void *map_pages(size_t size) {
    void *pages = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return pages == MAP_FAILED ? NULL : pages;
}

/* For Python's small objects, side by side so that they fill huge pages. It has the GIL. */
static void *new_arena(void *unused, size_t size) {
    enum { SMALLEST = 256 << 10, REGION = 32 << 20 };
    static char *next;
    static size_t left;
    if (size % SMALLEST || size > HUGE_PAGE) return map_pages(size); /* a stack of frames */
    if (size > left) {
        char *region = map_pages(REGION + HUGE_PAGE);
        if (!region) return map_pages(size);
        next = region + (-(uintptr_t)region & (HUGE_PAGE - 1));
        madvise(next, left = REGION, MADV_HUGEPAGE);
    }
    return left -= size, (next += size) - size;
}

static void free_arena(void *unused, void *arena, size_t size) { munmap(arena, size); }

static PyObject *keep_memory(PyObject *self, PyObject *unused) {
    PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){NULL, new_arena, free_arena});
#ifdef M_ARENA_MAX /* one heap for all threads, which grows once and never shrinks */
    enum { HEAP = 192 << 20, USUAL_PAD = 128 << 10 };
    mallopt(M_ARENA_MAX, 1), mallopt(M_MMAP_THRESHOLD, 5 << 20), mallopt(M_TRIM_THRESHOLD, INT_MAX);
    char *start = (char *)((uintptr_t)sbrk(0) & -(uintptr_t)getpagesize());
    mallopt(M_TOP_PAD, HEAP);
    void *volatile growth = malloc(HUGE_PAGE);
    mallopt(M_TOP_PAD, USUAL_PAD);
    free(growth);
    madvise(start, (char *)sbrk(0) - start, MADV_HUGEPAGE);
#endif
    Py_RETURN_NONE;
}

/* In _native_archives.c and _native_stamps.c. */
PyObject *open_archives(PyObject *self, PyObject *args);
PyObject *read_archives(PyObject *self, PyObject *args);
PyObject *write_archives(PyObject *self, PyObject *jobs);
PyObject *inflate_all(PyObject *self, PyObject *args);
PyObject *stamp_folders(PyObject *self, PyObject *args);
PyObject *states_of(PyObject *self, PyObject *args);

PyMethodDef store_functions[] = {
    {"write_files", write_files, METH_VARARGS},
    {"check_files", check_files, METH_O},
    {"tag_files", tag_files, METH_VARARGS},
    {"hash_files", hash_files, METH_VARARGS},
    {"link_files", link_files, METH_O},
    {"stamp_files", stamp_files, METH_O},
    {"renew_files", renew_files, METH_O},
    {"move_folders", move_folders, METH_O},
    {"add_entries", add_entries, METH_O},
    {"open_archives", open_archives, METH_VARARGS},
    {"read_archives", read_archives, METH_VARARGS},
    {"write_archives", write_archives, METH_O},
    {"keep_memory", keep_memory, METH_NOARGS},
    {"prefault", prefault, METH_O},
    {"stamp_folders", stamp_folders, METH_VARARGS},
    {"states_of", states_of, METH_VARARGS},
    {"inflate_all", inflate_all, METH_VARARGS},
    {NULL},
};
