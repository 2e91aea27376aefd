/* Preloaded: fails LMDB's next write of a meta page, once the file TRIGGER exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <unistd.h>

#define MARKER_BYTES 512 /* a replica's marker is the only other write with O_DSYNC */

static ssize_t write_at(const char *call, int fd, const void *data, size_t size, off_t at) {
    if (size != MARKER_BYTES && fcntl(fd, F_GETFL) & O_DSYNC && !unlink(TRIGGER)) {
        errno = EIO;
        return -1;
    }
    ssize_t (*real)(int, const void *, size_t, off_t) = dlsym(RTLD_NEXT, call);
    return real(fd, data, size, at);
}

ssize_t pwrite(int fd, const void *data, size_t size, off_t at) {
    return write_at("pwrite", fd, data, size, at);
}

ssize_t pwrite64(int fd, const void *data, size_t size, off64_t at) {
    return write_at("pwrite64", fd, data, size, at);
}
