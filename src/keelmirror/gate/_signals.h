/* Restarting the opens that glibc makes for itself, as for the time zone, a user or `dlopen`.
 *
 * No wrapper sees those. So each handler that restarts no call gets a stand-in, which looks at the
 * interrupted call first. A stand-in belongs to one handler for good, so a program may keep it,
 * install it again or call it. See journal/restarting-paused-calls.md.
 */
#ifdef __x86_64__ /* ARM64 overwrites a call's first argument with its result */
#include <signal.h>
#include <stdatomic.h>
#include <ucontext.h>

int __sigaction(int, const struct sigaction *, struct sigaction *) __attribute__((weak));

typedef void (*handler)(int, siginfo_t *, void *);
enum { HANDLERS = 16, SYSCALL_SIZE = 2 };
static _Atomic handler handlers[HANDLERS];

/* The frame lacks the call's number. It shows in the instruction before, or else in the flags:
 * no other call that starts with AT_FDCWD has O_CLOEXEC in a small third argument. */
static void restart_open(greg_t *saved) {
    if (saved[REG_RAX] != -EINTR || saved[REG_RCX] != saved[REG_RIP] || (int)saved[REG_RDI] != AT_FDCWD) return;
    const unsigned char *call = (const unsigned char *)saved[REG_RIP] - SYSCALL_SIZE;
    bool is_loaded = call[-5] == 0xb8 && call[-4] == (SYS_openat & 255) && call[-3] == SYS_openat >> 8 && !call[-2] && !call[-1];
    if (!is_loaded && (uint64_t)saved[REG_RDX] / O_CLOEXEC != 1) return;
    int before = errno;
    if (!may_wait(AT_FDCWD, (const char *)saved[REG_RSI])) saved[REG_RAX] = SYS_openat, saved[REG_RIP] -= SYSCALL_SIZE;
    errno = before;
}

/* The kernel passes the context even without SA_SIGINFO, and puts it right above the return
 * address. Any other caller may pass anything. */
#define STAND_IN(at)                                                                               \
    static void stand_in_##at(int number, siginfo_t *info, void *context) {                        \
        if (context == (void **)__builtin_frame_address(0) + 2)                                    \
            restart_open(((ucontext_t *)context)->uc_mcontext.gregs);                              \
        handlers[at](number, info, context);                                                       \
    }
#define NAME_OF(at) stand_in_##at,
#define EACH(it) it(0) it(1) it(2) it(3) it(4) it(5) it(6) it(7) it(8) it(9) it(10) it(11) it(12) it(13) it(14) it(15)
EACH(STAND_IN)
static const handler stand_ins[HANDLERS] = {EACH(NAME_OF)};

static handler stand_in_for(handler own) {
    for (int at = 0; at < HANDLERS; at++) {
        handler there = NULL;
        if (own == stand_ins[at] || atomic_compare_exchange_strong(&handlers[at], &there, own) || there == own) return stand_ins[at];
    }
    return own;
}

int sigaction(int number, const struct sigaction *action, struct sigaction *old) {
    int before = errno;
    struct sigaction changed;
    bool is_fault = number == SIGSEGV || number == SIGBUS || number == SIGILL || number == SIGFPE || number == SIGTRAP || number == SIGSYS;
    if (action && !is_fault && !(action->sa_flags & SA_RESTART) && action->sa_handler != SIG_DFL && action->sa_handler != SIG_IGN) {
        changed = *action;
        changed.sa_sigaction = stand_in_for(action->sa_sigaction);
        action = &changed;
    }
    int result = NEXT(sigaction, __sigaction(number, action, old), number, action, old);
    for (int at = 0; old && !result && at < HANDLERS; at++)
        if (old->sa_sigaction == stand_ins[at]) old->sa_sigaction = handlers[at];
    return result;
}
#endif
