"""`keel run` and `keel setup` with the gate: where it is, where not, and what they say."""

import os
import shutil
import sys
from pathlib import Path

import pytest

from keelmirror.agent.base import control
from tests.gate.test_loop import ORDINARY
from tests.installers.conftest import trial
from tests.installers.test_lost_variables import SETUP
from tests.support.packages import wheel
from tests.support.paths import REASON, Trial
from tests.support.pythons import BIN, Python
from tests.support.tools import POETRY

__all__ = ["trial"]

# A sandbox that has no seccomp listeners, as gVisor, or that lets nobody read a child's memory.
WITHOUT = """\
import ctypes, os, struct, sys
calls = {"listener": (317, 277), "memory": (310, 270), "ptrace": (101, 117)}[sys.argv.pop(1)]
number = calls[os.uname().machine == "aarch64"]
steps = (0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50000 | 22), (6, 0, 0, 0x7FFF0000)
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
program, prctl = struct.pack("HP", len(steps), ctypes.addressof(code)), ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == prctl(22, 2, program, 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""


@pytest.fixture
def stopped(trial):
    """A revoked wheel in the project, which no installer is asked about."""
    trial.publish(archive := wheel(trial.dist, trial.name, "1.0.0"))
    trial.revoke()
    return Path(shutil.copy(archive, trial.project))


def filters(status):
    return int(status.partition("Seccomp_filters:")[2].split()[0])


OWN_FILTERS = filters(Path("/proc/self/status").read_text())


def test_any_program_is_refused_a_revoked_archive(trial, stopped):
    result = trial.run("env", "-i", "cat", stopped, code=3)
    assert not result.stdout and result.stderr.count(f"refused {trial.victim}") == 1
    assert REASON in result.stderr and "\nnext: " in result.stderr


def test_a_nested_command_ends_with_its_own_refusal(trial, stopped):
    result = trial.run("sh", "-c", f"keel run -- wc -c {stopped}; echo $?")
    assert result.stdout == "3\n" and REASON in result.stderr


def test_a_nested_command_of_another_cluster_obeys_its_stops_too(trial, stopped, cluster, tmp_path):
    other = Trial(cluster, tmp_path / "other")
    with other.stack:
        other.publish(archive := wheel(other.dist, other.name, "1.0.0"))
        other.revoke()
        own = [f"{name}={it}" for name, it in other.env.items() if name.startswith("KEEL_")]
        script = f'for it in {archive} {stopped}; do "$@" keel run -- wc $it; echo $?; done'
        result = trial.run("sh", "-c", f"{script}; wc -c <{archive}", "sh", "env", *own)
    assert result.stdout.split() == ["3", "1", str(archive.stat().st_size)]
    assert other.victim in result.stderr and trial.victim in result.stderr  # said by the outer


@pytest.mark.mounts
def test_an_isolated_command_is_below_the_gate(trial, stopped):
    assert trial.keel("run", "--isolate", "--", "wc", stopped, code=3).stderr.count(REASON) == 1


def test_keels_own_commands_can_read_what_is_stopped(trial):
    trial.publish(archive := wheel(trial.dist, trial.name, "1.0.0"))
    trial.revoke()
    alone = trial.keel("check", archive, code=3)
    assert trial.run("sh", "-c", f"keel check {archive}; echo $?").stdout == f"{alone.stdout}3\n"


def test_an_agent_that_is_started_from_below_the_gate_runs_outside_it(trial):
    trial.run("sh", "-c", "keel agent --stop; keel run -- true")
    assert filters(Path(f"/proc/{control.find(trial.home).pid}/status").read_text()) == OWN_FILTERS


@pytest.mark.option("run --no-gate")
@pytest.mark.parametrize("lacking", ["listener", "memory"])
def test_without_a_gate_it_refuses_unless_it_is_told_to_go_on(trial, stopped, lacking):
    def run(*options, **more):
        keel = *trial.cluster.program, "run", *options, "--"
        return trial.plain(sys.executable, "-c", WITHOUT, lacking, *keel, *script, **more)

    script = "sh", "-c", f"keel run -- uv --version && wc {stopped}"
    result = run(code=3)
    assert not result.stdout and lacking in result.stderr
    assert "--no-gate" in result.stderr
    for result in (run("--no-gate"), run(env={"KEEL_NO_GATE": "1"})):
        assert stopped.name in result.stdout and result.stderr.count("without the gate") == 1
    assert stopped.name in trial.keel("run", "--no-gate", "--", *script).stdout


def test_an_operator_can_let_a_machine_that_has_no_gate_go_on(trial, stopped):
    config = trial.folder / "client.toml"
    config.write_text("optional-gate = true\n" + Path(trial.env["KEEL_CONFIG"]).read_text())
    trial.env["KEEL_CONFIG"] = str(config)
    assert not trial.run("wc", stopped, code=3).stdout  # where there is a gate
    keel = sys.executable, "-c", WITHOUT, "listener", *trial.cluster.program, "run", "--"
    result = trial.plain(*keel, "wc", stopped)
    assert stopped.name in result.stdout and result.stderr.count("without the gate") == 1
    words = "pip", "install", "--target", "here", "--no-index", stopped
    assert REASON in trial.plain(*keel, *words, code=3).stderr


def test_an_operator_can_forbid_going_without_the_gate(trial):
    config = trial.folder / "client.toml"
    config.write_text("require-gate = true\n" + Path(trial.env["KEEL_CONFIG"]).read_text())
    trial.env["KEEL_CONFIG"] = str(config)
    assert trial.run("echo", "ran").stdout == "ran\n"
    for result in (
        trial.keel("run", "--no-gate", "--", "echo", "ran", code=3),
        trial.run("echo", "ran", env={"KEEL_NO_GATE": "1"}, code=3),
    ):
        assert not result.stdout and "require-gate" in result.stderr


@pytest.mark.mounts
def test_an_ordinary_users_sudo_can_gain_privileges(trial):
    """A setuid shell stands in for it, and the kernel says whether it could."""
    (sudo := trial.folder / "tools/sudo").parent.mkdir()
    shutil.copy(shutil.which("dash"), sudo)
    sudo.chmod(0o4755)
    trial.env["PATH"] = f"{sudo.parent}:{trial.env['PATH']}"
    ask = "grep NoNewPrivs /proc/self/status"
    own = trial.plain("sh", "-c", ask).stdout
    report = f"{ask}; pwd; umask; echo $SAID; cat; cat <&7; exit 9"
    script = f"{ask}; cd /; umask 27; echo in | SAID=said sudo -c '{report}' 7<$OLDPWD/file"
    (trial.project / "file").write_text("seventh\n")
    stop = "trap 'exit 5' TERM; echo up; while :; do sleep .05; done"
    lines = [
        f'keel run -- sh -c "$0"; echo $?; keel run -- sudo -c "{ask}"',
        f'keel run -- sh -c \'sudo -c "$0" >log & until [ -s log ]; do sleep .05; done; kill $!; wait $!\' "{stop}"',  # noqa: E501
        f'echo $?; keel run --isolate -- sudo -c "{ask}"; keel agent --stop >/dev/null 2>&1',
    ]
    result = trial.plain(*ORDINARY, "sh", "-c", "; ".join(lines), script)
    gated = "NoNewPrivs:\t1\n"
    assert result.stdout == f"{gated}{own}/\n0027\nsaid\nin\nseventh\n9\n{own}5\n{gated}"


@pytest.mark.mounts
def test_a_user_with_no_home_and_no_account_can_install(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    stranger = "unshare", "--user", "--map-user=1000680000", "--map-group=0", "env", "-u", "HOME"
    script = f"keel run -- uv pip install {py.name}; code=$?; keel agent --stop; exit $code"
    trial.plain(*stranger, "sh", "-c", script)
    assert py.has()


def test_a_stopped_wheel_is_refused_on_a_python_without_pidfd_open(trial):
    py = Python(trial, "uv")
    archive = py.bad_wheel()
    (trial.user / "sitecustomize.py").write_text("import os\nvars(os).pop('pidfd_open', None)\n")
    trial.revoke()
    script = f"{BIN}/uv pip install {archive} && echo went on"
    for option in ("", "--no-gate"):
        command = "sh", "-c", f'keel run {option} -- sh -c "$0" 2>log', script
        result = trial.plain(*command, env={"PYTHONPATH": str(trial.user)}, code=3)
        assert not result.stdout
        assert REASON in (trial.project / "log").read_text() and not py.has()


def test_a_shell_that_was_set_up_is_below_one_gate_with_its_installers(trial):
    py = Python(trial, "pip")
    (py.site / "status.pth").write_text(
        "import os; print(open('/proc/self/status').read(), file=open('status', 'w'))\n"
    )
    script = f"{SETUP}; env cat /proc/self/status; {py.python} -m pip --version"
    assert filters(trial.plain("bash", "-ec", script).stdout) == OWN_FILTERS + 1
    assert filters((trial.project / "status").read_text()) == OWN_FILTERS + 1


@pytest.mark.parametrize("clearing", ["-i", "-", "--ignore-environment"])
def test_an_installer_below_env_i_fails_in_a_shell_that_was_set_up(trial, clearing):
    py = Python(trial, "uv")
    py.bad_wheel()
    py.publish(wheel(trial.dist, parent := f"{py.name}app", dependencies=[py.name]))
    uv = f"{BIN}/uv pip install --python {py.python} --index-url {py.index()} {parent}"
    script = f'{SETUP}; env {clearing} HOME="$HOME" {uv}; echo done'
    trial.plain("bash", "-ec", script)
    assert py.has()
    py.reset()
    trial.revoke()
    result = trial.plain("bash", "-ec", script, code=1)  # as by name: its listing lacks the release
    assert REASON in result.stderr and not result.stdout and not py.has()
    assert trial.plain("sh", "-c", f"{SETUP}; env -i A=b env").stdout == f"A=b{os.linesep}"


def test_poetry_by_its_path_installs_only_what_is_valid_below_a_script_that_sets_pythonpath(trial):
    py = Python(trial, "poetry")
    py.bad_wheel()
    py.project(py.name, more=f'[[tool.poetry.source]]\nname = "corp"\nurl = "{py.index()}"\n')
    script = f"export PYTHONPATH=$PWD/src PATH={POETRY.parent}:$PATH; poetry install --no-root"
    own_cache = f"export POETRY_CACHE_DIR=$PWD/cache; {script}"
    for each in (script, own_cache):
        trial.run("sh", "-c", each)
        assert py.has()
        py.reset()
    trial.revoke()
    for each in (script, own_cache):
        result = trial.run("sh", "-c", each, code=None)
        assert result.returncode and REASON in result.stderr and not py.has()
