/* What the files of the store's native code share. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <fcntl.h>
#include <sys/stat.h>

typedef unsigned char byte;

/* Where a file is in its archive. */
enum { UNCHECKED, STORED, DEFLATED }; /* a tar's files have no checksums */
typedef struct {
    uint64_t start, end, size, crc, kind;
} Span;

/* _native_archives.c. An inflater starts as zeros, and keeps its memory from file to file. */
typedef struct {
    void *state;
    byte *buffer;
    size_t room;
} Inflater;

/* A file's bytes, until the next call. Otherwise NULL, with EBADMSG if it is damaged. */
const byte *content_of(Inflater *inflater, const Py_buffer *archive, const Span *span);
void end_inflater(Inflater *inflater);

/* _native_stamps.c: what one entry adds to the stamp of a folder. */
enum { STAMP_KEY = 16 };
uint64_t stamp_term(const char *key, uint64_t parent, const char *name, size_t length,
                    const struct stat *status);
