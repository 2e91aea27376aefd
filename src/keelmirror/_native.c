/* The inner loops of proofs. Each function does what its namesake in trie.py or top.py does.
 *
 * Whether a proof is acceptable is decided in Python. Arguments may come from a lying peer or a
 * damaged disk all the same, so every length is checked here before it is used.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

/* OpenSSL's newer interface allocates for each hash, which doubles the cost of a short one. */
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

enum { HASH = 32, KEY = 24, KEY_BITS = KEY * 8, REF = 1 + KEY + HASH };
enum { DEPTH = 16, BUCKETS = 1 << DEPTH, TOP_BYTES = 2 * BUCKETS * HASH };

typedef unsigned char byte;
#define DATA(object) ((const byte *)PyBytes_AS_STRING(object))

static PyObject *fail(PyObject *kind, const char *text) {
    PyErr_SetString(kind, text);
    return NULL;
}

static PyObject *bytes_of(const byte *data, Py_ssize_t size) {
    return PyBytes_FromStringAndSize((const char *)data, size);
}

static int is_bytes(PyObject *object, Py_ssize_t size) {
    return PyBytes_Check(object) && PyBytes_GET_SIZE(object) == size;
}

static void hash(byte *out, const byte *tag, size_t tag_size, const byte *first, size_t first_size,
                 const byte *second, size_t second_size) {
    SHA256_CTX state;
    SHA256_Init(&state);
    SHA256_Update(&state, tag, tag_size);
    SHA256_Update(&state, first, first_size);
    SHA256_Update(&state, second, second_size);
    SHA256_Final(out, &state);
}

static void leaf_hash(byte *out, const byte *key, const byte *value, size_t size) {
    hash(out, (byte[]){0}, 1, key, KEY, value, size);
}

static void node_hash(byte *out, byte bit, const byte *left, const byte *right) {
    hash(out, (byte[]){1, bit}, 2, left, HASH, right, HASH);
}

static void top_hash(byte *out, const byte *left, const byte *right) {
    hash(out, (byte[]){2}, 1, left, HASH, right, HASH);
}

static int bit_of(const byte *key, int bit) { return key[bit >> 3] >> (7 - (bit & 7)) & 1; }

static int first_difference(const byte *one, const byte *other) {
    for (int at = 0; at < KEY; at++)
        if (one[at] != other[at]) return at * 8 + __builtin_clz(one[at] ^ other[at]) - 24;
    return KEY_BITS;
}

/* The trie of a bucket. */

static int load_node(PyObject *load, const byte *reference, byte *node) {
    PyObject *key = bytes_of(reference + 1, KEY);
    PyObject *row = key ? PyObject_CallOneArg(load, key) : NULL;
    int sound = row && is_bytes(row, 2 * REF);
    if (sound)
        memcpy(node, DATA(row), 2 * REF);
    else if (row)
        fail(PyExc_IndexError, "a node is missing");
    Py_XDECREF(key);
    Py_XDECREF(row);
    return sound;
}

static PyObject *fold(PyObject *self, PyObject *args) {
    const byte *start, *key, *bits, *siblings;
    Py_ssize_t start_size, key_size, depth, size;
    if (!PyArg_ParseTuple(args, "y#y#y#y#", &start, &start_size, &key, &key_size, &bits, &depth,
                          &siblings, &size))
        return NULL;
    if (start_size != HASH || key_size != KEY || size != depth * HASH)
        return fail(PyExc_ValueError, "a branch has the wrong length");
    byte value[HASH];
    memcpy(value, start, HASH);
    while (depth--) {
        const byte *sibling = siblings + depth * HASH;
        if (bits[depth] >= KEY_BITS) return fail(PyExc_ValueError, "a branch is too deep");
        int right = bit_of(key, bits[depth]);
        node_hash(value, bits[depth], right ? sibling : value, right ? value : sibling);
    }
    return bytes_of(value, HASH);
}

static PyObject *hash_leaf(PyObject *self, PyObject *args) {
    const byte *key, *value;
    Py_ssize_t key_size, size;
    byte out[HASH];
    if (!PyArg_ParseTuple(args, "y#y#", &key, &key_size, &value, &size)) return NULL;
    hash(out, (byte[]){0}, 1, key, key_size, value, size);
    return bytes_of(out, HASH);
}

static PyObject *file_key(PyObject *self, PyObject *args) {
    enum { PROJECT = 12, RELEASE = 18 };
    PyObject *names[4];
    const char *text[4];
    Py_ssize_t size[4];
    if (!PyArg_ParseTuple(args, "UUUU", names, names + 1, names + 2, names + 3)) return NULL;
    for (int at = 0; at < 4; at++)
        if (!(text[at] = PyUnicode_AsUTF8AndSize(names[at], size + at))) return NULL;
    byte key[RELEASE + HASH]; /* each hash overwrites the end of the one before */
    SHA256_CTX state;
    SHA256_Init(&state);
    SHA256_Update(&state, "pkg:", 4);
    SHA256_Update(&state, text[0], size[0]);
    SHA256_Update(&state, "/", 1);
    SHA256_Update(&state, text[1], size[1]);
    SHA256_Final(key, &state);
    hash(key + PROJECT, key, 0, key, 0, (const byte *)text[2], size[2]);
    hash(key + RELEASE, key, 0, key, 0, (const byte *)text[3], size[3]);
    return bytes_of(key, KEY);
}

static PyObject *walk(PyObject *self, PyObject *args) {
    const byte *top, *prefix;
    Py_ssize_t top_size, size, depth = 0;
    PyObject *load;
    if (!PyArg_ParseTuple(args, "y#y#O", &top, &top_size, &prefix, &size, &load)) return NULL;
    if (top_size != REF || size > KEY) return fail(PyExc_IndexError, "a reference is malformed");
    byte route[KEY] = {0}, bits[KEY_BITS], siblings[KEY_BITS * HASH], node[2 * REF];
    memcpy(route, prefix, size);
    for (int bit; (bit = top[0]) < KEY_BITS && (bit < size * 8 || memcmp(top + 1, prefix, size));) {
        if (depth == KEY_BITS) return fail(PyExc_IndexError, "the nodes form a loop");
        if (!load_node(load, top, node)) return NULL;
        int right = bit_of(route, bit);
        memcpy(siblings + depth * HASH, node + !right * REF + 1 + KEY, HASH);
        bits[depth++] = bit;
        top = node + right * REF;
    }
    return Py_BuildValue("y#y#y#", bits, depth, siblings, depth * HASH, top, (Py_ssize_t)REF);
}

typedef struct {
    PyObject **leaves, *save, *load;
} Merge;

#define KEY_OF(leaf) DATA(PyTuple_GET_ITEM(leaf, 0))

/* Each level splits on a later bit than `above`, which bounds the recursion whatever is loaded. */
static int descend(const Merge *job, const byte *old, Py_ssize_t start, Py_ssize_t stop, int above,
                   byte *out) {
    const byte *first = KEY_OF(job->leaves[start]);
    int split = first_difference(first, KEY_OF(job->leaves[stop - 1]));
    if (old) split = Py_MIN(Py_MIN(split, old[0]), first_difference(first, old + 1));
    if (split <= above) return !!fail(PyExc_IndexError, "the nodes are out of order");
    byte made[REF] = {split}, node[2 * REF], *boundary = made + 1;
    if (split == KEY_BITS) {
        PyObject *value = PyTuple_GET_ITEM(job->leaves[start], 1);
        memcpy(made + 1, first, KEY);
        leaf_hash(made + 1 + KEY, first, DATA(value), PyBytes_GET_SIZE(value));
        return !!memcpy(out, made, REF);
    }
    int mask = 128 >> (split & 7), has[2] = {0, 0};
    memcpy(boundary, first, split >> 3);
    boundary[split >> 3] = (first[split >> 3] & -mask) | mask;
    if (old && split == old[0]) {
        if (!load_node(job->load, old, node)) return 0;
        has[0] = has[1] = 1;
    } else if (old) {
        int side = memcmp(old + 1, boundary, KEY) >= 0;
        memcpy(node + side * REF, old, REF);
        has[side] = 1;
    }
    Py_ssize_t cut = start;
    while (cut < stop && !bit_of(KEY_OF(job->leaves[cut]), split)) cut++;
    Py_ssize_t ends[] = {start, cut, stop};
    for (int side = 0; side < 2; side++) {
        byte *child = node + side * REF;
        if (ends[side] < ends[side + 1]) {
            if (!descend(job, has[side] ? child : NULL, ends[side], ends[side + 1], split, child))
                return 0;
        } else if (!has[side]) {
            return !!fail(PyExc_IndexError, "the nodes are out of order");
        }
    }
    PyObject *saved = PyObject_CallFunction(job->save, "((y#y#))", boundary, (Py_ssize_t)KEY, node,
                                            (Py_ssize_t)(2 * REF));
    if (!saved) return 0;
    Py_DECREF(saved);
    node_hash(made + 1 + KEY, split, node + 1 + KEY, node + REF + 1 + KEY);
    return !!memcpy(out, made, REF);
}

static PyObject *merge(PyObject *self, PyObject *args, PyObject *named) {
    static char *names[] = {"top", "leaves", "save", "load", NULL};
    const byte *top;
    Py_ssize_t top_size;
    PyObject *given;
    Merge job = {.load = Py_None};
    if (!PyArg_ParseTupleAndKeywords(args, named, "z#OO|O", names, &top, &top_size, &given,
                                     &job.save, &job.load))
        return NULL;
    if (top_size && top_size != REF) return fail(PyExc_IndexError, "a reference is malformed");
    PyObject *leaves = PySequence_Tuple(given), *result = NULL;
    if (!leaves) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(leaves), sound = count;
    job.leaves = PySequence_Fast_ITEMS(leaves);
    for (Py_ssize_t at = 0; at < count && sound; at++) {
        PyObject *leaf = job.leaves[at];
        sound = PyTuple_Check(leaf) && PyTuple_GET_SIZE(leaf) == 2 &&
                is_bytes(PyTuple_GET_ITEM(leaf, 0), KEY) &&
                PyBytes_Check(PyTuple_GET_ITEM(leaf, 1)) &&
                (!at || memcmp(KEY_OF(job.leaves[at - 1]), KEY_OF(leaf), KEY) < 0);
    }
    byte made[REF];
    if (!sound)
        fail(PyExc_ValueError, "leaves must be keys and values, in order");
    else if (descend(&job, top_size ? top : NULL, 0, count, -1, made))
        result = bytes_of(made, REF);
    Py_DECREF(leaves);
    return result;
}

/* The tree above the buckets. */

typedef struct {
    unsigned node;
    const byte *value;
} Place;

static int by_node(const void *one, const void *other) {
    return (int)((const Place *)one)->node - (int)((const Place *)other)->node;
}

static int joins_next(const Place *level, Py_ssize_t at, Py_ssize_t count) {
    return at + 1 < count && level[at + 1].node == (level[at].node ^ 1);
}

/* The places of a dict from buckets to hashes, in order. The values are borrowed. */
static Place *places_of(PyObject *buckets) {
    Place *level = PyMem_New(Place, PyDict_GET_SIZE(buckets) + 1);
    if (!level) return (Place *)PyErr_NoMemory();
    PyObject *number, *value;
    Py_ssize_t count = 0;
    for (Py_ssize_t at = 0; PyDict_Next(buckets, &at, &number, &value); count++) {
        long bucket = PyLong_CheckExact(number) ? PyLong_AsLong(number) : -1;
        if (bucket < 0 || bucket >= BUCKETS || !is_bytes(value, HASH)) {
            PyMem_Free(level);
            return (Place *)fail(PyExc_IndexError, "a bucket or its hash is malformed");
        }
        level[count] = (Place){BUCKETS + bucket, DATA(value)};
    }
    qsort(level, count, sizeof(Place), by_node);
    return level;
}

static PyObject *rehash(PyObject *self, PyObject *args) {
    PyObject *array, *buckets;
    if (!PyArg_ParseTuple(args, "YO!", &array, &PyDict_Type, &buckets)) return NULL;
    if (PyByteArray_GET_SIZE(array) != TOP_BYTES) return fail(PyExc_ValueError, "not a top");
    byte *top = (byte *)PyByteArray_AS_STRING(array);
    Place *level = places_of(buckets);
    if (!level) return NULL;
    Py_ssize_t count = PyDict_GET_SIZE(buckets);
    for (Py_ssize_t at = 0; at < count; at++)
        memcpy(top + level[at].node * HASH, level[at].value, HASH);
    for (int depth = 0; depth < DEPTH; depth++) {
        Py_ssize_t above = 0;
        for (Py_ssize_t at = 0; at < count; at++) {
            at += joins_next(level, at, count);
            unsigned node = level[above++].node = level[at].node >> 1;
            top_hash(top + node * HASH, top + 2 * node * HASH, top + (2 * node + 1) * HASH);
        }
        count = above;
    }
    PyMem_Free(level);
    Py_RETURN_NONE;
}

static PyObject *climb(PyObject *self, PyObject *args) {
    PyObject *buckets;
    const byte *path;
    Py_ssize_t left;
    if (!PyArg_ParseTuple(args, "O!y#", &PyDict_Type, &buckets, &path, &left)) return NULL;
    Py_ssize_t count = PyDict_GET_SIZE(buckets);
    Place *level = places_of(buckets);
    if (!level) return NULL;
    byte *hashes = PyMem_Malloc(count * HASH + 1);
    for (int depth = 0; hashes && depth < DEPTH && left >= 0; depth++) {
        Py_ssize_t above = 0;
        for (Py_ssize_t at = 0; at < count; at++, above++) {
            Place place = level[at];
            const byte *sibling = path;
            if (joins_next(level, at, count))
                sibling = level[++at].value;
            else if ((left -= HASH) < 0)
                break;
            else
                path += HASH;
            byte *made = hashes + above * HASH;
            int right = place.node & 1;
            top_hash(made, right ? sibling : place.value, right ? place.value : sibling);
            level[above] = (Place){place.node >> 1, made};
        }
        count = above;
    }
    PyObject *root = hashes ? bytes_of(hashes, count && !left ? HASH : 0) : PyErr_NoMemory();
    PyMem_Free(hashes);
    PyMem_Free(level);
    return root;
}

static PyObject *shared_path(PyObject *self, PyObject *args) {
    PyObject *array, *keys;
    if (!PyArg_ParseTuple(args, "YO!", &array, &PyList_Type, &keys)) return NULL;
    if (PyByteArray_GET_SIZE(array) != TOP_BYTES) return fail(PyExc_ValueError, "not a top");
    const byte *top = (byte *)PyByteArray_AS_STRING(array);
    uint64_t asked[BUCKETS / 64] = {0};
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(keys); at++) {
        PyObject *key = PyList_GET_ITEM(keys, at);
        if (!PyBytes_Check(key) || PyBytes_GET_SIZE(key) < 2)
            return fail(PyExc_IndexError, "a prefix is too short");
        unsigned bucket = DATA(key)[0] << 8 | DATA(key)[1];
        asked[bucket / 64] |= 1ULL << bucket % 64;
    }
    Py_ssize_t most = Py_MIN(PyList_GET_SIZE(keys), BUCKETS), count = 0, found = 0;
    unsigned *level = PyMem_New(unsigned, most * (DEPTH + 1) + 1), *needed = level + most + 1;
    if (!level) return PyErr_NoMemory();
    for (unsigned word = 0; word < BUCKETS / 64; word++)
        for (uint64_t set = asked[word]; set; set &= set - 1)
            level[count++] = BUCKETS + word * 64 + __builtin_ctzll(set);
    for (int depth = 0; depth < DEPTH; depth++) {
        Py_ssize_t above = 0;
        for (Py_ssize_t at = 0; at < count; at++) {
            if (at + 1 < count && level[at + 1] == (level[at] ^ 1))
                at++;
            else
                needed[found++] = level[at] ^ 1;
            level[above++] = level[at] >> 1;
        }
        count = above;
    }
    /* Copying comes last, in a loop without branches, so that its cache misses overlap. */
    PyObject *path = bytes_of(NULL, found * HASH);
    for (Py_ssize_t at = 0; path && at < found; at++)
        memcpy(PyBytes_AS_STRING(path) + at * HASH, top + needed[at] * HASH, HASH);
    PyMem_Free(level);
    return path;
}

static PyMethodDef functions[] = {
    {"fold", fold, METH_VARARGS},
    {"leaf_hash", hash_leaf, METH_VARARGS},
    {"file_key", file_key, METH_VARARGS},
    {"walk", walk, METH_VARARGS},
    {"merge", (PyCFunction)(void (*)(void))merge, METH_VARARGS | METH_KEYWORDS},
    {"rehash", rehash, METH_VARARGS},
    {"climb", climb, METH_VARARGS},
    {"shared_path", shared_path, METH_VARARGS},
    {NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_native", .m_methods = functions};

extern PyMethodDef store_functions[]; /* in _native_store.c */

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *made = PyModule_Create(&module);
    if (made && PyModule_AddFunctions(made, store_functions)) Py_CLEAR(made);
    return made;
}
