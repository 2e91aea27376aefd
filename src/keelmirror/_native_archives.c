/* Plain tarballs and wheels, many to a call and without the GIL. install/store/packed.py says more.
 *
 * It refuses nothing: whatever is unusual is left to the readers in install/trees/npm/unpacking.py
 * and install/trees/pypi/unpacking.py. `make fuzz` compares it with them.
 */

#include "_native.h"

#include <dlfcn.h>
#include <openssl/evp.h>
#include <sys/mman.h>

enum { BLOCK = 512, NAME = 100, PREFIX = 155, LONGEST = PREFIX + NAME + 4 }; /* of a tar */
enum { LISTED = 46, LOCAL = 30, END = 22, LOCATOR = 20, LONGEST_IN_ZIP = 255 };
enum { DEFLATE = 8, ENCRYPTED = 0x61, SIZES_FOLLOW = 0x8, ZIP_64 = 0x1, UNICODE_PATH = 0x7075 };
enum { FILE_COST = 16 << 10, PART_BYTES = 4 << 20 };
enum { PATHS, SIZES, EXECUTABLE, SPANS, FOLDERS, EMPTY_FOLDERS, COLUMNS };

typedef struct {
    char *data;
    size_t size, room;
} Column;

typedef struct {
    Py_buffer packed;
    PyObject *tar; /* or NULL for a wheel */
    Py_ssize_t most; /* for one of a wheel's files */
    int wants_hash, is_plain;
    byte sha512[64];
    Column columns[COLUMNS];
} Archive;

/* The copy of libdeflate that its binding has loaded, through the library's public functions. */
static struct {
    void *(*allocate)(void);
    void (*release)(void *);
    uint32_t (*crc32)(uint32_t, const void *, size_t);
    int (*inflate)(void *, const void *, size_t, void *, size_t, size_t *);
    int (*gunzip)(void *, const void *, size_t, void *, size_t, size_t *, size_t *);
    int is_found;
} deflate;

static int find_library(const char *path) {
    void *library = deflate.is_found ? NULL : dlopen(path, RTLD_NOW | RTLD_NOLOAD);
    if (library)
        deflate.is_found = (deflate.allocate = dlsym(library, "libdeflate_alloc_decompressor")) &&
                           (deflate.release = dlsym(library, "libdeflate_free_decompressor")) &&
                           (deflate.crc32 = dlsym(library, "libdeflate_crc32")) &&
                           (deflate.inflate = dlsym(library, "libdeflate_deflate_decompress")) &&
                           (deflate.gunzip = dlsym(library, "libdeflate_gzip_decompress_ex"));
    return deflate.is_found;
}

/* For memory that is about to be filled, since small pages cost as much as inflating does. */
static byte *in_huge_pages(void *memory, size_t size) {
    enum { HUGE_PAGE = 2 << 20 };
    size_t before = -(uintptr_t)memory & (HUGE_PAGE - 1);
    if (memory && size > 2 * HUGE_PAGE) madvise((byte *)memory + before, size - before, MADV_HUGEPAGE);
    return memory;
}

static int has_state(Inflater *it) { return it->state || (it->state = deflate.allocate()); }

void end_inflater(Inflater *it) {
    if (it->state) deflate.release(it->state);
    free(it->buffer);
}

const byte *content_of(Inflater *it, const Py_buffer *archive, const Span *span) {
    if (span->start > span->end || span->end > (uint64_t)archive->len) return errno = EBADMSG, NULL;
    if (span->kind != UNCHECKED && !deflate.is_found) return errno = ENOSYS, NULL;
    const byte *data = (const byte *)archive->buf + span->start;
    size_t packed = span->end - span->start;
    if (span->kind == DEFLATED) {
        if (span->size >= it->room) {
            free(it->buffer);
            it->room = Py_MIN(span->size, SIZE_MAX / 2) + (256 << 10);
            it->buffer = in_huge_pages(malloc(it->room), it->room);
        }
        if (!it->buffer || !has_state(it)) return it->room = 0, errno = ENOMEM, NULL;
        if (deflate.inflate(it->state, data, packed, it->buffer, span->size, NULL)) return errno = EBADMSG, NULL;
        data = it->buffer;
    } else if (packed != span->size)
        return errno = EBADMSG, NULL;
    if (span->kind != UNCHECKED && deflate.crc32(0, data, span->size) != span->crc) return errno = EBADMSG, NULL;
    return data;
}

PyObject *inflate_all(PyObject *self, PyObject *args) {
    const char *library;
    Py_buffer zip, spans;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "yy*y*n", &library, &zip, &spans, &size)) return NULL;
    PyObject *result = find_library(library) ? PyBytes_FromStringAndSize(NULL, size) : Py_NewRef(Py_None);
    if (result && result != Py_None) {
        const Span *it = spans.buf, *end = it + spans.len / sizeof(Span);
        Inflater inflater = {0};
        Py_BEGIN_ALLOW_THREADS;
        byte *out = (byte *)PyBytes_AS_STRING(result);
        for (; it < end && it->size <= (uint64_t)size; out += it->size, size -= it->size, it++) {
            Span span = *it;
            span.kind = span.kind ? DEFLATED : STORED;
            inflater.buffer = out, inflater.room = SIZE_MAX; /* so that it inflates in place */
            const byte *content = content_of(&inflater, &zip, &span);
            if (!content) break;
            if (content != out) memcpy(out, content, it->size);
        }
        inflater.buffer = NULL;
        end_inflater(&inflater);
        Py_END_ALLOW_THREADS;
        if (it < end || size) Py_SETREF(result, Py_NewRef(Py_None));
    }
    PyBuffer_Release(&zip);
    PyBuffer_Release(&spans);
    return result;
}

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

static int append_path(Column *to, const void *path, size_t length) {
    return append(to, path, length) && append(to, "", 1);
}

static int append_file(Column *to, const void *path, size_t length, byte runs, Span span) {
    return append_path(to + PATHS, path, length) && append(to + SIZES, &span.size, 8) &&
           append(to + EXECUTABLE, &runs, 1) && append(to + SPANS, &span, sizeof span);
}

/* ASCII, with no part that is empty, `.` or `..`. */
static int is_tidy(const byte *name, size_t size) {
    for (size_t at = 0, start = 0; at <= size; at++)
        if (at == size || name[at] == '/') {
            if (at - start <= 2 && !memcmp(name + start, "..", at - start)) return 0;
            start = at + 1;
        } else if (name[at] < ' ' || name[at] > '~' || name[at] == '\\')
            return 0;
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
    return top && is_tidy((const byte *)name, strlen(name)) ? top + 1 : NULL;
}

/* Whether the whole archive is plain. */
static int read_tar(const byte *tar, Py_ssize_t length, Column *to) {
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
        if (!append_file(to, path, strlen(path), mode & 1, (Span){at, at + size, size})) return 0;
        for (int64_t past = at + size; at < past; at += BLOCK)
            if (may_be_header(tar + at)) return 0;
    }
    if (!at || length - at < 2 * BLOCK) return 0;
    return !tar[at] && !memcmp(tar + at, tar + at + 1, length - at - 1);
}

static uint64_t two(const byte *at) { return at[0] | at[1] << 8; }

static uint64_t four(const byte *at) { return two(at) | two(at + 2) << 16; }

/* Whether no field overrides a name, a size or an offset. */
static int is_plain_extra(const byte *extra, uint64_t size) {
    for (uint64_t at = 0; at + 4 <= size; at += 4 + two(extra + at + 2))
        if (two(extra + at) == ZIP_64 || two(extra + at) == UNICODE_PATH) return 0;
    return 1;
}

/* Likewise, with no file larger than `most`. */
static int read_zip(const byte *zip, uint64_t length, uint64_t most, Column *to) {
    if (length < LOCATOR + END) return 0;
    uint64_t end = length - END, directory = four(zip + end + 16), at = directory, covered = 0;
    if (memcmp(zip + end, "PK\5\6", 4) || memmem(zip + end + 1, END - 1, "PK\5\6", 4)) return 0;
    if (!memcmp(zip + end - LOCATOR, "PK\6\7", 4) || directory + four(zip + end + 12) != end) return 0;
    for (uint64_t count = two(zip + end + 10); count; count--) {
        const byte *listed = zip + at;
        if (at + LISTED > end || memcmp(listed, "PK\1\2", 4)) return 0;
        const byte *name = listed + LISTED;
        uint64_t method = two(listed + 10), size = four(listed + 24), header = four(listed + 42);
        uint64_t named = two(listed + 28), extra = two(listed + 30);
        if ((at += LISTED + named + extra + two(listed + 32)) > end) return 0;
        if (two(listed + 8) & ENCRYPTED || (method && method != DEFLATE) || size > most) return 0;
        if (!named || named > LONGEST_IN_ZIP || !is_plain_extra(name + named, extra)) return 0;
        if (header < covered || header - covered >= LOCAL || header + LOCAL > directory) return 0;
        const byte *local = zip + header;
        uint64_t start = header + LOCAL + named + two(local + 28);
        if ((covered = start + four(listed + 20)) > directory) return 0;
        if (memcmp(local, "PK\3\4", 4) || two(local + 8) != method) return 0;
        if (two(local + 26) != named || memcmp(local + LOCAL, name, named)) return 0;
        if (!(two(local + 6) & SIZES_FOLLOW) && memcmp(local + 14, listed + 16, 12)) return 0;
        int is_folder = name[named - 1] == '/';
        if (!is_plain_extra(local + LOCAL + named, two(local + 28))) return 0;
        if (!is_tidy(name, named - is_folder) || (is_folder && size)) return 0;
        Span span = {start, covered, size, four(listed + 16), method && covered > start ? DEFLATED : STORED};
        if (!(is_folder ? append_path(to + FOLDERS, name, named)
                        : append_file(to, name, named, !!(two(listed + 40) & 0111), span)))
            return 0;
    }
    return at == end && directory - covered < LOCAL;
}

/* A slash sorts first, so that what is below a path comes right after it. */
static int by_path(const void *one, const void *other) {
    const char *a = *(char *const *)one, *b = *(char *const *)other;
    while (*a && *a == *b) a++, b++;
    return (*a == '/' ? 1 : *a) - (*b == '/' ? 1 : *b);
}

/* Whether there are files, of which none has the path of another or of a folder. It also finds
 * the listed folders that hold nothing.
 */
static int are_distinct(Column *all) {
    size_t count = all[EXECUTABLE].size, at = 0;
    char **paths = count ? malloc((count + all[FOLDERS].size) * sizeof *paths) : NULL;
    if (!paths) return 0;
    for (const Column *it = all + PATHS; it <= all + FOLDERS; it += FOLDERS - PATHS)
        for (size_t start = 0; start < it->size; start += strlen(it->data + start) + 1)
            paths[at++] = it->data + start;
    qsort(paths, count = at, sizeof *paths, by_path);
    for (at = 0; at < count; at++) {
        size_t size = strlen(paths[at]);
        int is_prefix = at + 1 < count && !strncmp(paths[at], paths[at + 1], size);
        if (paths[at][size - 1] != '/' ? is_prefix && strchr("/", paths[at + 1][size])
                                       : !is_prefix && !append_path(all + EMPTY_FOLDERS, paths[at], size - 1))
            break;
    }
    free(paths);
    return at == count;
}

static int read_tarball(Archive *it, Inflater *inflater) {
    size_t size = PyBytes_GET_SIZE(it->tar), used;
    byte *tar = in_huge_pages(PyBytes_AS_STRING(it->tar), size);
    return size && has_state(inflater) &&
           !deflate.gunzip(inflater->state, it->packed.buf, it->packed.len, tar, size, &used, NULL) &&
           used == (size_t)it->packed.len && read_tar(tar, size, it->columns);
}

static void open_all(Archive *it, const Archive *end) {
    Inflater inflater = {0};
    for (; it < end; it++) {
        const Py_buffer *packed = &it->packed;
        it->is_plain = (it->tar ? read_tarball(it, &inflater)
                                : read_zip(packed->buf, packed->len, it->most, it->columns)) &&
                       are_distinct(it->columns) &&
                       (!it->wants_hash ||
                        EVP_Digest(packed->buf, packed->len, it->sha512, NULL, EVP_sha512(), NULL));
    }
    end_inflater(&inflater);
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
            all[EXECUTABLE].data + first, at - first, all[SPANS].data + sizeof(Span) * first,
            (Py_ssize_t)sizeof(Span) * (at - first));
        if (!part || PyList_Append(parts, part)) Py_CLEAR(parts);
        Py_XDECREF(part);
    }
    return parts;
}

static PyObject *opened(const Archive *it) {
    const Column *empty = it->columns + EMPTY_FOLDERS;
    if (!it->is_plain) Py_RETURN_NONE;
    return Py_BuildValue("Oy#Ns#", it->tar ? it->tar : Py_None, it->sha512, (Py_ssize_t)(it->wants_hash * 64),
                         parts_of(it->columns), empty->size ? empty->data : "", (Py_ssize_t)empty->size);
}

PyObject *open_archives(PyObject *self, PyObject *args) {
    const char *library;
    PyObject *jobs;
    if (!PyArg_ParseTuple(args, "yO!", &library, &PyTuple_Type, &jobs)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(jobs);
    Archive *all = PyMem_Calloc(count + 1, sizeof *all), *it;
    if (!all) return PyErr_NoMemory();
    PyObject *result = PyList_New(count);
    for (it = all; result && it < all + count; it++) {
        int is_wheel;
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(jobs, it - all), "y*pnp", &it->packed, &is_wheel, &it->most,
                              &it->wants_hash) ||
            !(is_wheel || (it->tar = PyBytes_FromStringAndSize(NULL, it->most))))
            Py_CLEAR(result);
    }
    if (result && find_library(library)) {
        Py_BEGIN_ALLOW_THREADS;
        open_all(all, all + count);
        Py_END_ALLOW_THREADS;
    }
    for (it = all; it < all + count; it++) {
        PyObject *each = result ? opened(it) : NULL;
        if (each) PyList_SET_ITEM(result, it - all, each);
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
    int fd;
    PyObject *content;
} Stored;

static void open_stored(Stored *it, Py_ssize_t most) {
    struct stat status;
    it->fd = open(it->path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (it->fd >= 0 && !fstat(it->fd, &status) && status.st_size <= most) it->size = status.st_size;
}

/* Whether it is an archive with that digest, after a header whose length is in the first two bytes. */
static int read_stored(const Stored *it) {
    byte digest[32], *content = in_huge_pages(PyBytes_AS_STRING(it->content), it->size);
    for (ssize_t at = 0, done; at < it->size; at += done)
        if ((done = read(it->fd, content + at, it->size - at)) <= 0) return 0;
    futimens(it->fd, NULL);
    Py_ssize_t start = it->size < 2 ? 2 : 2 + (content[0] << 8 | content[1]);
    return start <= it->size && it->digest_size == sizeof digest &&
           EVP_Digest(content + start, it->size - start, digest, NULL, EVP_sha256(), NULL) &&
           !memcmp(digest, it->digest, sizeof digest);
}

PyObject *read_archives(PyObject *self, PyObject *args) {
    PyObject *jobs;
    Py_ssize_t most;
    if (!PyArg_ParseTuple(args, "O!n", &PyTuple_Type, &jobs, &most)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(jobs);
    Stored *all = PyMem_Calloc(count + 1, sizeof *all), *end = all + count, *it;
    if (!all) return PyErr_NoMemory();
    PyObject *result = PyList_New(count);
    for (it = all; result && it < end; it++)
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(jobs, it - all), "yy#", &it->path, &it->digest, &it->digest_size))
            Py_CLEAR(result);
    if (!result) return PyMem_Free(all), NULL;
    Py_BEGIN_ALLOW_THREADS;
    for (it = all; it < end; it++) open_stored(it, most);
    Py_END_ALLOW_THREADS;
    for (it = all; result && it < end; it++)
        if (!(it->content = PyBytes_FromStringAndSize(NULL, it->size))) Py_CLEAR(result);
    Py_BEGIN_ALLOW_THREADS;
    for (it = all; it < end; it++) {
        if (!result || it->fd < 0 || !read_stored(it)) it->size = 0;
        if (it->fd >= 0) close(it->fd);
    }
    Py_END_ALLOW_THREADS;
    for (it = all; it < end; it++) {
        if (result) PyList_SET_ITEM(result, it - all, Py_NewRef(it->size ? it->content : Py_None));
        Py_XDECREF(it->content);
    }
    PyMem_Free(all);
    return result;
}

typedef struct {
    const char *path;
    Py_buffer pieces[2];
} ToStore;

static int write_new(const char *path, const Py_buffer *pieces) {
    int fd = open(path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666), error = 0;
    if (fd < 0) return 0;
    for (const Py_buffer *piece = pieces; piece < pieces + 2; piece++)
        for (ssize_t at = 0, done; !error && at < piece->len; at += done)
            if ((done = write(fd, (char *)piece->buf + at, piece->len - at)) < 0) error = errno;
    if (close(fd) && !error) error = errno;
    if (error) unlink(path);
    return !(errno = error);
}

/* One that is there is replaced in one step, since another install may be about to read it again. */
static int write_stored(const ToStore *it) {
    char beside[PATH_MAX];
    struct timespec now;
    if (write_new(it->path, it->pieces)) return 1;
    const char *slash = strrchr(it->path, '/');
    if (errno != EEXIST || !slash || clock_gettime(CLOCK_REALTIME, &now)) return 0;
    snprintf(beside, sizeof beside, "%.*s/.%lx-%lx", (int)(slash - it->path), it->path,
             PyThread_get_thread_native_id(), now.tv_nsec);
    if (!write_new(beside, it->pieces)) return 0;
    if (!rename(beside, it->path)) return 1;
    int error = errno;
    unlink(beside);
    return errno = error, 0;
}

PyObject *write_archives(PyObject *self, PyObject *jobs) {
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
