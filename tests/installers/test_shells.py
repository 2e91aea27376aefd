"""A `keel setup` shell is below the gate, and otherwise as it would be without keel."""

import os
import pty
import shutil
import signal
import subprocess
import sys
from contextlib import contextmanager
from hashlib import sha256
from pathlib import Path

import pytest

from keelmirror.agent.base import control
from tests.gate.test_launching import OWN_FILTERS, WITHOUT, filters, stopped
from tests.gate.test_loop import ORDINARY, has_ended
from tests.installers.test_trigger import SETUP, compiled, in_shell
from tests.support.cluster import eventually
from tests.support.maven import write
from tests.support.nodes import Js
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python
from tests.support.tools import CURL, NODE, PROGRAMS

__all__ = ["stopped"]

STATIC_TOOL = """#include <unistd.h>
int main(int n, char **a) { char *env[] = {a[1], 0}; execve(a[2], a + 2, env); return 127; }
"""
HAS_IO_URING = "import ctypes; print(ctypes.CDLL(None).syscall(425, 1, bytes(120)) >= 0)"
MAY_GAIN = "grep -c NoNewPrivs:.0 /proc/self/status"


@pytest.fixture(params=["in place", "in a fork"])
def either(trial, request):
    """Under Yama, as on Ubuntu, keel cannot attach to a shell either."""
    if request.param == "in a fork":
        trial.env["KEEL_NO_PTRACE"] = "1"
    return trial


def gates_of(trial, name="keel (gate)"):
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            is_ours = f"KEEL_HOME={trial.home}\0".encode() in (process / "environ").read_bytes()
            if is_ours and (process / "comm").read_text() == f"{name}\n":
                found.append(int(process.name))
        except OSError:
            continue
    return found


@contextmanager
def terminal(trial, *command):
    """Gives the process, and a function that types and then gives what is shown up to a text."""
    (ours, theirs), shown = pty.openpty(), b""

    def typed(keys, awaited):
        nonlocal shown
        os.write(ours, keys.encode())
        while awaited.encode() not in shown:
            shown += os.read(ours, 4096)
        before, _, shown = shown.partition(awaited.encode())
        return before.decode()

    streams = dict.fromkeys(["stdin", "stdout", "stderr"], theirs)
    command = "env", "--default-signal", "setsid", "-c", *command
    process = subprocess.Popen(command, env=trial.env, cwd=trial.project, **streams)
    os.close(theirs)
    with open(ours):  # a terminal that is closed ends the shell
        yield process, typed


def test_a_static_tools_installer_gets_no_revoked_wheel(either):
    py = Python(either, "uv")
    tool = compiled(either, "tool", STATIC_TOOL, "-static")
    py.bad_wheel()
    install = f"{BIN}/uv pip install --python {py.python} -i {py.index()} {py.name}==1.0.0"
    in_shell(either, line := f"{tool} HOME=$HOME {install}; echo done")
    assert py.has()
    py.reset()
    either.revoke()
    result = in_shell(either, line, code=None)
    assert result.returncode and REASON in result.stderr and not result.stdout and not py.has()


def test_an_installer_that_keel_does_not_know_takes_nothing_revoked_from_its_cache(trial):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    js = Js(trial, "yarn1")
    js.publish()
    js.manifest({js.name: "1.0.0"})
    script = Path(PROGRAMS["yarn1"]["yarn"]).resolve().parents[1] / "lib/cli.js"
    line = f"{NODE} {shutil.copy(script, trial.folder / 'manager.js')} install --cache-folder ~/own"
    in_shell(trial, line)
    assert js.versions() == {"1.0.0"}
    js.clean()
    trial.revoke()
    result = in_shell(trial, f"{line} --offline", code=1)
    assert REASON in result.stderr and not js.versions()


@pytest.mark.parametrize("reads", [False, True])
def test_a_revoked_package_that_any_program_lays_is_taken_out(either, reads):
    either.victim = f"pkg:npm/{either.name}@1.0.0"
    js = Js(either, "npm")
    js.publish()
    either.revoke()
    folder, described = f"node_modules/{js.name}", {"name": js.name, "version": "1.0.0"}
    code = f"import json, os; os.makedirs('{folder}'); path = '{folder}/package.json'\n"
    code += f"with open(path, 'w') as file: json.dump({described}, file)\n"
    write(js.project / "lay.py", code + "open(path)" * reads)
    result = in_shell(either, "python lay.py; :", code=137 * reads)
    assert result.stderr.count(REASON) == 1 and "taken out" in result.stderr and not js.versions()


def test_a_revoked_download_is_taken_out_and_named(trial):
    (trial.dist / "tool").write_bytes(content := os.urandom(32))
    trial.cluster.revoke(f"sha256:{sha256(content).hexdigest()}", reason=REASON)
    result = in_shell(
        trial, f"{CURL} -s --noproxy '*' -O {trial.serve(trial.dist)}/tool", code=None
    )
    assert REASON in result.stderr and not (trial.project / "tool").exists()


def test_any_program_hears_of_its_denial_at_once(either, stopped):
    result = in_shell(either, f"env -i wc {stopped} 2>said || cat said")
    assert f"refused {either.victim}" in result.stdout and "\nnext: " in result.stdout


def test_a_stop_counts_in_a_shell_that_is_already_open(trial):
    py = Python(trial, "uv")
    trial.run(*py.install, py.bad_wheel())
    with terminal(trial, "bash", "--norc") as (_, typed):
        typed(f"{SETUP}; {py.python} -c 'import {py.name}'; echo $?.\n", "0.")
        trial.revoke()
        loop = f"while {py.python} -c 'import {py.name}'; do :; done; echo $((1+1)).\n"
        assert REASON in typed(loop, "2.\r")


def test_a_nested_shell_and_a_nested_command_use_the_same_gate(either, stopped):
    status = "cat /proc/self/status"
    for line in (f"sh -ec '{SETUP}; {status}'", f"keel run -- {status}", f"{SETUP}; {status}"):
        assert filters(in_shell(either, line).stdout) == OWN_FILTERS + 1
    assert in_shell(either, f"keel run -- wc {stopped}", code=3).stderr.count(REASON) == 1
    assert filters(either.run("sh", "-ec", f"{SETUP}; {status}").stdout) == OWN_FILTERS + 1


def test_a_sourced_profile_leaves_its_callers_state_and_commands(either):
    either.keel("setup", "--yes")
    before = "a=1; f() { echo $a $1; }; id=$$; umask 27; exec 7<<<seven; trap 'echo last' EXIT"
    after = "f $1; test $id = $$; umask; cat <&7; cat; grep -E 'SigBlk|SigIgn' /proc/self/status"
    script = f"set -euo pipefail; {before}; . $0; {after}; ls /proc/self/fd; exit 7"
    usual, result = (
        either.plain("sh", "-c", 'echo input | "$@"', "sh", "bash", "-c", script, it, "two", code=7)
        for it in ("/dev/null", either.user / ".profile")
    )
    assert result.output == usual.output


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_where_keel_may_attach_any_shell_stays_the_same_process(trial, shell, stopped):
    same = f"test $$ = $(exec sh -c 'echo $PPID'); ! wc <{stopped}"
    script = f"(until test -e go; do sleep .02; done; exit 7) & {SETUP}; {same}"
    assert REASON in trial.plain(shell, "-ec", f"{script}; touch go; wait $!", code=7).stderr


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_signals_that_come_while_keel_attaches_do_no_harm(trial, shell):
    (trial.project / "exports").write_text(trial.keel("setup", "--env").stdout)
    storm = "trap : USR1; while kill -USR1 $$; do sleep .001; done 2>/dev/null &"
    status = trial.plain(shell, "-c", f"{storm} . ./exports; kill $!; cat /proc/self/status").stdout
    assert filters(status) == OWN_FILTERS + 1


@pytest.mark.parametrize("to_group", [False, True])
def test_a_signal_reaches_the_shell_once(either, to_group):
    script = f"{SETUP}; trap 'echo got' USR1; echo up; while :; do read -t .05 || :; done"
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "process_group": 0}
    with subprocess.Popen(["bash", "-c", script], env=either.env, text=True, **options) as shell:
        assert shell.stdout.readline() == "up\n"
        os.kill(-shell.pid if to_group else shell.pid, signal.SIGUSR1)
        assert shell.stdout.readline() == "got\n"
        shell.terminate()
        assert not shell.stdout.read() and shell.wait() == -signal.SIGTERM
    eventually(lambda: not gates_of(either) and not gates_of(either, "keel (keeper)"))


@pytest.mark.parametrize("line", ["kill $$", "(kill -s TERM $$)", "set -u; kill -TERM -- $$"])
def test_a_script_that_kills_itself_does_not_go_on(either, line):
    script = f"{SETUP}; kill -l 15; {line}; echo went on"
    assert either.plain("bash", "-c", script, code=-signal.SIGTERM).output == "TERM\n"


def test_a_shell_that_is_killed_does_not_go_on(either):
    script = f"{SETUP}; echo $BASHPID; read"
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["bash", "-c", script], env=either.env, **options) as shell:
        pid = int(shell.stdout.readline())
        shell.kill()
        eventually(lambda: has_ended(pid))


def test_jobs_are_interrupted_suspended_and_resumed(either):
    either.keel("setup", "--yes")
    with terminal(either, "bash") as (shell, typed):
        typed("grep Seccomp_filters /proc/self/status\n", f"filters:\t{OWN_FILTERS + 1}")
        typed("sh -c 'echo up$((1+1)); exec sleep 600'\n", "up2")
        typed("\x03", "^C")
        typed("echo $?.; cd /\n", "130.")
        eventually(lambda: os.readlink(f"/proc/{shell.pid}/cwd") == "/")  # as tmux shows it
        typed("sh -c 'echo up$((1+2)); read x; echo got$x; exit 7'\n", "up3")
        typed("\x1a", "Stopped")
        typed("fg; exit $?\n", "exit 7")
        typed("this\n", "gotthis")
        assert shell.wait(60) == 7


def test_a_background_job_outlives_the_shell_and_stays_below_the_gate(either, stopped):
    job = f"until [ -e go ]; do sleep .02; done; wc {stopped} 2>said; cat said >done"
    in_shell(either, f"nohup sh -c '{job}' >/dev/null 2>&1 &")
    (either.project / "go").touch()
    done = either.project / "done"
    eventually(lambda: done.exists() and REASON in done.read_text())
    eventually(lambda: not gates_of(either) and not gates_of(either, "keel (keeper)"))


def test_a_shell_goes_on_when_its_gate_is_killed(trial, stopped):
    with terminal(trial, "bash", "--norc") as (_, typed):
        for turn in range(2):
            typed(f"{SETUP}; echo $(({turn}+1)).\n", f"{turn + 1}.\r")
            (gate,) = gates_of(trial)
            os.kill(gate, signal.SIGKILL)
            eventually(lambda: has_ended(gate))  # noqa: B023
            typed(f"wc {stopped}\n", REASON)


@pytest.fixture
def setuid(trial):
    """Setuid shells stand in for those programs, and the kernel says whether they could gain."""
    for name in ("sudo", "helper"):
        (program := trial.folder / "tools" / name).parent.mkdir(exist_ok=True)
        Path(shutil.copy(shutil.which("dash"), program)).chmod(0o4755)
    trial.env["PATH"] = f"{program.parent}:{trial.env['PATH']}"
    return program.parent


@pytest.mark.mounts
def test_an_ordinary_users_setuid_programs_gain_privileges(either, setuid):
    lines = [f"{it} -c '{MAY_GAIN}' || :" for it in ("sh", "sudo", setuid / "sudo", "env helper")]
    script = "; ".join([SETUP, *lines, "echo in | helper -c 'cat; exit 7' || echo $?"])
    result = either.plain(*ORDINARY, "bash", "-ec", f"trap 'keel agent --stop >&2' EXIT; {script}")
    assert result.stdout.split() == ["0", "1", "1", "1", "in", "7"]


@pytest.mark.mounts
@pytest.mark.parametrize("session", ["", "script -qec"], ids=["own", "as-in-tmux"])
def test_sudo_can_ask_for_a_password(trial, setuid, session):
    write(trial.project / "ask", f"echo word: >/dev/tty; read x </dev/tty; echo $x$({MAY_GAIN})")
    line = f"{session} 'sudo ask </dev/null' /dev/null" if session else "sudo ask </dev/null"
    with terminal(trial, *ORDINARY, "bash", "--norc") as (shell, typed):
        typed(f"{SETUP}; {line}; keel agent --stop; exit\n", "word:")
        typed("secret\n", "secret1")
        assert shell.wait(60) == 0


def test_no_gate_starts_a_program_outside_the_shells_gate(either):
    asks = f"python -c '{HAS_IO_URING}'"
    result = in_shell(
        either, f"{asks}; keel run --no-gate -- {asks}; keel run --no-gate -- false", code=1
    )
    assert result.stdout == "False\n" + either.plain("sh", "-c", asks).stdout
    status = in_shell(either, "keel run --no-gate -- cat /proc/self/status").stdout
    assert filters(status) == OWN_FILTERS


def test_an_operator_can_forbid_both_ways_past_the_gate(trial):
    config = trial.folder / "client.toml"
    config.write_text("require-gate = true\n" + Path(trial.env["KEEL_CONFIG"]).read_text())
    trial.env["KEEL_CONFIG"] = str(config)
    for result in (
        in_shell(trial, "keel run --no-gate -- echo ran", code=3),
        trial.plain("bash", "-c", 'eval "$(keel setup --env --no-gate)"; echo ran', code=1),
    ):
        assert not result.stdout and "require-gate" in result.stderr


@pytest.mark.parametrize(("shell", "lacking"), [("sh", "ptrace"), ("bash", "listener")])
def test_a_script_that_cannot_have_the_gate_fails_and_says_why(trial, shell, lacking):
    trial.start_agent()
    sandbox = "python", "-c", WITHOUT, lacking
    result = trial.plain(*sandbox, shell, "-c", f"{SETUP}; echo went on", code=3)
    assert not result.stdout and "keel run -- sh" in result.stderr
    assert shell == "sh" or "seccomp listener" in result.stderr


def test_bash_has_the_gate_where_keel_may_not_attach(trial, stopped):
    trial.start_agent()
    sandbox = "python", "-c", WITHOUT, "ptrace"
    assert REASON in trial.plain(*sandbox, "bash", "-c", f"{SETUP}; wc {stopped}", code=1).stderr


def test_in_a_login_that_cannot_have_the_gate_installers_refuse_and_all_else_runs(trial):
    py = Python(trial, "uv")
    install = f"pip install --python {py.python} {py.bad_wheel()}"
    trial.keel("setup", "--yes")
    trial.env["KEEL_NO_PTRACE"] = "1"
    starts = "uv", f"{BIN}/uv", f"env -i {BIN}/uv"
    script = "".join(f"{it} {install} || echo refused; " for it in starts)
    result = trial.plain("sh", "-c", f". ~/.profile; {script} python -c 'print(6 * 7)'")
    assert result.stdout.split() == ["refused"] * 3 + ["42"] and not py.has()
    assert "keel run -- sh" in result.stderr
    for start in ("keel run -- uv", "bash -ic '\"$@\"' bash uv"):
        trial.plain("sh", "-c", f". ~/.profile; {start} {install}")
        assert py.has()
        py.reset()


@pytest.mark.option("setup --no-gate")
def test_no_gate_leaves_any_shell_outside_and_still_hands_its_installers_over(trial):
    py = Python(trial, "uv")
    script = f". ~/.profile; cat /proc/self/status; {BIN}/uv pip install {py.bad_wheel()}"
    trial.keel("setup", "--yes", "--no-gate")
    assert filters(trial.plain("bash", "-ec", script).stdout) == OWN_FILTERS and py.has()
    py.reset()
    trial.revoke()
    result = trial.plain("sh", "-ec", script.replace("cat ", "env cat "), code=3)
    assert REASON in result.stderr and not py.has()
    trial.keel("setup", "--undo", "--yes")
    assert not (trial.user / ".profile").exists()


def test_an_isolated_python_that_imports_pip_installs_only_what_is_valid(trial):
    py = Python(trial, "pip")
    words = ["install", "--no-index", str(py.bad_wheel())]
    py.write("job.py", f"import pip, sys; sys.exit(pip.main({words}))")
    in_shell(trial, f"{py.python} -I job.py")
    assert py.has()
    py.reset()
    trial.revoke()
    assert REASON in in_shell(trial, f"{py.python} -I job.py", code=1).stderr and not py.has()


def test_the_agent_that_a_shell_stops_and_starts_stays_outside_its_gate(trial):
    in_shell(trial, "keel agent --stop; keel run -- true")
    assert filters(Path(f"/proc/{control.find(trial.home).pid}/status").read_text()) == OWN_FILTERS


def test_nothing_is_preloaded_by_a_variable(trial):
    assert in_shell(trial, "echo ${LD_PRELOAD-none}").stdout == "none\n"


FLOOD = """import ctypes, os, signal, sys, time
ask, (gate, agent, held) = ctypes.CDLL("libc.so.6").access, sys.argv[1:]
os.kill(int(agent), signal.SIGSTOP)
try:
    if not os.fork():
        print(os.open(held, os.O_RDONLY))
    time.sleep(0.5)
    for _ in range(120_000):
        ask(b"/", os.R_OK)
    os.kill(int(gate), signal.SIGKILL)
finally:
    os.kill(int(agent), signal.SIGCONT)
os.wait()
print("it has", "ended")
"""


def test_a_call_that_has_waited_behind_many_others_outlasts_its_gate(trial, stopped):
    """The agent's pause holds it up for some seconds, in which the gate answers 120,000."""
    (trial.project / "flood.py").write_text(FLOOD)
    with terminal(trial, "bash", "--norc") as (_, typed):
        typed(f"{SETUP}; echo $((1+1)).\n", "2.\r")
        (gate,), agent = gates_of(trial), control.find(trial.home).pid
        typed(f"{sys.executable} -IS flood.py {gate} {agent} {stopped}\n", "it has ended")
