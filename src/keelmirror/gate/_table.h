/* The gate's table of verdicts, which its loop (_loop.c) and each program's library (_restart.c)
 * both use. table.py says what it holds, and journal/verdicts-in-shared-memory.md why.
 *
 * Each entry is one word, so there is no lock, and a lost entry costs only a question. This may run
 * in a signal handler, and below a sanitizer that knows nothing of what a system call has written.
 * So it calls nothing of the C library's but `syscall`. */
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { NOT_READING = O_WRONLY | O_TRUNC | O_EXCL | O_DIRECTORY | O_PATH };
enum { JUDGED = 1 << 30 };                /* as in kernel.py */
enum { NO, YES, THIS_ONCE, AGAIN, QUIET, HIDDEN }; /* answers, as in plain_loop.py */
/* A library marks a call with CAN_TELL, above its descriptor. If the kernel hides its process from the
 * gate, that fails with EHIDDEN. It then tells the path in the registers of calls on TELLING. */
enum { CAN_TELL = 1 << 29, EHIDDEN = EMEDIUMTYPE, TELLING = -0x6b65656d, TOLD_AT_ONCE = 24 };
enum { KNOWN = 1 << 17, WAYS = 4, RECENT = 1 << 14, AGES = 1 << 12, RULES = 1 << 16 };
enum { MORE = 24 }; /* the room for a further name behind a path */
enum { HEAD = 512, MAGICS = 16, PATTERNS = 24, PATTERN = 32, LISTING = 2048, MANY_NAMES = 200, MOST_NAMES = 4000 };
enum { HASH_NAME = 126, FEW_HASHES = 8 }; /* the letters in a name of pnpm's store, and so many names */
enum { ZIP_TAIL = 22 + 0xFFFF, TRUSTED_NS = 10000000, LARGE_TRUSTED_NS = 500000000, SETTLED_NS = 20000000, SILENT_NS = 2000000000 };
#define NO_PATH 0xcbf29ce484222325u /* the hash of the root, whose path is empty */
#define LARGE_FRAME static __attribute__((noinline)) /* a signal handler's stack may be small */
#define TABLE "/keel-gate/table"    /* as in preloading.py */

struct magic { uint32_t offset, size; char bytes[24]; };
typedef char patterns[PATTERNS][PATTERN]; /* each is written backwards, and an empty one ends them */

struct table {
    union { /* only the gate writes these */
        struct {
            struct magic magics[MAGICS];
            patterns named, held, made;
            _Atomic uint64_t epoch;    /* which ends every verdict */
            _Atomic uint64_t confined; /* counts the calls by which a process loses the table */
            _Atomic uint64_t laid;     /* and the packages and folders that the judges heard of */
            _Atomic int64_t until_boot, until_real, heard_at, new_since;
            _Atomic bool lists, tells_all;
        };
        char rules[RULES];
    };
    _Atomic uint64_t changes;    /* counts each start, mkdir and rename */
    _Atomic uint32_t ages[AGES]; /* likewise, by the folder in which it was */
    /* The judges were told of something below that folder, or of its being moved there. So they
     * must hear of it if that folder, or one within the second kind, is moved. */
    _Atomic bool has_told[AGES], was_moved[AGES];
    _Atomic uint64_t recent[RECENT], known[KNOWN];
};

/* Asks the judges about a folder by itself. A program's library has none. */
typedef int (*asker)(void *context, const char *folder);

static inline uint64_t mix(uint64_t hash, uint64_t word) {
    hash = (hash ^ word) * 0x9e3779b97f4a7c15u;
    return hash ^ hash >> 29;
}

static inline uint64_t hash_of(uint64_t hash, const char *from, const char *to) {
    while (from < to) hash = mix(hash, (unsigned char)*from++);
    return hash;
}

static inline int64_t nanoseconds(struct timespec time) { return (uint64_t)time.tv_sec * 1000000000 + time.tv_nsec; }

static inline int64_t now(clockid_t clock) {
    struct timespec time = {0};
    syscall(SYS_clock_gettime, clock, &time);
    return nanoseconds(time);
}

/* One clock goes on while the machine is suspended, and the other is put right once it is restored. */
static inline bool has_expired(struct table *table) {
    return now(CLOCK_BOOTTIME) >= table->until_boot || now(CLOCK_REALTIME) >= table->until_real;
}

static inline bool has(struct table *table, uint64_t key) {
    _Atomic uint64_t *ways = &table->known[key % KNOWN & -WAYS];
    return ways[0] == key || ways[1] == key || ways[2] == key || ways[3] == key;
}

static inline void add(struct table *table, uint64_t key) {
    _Atomic uint64_t *ways = &table->known[key % KNOWN & -WAYS];
    for (int way = WAYS - 1; way; way--) ways[way] = ways[way - 1];
    ways[0] = key;
}

/* Whether the text ends as that pattern does. marks.py has its signs. */
static inline bool fits(const char *pattern, const char *start, const char *end) {
    for (; *pattern; pattern++) {
        for (const char *rest = end; *pattern == '*'; rest--) {
            if (fits(pattern + 1, start, rest)) return true;
            if (rest == start || rest[-1] == '/') return false;
        }
        if (end == start) return false;
        char it = *--end;
        if (*pattern == '?' ? it == '/' : *pattern == '%' ? it == '/' || it == '.' || it == '@'
            : *pattern == '#' ? it < '0' || it > '9' : it != *pattern) return false;
    }
    return true;
}

static inline bool fits_any(patterns each, const char *start, const char *end) {
    for (int at = 0; at < PATTERNS && *each[at]; at++)
        if (fits(each[at], start, end)) return true;
    return false;
}

#define IS_MODULES(start, end) fits("seludom_edon/", start, end)
#define IS_BYTECODES(start, end) fits("__ehcacyp__/", start, end)

static inline const char *last_slash(const char *start, const char *end) {
    while (end > start && *--end != '/') continue;
    return end;
}

/* The end of the outermost node_modules in a path, or null. */
static inline const char *end_of_tree(const char *path, const char *end) {
    for (const char *at = path + 1; at <= end; at++)
        if ((at == end || *at == '/') && IS_MODULES(path, at)) return at;
    return 0;
}

/* An installer that looks for its notes is of interest, also if they are missing. No other missing file is. */
static inline bool may_be_notes(const char *name) {
    const char *end = name;
    while (*end) end++;
    end = last_slash(name, end);
    return end[*end == '/'] == '.';
}

/* Mixes in the identity of what that name means. False if it is missing. */
static inline bool identify(int at, const char *name, uint64_t *stamp, int64_t *changed) {
    struct stat status;
    if (syscall(SYS_newfstatat, at, name, &status, 0)) return false;
    int64_t its = nanoseconds(status.st_ctim);
    *stamp = mix(mix(mix(*stamp, status.st_dev), status.st_ino), its);
    if (its > *changed) *changed = its;
    return true;
}

/* Likewise for the folder whose path ends at `end`, followed by `more`. There must be room for that.
 * False if it cannot be told. A missing name in the folder leaves the stamp as it is. */
static inline bool identify_in(char *path, char *end, const char *more, uint64_t *stamp, int64_t *changed) {
    char kept[MORE];
    int size = 0;
    do kept[size] = end[size], end[size] = more[size];
    while (more[size++]);
    bool is_told = identify(AT_FDCWD, path, stamp, changed) || (*more && errno == ENOENT);
    while (size--) ((volatile char *)end)[size] = kept[size]; /* or the compiler would call memcpy */
    return is_told;
}

/* What a verdict on a folder is bound to: its path and identity, and that of its package.json if it
 * may be a package. Bytecode stands for the files above it. 0 if it is missing. */
static inline uint64_t stamp_of(char *path, char *end, uint64_t hash, bool is_named, int64_t *changed) {
    const char *more = is_named ? "/package.json" : IS_BYTECODES(path, end) ? "/.." : 0;
    return identify_in(path, end, "", &hash, changed) && (!more || identify_in(path, end, more, &hash, changed)) ? hash | 1 : 0;
}

/* The files by which the judges tell other ecosystems' releases, as in marks.py. */
static inline uint64_t with_descriptions(char *path, char *end, uint64_t stamp, int64_t *changed) {
    static const char names[][MORE] = {"/PKG-INFO", "/Cargo.toml", "/.cargo-checksum.json", "/modules.txt"};
    for (size_t at = 0; at < sizeof names / MORE; at++) identify_in(path, end, names[at], &stamp, changed);
    return stamp;
}

/* Mixes in the package.json of a folder that may be a package, which is looked at for every open. */
static inline uint64_t with_manifest(struct table *table, char *path, char *end, uint64_t state) {
    int64_t changed = 0;
    bool is_store = fits("##v/", path, end) && !end_of_tree(path, end); /* pnpm's, which is read a lot */
    if (is_store || !fits_any(table->named, path, end)) return state;
    identify_in(path, end, "/package.json", &state, &changed);
    return mix(state, 1);
}

/* Whether a file of that date may be younger than a look at its folders in these 10 ms. */
static inline bool is_new(int64_t written, int64_t time) { return written > time - time % TRUSTED_NS - SETTLED_NS; }

enum listed { ORDINARY, BYTECODES, SOURCES };

/* Whether it has no name by which the judges could take it for anything. `names` counts them, and is
 * 0 after such a name. One that is huge is left to the judges. A part of pnpm's store counts as
 * large: it is read while it is filled, and its names are so long that few make a listing slow. */
LARGE_FRAME bool is_unmarked(struct table *table, int above, const char *folder, enum listed kind, int *names) {
    _Alignas(8) char listing[LISTING];
    int fd = syscall(SYS_openat, above, folder, O_RDONLY | O_DIRECTORY | O_CLOEXEC), others = 0, hashes = 0;
    long size = -1;
    bool is_marked = false;
    while (fd >= 0 && !is_marked && *names < MOST_NAMES && (size = syscall(SYS_getdents64, fd, listing, sizeof listing)) > 0)
        for (struct dirent64 *it = (void *)listing; (char *)it < listing + size; it = (void *)((char *)it + it->d_reclen), ++*names) {
            bool may_be_link = it->d_type == DT_LNK || it->d_type == DT_UNKNOWN;
            char *name = (char *)it + offsetof(struct dirent64, d_type), *end = name; /* just before d_name */
            for (*name = '/'; *end;) end++;
            hashes += end - name > HASH_NAME;
            is_marked |= kind == SOURCES ? may_be_link && fits("yp.", name, end)
                : fits("cyp.", name, end) ? kind != BYTECODES
                : (may_be_link && IS_MODULES(name, end)) || fits_any(table->held, name, end);
        }
    is_marked |= !size && kind == BYTECODES && !is_unmarked(table, fd, "..", SOURCES, &others);
    if (fd >= 0) syscall(SYS_close, fd);
    if (hashes >= FEW_HASHES && hashes + 2 == *names) *names += MANY_NAMES; /* beside . and .. */
    if (is_marked || kind == BYTECODES) *names = 0;
    return !size && !is_marked;
}

enum level { UNCLEAN, CLEAN, DESCRIBED /* clean, for as long as `with_descriptions` gives the same */ };

/* Whether that folder by itself stands in the way of no file in it or below it. */
static inline enum level level_of(struct table *table, uint64_t epoch, char *path, char *end, uint64_t hash, asker ask, void *context) {
    bool is_named = fits_any(table->named, path, end), may_list = !is_named && table->lists;
    int64_t time = now(CLOCK_REALTIME), changed = 0;
    uint64_t stamp = stamp_of(path, end, hash, is_named, &changed);
    /* A large folder that a build fills is not listed again for each file. */
    uint64_t lately = mix(mix(mix(hash, epoch), table->laid), time / LARGE_TRUSTED_NS);
    _Atomic uint64_t *listed = &table->recent[mix(hash, 1) % RECENT];
    if (!stamp) return UNCLEAN;
    if (may_list && (has(table, stamp) || *listed == lately)) return CLEAN;
    char kept = *end;
    *end = 0;
    int answer = YES, names = 0;
    uint64_t key = stamp, marked = mix(stamp, DESCRIBED); /* the second spares a listing */
    bool is_plain = may_list && !has(table, marked) &&
                    is_unmarked(table, AT_FDCWD, path, IS_BYTECODES(path, end) ? BYTECODES : ORDINARY, &names);
    if (!is_plain) key = mix(is_named ? stamp : with_descriptions(path, end, stamp, &changed), epoch);
    bool is_known = !is_plain && has(table, key);
    if (!is_plain && !is_known) answer = ask ? ask(context, path) : NO;
    *end = kept;
    if (answer != NO && names > MANY_NAMES) *listed = lately;
    /* The clock that dates files is coarse, so a further change might not show. */
    if (answer == YES && changed <= time - SETTLED_NS) {
        if (!is_known) add(table, key);
        if (may_list && !is_plain && !has(table, marked)) add(table, marked);
    }
    return answer == NO ? UNCLEAN : is_plain || is_named ? CLEAN : DESCRIBED;
}

/* Whether every file directly in a folder may be read, archives aside. Its path is real, and ends at
 * `end`. Each folder on the way is looked at again after 10 ms, after a change in it or above it, and
 * if its package.json has changed. So it is for a file that was `written` since the last look, except
 * where only a new name could matter and the library, which counts those, is asking. */
static inline bool is_clean(struct table *table, char *path, char *end, int64_t written, asker ask, void *context) {
    if (end - path < 2 || IS_MODULES(path, end)) return false; /* whose notes tell of an install */
    int64_t time = now(CLOCK_REALTIME);
    uint64_t epoch = table->epoch, hash = NO_PATH, state = mix(mix(hash, epoch), time / TRUSTED_NS);
    bool is_old = !is_new(written, time), may_trust = is_old || !ask, is_current = ask; /* the loop has seen to that */
    state = mix(state, table->ages[hash % AGES]);
    for (char *at = path; at < end;) {
        do hash = mix(hash, (unsigned char)*at++);
        while (at < end && *at != '/');
        state = mix(mix(state, hash), table->ages[hash % AGES]);
        uint64_t seen = table->recent[hash % RECENT];
        if ((may_trust && seen == state + CLEAN) || (is_old && seen == state + DESCRIBED)) continue;
        state = with_manifest(table, path, at, state);
        if (may_trust && seen == state + CLEAN) continue;
        if (!is_current && (has_expired(table) || now(CLOCK_BOOTTIME) - table->heard_at > SILENT_NS)) return false;
        is_current = true;
        enum level level = level_of(table, epoch, path, at, hash, ask, context);
        if (level == UNCLEAN) return false;
        table->recent[hash % RECENT] = state + level;
    }
    return true;
}

/* A script is an archive only if a zip follows it, whose last record is within its last 64 KiB. */
LARGE_FRAME bool may_end_as_zip(int fd) {
    char part[LISTING];
    long size;
    struct stat status;
    if (syscall(SYS_fstat, fd, &status)) return true;
    for (long at = status.st_size > ZIP_TAIL ? status.st_size - ZIP_TAIL : 0;; at += size - 3) {
        size = syscall(SYS_pread64, fd, part, sizeof part, at);
        for (char *it = part; it + 4 <= part + (size > 0 ? size : 0); it++)
            if (it[0] == 'P' && it[1] == 'K' && it[2] == 5 && it[3] == 6) return true;
        if (size < (long)sizeof part) return size < 0 || at + size < status.st_size;
    }
}

/* So may one that cannot be read. */
static inline bool may_be_archive(struct table *table, int fd) {
    char head[HEAD];
    long size = syscall(SYS_pread64, fd, head, sizeof head, 0L);
    for (struct magic *it = table->magics; it < table->magics + MAGICS && it->size; it++) {
        uint32_t same = 0;
        while (same < it->size && it->offset + same < size && head[it->offset + same] == it->bytes[same]) same++;
        if (same == it->size) return same != 2 || *head != '#' || table->tells_all || may_end_as_zip(fd);
    }
    return size < 0;
}

/* Whether a file that the command has written may be a download that is about to run. A shell may
 * source it, and any program may read one that has yet to be judged. `program` is a link in /proc. */
LARGE_FRAME bool may_be_new_code(struct table *table, int64_t written, const char *program) {
    static const char shells[][9] = {"hs/", "hsad/", "hsab/", "hsz/", "hsk/", "hskm/", "hsa/", "hsif/", "xobysub/"}; /* as in outputs.py */
    if (written < table->new_since) return false;
    if (table->tells_all) return true;
    char path[LISTING / 2];
    long size = syscall(SYS_readlinkat, AT_FDCWD, program, path, sizeof path);
    for (size_t at = 0; size > 0 && at < sizeof shells / sizeof *shells; at++)
        if (fits(shells[at], path, path + size)) return true;
    return false;
}

/* Something has been made or moved there. */
static inline void note_change(struct table *table, const char *path, const char *end) {
    table->ages[hash_of(NO_PATH, path, last_slash(path, end)) % AGES]++;
    table->changes++;
}

static inline uint64_t quiet_key(uint64_t epoch, const char *path, const char *tree) {
    return mix(mix(hash_of(NO_PATH, path, tree), QUIET), epoch);
}
