"""The private caches give nothing stopped, and are shut unless a live agent keeps them."""

import os
import signal
import subprocess

import pytest

from keelmirror.agent.base import control
from tests.support.cluster import eventually
from tests.support.nodes import Js
from tests.support.packages import npm_tarball, wheel
from tests.support.paths import REASON, Trial
from tests.support.pythons import Python


@pytest.fixture
def js(trial, request):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    return Js(trial, request.param)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_the_caches_are_shut_without_the_agents_help(make_cluster, tmp_path, number):
    trial = Trial(make_cluster(mirrors=1, workers=1, max_age=10), tmp_path)
    with trial.stack:
        kept = trial.run("sh", "-c", "cd $XDG_CACHE_HOME; touch kept; echo $PWD/kept").stdout[:-1]
        eventually(lambda: os.path.exists(kept))
        os.kill(pid := control.find(trial.home).pid, number)
        eventually(lambda: not os.path.exists(kept))
        assert os.path.isdir(os.path.dirname(kept))
        if number == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
        eventually(lambda: trial.run("test", "-e", kept, code=None).returncode == 0)


@pytest.mark.parametrize(
    ("js", "words"),
    [("pnpm", "store path"), ("pnpm10", "store path"), ("yarn1", "cache dir"), ("bun", "pm cache")],
    indirect=["js"],
)
def test_the_path_that_ci_restores_a_cache_to_is_not_the_vetted_one(js, words):
    command = [js.program, *words.split()]
    assert js.trial.run(*command).stdout == js.trial.plain(*command).stdout


@pytest.mark.parametrize("js", ["yarn4"], indirect=True)
def test_yarn_without_its_global_cache_has_no_copy_that_a_stop_misses(js):
    js.trial.env["YARN_ENABLE_GLOBAL_CACHE"] = "false"
    js.publish(), js.publish(other := f"{js.name}-other")
    js.trial.run(*js.add, js.name, other)
    js.trial.revoke()
    js.delete("node_modules", ".yarn")
    assert REASON in js.trial.run(*js.remove, other, code=None).output and not js.versions()
    assert not list(js.trial.home.glob(f"run/caches/vetted/**/{js.name}-npm-*"))


@pytest.mark.parametrize("js", ["pnpm"], indirect=True)
def test_a_stop_erases_an_index_among_the_files_of_pnpms_store(js):
    js.publish()
    js.trial.run(*js.add, js.name)
    index = js.trial.home / "run/caches/vetted/npm/pnpm-store/v3/files/0a/1b-index.json"
    js.write(index, "as pnpm 9 keeps it")
    js.trial.revoke()
    eventually(lambda: not index.exists())


@pytest.mark.parametrize("js", ["pnpm", "bun"], indirect=True)
def test_without_the_gate_a_stop_starts_a_new_cache_and_the_old_one_goes(js):
    js.trial.env["KEEL_NO_GATE"] = "1"
    js.publish(bin=js.name)
    js.trial.run(*js.execute, js.name)
    (old,) = {it for it in js.trial.home.glob("run/caches/ungated.*") if any(it.rglob("cli.js"))}
    js.trial.revoke()
    result = js.trial.run(*js.execute, js.name, code=None)
    assert result.returncode and f"{js.name} 1.0.0\n" not in result.stdout
    eventually(lambda: not old.exists())


@pytest.mark.parametrize("js", ["pnpm"], indirect=True)
def test_what_pnpm_has_installed_runs_without_the_vetted_folder(js):
    trial, home = js.trial, js.trial.folder / "pnpm"
    trial.publish(npm_tarball(trial.dist, tool := f"{js.name}-tool", bin="tool"))
    trial.env |= {"PNPM_HOME": str(home), "PATH": f"{trial.env['PATH']}:{home}/bin"}
    trial.run(*js.add, "--global", tool)
    js.write("pnpm-workspace.yaml", "enableGlobalVirtualStore: true\n")
    trial.run(*js.add, tool)
    trial.keel("agent", "--stop")
    (trial.home / "run/caches").rename(trial.folder / "gone")
    for program in (home / "bin/tool", js.project / "node_modules/.bin/tool"):
        assert tool in trial.plain(program).stdout


@pytest.mark.mounts
@pytest.mark.parametrize("js", ["npm"], indirect=True)
def test_isolation_hides_a_cache_that_the_users_settings_have_moved(js):
    moved = js.write(js.trial.folder / "disk/kept", "").parent
    js.trial.plain("npm", "config", "set", "cache", moved)
    assert js.trial.keel("run", "--isolate", "--", "ls", moved).stdout == ""


def test_a_command_keeps_its_cluster_while_another_names_a_second(trial, make_cluster):
    py, second = Python(trial, "uv"), make_cluster(mirrors=1, workers=1)
    second.publish(archive := wheel(trial.dist, trial.name, "1.0.0"))
    url = py.publish(archive)
    trial.revoke()
    fetch = f"import urllib.request as it; print(flush=True); input(); it.urlopen({url!r})"
    command = [*trial.cluster.program, "run", "--", "python", "-c", fetch]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    py.use_index(py.index())
    beside = {"KEEL_HOME": str(trial.home / "beside")}
    trial.stack.callback(trial.keel, "agent", "--stop", env=beside, code=None)
    with subprocess.Popen(command, env=trial.env, text=True, **pipes) as first:
        first.stdout.readline()
        trial.run(*py.install, py.name, env={"KEEL_CONFIG": second.environment()["KEEL_CONFIG"]})
        assert py.has()
        assert REASON in first.communicate("\n")[1] and first.returncode == 1
