"""A signal fails no paused call, and the library that sees to it disturbs no program."""

import os
import platform
import signal
import sys

import pytest

from tests.gate.test_loop import ORDINARY, gated
from tests.support.cluster import run

__all__ = ["gated"]

UNDER_A_TIMER = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>
#define MUST(it) if (!(it)) return perror(#it), 1
static void nothing(int number) {}
int main(int count, char **words) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = nothing}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 300}, {0, 300}}, 0);
    for (int round = 0; round < ROUNDS; round++) {
        char name[] = "newXXXXXX";
        FILE *file = fopen("good/code", "r");
        MUST(file && !fclose(file));
        MUST(!close(open("good/code", count - 1)) && !close(open("/dev/null", O_RDWR)));
        MUST(!close(openat(AT_FDCWD, "good/code", count - 1)) && !access("good", R_OK));
        MUST(!mkdir("a", 0700) && !rename("a", "b") && !renameat(AT_FDCWD, "b", AT_FDCWD, "c"));
        MUST(!renameat2(AT_FDCWD, "c", AT_FDCWD, "d", 0) && !rmdir("d"));
        MUST(!mkdirat(AT_FDCWD, "a", 0700) && !rmdir("a") && mkdtemp(name) && !rmdir(name));
    }
}
"""
SANITIZED = """
const char *__asan_default_options(void) { return "detect_leaks=0"; }
int main(void) { return 0; }
"""


def compiled(folder, source, *options):
    (folder / "program.c").write_text(source)
    run(["cc", *options, "-o", "program", "program.c"], cwd=folder)
    return folder / "program"


def test_a_signal_makes_no_call_of_pythons_fail(gated):
    """Its handlers restart no call."""
    code = """if True:
        import os, signal
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
        for _ in range(20000):
            os.mkdir("new"), os.rmdir("new")
        signal.setitimer(signal.ITIMER_REAL, 0)
    """
    gated.python(code)


@pytest.mark.parametrize("options", ["-O0", "-O2 -D_FORTIFY_SOURCE=2 -D_FILE_OFFSET_BITS=64"])
def test_nor_of_a_program_whose_environment_was_cleared(gated, options):
    gated.run("env", "-i", compiled(gated.folder, UNDER_A_TIMER, "-DROUNDS=500", *options.split()))


@pytest.mark.skipif(platform.machine() != "x86_64", reason="a known issue elsewhere")
def test_nor_an_open_that_glibc_makes_for_itself(gated):
    code = """if True:
        import _ctypes, os, pwd, signal, time
        def facts():
            for os.environ["TZ"] in ("UTC", "Asia/Tokyo"):
                time.tzset()
            _ctypes.dlclose(_ctypes.dlopen("libresolv.so.2"))
            return time.tzname, pwd.getpwuid(0)
        usual = facts()
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
        wrong = sum(facts() != usual for _ in range(2000))
        signal.setitimer(signal.ITIMER_REAL, 0)
        exit(bool(wrong))
    """
    gated.python(code)


def test_a_program_gets_its_own_handlers_back_and_may_chain_them(gated):
    source = """
        #include <errno.h>
        #include <signal.h>
        #include <unistd.h>
        static volatile int calls;
        static void counting(int number) { calls++; }
        int main(void) {
            struct sigaction old;
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = counting}, 0);
            sigaction(SIGALRM, 0, &old);
            ualarm(1000, 1000);
            if (old.sa_handler != counting || pause() != -1 || errno != EINTR) return 1;
            void (*before)(int, long, long) = (void *)signal(SIGALRM, SIG_IGN);
            calls = 0, before(SIGALRM, 1, 1);
            return calls != 1;
        }
    """
    gated.run(compiled(gated.folder, source))


def test_a_signal_still_ends_the_wait_for_a_pipe(gated):
    os.mkfifo(gated.folder / "pipe")
    code = """if True:
        import signal
        signal.signal(signal.SIGALRM, lambda *_: exit(signal.SIGALRM))
        signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
        open("pipe")
    """
    gated.python(code, code=signal.SIGALRM)


def test_a_sanitized_program_with_defaults_of_its_own_starts(gated):
    gated.run("setarch", "-R", compiled(gated.folder, SANITIZED, "-fsanitize=address"))


def test_no_variable_file_or_list_of_libraries_shows_it(gated):
    script = f"env -i env; echo $LD_PRELOAD; cat /etc/ld.so.preload; ldd {sys.executable} | wc -l"
    assert gated.sh(script).output == run(["sh", "-c", script]).output


@pytest.mark.mounts
def test_another_root_keeps_its_own_list_and_needs_no_file_of_keels(gated):
    script = """set -e; mkdir -p root/etc root/usr; mount --rbind /usr root/usr
        cp -a /lib /lib64 root 2>/dev/null || :; echo libm.so.6 >root/etc/ld.so.preload
        mkdir root/proc; mount --rbind /proc root/proc; unshare -R root /usr/bin/cat /proc/self/maps
    """
    result = gated.run("unshare", "-rm", "sh", "-c", script)
    assert "/libm.so" in result.stdout and "/_restart." in result.stdout and not result.stderr


@pytest.mark.mounts
def test_an_ordinary_users_programs_have_it(gated):
    assert "/_restart." in gated.run("cat", "/proc/self/maps", before=ORDINARY).stdout
