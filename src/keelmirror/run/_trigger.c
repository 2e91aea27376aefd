/* The library that is preloaded where there is no gate. It judges nothing: when a program is an
 * installer, it starts keel's launcher in its place. See run/trigger.py for its settings.
 *
 * The constructor sees the programs that load the library. The wrappers of exec see the static
 * programs that those start, and put the trigger back into an environment that has lost it.
 *
 * It names no C library, so it loads under musl and under any version of glibc. The wrappers may
 * run after vfork, so they allocate only on the stack.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <spawn.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

#define TRIGGER "KEEL_TRIGGER="
#define PRELOAD "LD_PRELOAD="
#define SHIMS "/keel-shims/"
#define NEXT(name) ((__typeof__(&name))(next_##name ?: dlsym(RTLD_NEXT, #name)))

typedef char *const *Words;
enum { LIBRARY, PYTHON, LAUNCHER, INSTALLERS, INTERPRETERS, FIELDS };

static char *trigger; /* the whole variable, or NULL while the library does nothing */
static char *fields[FIELDS];
static void *next_execve, *next_execvpe, *next_fexecve, *next_posix_spawn, *next_posix_spawnp;
static void *next_system, *next_popen;

static size_t count(Words words) {
    size_t found = 0;
    while (words && words[found]) found++;
    return found;
}

static bool starts(const char *text, const char *start) {
    return !strncmp(text, start, strlen(start));
}

static char *value_in(Words env, const char *name) {
    for (; env && *env; env++)
        if (starts(*env, name)) return *env + strlen(name);
    return NULL;
}

/* As `plain_name` and `Installer.answers_to` in Python. A list has `pip` for `/bin/pip3.12` and
 * `yarn` for `yarn-4.1.0.cjs`. A suffix that is no version counts as part of a `whole` name. */
static bool is_listed(const char *path, int field, bool whole) {
    const char *slash = strrchr(path, '/'), *name = slash ? slash + 1 : path;
    size_t size = strcspn(name, ".");
    if (whole && name[size] && !strspn(name + size + 1, "0123456789"))
        size = strlen(name);
    else
        while (size && strchr("0123456789-", name[size - 1])) size--;
    for (const char *at = fields[field]; size && (at = strchr(at, ',')); at++)
        if (!strncmp(at + 1, name, size) && at[size + 1] == ',') return !strstr(path, SHIMS);
    return false;
}

static bool is_among(const char *path, int field) {
    return is_listed(path, field, field == INSTALLERS);
}

/* A launcher's own command has the trigger only for the programs that it runs. The variable is the
 * launcher's id. For a script with an installer's name, which may exec the real one, `:` and that
 * script follow. */
static bool is_launched(Words argv, Words env, pid_t parent) {
    const char *id = value_in(env, "KEEL_LAUNCHER=");
    unsigned launcher = 0;
    while (id && *id && *id != ':') launcher = launcher * 10 + (*id++ & 15);
    if (!id || launcher != (unsigned)parent) return false;
    for (; *id && *argv; argv++)
        if (!strcmp(*argv, id + 1)) return true;
    return !*id;
}

static bool can_run(const char *path) {
    int folder = open(path, O_PATH | O_DIRECTORY | O_CLOEXEC);
    if (folder >= 0) close(folder);
    return folder < 0 && !access(path, X_OK);
}

/* It knows no option, so each word after one may be its value, or else the script. */
static bool interprets_installer(Words argv) {
    for (size_t at = 1; argv[at] && strcmp(argv[at], "-c"); at++) {
        const char *word = argv[at], *module = strchr(word, 'm');
        if (word[0] != '-') {
            char linked[PATH_MAX];
            if (is_among(word, INSTALLERS)) return true;
            if (realpath(word, linked) && is_among(linked, INSTALLERS) && can_run(linked))
                return true;
            if (argv[at - 1][0] != '-') break;
        } else if (word[1] != '-' && module) {
            module = module[1] ? module + 1 : argv[at + 1];
            return module && is_listed(module, INSTALLERS, false);
        }
    }
    return false;
}

/* The installers that are one file, which a tool may bring along under any name. Each has a text
 * that other programs lack, and its verbs that install. gate/programs.py has the same table. */
static const struct { const char *text, *verbs; } NATIVE[] = {
    {"UV_KEYRING_PROVIDER", ",pip,sync,add,remove,run,tool,"},
    {"BUN_INSTALL_CACHE_DIR", ",install,i,add,a,ci,update,x,"},
    {"ERR_PNPM_NO_OFFLINE", ",install,i,add,ci,update,up,fetch,deploy,dlx,"},
};
enum { SMALLEST_NATIVE = 8 << 20, NOTES = 8192 }; /* in bytes. ELF has its notes at the start */

static bool has_verb(Words argv, const char *verbs) {
    while (*++argv)
        for (const char *at = verbs; at[1]; at = strchr(at + 1, ','))
            if (starts(at + 1, *argv) && at[strlen(*argv) + 1] == ',') return true;
    return false;
}

/* `bun build --compile` adds an application to a copy of Bun, and ends it with this text. */
static bool is_buns_application(const char *all, size_t size) {
    const char text[] = "---- Bun! ----", *first = memmem(all, size, text, strlen(text));
    return first && memmem(first + 1, all + size - first - 1, text, strlen(text));
}

/* Go's programs are large and often have such verbs, so they are passed over by their note. */
static bool has_text(const char *path, const char *text) {
    int fd = open(path, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    if (fd < 0) return false;
    off_t size = lseek(fd, 0, SEEK_END);
    void *all = size < SMALLEST_NATIVE ? MAP_FAILED : mmap(0, size, PROT_READ, MAP_PRIVATE, fd, 0);
    close(fd);
    if (all == MAP_FAILED) return false;
    bool found = !memmem(all, NOTES, "Go\0", 4) && memmem(all, size, text, strlen(text));
    found = found && !is_buns_application(all, size);
    munmap(all, size);
    return found;
}

static bool is_renamed_installer(const char *path, Words argv) {
    for (size_t at = 0; at < sizeof NATIVE / sizeof *NATIVE; at++)
        if (has_verb(argv, NATIVE[at].verbs) && has_text(path, NATIVE[at].text)) return true;
    return false;
}

struct Start {
    enum { EXECVE, EXECVPE, FEXECVE, SPAWN, SPAWNP } kind;
    int fd;
    pid_t *pid;
    const posix_spawn_file_actions_t *actions;
    const posix_spawnattr_t *attributes;
};

static int start_as_is(struct Start how, const char *path, Words argv, Words env) {
    switch (how.kind) {
    case EXECVE: return NEXT(execve)(path, argv, env);
    case EXECVPE: return NEXT(execvpe)(path, argv, env);
    case FEXECVE: return NEXT(fexecve)(how.fd, argv, env);
    case SPAWN: return NEXT(posix_spawn)(how.pid, path, how.actions, how.attributes, argv, env);
    default: return NEXT(posix_spawnp)(how.pid, path, how.actions, how.attributes, argv, env);
    }
}

static int hand_over(struct Start how, const char *program, Words argv, Words env) {
    const char *first[] = {fields[PYTHON], "-IS", fields[LAUNCHER], "--handed", program};
    size_t before = sizeof first / sizeof *first, size = count(argv);
    char *words[before + size + 1];
    memcpy(words, first, sizeof first);
    memcpy(words + before, argv, (size + 1) * sizeof *argv);
    return start_as_is(how, fields[PYTHON], words, env);
}

static const char *if_installer(const char *path, Words argv) {
    return is_among(path, INSTALLERS) || is_renamed_installer(path, argv) ? path : NULL;
}

/* The installer that a call would start, if any. One that is missing must fail as usual. Of those
 * under other names only uv may be static. `found` has room for PATH_MAX. */
static const char *installer_at(struct Start how, const char *path, Words argv, char *found) {
    if (!path || !(is_among(path, INSTALLERS) || has_verb(argv, NATIVE[0].verbs))) return NULL;
    if (strchr(path, '/') || (how.kind != EXECVPE && how.kind != SPAWNP))
        return can_run(path) ? if_installer(path, argv) : NULL;
    for (const char *at = value_in(environ, "PATH="); at && *at; at += *at == ':') {
        size_t size = strcspn(at, ":");
        if (size + strlen(path) + 3 < PATH_MAX) {
            strcpy(stpcpy(mempcpy(found, at, size), size ? "/" : "./"), path);
            if (can_run(found)) return if_installer(found, argv);
        }
        at += size;
    }
    return NULL;
}

/* An environment that has lost both variables gets a list that begins with a colon. By that the
 * next program's constructor knows to take them out again. An empty KEEL_TRIGGER turns it off. */
static int start(struct Start how, const char *path, Words argv, Words env) {
    const char *settings = value_in(env, TRIGGER), *others = value_in(env, PRELOAD);
    if (!trigger || !count(argv) || (settings ? !*settings : !!value_in(env, "KEEL_RUN=")))
        return start_as_is(how, path, argv, env);
    char *whole[count(env) + 3], **end = whole, found[PATH_MAX];
    char list[sizeof PRELOAD + (others ? strlen(others) : 0) + 1 + strlen(fields[LIBRARY])];
    bool is_preloaded = others && strstr(others, fields[LIBRARY]);
    for (; env && *env; env++)
        if (is_preloaded || !starts(*env, PRELOAD)) *end++ = *env;
    if (!settings) *end++ = trigger;
    if (!is_preloaded) {
        char *last = stpcpy(stpcpy(*end++ = list, PRELOAD), others ?: "");
        strcpy(stpcpy(last, (others ? *others : !settings) ? ":" : ""), fields[LIBRARY]);
    }
    *end = NULL;
    bool has_launcher = is_launched(argv, whole, how.kind >= SPAWN ? getpid() : getppid());
    const char *installer = has_launcher ? NULL : installer_at(how, path, argv, found);
    return installer ? hand_over(how, installer, argv, whole) : start_as_is(how, path, argv, whole);
}

int execve(const char *path, Words argv, Words env) {
    return start((struct Start){.kind = EXECVE}, path, argv, env);
}

int execvpe(const char *name, Words argv, Words env) {
    return start((struct Start){.kind = EXECVPE}, name, argv, env);
}

int fexecve(int fd, Words argv, Words env) {
    return start((struct Start){.kind = FEXECVE, .fd = fd}, NULL, argv, env);
}

int execv(const char *path, Words argv) { return execve(path, argv, environ); }

int execvp(const char *name, Words argv) { return execvpe(name, argv, environ); }

#define LISTED(name, exec, env)                                                                    \
    int name(const char *path, const char *first, ...) {                                           \
        va_list rest;                                                                              \
        size_t size = 1;                                                                           \
        va_start(rest, first);                                                                     \
        while (va_arg(rest, char *)) size++;                                                       \
        va_end(rest);                                                                              \
        char *argv[size + 1];                                                                      \
        argv[0] = (char *)first;                                                                   \
        va_start(rest, first);                                                                     \
        for (size_t at = 1; at <= size; at++) argv[at] = va_arg(rest, char *);                     \
        int result = exec(path, argv, env);                                                        \
        va_end(rest);                                                                              \
        return result;                                                                             \
    }
LISTED(execl, execve, environ)
LISTED(execlp, execvpe, environ)
LISTED(execle, execve, va_arg(rest, Words))

int posix_spawn(pid_t *pid, const char *path, const posix_spawn_file_actions_t *actions,
                const posix_spawnattr_t *attributes, Words argv, Words env) {
    return start((struct Start){SPAWN, 0, pid, actions, attributes}, path, argv, env);
}

int posix_spawnp(pid_t *pid, const char *name, const posix_spawn_file_actions_t *actions,
                 const posix_spawnattr_t *attributes, Words argv, Words env) {
    return start((struct Start){SPAWNP, 0, pid, actions, attributes}, name, argv, env);
}

/* The C library starts these shells past the wrappers, so they export the variables themselves.
 * NULL if the command needs no change. */
static char *exporting(const char *command) {
    char *changed;
    if (!command || !trigger || value_in(environ, TRIGGER)) return NULL;
    const char *form = "export '%s' " PRELOAD "\"$LD_PRELOAD\"':%s'; %s";
    return asprintf(&changed, form, trigger, fields[LIBRARY], command) < 0 ? NULL : changed;
}

int system(const char *command) {
    char *changed = exporting(command);
    int status = NEXT(system)(changed ?: command);
    free(changed);
    return status;
}

FILE *popen(const char *command, const char *mode) {
    char *changed = exporting(command);
    FILE *stream = NEXT(popen)(changed ?: command, mode);
    free(changed);
    return stream;
}

/* Or a program that gcc has built with AddressSanitizer would refuse to start. */
const char *__asan_default_options(void) { return "verify_asan_link_order=0"; }

/* musl gives a constructor no arguments. NULL without /proc, where no launcher could run. */
static char **own_words(void) {
    int fd = open("/proc/self/cmdline", O_RDONLY | O_CLOEXEC);
    if (fd < 0) return NULL;
    size_t size = 0, room = 2048, words = 0;
    char *text = NULL;
    for (ssize_t got = 1; got > 0; size += got > 0 ? got : 0) {
        if ((!text || size == room) && !(text = realloc(text, (room *= 2) + 1))) abort();
        got = read(fd, text + size, room - size);
    }
    close(fd);
    text[size] = 0;
    for (size_t at = 0; at < size; at++) words += !text[at];
    char **argv = calloc(words + 2, sizeof *argv), **end = argv;
    if (!argv) abort();
    *end++ = text;
    for (char *at = text; (at += strlen(at) + 1) < text + size;) *end++ = at;
    return argv;
}

static void hide_variables(void) {
    char **kept = environ;
    for (char **each = environ; *each; each++)
        if (!starts(*each, TRIGGER) && !starts(*each, PRELOAD)) *kept++ = *each;
    while (*kept) *kept++ = NULL;
}

static bool is_installer(const char *program, Words argv) {
    if (argv[1] && argv[2] && !strcmp(argv[2], fields[LAUNCHER])) return false;
    if (is_launched(argv, environ, getppid())) return false;
    if (is_among(program, INSTALLERS) || is_among(argv[0], INSTALLERS)) return true;
    bool interprets = is_among(program, INTERPRETERS) || is_among(argv[0], INTERPRETERS);
    return interprets ? interprets_installer(argv) : is_renamed_installer(program, argv);
}

static bool read_settings(void) {
    char *settings = value_in(environ, TRIGGER);
    if (!settings || getauxval(AT_SECURE)) return false;
    char *rest = strdup(settings);
    for (int field = 0; field < FIELDS; field++)
        if (!(fields[field] = strsep(&rest, "|"))) return false;
    return (trigger = strdup(settings - strlen(TRIGGER)));
}

__attribute__((constructor)) static void begin(void) {
    int error = errno;
    next_execve = NEXT(execve), next_execvpe = NEXT(execvpe), next_fexecve = NEXT(fexecve);
    char program[PATH_MAX] = "", **argv = read_settings() ? own_words() : NULL;
    if (argv) {
        if (readlink("/proc/self/exe", program, PATH_MAX - 1) > 0 && is_installer(program, argv)) {
            /* A static installer may have started a stand-in among the shims, under its own name. */
            const char *started = (const char *)getauxval(AT_EXECFN);
            bool stands_in = started && strstr(started, SHIMS);
            hand_over((struct Start){.kind = EXECVE}, stands_in ? argv[0] : program, argv, environ);
            dprintf(2, "keel: cannot hand %s to `keel run`: %s: %s\n", argv[0], fields[PYTHON],
                    strerror(errno));
            _exit(1);
        }
        const char *list = value_in(environ, PRELOAD);
        if (list && list[0] == ':' && !strcmp(list + 1, fields[LIBRARY])) hide_variables();
        free(argv[0]);
        free(argv);
    }
    errno = error;
}
