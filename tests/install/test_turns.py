"""Installs that meet: each other at one tree, and an agent that is paused or dies."""

import json
import os
import shlex
import signal
import subprocess
import sys
from contextlib import contextmanager

import pytest

from keelmirror.agent.base import control
from keelmirror.install.locks import Busy, TreeLocks
from tests.support.cluster import KEEL, eventually
from tests.support.installing import installed, lock
from tests.support.packages import npm_tarball, wheel
from tests.support.python_projects import PythonProject
from tests.support.tools import js_path

WAITS = "touch started; while [ ! -e go ]; do sleep 0.1; done"
BUSY = "another `keel install` has been at work in"


@pytest.fixture
def it(shared_cluster, tmp_path):
    project = PythonProject(shared_cluster, tmp_path)
    project.env["PATH"] = (
        js_path(tmp_path / "bin", "npm11").split(":")[0] + ":" + project.env["PATH"]
    )
    project.env["npm_config_registry"] = shared_cluster.spare_url()
    with project.stack:
        yield project


def with_script(it, script, name="postinstall"):
    it.publish(tarball := npm_tarball(it.dist, it.name))
    manifest = json.loads((lock(it.project, tarball) / "package.json").read_text())
    it.write("package.json", json.dumps(manifest | {"scripts": {name: script}}))


@contextmanager
def in_its_script(it, *words):
    with subprocess.Popen([*KEEL, "install", *words], cwd=it.project, env=it.env) as first:
        try:
            eventually(lambda: (it.project / "started").exists() or first.poll() is not None, 240)
            yield
        finally:
            it.write("go", "")
    assert first.returncode == 0


@pytest.mark.parametrize("how", ["alone", "in the agent", "the agent dies", "handed over"])
def test_a_tree_is_locked_until_the_last_script_has_ended(it, how):
    with_script(it, WAITS, "dependencies" if how == "handed over" else "postinstall")
    it.start_agent()
    with in_its_script(it, *["--no-agent"] * (how == "alone")):
        if how == "the agent dies":
            os.kill(control.find(it.home).pid, signal.SIGKILL)
        said = it.keel("install", "--timeout", 1, "--ignore-scripts", code=1).stderr
        assert f"{BUSY} {it.project}/node_modules" in said
    it.keel("install", "--ignore-scripts")


def test_an_environment_is_locked_at_its_real_place_and_its_neighbours_are_not(it):
    it.publish(wheel(it.dist, it.name))
    for name in ("shared", "neighbour"):
        it.plain(sys.executable, "-m", "venv", "--without-pip", it.folder / "envs" / name)
        (it.folder / name).mkdir()
        (it.folder / name / ".venv").symlink_to(it.folder / "envs" / name)
        (it.folder / name / "requirements.txt").write_text(f"{it.name}==1.0")
    it.venv.symlink_to(it.folder / "envs/shared")
    it.lock_editable()
    waits = f"import os\nos.system({WAITS!r})\n"
    it.write("backend.py", waits + (it.project / "backend.py").read_text())
    with in_its_script(it):
        assert BUSY in it.keel("install", "--timeout", 1, it.folder / "shared", code=1).stderr
        it.keel("install", it.folder / "neighbour")


def test_an_install_that_waits_holds_no_other_tree(it):
    """Or two could wait for each other."""
    with_script(it, WAITS)
    it.publish(wheel(it.dist, it.name))
    it.write("tools.txt", f"{it.name}==1.0")
    with in_its_script(it):
        it.require(f"{it.name}==1.0")
        waiting = subprocess.Popen([*KEEL, "install", "--timeout=600"], cwd=it.project, env=it.env)
        it.stack.callback(waiting.kill)
        it.keel("install", "-r", "tools.txt")
    assert waiting.wait() == 0


@pytest.mark.parametrize("before", ["", "env -u KEEL_INSTALL_LOCKS"])
def test_a_script_can_run_keel_install_in_its_own_project(it, before):
    it.publish(wheel(it.dist, it.name))
    it.require(f"{it.name}==1.0")
    install = f"{shlex.join(map(str, KEEL))} install -r requirements.txt"
    with_script(it, f"rm -r .venv && {before} sh -c {shlex.quote(f'{install}; exit $?')}")
    it.keel("install")
    assert it.installed() == [f"{it.name}-1.0"]


def test_the_installs_that_a_script_starts_take_turns_too(it):
    it.lock_editable()
    waits = f"import os\nos.environ.get('WAIT') and os.system({WAITS!r})\n"
    it.write("backend.py", waits + (it.project / "backend.py").read_text())
    it.write("editable.txt", "-e .")
    install = f"{shlex.join(map(str, KEEL))} install -r editable.txt"
    meets = f"until [ -e started ]; do sleep 0.1; done; {install} --timeout 1 2>said; touch go"
    with_script(it, f"({meets}) & WAIT=1 {install}; code=$?; touch started; wait; exit $code")
    it.keel("install", timeout=600)
    assert BUSY in (it.project / "said").read_text()


def test_what_outlives_a_script_has_no_right_to_a_later_installs_tree(it):
    with_script(it, f'test -e held || {{ echo "$KEEL_INSTALL_LOCKS" > held; exit; }}; {WAITS}')
    it.keel("install")
    with in_its_script(it):
        it.env["KEEL_INSTALL_LOCKS"] = (it.project / "held").read_text()
        assert BUSY in it.keel("install", "--timeout", 1, "--ignore-scripts", code=1).stderr


def test_an_install_that_outlives_the_one_around_it_keeps_the_tree(tmp_path):
    (outer := TreeLocks({})).take(tmp_path / "tree")
    (inner := TreeLocks(outer.variables())).take(tmp_path / "tree")
    outer.release()
    with pytest.raises(Busy):
        outer.take(tmp_path / "tree")
    for locks in (inner, outer):
        locks.release()


def test_an_install_does_without_an_agent_that_is_paused(it):
    with_script(it, "", "test")
    it.start_agent()
    os.kill(pid := control.find(it.home).pid, signal.SIGSTOP)
    try:
        it.keel("install", timeout=120)
        assert installed(it.project)
    finally:
        os.kill(pid, signal.SIGCONT)


def test_an_installer_that_outlives_its_command_keeps_the_tree_locked(it):
    with_script(it, WAITS)
    with subprocess.Popen([*KEEL, "install", "--no-agent"], cwd=it.project, env=it.env) as first:
        try:
            eventually(lambda: (it.project / "started").exists() or first.poll() is not None, 240)
            first.kill()
            first.wait()
            assert BUSY in it.keel("install", "--timeout", 1, "--ignore-scripts", code=1).stderr
        finally:
            it.write("go", "")
    it.keel("install", "--timeout", 240, "--ignore-scripts")
