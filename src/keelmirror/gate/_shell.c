/* The module by which bash (`enable -f`) or zsh (`zmodload`) goes below a gate where the kernel lets
 * only an ancestor read a process. The shell goes on in a fork, as a child of the gate. Its first
 * process stands in for it, so that its caller notices nothing.
 *
 * That first process never gets the filter, so after any failure it goes on as the shell.
 *
 * It names no C library, so it loads under musl and under any version of glibc.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <poll.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PATIENCE_MS = 15000, FOLLOWING_MS = 500, MOST_RULES = 1024 };
enum { SET_FILTER = 1, CLOSE_RANGE = 436 };

void maybe_make_export_env(void) __attribute__((weak)); /* bash's. It brings `environ` up to date */
extern long mypid __attribute__((weak)); /* zsh's. With any other id, it ends as a subshell does */

/* As kernel.py has found that it can be installed. */
struct filter { unsigned flags, drops_privileges; struct sock_filter rules[MOST_RULES]; };

static void close_from(int first) {
    if (syscall(CLOSE_RANGE, first, ~0u, 0))
        for (int fd = first; fd < 1024; fd++) close(fd);
}

/* `to_shell` becomes its standard input, and `to_stand_in` its output. */
static void become_gate(int to_shell, int to_stand_in, pid_t shell) {
    char id[16], *words[] = {getenv("KEEL_PYTHON"), "-IS", getenv("KEEL_SHELL_GATE"), id, NULL};
    snprintf(id, sizeof id, "%d", shell);
    int in = fcntl(to_shell, F_DUPFD, 3), out = fcntl(to_stand_in, F_DUPFD, 3);
    dup2(in, 0), dup2(out, 1), close_from(3);
    for (int number = 1; number < NSIG; number++) signal(number, SIG_DFL);
    execve(words[0], words, environ);
    dprintf(2, "keel: cannot run %s: %s\n", words[0], strerror(errno));
    _exit(1);
}

static bool install_filter(int gate) {
    struct filter filter;
    struct pollfd waiting = {gate, POLLIN, 0};
    if (poll(&waiting, 1, PATIENCE_MS) != 1) return false;
    ssize_t size = recv(gate, &filter, sizeof filter, 0) - (ssize_t)(2 * sizeof(unsigned));
    if (size <= 0) return false;
    struct sock_fprog program = {size / sizeof *filter.rules, filter.rules};
    if (filter.drops_privileges) prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    int listener = syscall(SYS_seccomp, SET_FILTER, filter.flags, &program);
    if (listener < 0) return false;
    union { struct cmsghdr head; char space[CMSG_SPACE(sizeof listener)]; } rights = {
        .head = {.cmsg_len = CMSG_LEN(sizeof listener), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    memcpy(CMSG_DATA(&rights.head), &listener, sizeof listener);
    struct msghdr message = {.msg_iov = &(struct iovec){"+", 1}, .msg_iovlen = 1,
                             .msg_control = &rights, .msg_controllen = sizeof rights};
    bool is_sent = sendmsg(gate, &message, MSG_NOSIGNAL) == 1;
    close(listener);
    return is_sent;
}

/* An idle process in the shell's group. If it has a signal too, so has the shell. */
static int start_witness(void) {
    int pair[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, pair)) return -1;
    if (fork()) return close(pair[1]), pair[0];
    dup2(pair[1], 0), close_from(1);
    for (char number; read(0, &number, 1) == 1;) {
        sigset_t asked;
        sigemptyset(&asked), sigaddset(&asked, number);
        char has = sigtimedwait(&asked, NULL, &(struct timespec){0}) > 0;
        send(0, &has, 1, MSG_NOSIGNAL);
    }
    _exit(0);
}

static void end_as(int status) {
    sigset_t fatal;
    if (!WIFSIGNALED(status)) _exit(WEXITSTATUS(status));
    setrlimit(RLIMIT_CORE, &(struct rlimit){0});
    sigemptyset(&fatal), sigaddset(&fatal, WTERMSIG(status));
    signal(WTERMSIG(status), SIG_DFL), kill(getpid(), WTERMSIG(status));
    sigprocmask(SIG_UNBLOCK, &fatal, NULL);
    _exit(128 + WTERMSIG(status));
}

/* It passes signals on, follows the shell's folder, which terminals show, and ends as the shell has.
 * The shell waits until `hold` is closed: without a witness, a signal to its group would come twice. */
static void stand_in_for(pid_t shell, int gate, int hold) {
    char folder[32];
    sigset_t passed;
    snprintf(folder, sizeof folder, "/proc/%d/cwd", shell);
    hold = fcntl(hold, F_DUPFD, 5);
    dup2(gate, 3), dup2(hold, 4), close_from(5), gate = 3, hold = 4;
    int witness = start_witness(), status;
    close(hold);
    sigfillset(&passed);
    sigdelset(&passed, SIGTSTP), sigdelset(&passed, SIGTTIN), sigdelset(&passed, SIGTTOU);
    sigprocmask(SIG_SETMASK, &passed, NULL);
    struct pollfd awaited[] = {{gate, POLLIN, 0}, {signalfd(-1, &passed, SFD_NONBLOCK), POLLIN, 0}};
    for (; !awaited[0].revents; poll(awaited, 2, FOLLOWING_MS)) {
        if (chdir(folder)) {}
        for (struct signalfd_siginfo got; read(awaited[1].fd, &got, sizeof got) > 0;) {
            char number = got.ssi_signo, has = 0;
            while (waitpid(-1, NULL, WNOHANG) > 0) {} /* the jobs that were started before */
            if (send(witness, &number, 1, MSG_NOSIGNAL) == 1) recv(witness, &has, 1, 0);
            if (!has && number != SIGCHLD) kill(shell, number);
        }
    }
    if (recv(gate, &status, sizeof status, MSG_WAITALL) == sizeof status) end_as(status);
    kill(shell, SIGKILL);
    dprintf(2, "keel: the gate's process was killed, so the shell could not go on\n");
    _exit(1);
}

/* On success it returns only in the fork. */
static bool join_in_fork(int line[2]) {
    int report[2], hold[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, report)) return close(line[1]), false;
    if (pipe(hold)) return close(line[1]), close(report[0]), close(report[1]), false;
    pid_t gate = fork(), shell;
    if (!gate) {
        close(report[0]), close(hold[1]);
        if ((shell = fork()) < 0) _exit(1);
        if (shell) become_gate(line[1], report[1], shell);
        close(line[1]);
        shell = install_filter(line[0]) ? getpid() : 0;
        send(report[1], &shell, sizeof shell, MSG_NOSIGNAL), close(report[1]);
        if (!shell) _exit(1);
        if (read(hold[0], &(char){0}, 1)) {}
        close(hold[0]);
        if (&mypid) mypid = shell;
        return true;
    }
    close(line[1]), close(report[1]), close(hold[0]);
    if (recv(report[0], &shell, sizeof shell, MSG_WAITALL) == sizeof shell && shell)
        stand_in_for(shell, report[0], hold[1]);
    if (gate > 0) kill(gate, SIGKILL), waitpid(gate, NULL, 0);
    close(report[0]), close(hold[1]);
    return false;
}

static int go_below_gate(void *unused) {
    int line[2];
    sigset_t all, before;
    if (maybe_make_export_env) maybe_make_export_env();
    if (!getenv("KEEL_PYTHON") || !getenv("KEEL_SHELL_GATE")) return 1;
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, line)) return 1;
    sigfillset(&all), sigprocmask(SIG_SETMASK, &all, &before);
    bool is_below = join_in_fork(line);
    close(line[0]);
    sigprocmask(SIG_SETMASK, &before, NULL);
    return !is_below;
}

/* bash's `struct builtin`: the name, the function, that it is enabled, its help and a handle. */
static char *const help[] = {"Put this shell below keel's gate.", NULL};
struct {
    const char *name;
    int (*function)(void *);
    int flags;
    char *const *help;
    const char *usage;
    void *handle;
} keel_gate_struct = {"keel_gate", go_below_gate, 1, help, "keel_gate", NULL};

/* What zsh asks of a module. This one adds no feature. */
int boot_(void *module) { return go_below_gate(NULL); }
int setup_(void *module) { return 0; }
int cleanup_(void *module) { return 0; }
int finish_(void *module) { return 0; }
int features_(void *module, char ***features) { return 1; }
int enables_(void *module, int **enables) { return 1; }
