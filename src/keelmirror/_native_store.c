/* The store's loops over thousands of files, without the GIL.
 *
 * Each function does what its namesake in install/store/files.py, toolchains/installers/tagging.py,
 * client/transfer/large.py or install/trees/pypi/unpacking.py does. `make fuzz` runs them under sanitizers.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <openssl/evp.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>

enum { KEY = 16, TAG = 16, STEP = 1 << 17 };
enum { LINK, COPY, COPY_EXECUTABLE };
enum { SYMLINK };

typedef unsigned char byte;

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

typedef struct {
    const char *folder, *to, *paths, *actions, *tar, *members;
    Py_ssize_t paths_size, count, tar_size, members_size;
    uint64_t changed;
} Placing;

static const char *first_difference(const char *path, const char *last) {
    while (*path && *path == *last) path++, last++;
    return path;
}

/* The folders of a path, but for those of the last one. No link is taken for a folder. */
static int make_parents(int at, const char *path, const char *last) {
    char parent[PATH_MAX];
    struct stat status;
    for (const char *slash = first_difference(path, last); (slash = strchr(slash, '/')); slash++) {
        if (slash - path >= PATH_MAX) return errno = ENAMETOOLONG, -1;
        memcpy(parent, path, slash - path);
        parent[slash - path] = 0;
        if (!mkdirat(at, parent, 0777)) continue;
        if (errno != EEXIST || fstatat(at, parent, &status, AT_SYMLINK_NOFOLLOW)) return -1;
        if (!S_ISDIR(status.st_mode)) return errno = ENOTDIR, -1;
    }
    return 0;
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
    const char *path = job->paths, *last = "", *end = path + job->paths_size;
    int links = !flock(from, LOCK_EX | LOCK_NB);
    futimens(from, NULL);
    for (Py_ssize_t each = 0; each < job->count && path < end; each++, path += strlen(path) + 1) {
        if (!*path) continue;
        if (make_parents(at, path, last)) return -1;
        last = path;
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

static int write_members(const Placing *job, int at) {
    const char *path = job->paths, *last = "", *end = path + job->paths_size;
    if (job->members_size != 17 * job->count) return errno = EINVAL, -1;
    for (Py_ssize_t each = 0; each < job->count && path < end; each++, path += strlen(path) + 1) {
        if (!*path) continue;
        if (make_parents(at, path, last)) return -1;
        uint64_t start, size, length = job->tar_size;
        memcpy(&start, job->members + 8 * each, 8);
        memcpy(&size, job->members + 8 * (job->count + each), 8);
        if (start > length || size > length - start) return errno = EINVAL, -1;
        int runs = job->members[16 * job->count + each] || job->actions[each] == COPY_EXECUTABLE;
        int fd = openat(at, last = path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, runs ? 0777 : 0666);
        if (fd < 0 ? errno != EEXIST : write_closing(fd, job->tar + start, size)) return -1;
    }
    return 0;
}

static int open_new_folder(const char *path) {
    return make_folder(path) ? -1 : open(path, O_PATH | O_DIRECTORY | O_CLOEXEC);
}

static int place(Placing *job) {
    if (job->tar_size) {
        int at = open_new_folder(job->to);
        return at < 0 ? -1 : closing(at, write_members(job, at));
    }
    int from = open(job->folder, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (from < 0) return -1;
    int at = open_new_folder(job->to);
    return closing(from, at < 0 ? -1 : closing(at, place_files(job, from, at)));
}

static int add_ctime(int at, const char *path, uint64_t *sum) {
    struct stat status;
    if (fstatat(at, path, &status, AT_SYMLINK_NOFOLLOW)) return 0;
    *sum += ctime_of(&status);
    return 1;
}

static int sum_ctimes(Placing *job, int renews) {
    char parent[PATH_MAX];
    const char *path = job->paths, *last = "", *end = path + job->paths_size;
    int at = open(job->to, O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    if (at < 0) return 0;
    int found = add_ctime(at, ".", &job->changed);
    for (; found && path < end; path += strlen(path) + 1) {
        if (!*path) continue;
        const char *slash = first_difference(path, last);
        for (; found && (slash = strchr(slash, '/')); slash++) {
            *(char *)mempcpy(parent, path, Py_MIN(slash - path, PATH_MAX - 1)) = 0;
            found = add_ctime(at, parent, &job->changed);
        }
        found = found && add_ctime(at, last = path, &job->changed);
        found = found && !(renews && utimensat(at, path, NULL, AT_SYMLINK_NOFOLLOW));
    }
    if (!found) job->changed = 0;
    return closing(at, 0);
}

static int stamp(Placing *job) { return sum_ctimes(job, 0); }

static int renew(Placing *job) { return sum_ctimes(job, 1); }

static PyObject *for_each_placing(PyObject *jobs, int (*work)(Placing *)) {
    if (!PyTuple_Check(jobs)) return PyErr_Format(PyExc_TypeError, "expected a tuple");
    Py_ssize_t count = PyTuple_GET_SIZE(jobs);
    Placing *placings = PyMem_Calloc(count + 1, sizeof *placings), *end = placings + count, *it;
    PyObject *result = placings ? PyList_New(count) : PyErr_NoMemory();
    for (it = placings; result && it < end; it++)
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(jobs, it - placings), "yyy#y#y#y#", &it->folder,
                              &it->to, &it->paths, &it->paths_size, &it->actions, &it->count,
                              &it->tar, &it->tar_size, &it->members, &it->members_size))
            Py_CLEAR(result);
    if (result) {
        Py_BEGIN_ALLOW_THREADS;
        for (it = placings; it < end && !work(it);) it++;
        Py_END_ALLOW_THREADS;
        if (it < end) Py_SETREF(result, PyErr_SetFromErrnoWithFilename(PyExc_OSError, it->to));
    }
    for (it = placings; result && it < end; it++) {
        PyObject *changed = PyLong_FromUnsignedLongLong(it->changed);
        if (changed) PyList_SET_ITEM(result, it - placings, changed);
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

typedef struct {
    uint64_t start, end, size, crc, deflated;
} Span;

static int inflate_spans(const char *path, const Py_buffer *zip, const Span *it, const Span *end,
                         byte *out, size_t room) {
    /* The copy of libdeflate that its binding has loaded, through the library's public functions. */
    void *library = dlopen(path, RTLD_NOW | RTLD_NOLOAD), *state = NULL;
    if (!library) return 0;
    void *(*allocate)(void) = dlsym(library, "libdeflate_alloc_decompressor");
    void (*release)(void *) = dlsym(library, "libdeflate_free_decompressor");
    uint32_t (*crc32)(uint32_t, const void *, size_t) = dlsym(library, "libdeflate_crc32");
    int (*inflate)(void *, const void *, size_t, void *, size_t, size_t *) =
        dlsym(library, "libdeflate_deflate_decompress");
    if (allocate && release && crc32 && inflate && (state = allocate())) {
        for (; it < end; out += it->size, room -= it->size, it++) {
            if (it->start > it->end || it->end > (uint64_t)zip->len || it->size > room) break;
            const byte *packed = (const byte *)zip->buf + it->start;
            size_t size = it->end - it->start;
            if (it->deflated ? inflate(state, packed, size, out, it->size, NULL) : size != it->size) break;
            if (!it->deflated) memcpy(out, packed, size);
            if (crc32(0, out, it->size) != it->crc) break;
        }
        release(state);
    }
    dlclose(library);
    return state && it == end && !room;
}

static PyObject *inflate_all(PyObject *self, PyObject *args) {
    const char *library;
    Py_buffer zip, spans;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "yy*y*n", &library, &zip, &spans, &size)) return NULL;
    PyObject *result = PyBytes_FromStringAndSize(NULL, size);
    if (result) {
        const Span *first = spans.buf, *end = first + spans.len / sizeof(Span);
        int sound;
        Py_BEGIN_ALLOW_THREADS;
        sound = inflate_spans(library, &zip, first, end, (byte *)PyBytes_AS_STRING(result), size);
        Py_END_ALLOW_THREADS;
        if (!sound) Py_SETREF(result, Py_NewRef(Py_None));
    }
    PyBuffer_Release(&zip);
    PyBuffer_Release(&spans);
    return result;
}

static PyObject *prefault(PyObject *self, PyObject *mapping) {
    enum { POPULATE_WRITE = 23, HUGE_PAGE = 2 << 20 }; /* one at a time, since others' mmaps wait */
    Py_buffer it;
    if (PyObject_GetBuffer(mapping, &it, PyBUF_WRITABLE)) return NULL;
    Py_BEGIN_ALLOW_THREADS;
    for (Py_ssize_t at = 0; at < it.len; at += HUGE_PAGE)
        if (madvise((char *)it.buf + at, Py_MIN(it.len - at, HUGE_PAGE), POPULATE_WRITE)) break;
    Py_END_ALLOW_THREADS;
    PyBuffer_Release(&it);
    Py_RETURN_NONE;
}

PyObject *plain_zip(PyObject *self, PyObject *args);
PyObject *write_tarballs(PyObject *self, PyObject *jobs);
PyObject *open_tarballs(PyObject *self, PyObject *args);
PyObject *read_tarballs(PyObject *self, PyObject *args);

PyMethodDef store_functions[] = {
    {"write_files", write_files, METH_VARARGS},
    {"check_files", check_files, METH_O},
    {"tag_files", tag_files, METH_VARARGS},
    {"link_files", link_files, METH_O},
    {"stamp_files", stamp_files, METH_O},
    {"renew_files", renew_files, METH_O},
    {"move_folders", move_folders, METH_O},
    {"add_entries", add_entries, METH_O},
    {"open_tarballs", open_tarballs, METH_VARARGS},
    {"read_tarballs", read_tarballs, METH_VARARGS},
    {"write_tarballs", write_tarballs, METH_O},
    {"prefault", prefault, METH_O},
    {"plain_zip", plain_zip, METH_VARARGS},
    {"inflate_all", inflate_all, METH_VARARGS},
    {NULL},
};
