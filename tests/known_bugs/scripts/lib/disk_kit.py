"""A disk that fails once, and power cuts, for unchanged processes.

A small preloaded library notes each sync that succeeds, and can fail one call. A power cut then
undoes what no sync covered. It needs the C compiler that `make setup` uses.
"""

from __future__ import annotations

import errno
import os
import stat
import time
from collections.abc import Iterator
from pathlib import Path

from product import Lab

_SOURCE = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static void path_of(int fd, char *path) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t n = readlink(link, path, 4095);
    path[n < 0 ? 0 : n] = 0;
}

/* The file `fault` holds "CALL ERRNO SECONDS PATTERN". Whoever renames it is the one to suffer. */
static int fails(const char *call, int fd) {
    char path[4096], kind[16], pattern[4096];
    int code, seconds;
    FILE *file = fopen(FOLDER "/fault", "re");
    if (!file) return 0;
    int fields = fscanf(file, "%15s %d %d %4095[^\n]", kind, &code, &seconds, pattern);
    fclose(file);
    path_of(fd, path);
    if (fields != 4 || strcmp(kind, call) || fnmatch(pattern, path, FNM_PATHNAME)) return 0;
    if (rename(FOLDER "/fault", FOLDER "/struck")) return 0;
    for (struct timespec left = {seconds, 0}; nanosleep(&left, &left);) {}
    return errno = code;
}

static int synced(const char *name, int fd) {
    char path[4096], *text = NULL;
    size_t size = 0;
    struct stat status = {0};
    struct timespec now;
    if (fails("sync", fd)) return -1;
    clock_gettime(CLOCK_REALTIME, &now);
    FILE *lines = open_memstream(&text, &size);
    if (fd >= 0 && strcmp(name, "syncfs")) fstat(fd, &status);
    path_of(fd, path);
    fprintf(lines, "%lld%09ld\t%lu\t%s", (long long)now.tv_sec, now.tv_nsec, status.st_ino, path);
    DIR *folder = S_ISDIR(status.st_mode) ? opendir(path) : NULL;
    for (struct dirent *it; folder && (it = readdir(folder));) fprintf(lines, "\t%s", it->d_name);
    if (folder) closedir(folder);
    fputc('\n', lines);
    fclose(lines);
    /* A whole file system is only noted: syncing it would wait for other programs' writes. */
    int result = status.st_ino ? ((int (*)(int))dlsym(RTLD_NEXT, name))(fd) : 0, cause = errno;
    int log = result ? -1 : open(FOLDER "/syncs", O_WRONLY | O_APPEND | O_CLOEXEC);
    if (log >= 0 && write(log, text, size)) close(log);
    __builtin_free(text);
    errno = cause;
    return result;
}

int fsync(int fd) { return synced("fsync", fd); }
int fdatasync(int fd) { return synced("fdatasync", fd); }
int syncfs(int fd) { return synced("syncfs", fd); }
void sync(void) { synced("syncfs", -1); }

#define WRITE(name) ssize_t name(int fd, const void *data, size_t size, off_t at) { \
    if (fcntl(fd, F_GETFL) & O_DSYNC && fails("dsync", fd)) return -1; \
    return ((ssize_t (*)(int, const void *, size_t, off_t))dlsym(RTLD_NEXT, #name))(fd, data, size, at); }
WRITE(pwrite)
WRITE(pwrite64)
"""


class Disk:
    """Give `env` to the processes that are to use it. Their children inherit it."""

    def __init__(self, lab: Lab) -> None:
        self._folder = folder = lab.folder("disk")
        (folder / "disk.c").write_text(_SOURCE)
        (folder / "syncs").touch()
        build = (
            "cc",
            "-shared",
            "-fPIC",
            "-O1",
            f'-DFOLDER="{folder}"',
            "disk.c",
            "-o",
            "disk.so",
            "-ldl",
        )
        lab.sh(*build, cwd=folder).ok("cannot judge: the C compiler")
        self.env = {"LD_PRELOAD": str(folder / "disk.so")}
        self.settle()

    def settle(self) -> None:
        """Time passes: all that was written so far has reached the disk."""
        time.sleep(0.03)
        self._settled = time.time_ns()
        time.sleep(0.03)

    def fail_once(
        self, pattern: object, call: str = "sync", code: int = errno.EIO, seconds: int = 0
    ) -> None:
        """`call` is "sync", or "dsync" for a write with O_DSYNC. With code 0 it is only slow."""
        (self._folder / "struck").unlink(missing_ok=True)
        (staged := self._folder / "next").write_text(f"{call} {code} {seconds} {pattern}\n")
        staged.rename(self._folder / "fault")

    def has_struck(self) -> bool:
        return (self._folder / "struck").exists()

    def syncs(self) -> list[tuple[int, int, str, list[str]]]:
        """Each with its time, its inode or 0 for a whole file system, its path and a folder's names."""
        rows = (
            line.split("\t")
            for line in (self._folder / "syncs").read_text(errors="replace").splitlines()
        )
        return [(int(row[0]), int(row[1]), row[2], row[3:]) for row in rows]

    def _since(self) -> int:
        return max([self._settled, *(when for when, inode, _, _ in self.syncs() if not inode)])

    def has_entry(self, path: Path) -> bool:
        """For a name that is newer than `settle`: whether a sync of its folder has covered it."""
        inode = path.parent.stat().st_ino
        covered = any(it == inode and path.name in names for _, it, _, names in self.syncs())
        return covered or self._since() > self._settled

    def unsynced(self, *folders: Path) -> Iterator[Path]:
        """The files whose content was written since `settle`, and has not been synced."""
        since, last = self._since(), {inode: when for when, inode, _, _ in self.syncs()}
        for path in (
            Path(at, name)
            for folder in folders
            for at, _, names in os.walk(folder)
            for name in names
        ):
            status = path.lstat()
            if (
                stat.S_ISREG(status.st_mode)
                and status.st_size
                and status.st_mtime_ns > max(since, last.get(status.st_ino, 0))
            ):
                yield path


def inodes(*folders: Path) -> dict[Path, int]:
    paths = (
        Path(at, name) for folder in folders for at, _, names in os.walk(folder) for name in names
    )
    return {path: path.lstat().st_ino for path in paths}


def cut_power(disk: Disk, before: dict[Path, int], *folders: Path) -> list[Path]:
    """As ext4 does by default, 5 to 30 s after the writes: names are on disk, and new files are empty.

    A file that took another's name is kept, since ext4 writes those out at once, and so is one that
    was changed in place. `before` is `inodes` as of `settle`.
    """
    old = set(before.values())
    lost = [
        it for it in disk.unsynced(*folders) if it not in before and it.stat().st_ino not in old
    ]
    for path in lost:
        status = path.stat()
        os.chmod(path, status.st_mode | stat.S_IWUSR)
        os.truncate(path, 0)
        os.chmod(path, status.st_mode)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    return lost
