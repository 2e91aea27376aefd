/* Plain tarballs, many to a call and without the GIL. install/store/tarballs.py says more.
 *
 * It refuses nothing: whatever is unusual is left to the scan in install/trees/npm/unpacking.py.
 * `make fuzz` compares the two.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <dlfcn.h>
#include <fcntl.h>
#include <openssl/evp.h>
#include <sys/stat.h>

enum { BLOCK = 512, NAME = 100, PREFIX = 155, LONGEST = PREFIX + NAME + 4 };
enum { FILE_COST = 16 << 10, PART_BYTES = 4 << 20 };
enum { PATHS, SIZES, EXECUTABLE, OFFSETS, COLUMNS };

typedef unsigned char byte;

typedef struct {
    char *data;
    size_t size, room;
} Column;

typedef struct {
    Py_buffer packed;
    PyObject *tar;
    int wants_hash, is_plain;
    byte sha512[64];
    Column columns[COLUMNS];
} Tarball;

static int append(Column *to, const void *data, size_t size) {
    if (to->size + size > to->room) {
        char *grown = realloc(to->data, to->room = 2 * (to->size + size) + 256);
        if (!grown) return 0;
        to->data = grown;
    }
    memcpy(to->data + to->size, data, size);
    to->size += size;
    return 1;
}

/* Digits, perhaps after spaces, and then only spaces or zero bytes. Otherwise -1. */
static long long octal(const byte *field, int width) {
    long long value = 0;
    int at = 0, digits = 0;
    while (at < width && field[at] == ' ') at++;
    for (; at < width && field[at] >= '0' && field[at] <= '7'; at++, digits++)
        value = value * 8 + field[at] - '0';
    while (at < width && (field[at] == ' ' || !field[at])) at++;
    return digits && at == width ? value : -1;
}

static long long checksum(const byte *block) {
    unsigned sum = 8 * ' ';
    for (int at = 0; at < BLOCK; at++) sum += block[at];
    for (int at = 148; at < 156; at++) sum -= block[at];
    return sum;
}

/* A sum is at least 256, so any way to read one takes three digits. */
static int may_be_header(const byte *block) {
    for (const byte *start = block + 148; start < block + 154; start++) {
        long long value = 0;
        int digits = 0;
        for (; start + digits < block + 156 && (start[digits] & ~7) == '0'; digits++)
            value = value * 8 + start[digits] - '0';
        if (digits) return digits >= 3 && value == checksum(block);
    }
    return 0;
}

/* Where the path starts below its top folder, or NULL unless it is ASCII and needs no tidying. */
static const char *below_top(const char *name) {
    const char *top = strchr(name, '/');
    for (const char *at = name, *start = name; top; at++) {
        if (*at && *at != '/') {
            if (*at < ' ' || *at > '~' || *at == '\\') return NULL;
            continue;
        }
        if (at - start <= 2 && !strncmp(start, "..", at - start)) return NULL;
        if (!*at) return top + 1;
        start = at + 1;
    }
    return NULL;
}

/* Whether the whole archive is plain. */
static int read_members(const byte *tar, Py_ssize_t length, Column *to) {
    int64_t at = 0;
    while (length - at >= BLOCK && tar[at]) {
        const byte *header = tar + at;
        int64_t size = octal(header + 124, 12), mode = octal(header + 100, 8);
        char name[LONGEST], *end = name;
        at += BLOCK;
        if (octal(header + 148, 8) != checksum(header) || mode < 0 || header[157]) return 0;
        if (size < 0 || size > length - at - BLOCK) return 0;
        if (header[345]) {
            if (memcmp(header + 257, "ustar\0" "00", 8)) return 0;
            end = stpncpy(end, (const char *)header + 345, PREFIX);
            *end++ = '/';
        }
        *(end = stpncpy(end, (const char *)header, NAME)) = 0;
        if (header[156] == '5') {
            strcpy(end, end[-1] == '/' ? "x" : "/x");
            if (size || !below_top(name)) return 0;
            continue;
        }
        const char *path = below_top(name);
        if (!path || (header[156] && header[156] != '0')) return 0;
        if (mode & 0111 && (mode & 0111) != 0111) return 0;
        if (!append(to + PATHS, path, strlen(path) + 1) || !append(to + SIZES, &size, 8) ||
            !append(to + EXECUTABLE, &(byte){mode & 1}, 1) || !append(to + OFFSETS, &at, 8))
            return 0;
        for (int64_t past = at + size; at < past; at += BLOCK)
            if (may_be_header(tar + at)) return 0;
    }
    if (!at || length - at < 2 * BLOCK) return 0;
    return !tar[at] && !memcmp(tar + at, tar + at + 1, length - at - 1);
}

/* A slash sorts first, so that what is below a path comes right after it. */
static int by_path(const void *one, const void *other) {
    const char *a = *(char *const *)one, *b = *(char *const *)other;
    while (*a && *a == *b) a++, b++;
    return (*a == '/' ? 1 : *a) - (*b == '/' ? 1 : *b);
}

/* Whether there are files, of which none has the path of another or of a folder. */
static int are_distinct(const Column *columns) {
    size_t count = columns[EXECUTABLE].size, at;
    char **paths = count ? malloc(count * sizeof *paths) : NULL, *path = columns[PATHS].data;
    if (!paths) return 0;
    for (at = 0; at < count; path += strlen(path) + 1) paths[at++] = path;
    qsort(paths, count, sizeof *paths, by_path);
    for (at = 1; at < count; at++) {
        size_t size = strlen(paths[at - 1]);
        if (!strncmp(paths[at - 1], paths[at], size) && strchr("/", paths[at][size])) break;
    }
    free(paths);
    return at == count;
}

static void open_all(const char *path, Tarball *it, const Tarball *end) {
    /* The copy of libdeflate that its binding has loaded, through the library's public functions. */
    void *library = dlopen(path, RTLD_NOW | RTLD_NOLOAD), *state;
    if (!library) return;
    void *(*allocate)(void) = dlsym(library, "libdeflate_alloc_decompressor");
    void (*release)(void *) = dlsym(library, "libdeflate_free_decompressor");
    int (*inflate)(void *, const void *, size_t, void *, size_t, size_t *, size_t *) =
        dlsym(library, "libdeflate_gzip_decompress_ex");
    if (allocate && release && inflate && (state = allocate())) {
        for (size_t used; it < end; it++) {
            const Py_buffer *packed = &it->packed;
            byte *tar = (byte *)PyBytes_AS_STRING(it->tar);
            Py_ssize_t size = PyBytes_GET_SIZE(it->tar);
            it->is_plain =
                size && !inflate(state, packed->buf, packed->len, tar, size, &used, NULL) &&
                used == (size_t)packed->len && read_members(tar, size, it->columns) &&
                are_distinct(it->columns) &&
                (!it->wants_hash ||
                 EVP_Digest(packed->buf, packed->len, it->sha512, NULL, EVP_sha512(), NULL));
        }
        release(state);
    }
    dlclose(library);
}

/* Its columns, cut into the parts that one thread takes on. */
static PyObject *parts_of(const Column *all) {
    const int64_t *sizes = (int64_t *)all[SIZES].data;
    const char *paths = all[PATHS].data, *end = paths;
    Py_ssize_t count = all[EXECUTABLE].size;
    PyObject *parts = PyList_New(0);
    for (Py_ssize_t first = 0, at = 0; parts && first < count; first = at, paths = end) {
        for (int64_t cost = 0; at < count && (!cost || cost + sizes[at] <= PART_BYTES); at++)
            cost += sizes[at] + FILE_COST, end += strlen(end) + 1;
        PyObject *part = Py_BuildValue(
            "y#y#y#y#", paths, end - paths - 1, sizes + first, 8 * (at - first),
            all[EXECUTABLE].data + first, at - first, all[OFFSETS].data + 8 * first, 8 * (at - first));
        if (!part || PyList_Append(parts, part)) Py_CLEAR(parts);
        Py_XDECREF(part);
    }
    return parts;
}

PyObject *open_tarballs(PyObject *self, PyObject *args) {
    const char *library;
    PyObject *jobs;
    if (!PyArg_ParseTuple(args, "yO!", &library, &PyTuple_Type, &jobs)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(jobs), size;
    Tarball *all = PyMem_Calloc(count + 1, sizeof *all), *it;
    if (!all) return PyErr_NoMemory();
    PyObject *result = PyList_New(count);
    for (it = all; result && it < all + count; it++)
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(jobs, it - all), "y*np", &it->packed, &size,
                              &it->wants_hash) ||
            !(it->tar = PyBytes_FromStringAndSize(NULL, size)))
            Py_CLEAR(result);
    if (result) {
        Py_BEGIN_ALLOW_THREADS;
        open_all(library, all, all + count);
        Py_END_ALLOW_THREADS;
    }
    for (it = all; it < all + count; it++) {
        PyObject *opened = !result        ? NULL
                           : it->is_plain ? Py_BuildValue("Oy#N", it->tar, it->sha512,
                                                          (Py_ssize_t)(it->wants_hash * 64),
                                                          parts_of(it->columns))
                                          : Py_NewRef(Py_None);
        if (opened) PyList_SET_ITEM(result, it - all, opened);
        else Py_CLEAR(result);
        for (int each = 0; each < COLUMNS; each++) free(it->columns[each].data);
        PyBuffer_Release(&it->packed);
        Py_XDECREF(it->tar);
    }
    PyMem_Free(all);
    return result;
}

typedef struct {
    const char *path, *digest;
    Py_ssize_t digest_size, size;
    byte *content;
} Stored;

/* It is a tarball with that digest, after a header whose length is in the first two bytes. */
static int read_stored(Stored *it, Py_ssize_t most) {
    struct stat status;
    byte digest[32];
    int fd = open(it->path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (fd < 0) return 0;
    if (!fstat(fd, &status) && status.st_size <= most && (it->content = malloc(status.st_size + 1)))
        for (ssize_t done; it->size < status.st_size; it->size += done)
            if ((done = read(fd, it->content + it->size, status.st_size - it->size)) <= 0) break;
    futimens(fd, NULL);
    close(fd);
    Py_ssize_t start = it->size < 2 ? 2 : 2 + (it->content[0] << 8 | it->content[1]);
    return start <= it->size && it->digest_size == sizeof digest &&
           EVP_Digest(it->content + start, it->size - start, digest, NULL, EVP_sha256(), NULL) &&
           !memcmp(digest, it->digest, sizeof digest);
}

PyObject *read_tarballs(PyObject *self, PyObject *args) {
    PyObject *jobs;
    Py_ssize_t most;
    if (!PyArg_ParseTuple(args, "O!n", &PyTuple_Type, &jobs, &most)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(jobs);
    Stored *all = PyMem_Calloc(count + 1, sizeof *all), *it;
    if (!all) return PyErr_NoMemory();
    PyObject *result = PyList_New(count);
    for (it = all; result && it < all + count; it++)
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(jobs, it - all), "yy#", &it->path, &it->digest,
                              &it->digest_size))
            Py_CLEAR(result);
    if (result) {
        Py_BEGIN_ALLOW_THREADS;
        for (it = all; it < all + count; it++)
            if (!read_stored(it, most)) it->size = 0;
        Py_END_ALLOW_THREADS;
    }
    for (it = all; it < all + count; it++) {
        PyObject *content = result ? PyBytes_FromStringAndSize((char *)it->content, it->size) : NULL;
        if (content) PyList_SET_ITEM(result, it - all, content);
        else Py_CLEAR(result);
        free(it->content);
    }
    PyMem_Free(all);
    return result;
}

typedef struct {
    const char *path;
    Py_buffer pieces[2];
} ToStore;

static int write_stored(const ToStore *it) {
    int fd, flags = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;
    if ((fd = open(it->path, flags, 0666)) < 0 && errno == EEXIST)
        unlink(it->path), fd = open(it->path, flags, 0666);
    if (fd < 0) return errno == EEXIST; /* another run is writing it */
    for (const Py_buffer *piece = it->pieces; piece < it->pieces + 2; piece++)
        for (ssize_t at = 0, done; at < piece->len; at += done)
            if ((done = write(fd, (char *)piece->buf + at, piece->len - at)) < 0) {
                int error = errno;
                close(fd), unlink(it->path);
                return errno = error, 0;
            }
    return !close(fd);
}

PyObject *write_tarballs(PyObject *self, PyObject *jobs) {
    if (!PyTuple_Check(jobs)) return PyErr_Format(PyExc_TypeError, "expected a tuple");
    Py_ssize_t count = PyTuple_GET_SIZE(jobs);
    ToStore *all = PyMem_Calloc(count + 1, sizeof *all), *it = all;
    if (!all) return PyErr_NoMemory();
    while (it < all + count && PyArg_ParseTuple(PyTuple_GET_ITEM(jobs, it - all), "yy*y*", &it->path,
                                                it->pieces, it->pieces + 1))
        it++;
    if (it == all + count) {
        Py_BEGIN_ALLOW_THREADS;
        for (it = all; it < all + count && write_stored(it);) it++;
        Py_END_ALLOW_THREADS;
        if (it < all + count) PyErr_SetFromErrnoWithFilename(PyExc_OSError, it->path);
    }
    PyObject *result = it == all + count ? Py_NewRef(Py_None) : NULL;
    for (it = all; it < all + count; it++) PyBuffer_Release(it->pieces), PyBuffer_Release(it->pieces + 1);
    PyMem_Free(all);
    return result;
}
