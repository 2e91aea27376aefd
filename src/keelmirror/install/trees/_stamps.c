/* The states of many files, without the GIL. stamps.py has the same in Python, and says more. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

struct buffer { char *data; size_t size, room; };

/* These give 0 or an errno. */
static int append(struct buffer *to, const void *data, size_t size) {
    if (to->size + size > to->room) {
        char *grown = realloc(to->data, to->room = 2 * (to->size + size) + 1024);
        if (!grown) return ENOMEM;
        to->data = grown;
    }
    memcpy(to->data + to->size, data, size);
    to->size += size;
    return 0;
}

static int note(struct buffer *to, int folder, const char *name, const char *path, int *is_folder) {
    struct stat it;
    uint64_t state[5] = {0};
    *is_folder = 0;
    if (!fstatat(folder, name, &it, AT_SYMLINK_NOFOLLOW)) {
        state[0] = it.st_ino, state[1] = it.st_mode;
        if ((*is_folder = S_ISDIR(it.st_mode))) state[2] = it.st_uid, state[3] = it.st_gid;
        else {
            state[2] = it.st_size;
            state[3] = (uint64_t)it.st_mtim.tv_sec * 1000000000 + it.st_mtim.tv_nsec;
            state[4] = (uint64_t)it.st_ctim.tv_sec * 1000000000 + it.st_ctim.tv_nsec;
        }
    }
    return append(to, state, sizeof state) || append(to, path, strlen(path) + 1) ? ENOMEM : 0;
}

static int by_name(const struct dirent **one, const struct dirent **other) {
    return strcmp((*one)->d_name, (*other)->d_name);
}

static int is_among(const char *path, const Py_buffer *paths) {
    for (const char *it = paths->buf; it < (char *)paths->buf + paths->len; it += strlen(it) + 1)
        if (!strcmp(it, path)) return 1;
    return 0;
}

/* `path` has room for PATH_MAX bytes, which bounds the depth. */
static int walk(struct buffer *to, int above, const char *name, char *path, const Py_buffer *without) {
    struct dirent **entries;
    int is_folder, error = note(to, above, name, path, &is_folder);
    if (error || (!is_folder && above != AT_FDCWD)) return error;
    int folder = openat(above, name, O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    if (folder < 0) return errno;
    int count = scandirat(folder, ".", &entries, NULL, by_name);
    if (count < 0) error = errno, entries = NULL;
    size_t end = strlen(path);
    for (int at = 0; at < count; free(entries[at++])) {
        const char *inner = entries[at]->d_name;
        if (error || !strcmp(inner, ".") || !strcmp(inner, "..")) continue;
        if (end + strlen(inner) + 2 > PATH_MAX) error = ENAMETOOLONG;
        else {
            path[end] = '/', strcpy(path + end + 1, inner);
            if (!is_among(path, without)) error = walk(to, folder, inner, path, without);
        }
    }
    free(entries);
    close(folder);
    return error;
}

static int list(struct buffer *to, const char *base, const Py_buffer *paths) {
    int is_folder, error = 0, folder = open(base, O_PATH | O_DIRECTORY | O_CLOEXEC);
    if (folder < 0) return errno;
    for (const char *it = paths->buf; !error && it < (char *)paths->buf + paths->len; it += strlen(it) + 1)
        error = note(to, folder, it, it, &is_folder);
    close(folder);
    return error;
}

static PyObject *states(PyObject *arguments, int walks) {
    const char *folder;
    char path[PATH_MAX] = ".";
    Py_buffer paths;
    struct buffer found = {0};
    int error = EINVAL;
    if (!PyArg_ParseTuple(arguments, "yy*", &folder, &paths)) return NULL;
    if (!paths.len || !((char *)paths.buf)[paths.len - 1]) {
        Py_BEGIN_ALLOW_THREADS
        error = walks ? walk(&found, AT_FDCWD, folder, path, &paths) : list(&found, folder, &paths);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&paths);
    errno = error;
    PyObject *result = error ? PyErr_SetFromErrno(PyExc_OSError) : PyBytes_FromStringAndSize(found.data, found.size);
    free(found.data);
    return result;
}

static PyObject *states_below(PyObject *module, PyObject *arguments) { return states(arguments, 1); }

static PyObject *states_of(PyObject *module, PyObject *arguments) { return states(arguments, 0); }

static PyObject *states_below_each(PyObject *module, PyObject *arguments) {
    const char *folders;
    Py_ssize_t size, count = 0;
    if (!PyArg_ParseTuple(arguments, "y#", &folders, &size)) return NULL;
    for (Py_ssize_t at = 0; at < size; at++) count += !folders[at];
    struct buffer *found = calloc(count + 1, sizeof *found);
    if (!found) return PyErr_NoMemory();
    Py_BEGIN_ALLOW_THREADS
    char path[PATH_MAX];
    for (Py_ssize_t at = 0; at < count; at++, folders += strlen(folders) + 1)
        if (walk(found + at, AT_FDCWD, folders, strcpy(path, "."), &(Py_buffer){.buf = ""})) found[at].size = 0;
    Py_END_ALLOW_THREADS
    PyObject *result = PyList_New(count);
    for (Py_ssize_t at = 0; at < count; free(found[at++].data)) {
        PyObject *each = result ? PyBytes_FromStringAndSize(found[at].data, found[at].size) : NULL;
        if (each) PyList_SET_ITEM(result, at, each);
        else Py_CLEAR(result);
    }
    free(found);
    return result;
}

static PyMethodDef functions[] = {
    {"states_below_each", states_below_each, METH_VARARGS, NULL},
    {"states_below", states_below, METH_VARARGS, NULL}, {"states_of", states_of, METH_VARARGS, NULL}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_stamps", NULL, -1, functions};

PyMODINIT_FUNC PyInit__stamps(void) { return PyModule_Create(&definition); }
