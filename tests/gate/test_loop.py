"""The gate's loop, in C and in Python, with real processes and a scripted judge."""

import os
import pty
import random
import signal
import struct
import subprocess
import sys
from pathlib import Path

import pytest

from keelmirror.gate import kernel
from tests.support.cluster import eventually, run

SCRIPTED = Path(__file__).with_name("scripted.py")
# No capabilities, and an id that is not root's, whoever runs the tests.
ORDINARY = "unshare", "--user", "--map-user=1234", "--map-group=1234"


class Gated:
    def __init__(self, loop, folder):
        self.folder, self.launcher = folder, [sys.executable, str(SCRIPTED), loop]
        self.env = os.environ | {"GATE_TEST": str(folder)}
        for name in ("bad/deep", "good", "orders"):
            (folder / name).mkdir(parents=True)
        for name in ("bad/STOPPED", "bad/code", "bad/deep/code", "bad/description", "good/code"):
            (folder / name).write_text(f"{name}\n")

    def run(self, *command, code=0, before=()):
        return run([*before, *self.launcher, *command], env=self.env, cwd=self.folder, code=code)

    def sh(self, script, **options):
        return self.run("sh", "-c", script, **options)

    def python(self, code_text, **options):
        return self.run(sys.executable, "-c", code_text, **options)

    def start(self, script, **options):
        options = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE) | options
        command = [*self.launcher, "sh", "-c", script]
        return subprocess.Popen(command, env=self.env, cwd=self.folder, text=True, **options)

    def asked(self, kind):
        lines = os.fsdecode((self.folder / "asked").read_bytes()).splitlines()
        return [it.partition(" ")[2] for it in lines if it.startswith(f"{kind} ")]


@pytest.fixture(params=["built", "plain"])
def gated(request, tmp_path):
    return Gated(request.param, tmp_path.resolve())


def has_ended(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] == "Z"
    except OSError:
        return True


@pytest.mark.parametrize(
    "script",
    [
        "cat bad/code",
        "cat $PWD/bad/deep/code",
        "cat good/../bad//./code",
        "ln -s $PWD/bad/code link; cat link",
        "ln -s bad/deep link; cat link/code",
        "env -i cat /proc/self/cwd/bad/code",
        "cat /proc/self/root$PWD/bad/code",
        "exec 7<bad; cat /dev/fd/7/code",
        "cat <>bad/code",
        "cp /bin/true bad/run; bad/run",
        "cd bad/deep; /bin/true",
        "cp /bin/echo bad-program; exec ./bad-program ran",
        "setsid -w sh -c '(cat bad/code)'",
    ],
)
def test_a_stopped_file_is_denied_however_it_is_named(gated, script):
    run(["sh", "-c", f"{script}; rm -f $GATE_TEST/link"], cwd=gated.folder, env=gated.env)
    result = gated.sh(script, code=3)
    assert not result.stdout and f"refused {gated.folder}/bad" in result.stderr


def test_what_is_not_stopped_and_what_is_only_written_are_let_through(gated):
    script = "cat good/code bad/description; ls bad/deep; echo >bad/code; mv bad gone; rm -r gone"
    assert gated.sh(script).output == "good/code\nbad/description\ncode\n"


def test_each_call_that_opens_or_runs_is_judged(gated):
    code = """if True:
        import ctypes, os, shutil, struct
        libc, how = ctypes.CDLL(None, use_errno=True), lambda flags: struct.pack("QQQ", flags, 0, 0)
        def openat2(flags):
            if libc.syscall(437, folder, b"code", how(flags), ctypes.c_size_t(24)) < 0:
                raise OSError(ctypes.get_errno(), "")
        folder = os.open("bad", os.O_RDONLY | os.O_DIRECTORY)
        program = shutil.copy("/bin/true", "bad")
        openat2(os.O_WRONLY)
        for call in (
            lambda: os.open("code", os.O_RDONLY, dir_fd=folder),
            lambda: openat2(os.O_RDONLY),
            lambda: os.execve(os.open(program, os.O_PATH), ["true"], {}),
        ):
            try:
                call()
            except PermissionError:
                print("denied", flush=True)
        print(libc.syscall(425, 1, bytes(120)), ctypes.get_errno())  # io_uring would open unseen
    """
    assert gated.python(code).stdout.split() == ["denied"] * 3 + ["-1", "38"]


@pytest.mark.parametrize("head", [b"PK", bytes(257) + b"ustar"], ids=["zip", "tar"])
def test_an_archive_is_judged_by_its_content_in_a_clean_folder(gated, head):
    (gated.folder / "good/one.txt").write_bytes(head + b"fine")
    (gated.folder / "good/other.txt").write_bytes(head + b"STOPPED")
    (gated.folder / "good/text.zip").write_bytes(b"STOPPED")
    gated.sh("cat good/one.txt good/text.zip")
    gated.sh("cat good/other.txt", code=3)


def test_a_file_that_becomes_an_archive_is_judged_again(gated):
    code = """if True:
        import time
        open("good/file", "w").write("no archive"); time.sleep(0.1)
        open("good/file").read(); open("good/file").read()
        open("good/file", "w").write("PK STOPPED")
        open("good/file").read()
    """
    gated.python(code, code=3)


def test_a_pipe_is_never_opened(gated):
    script = "mkfifo pipe; echo PK >pipe & cat pipe; echo PK | cat /dev/stdin"
    assert gated.sh(script).stdout == "PK\nPK\n"


def test_the_judge_hears_of_what_is_made_or_moved(gated):
    gated.sh("ln -s good link; mkdir link/new/; mkdir bad; mv good/code link/new/moved")
    assert {f"{gated.folder}/good/new", f"{gated.folder}/good/new/moved"} == {*gated.asked("made")}
    assert {f"{gated.folder}/good/code"} == {*gated.asked("moving")}


def test_a_clean_folder_is_not_asked_about_for_each_file(gated):
    gated.python("import time; time.sleep(.1); [open('good/code').close() for _ in range(1000)]")
    assert 1 <= gated.asked("folder").count(f"{gated.folder}/good") < 500


@pytest.mark.parametrize("change", ["stop", "folder", "above"])
def test_a_clean_folder_is_judged_again_after_a_change_from_outside(gated, change):
    (gated.folder / "good/deep").mkdir()
    (gated.folder / "good/deep/code").write_text("line\n")
    script = "while read x <good/deep/code; do [ $said ] || echo $x; said=1; done; exit 1"
    with gated.start(script) as process:
        assert process.stdout.readline() == "line\n"
        if change == "stop":
            (gated.folder / "orders/stop").symlink_to(gated.folder / "good")
        else:
            (gated.folder / ("good/STOPPED" if change == "above" else "good/deep/STOPPED")).touch()
        assert process.wait(60) == 3


def test_a_question_that_takes_long_holds_up_no_other_process(gated):
    script = "mkdir slow; echo late >slow/a; cat slow/a & "
    script += "until grep -q /slow$ asked; do :; done; sleep .2; cat good/code; touch go-on; wait"
    assert gated.sh(script).stdout == "good/code\nlate\n"


def test_a_fault_of_the_judge_denies_the_file_and_fails_the_command(gated):
    result = gated.sh("mkdir faulty; echo x >faulty/a; cat faulty/a; true", code=1)
    assert not result.stdout and "the judge is at fault" in result.stderr


def test_odd_names_and_addresses_fail_only_as_they_would_without_the_gate(gated):
    seed = int(os.environ.get("SEED") or 1)
    code = f"""if True:
        import ctypes, mmap, os, random
        libc, rng = ctypes.CDLL(None, use_errno=True), random.Random({seed})
        pages = mmap.mmap(-1, 4 * mmap.PAGESIZE)
        end = ctypes.addressof(ctypes.c_char.from_buffer(pages)) + 3 * mmap.PAGESIZE
        libc.mprotect(ctypes.c_void_p(end), ctypes.c_size_t(mmap.PAGESIZE), 0)
        parts = [b"/", b"/", b".", b"good", b"/code", b"\\xff\\n", b"a" * 255, b"./" * 1000,
                 b"/dev/fd/", b"/proc/self/cwd/", b"/proc/self/", b"/dev/stdin", b"%s%n"]
        for _ in range({int(os.environ.get("ROUNDS") or 3000)}):
            name = b"".join(rng.choices(parts, k=rng.randrange(7)))[:9000]
            name += b"\\0" * (rng.random() < 0.9)
            ctypes.memmove(end - len(name), name, len(name))
            at = ctypes.c_void_p(rng.choice([end - len(name)] * 8 + [0, 2**64 - 1]))
            folder = rng.choice([-100, -100, -1, 2**31 - 1])
            if rng.random() < 0.2:
                fd = libc.renameat(-100, b"missing", folder, at)
            elif rng.random() < 0.2:
                fd = libc.access(at, os.R_OK) or os.dup(0)
            else:
                fd = libc.openat(folder, at, os.O_RDONLY | os.O_NONBLOCK)
            print(-ctypes.get_errno() if fd < 0 else os.close(fd))
    """
    alone = run([sys.executable, "-c", code], cwd=gated.folder)
    assert gated.python(code).output == alone.output and "None" in alone.output


def test_a_file_whose_path_is_too_long_to_judge_is_refused_with_the_reason(gated):
    code = "import os\nfor _ in range(20): os.mkdir('a' * 250); os.chdir('a' * 250)"
    code += "\nos.mkdir('node_modules')"
    assert "could not judge" in gated.python(code, code=1).stderr


@pytest.mark.mounts
def test_a_file_in_another_mount_namespace_is_judged_as_it_is_there(gated):
    script = "mount --bind bad good && ln -s $PWD/good/code link && cat $PWD/link"
    assert not gated.run("unshare", "-rm", "sh", "-c", script, code=3).stdout
    script = "mount --bind good bad && cat bad/code"
    assert gated.run("unshare", "-rm", "sh", "-c", script).stdout == "good/code\n"


@pytest.mark.mounts
def test_an_ordinary_user_has_the_gate_and_hears_of_a_process_that_it_cannot_see(gated):
    result = gated.sh("grep NoNewPrivs /proc/self/status; cat bad/code", before=ORDINARY, code=3)
    assert result.stdout.split() == ["NoNewPrivs:", "1"]
    # The library could tell the gate of a plain open, and does not see one that may create.
    code = "import ctypes; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0); file = open('good/code', 'a+')"
    code += "; file.seek(0); print(file.read())"
    result = gated.python(code, before=ORDINARY, code=1)
    assert not result.stdout and "the kernel hides" in result.stderr
    script = f'ln -s {os.path.realpath(sys.executable)} signer; ./signer -c "{code}"'
    result = gated.sh(script, before=ORDINARY)
    assert "good/code" in result.stdout and "were not judged" in result.stderr


@pytest.mark.mounts
def test_a_file_is_found_below_a_chroot_among_other_mounts(gated):
    (gated.folder / "root").mkdir(), (gated.folder / "app").mkdir()
    inside = "mount --rbind / root; mount --rbind . root$PWD/app; unshare -R root cat $PWD/app"
    assert gated.run("unshare", "-rm", "sh", "-ec", f"{inside}/good/code").stdout == "good/code\n"
    assert not gated.run("unshare", "-rm", "sh", "-ec", f"{inside}/bad/code", code=3).stdout


def test_a_nested_command_joins_the_gate_and_ends_with_its_own_refusal(gated):
    nested = " ".join(gated.launcher)
    script = f"{nested} cat bad/code; echo $?; {nested} grep Seccomp_filters /proc/self/status"
    own = int(run(["grep", "Seccomp_filters", "/proc/self/status"]).stdout.split()[1])
    assert gated.sh(script).stdout.split() == ["3", "Seccomp_filters:", str(own + 1)]


def test_a_daemon_keeps_working_and_the_gate_ends_with_it(gated):
    daemon = "until [ -e go ]; do sleep .02; done; cat good/code bad/code >said 2>&1; touch done"
    script = f"setsid sh -c '{daemon}' </dev/null >/dev/null 2>&1 & echo $PPID"
    with gated.start(script, start_new_session=True) as process:
        gate = int(process.communicate(timeout=60)[0])  # so the gate has let go of the pipes
    (gated.folder / "go").touch()
    eventually((gated.folder / "done").exists)
    assert (gated.folder / "said").read_text().startswith("good/code\ncat: bad/code: ")
    eventually(lambda: has_ended(gate))


def test_a_command_whose_gate_is_killed_fails_and_says_so(gated):
    assert "gate's process was killed" in gated.sh("kill -9 $PPID; exec sleep 600", code=1).stderr


def test_a_command_ends_with_a_launcher_that_is_killed(gated):
    with gated.start("echo $$ $PPID; sleep 1; echo; exec sleep 600") as process:
        pids = process.stdout.readline().split()
        process.stdout.readline()
        process.kill()
    eventually(lambda: all(map(has_ended, pids)))


@pytest.mark.parametrize("name", ["TERM", "INT", "HUP", "KILL", "SEGV", "PIPE"])
def test_the_launcher_ends_by_the_signal_that_ended_the_command(gated, name):
    before = "env", "--default-signal"  # tests that run in the background ignore SIGINT
    gated.sh(f"ulimit -c 0; kill -{name} $$", before=before, code=-signal.Signals[f"SIG{name}"])


def test_the_command_has_the_callers_signals_descriptors_and_limits(gated):
    script = "grep -E 'Sig(Blk|Ign)|Umask' /proc/self/status; ls /proc/self/fd; ulimit -n"
    before = "sh", "-c", "trap '' HUP INT; umask 27; ulimit -Sn 300; exec 9</dev/null \"$@\"", "sh"
    assert gated.sh(script, before=before).output == run([*before, "sh", "-c", script]).output


def test_a_job_is_suspended_and_resumed_from_a_terminal(gated):
    ours, theirs = pty.openpty()
    shown = b""

    def typed(keys, awaited):
        nonlocal shown
        os.write(ours, keys.encode())
        while awaited.encode() not in shown:
            shown += os.read(ours, 4096)
        shown = shown.partition(awaited.encode())[2]

    streams = dict.fromkeys(["stdin", "stdout", "stderr"], theirs)
    shell = ["setsid", "-c", "bash", "--norc", "-i"]
    process = subprocess.Popen(shell, env=gated.env, cwd=gated.folder, **streams)
    with open(ours), open(theirs):  # a terminal that is closed ends the shell
        job = "sh -c 'echo $$ >pid; echo up$((1+1)); read x </dev/tty; echo got$x; exit 7'"
        typed(f"{' '.join(gated.launcher)} {job}\n", "up2")
        typed("\x1a", "Stopped")
        state = Path(f"/proc/{int((gated.folder / 'pid').read_text())}/stat")
        eventually(lambda: ") T " in state.read_text())
        typed("fg; exit $?\n", "exit 7")
        typed("this\n", "gotthis")
        assert process.wait(60) == 7


@pytest.mark.parametrize("resumed", ["the launcher", "the command", "both"])
def test_the_shell_hears_of_a_command_that_suspends_only_itself(gated, resumed):
    """As Node's prompt does on Ctrl-Z."""
    with gated.start("echo $$; kill -TSTP $$; exit 7", process_group=0) as launcher:
        command = int(launcher.stdout.readline())
        try:
            eventually(lambda: ") T " in Path(f"/proc/{launcher.pid}/stat").read_text())
        finally:
            pids = {"the launcher": launcher.pid, "the command": command, "both": -launcher.pid}
            os.kill(pids[resumed], signal.SIGCONT)
        assert launcher.wait(60) == 7


def test_a_childs_signal_fails_no_start_of_a_program(gated):
    """dash's handler restarts no call. On ARM64 an exec is still paused."""
    storm = "while kill -CHLD -$$; do :; done & trap 'kill $!' EXIT"
    script = f"{storm}; n=0; while [ $((n+=1)) -le 300 ]; do (exec /bin/true) || echo failed; done"
    result = gated.run("setsid", "-w", "dash", "-c", script)
    assert not result.output or os.uname().machine == "aarch64"


def verdict(machine, arch, number, arguments):
    """Of the filter, as the kernel would run it."""
    data, rules = struct.pack("IIQ6Q", number, arch, 0, *arguments), kernel.program(machine)
    at = value = 0
    while True:
        code, yes, no, constant = rules[at]
        at += 1
        if code == 0x06:
            return constant
        if code == 0x20:
            value = struct.unpack_from("I", data, constant)[0]
        else:
            at += yes if {0x15: value == constant, 0x45: value & constant}[code] else no


@pytest.mark.parametrize("machine", kernel.ABIS)
def test_the_filter_pauses_just_the_listed_calls_in_each_abi(machine):
    rng = random.Random(1)
    paused = {(it[0], it[1]): it[2:] for it in kernel.paused_calls(machine)}
    for arch in dict(kernel.ABIS[machine]):
        for number in (*range(600), *range(0x40000000, 0x40000000 + 600)):
            flags = rng.choice([os.O_RDONLY, os.O_RDWR, os.O_WRONLY, os.O_DIRECTORY])
            kind, folder, path = paused.get((arch, number), (None, 0, 0))
            arguments = [flags if it == path + 1 else 2**64 - 1 for it in range(6)]
            pauses = kind is not None and not (kind == kernel.READ and flags & kernel.NOT_READING)
            if kind == kernel.START and arch == kernel.X86_64:
                assert verdict(machine, arch, number, arguments) == kernel.ALLOW
                arguments[0] = 0x1002
            if kind == kernel.ACCESS:
                assert verdict(machine, arch, number, arguments) == kernel.ALLOW
                arguments[path + 1] = os.R_OK
            if kind == kernel.CONFINE and number in (157, 167, 277, 317):
                assert verdict(machine, arch, number, arguments) == kernel.ALLOW
                arguments[0] = 22 if number in (157, 167) else 1
            if kind == kernel.READ:
                marked = [it | kernel.JUDGED for it in arguments]
                assert verdict(machine, arch, number, marked) == kernel.ALLOW
            if kind in (kernel.MAKE, kernel.MOVE, kernel.ACCESS):
                marked = [kernel.JUDGED << 32, *arguments[1:]]
                passes = folder >= 0 and arch in (kernel.X86_64, kernel.ARM64)
                assert (verdict(machine, arch, number, marked) == kernel.ALLOW) == passes
            fails = number == 425 or (arch, number) == (kernel.X86_64, 0x40000000 + 425)
            wanted = kernel.NOTIFY if pauses else kernel.FAIL if fails else kernel.ALLOW
            assert verdict(machine, arch, number, arguments) == wanted
    assert verdict(machine, 1, 0, [0] * 6) == kernel.FAIL
