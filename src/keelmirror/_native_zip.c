/* The directory of a plain wheel, as install/trees/pypi/unpacking.py would read it.
 *
 * It refuses nothing: whatever is unusual is left to that reader. `make fuzz` compares the two.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

enum { LISTED = 46, LOCAL = 30, LONGEST = 255, HEADERS_MAPPED = 32 };
enum { DEFLATED = 8, ENCRYPTED = 0x61, SIZES_FOLLOW = 0x8, ZIP_64 = 0x1, UNICODE_PATH = 0x7075 };

typedef unsigned char byte;

static uint64_t two(const byte *at) { return at[0] | at[1] << 8; }

static uint64_t four(const byte *at) { return two(at) | two(at + 2) << 16; }

/* Whether no field overrides a name, a size or an offset. */
static int is_plain_extra(const byte *extra, uint64_t size) {
    for (uint64_t at = 0; at + 4 <= size; at += 4 + two(extra + at + 2))
        if (two(extra + at) == ZIP_64 || two(extra + at) == UNICODE_PATH) return 0;
    return 1;
}

/* ASCII, with no part that is empty, `.` or `..`. */
static int is_tidy(const byte *name, uint64_t size) {
    for (uint64_t at = 0, start = 0; at <= size; at++)
        if (at == size || name[at] == '/') {
            if (at - start <= 2 && !memcmp(name + start, "..", at - start)) return 0;
            start = at + 1;
        } else if (name[at] < ' ' || name[at] > '~' || name[at] == '\\')
            return 0;
    return 1;
}

static int append(PyObject *list, PyObject *item) {
    int failed = !item || PyList_Append(list, item);
    Py_XDECREF(item);
    return failed;
}

/* 1 if the whole archive is plain, 0 if not, and -1 on an error. */
static int read_members(const byte *zip, uint64_t directory, uint64_t end, uint64_t count,
                        PyObject **lists, uint64_t *spans, PyObject *release) {
    uint64_t at = directory, covered = 0;
    for (; count; count--) {
        if (count % HEADERS_MAPPED == 0) {
            PyObject *none = PyObject_CallNoArgs(release);
            if (!none) return -1;
            Py_DECREF(none);
        }
        const byte *listed = zip + at;
        if (at + LISTED > end || memcmp(listed, "PK\1\2", 4)) return 0;
        const byte *name = listed + LISTED;
        uint64_t method = two(listed + 10), size = four(listed + 24), header = four(listed + 42);
        uint64_t named = two(listed + 28), extra = two(listed + 30);
        if ((at += LISTED + named + extra + two(listed + 32)) > end) return 0;
        if (two(listed + 8) & ENCRYPTED || (method && method != DEFLATED)) return 0;
        if (!named || named > LONGEST || !is_plain_extra(name + named, extra)) return 0;
        if (header < covered || header - covered >= LOCAL || header + LOCAL > directory) return 0;
        const byte *local = zip + header;
        uint64_t start = header + LOCAL + named + two(local + 28);
        if ((covered = start + four(listed + 20)) > directory) return 0;
        if (memcmp(local, "PK\3\4", 4) || two(local + 8) != method) return 0;
        if (two(local + 26) != named || memcmp(local + LOCAL, name, named)) return 0;
        if (!(two(local + 6) & SIZES_FOLLOW) && memcmp(local + 14, listed + 16, 12)) return 0;
        int is_folder = name[named - 1] == '/';
        if (!is_plain_extra(local + LOCAL + named, two(local + 28))) return 0;
        if (!is_tidy(name, named - is_folder)) return 0;
        PyObject *path = PyUnicode_FromStringAndSize((const char *)name, named - is_folder);
        if (append(lists[is_folder ? 3 : 0], path)) return -1;
        if (is_folder) continue;
        if (append(lists[1], PyLong_FromUnsignedLongLong(size)) ||
            append(lists[2], PyBool_FromLong(two(listed + 40) & 0111)))
            return -1;
        uint64_t span[] = {start, covered, size, four(listed + 16), method == DEFLATED};
        spans = mempcpy(spans, span, sizeof span);
    }
    return at == end && directory - covered < LOCAL;
}

PyObject *plain_zip(PyObject *self, PyObject *args) {
    Py_buffer zip;
    Py_ssize_t start, end, count, width = 5 * sizeof(uint64_t);
    PyObject *release;
    if (!PyArg_ParseTuple(args, "y*nnnO", &zip, &start, &end, &count, &release)) return NULL;
    PyObject *lists[] = {PyList_New(0), PyList_New(0), PyList_New(0), PyList_New(0)};
    int plain = 0 <= start && start <= end && end <= zip.len && 0 <= count &&
                count <= (end - start) / LISTED;
    uint64_t *spans = PyMem_Malloc(plain * count * width + 1);
    if (!spans) PyErr_NoMemory();
    if (PyErr_Occurred()) plain = -1;
    if (plain > 0) plain = read_members(zip.buf, start, end, count, lists, spans, release);
    PyObject *result = plain ? NULL : Py_NewRef(Py_None);
    if (plain > 0)
        result = Py_BuildValue("OOOOy#", lists[0], lists[1], lists[2], lists[3], spans,
                               PyList_GET_SIZE(lists[0]) * width);
    for (int each = 0; each < 4; each++) Py_XDECREF(lists[each]);
    PyMem_Free(spans);
    PyBuffer_Release(&zip);
    return result;
}
