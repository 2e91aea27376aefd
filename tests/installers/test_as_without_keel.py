"""Apart from stopped packages, a command under `keel run` does what it does without."""

import os
import shutil
import subprocess

import pytest

from keelmirror.agent.base import control
from tests.support.cluster import eventually
from tests.support.nodes import Js
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python


def sh(trial, script, **options):
    return trial.run("sh", "-ec", script, **options)


@pytest.mark.parametrize(
    ("installer", "before", "option"),
    [
        ("pip", "python -m pip cache purge", ""),
        ("pip", "", "--no-cache"),
        ("pip", "python -m pip config set global.no-cache-dir true", ""),
        ("uv", "uv cache clean", ""),
    ],
)
def test_a_cache_that_is_cleared_or_turned_off_gives_no_earlier_build(
    trial, installer, before, option
):
    py = Python(trial, installer)
    py.publish(sdist(trial.dist, py.name, "1.0.0"))
    trial.env["PATH"] = f"{py.venv}/bin:{trial.env['PATH']}"
    trial.run(*py.install, py.name)
    py.reset()
    said = sh(trial, f"{before}\n{' '.join(map(str, py.install))} {option} {py.name}").output
    assert "Building" in said and py.has()


def test_a_program_goes_on_after_it_has_called_pip(trial):
    py = Python(trial, "pip")
    call = f"import pip; print('it gave', pip.main(['install', '{py.bad_wheel()}']))"
    assert "it gave 0" in trial.run(py.python, "-c", call).stdout and py.has()
    py.reset()
    trial.revoke()
    result = trial.run(py.python, "-c", call)
    assert "it gave 1" in result.stdout and REASON in result.stderr and not py.has()


def test_installs_outlast_the_temporary_folder_of_the_job_that_started_the_agent(trial):
    trial.allow_unknown_files()
    py = Python(trial, "uv")
    (folder := trial.folder / "job").mkdir()
    trial.run(*py.install, good := wheel(trial.dist, "good"), env={"TMPDIR": str(folder)})
    shutil.rmtree(folder)
    trial.run(*py.install, good)


def test_a_uv_below_uv_run_does_not_take_its_env_file(trial):
    py = Python(trial, "uv")
    py.write(".env", "MODE=test\n"), py.write("api/.env", "DATABASE=production\n")
    inner = "cd api; uv run sh -c 'echo $MODE$DATABASE'"
    assert trial.run("uv", "run", "--env-file", ".env", "sh", "-c", inner).stdout == "test\n"


def test_a_poetry_below_poetry_run_keeps_its_own_folder_of_environments(trial):
    py = Python(trial, "poetry")
    py.write("api/pyproject.toml", py.project().read_text())
    py.write("api/poetry.toml", '[virtualenvs]\npath = "envs"\n')
    trial.run("poetry", "run", "sh", "-c", "unset VIRTUAL_ENV; cd api; poetry install")
    assert (trial.project / "api/envs").is_dir()


def test_a_shim_passes_on_the_exported_options_of_bash(trial):
    (trial.project / "step.sh").write_text("echo $SHELLOPTS $BASHOPTS; false; echo went on")
    script = "set -eo pipefail; shopt -s nullglob; export SHELLOPTS BASHOPTS; "
    command = "bash", "-c", script + "uv run --no-project bash step.sh"
    Python(trial, "uv")
    assert trial.run(*command, code=1).stdout == trial.plain(*command, code=1).stdout


def test_a_command_ends_when_its_launcher_is_killed(trial):
    command = [*trial.cluster.program, "run", "--", "sh", "-c", "echo; exec sleep 600"]
    with subprocess.Popen(command, env=trial.env, stdout=subprocess.PIPE) as running:
        running.stdout.readline()
        launcher = running.pid

        def children():
            with open(f"/proc/{launcher}/task/{launcher}/children") as file:
                return file.read().split()

        # The gate and the witness, besides the agent that it has started.
        agent = str(control.find(trial.home).pid)
        eventually(lambda: len(set(children()) - {agent}) >= 2)
        os.kill(launcher, 9)
        assert running.communicate(timeout=300)[0] == b""


@pytest.mark.parametrize("options", [["--production"], ["--prod", "--frozen-lockfile"]])
def test_yarn_1_leaves_out_a_stopped_development_dependency(trial, options):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    js = Js(trial, "yarn1")
    parent = js.publish_with_parent()
    js.publish(good := f"{js.name}-good")
    js.manifest({good: "1.0.0"}, devDependencies={parent: "1.0.0"})
    trial.run(*js.install)
    before = js.lockfile.read_text(), (js.project / "package.json").read_text()
    js.clean()
    trial.revoke()
    trial.run(*js.install, *options)
    assert js.versions(good) and not js.versions()
    assert before == (js.lockfile.read_text(), (js.project / "package.json").read_text())
    js.manifest({good: "1.0.0", parent: "1.0.0"})
    assert REASON in trial.run(*js.install, *options, code=3).stderr and not js.versions()


def test_uv_passes_over_a_stopped_file_in_a_folder_of_links(trial):
    trial.allow_unknown_files()
    py = Python(trial, "uv")
    py.bad_wheel(), wheel(trial.dist, "good"), wheel(trial.dist, "good", "2.0")
    wheel(trial.dist, "parent", dependencies=[py.name])
    sdist(trial.dist, "built", build_requires=[py.name])
    trial.revoke()
    install = *py.install, "--no-index", "-f", trial.dist
    trial.run(*install, "good", env={"UV_CONSTRAINT": str(py.write("c.txt", "good<2"))})
    assert py.version("good") == "1.0"
    for name in (py.name, "parent", "built"):
        assert REASON in trial.run(*install, name, code=3).stderr
        assert not (py.has() or py.has(name))


@pytest.mark.parametrize("version", ["1.0.0", "1.0.0-beta.1", "1.0.0-next.1"])
def test_uv_passes_over_a_stopped_npm_tarball_in_a_folder_of_links(trial, version):
    trial.allow_unknown_files()
    py = Python(trial, "uv")
    trial.publish(tarball := npm_tarball(trial.dist, py.name, version))
    wheel(trial.dist, "good")
    (renamed := trial.folder / "other-1.0.tar.gz").write_bytes(tarball.read_bytes())
    wheel(trial.dist, "parent", dependencies=[f"other @ {renamed.as_uri()}"])
    trial.victim = f"pkg:npm/{py.name}@{version}"
    trial.revoke()
    install = *py.install, "--no-index", "-f", trial.dist
    trial.run(*install, "good")
    assert py.has("good")
    assert trial.run(*install, tarball, code=None).returncode  # uv opens no .tgz
    for named in (renamed, *trial.dist.glob("parent-*")):
        assert REASON in trial.run(*install, named, code=3).stderr


def test_a_uv_by_its_path_keeps_its_own_cache_until_that_has_something_stopped(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    py.publish(wheel(trial.dist, parent := f"{py.name}app", dependencies=[py.name]))
    script = f"UV_CACHE_DIR=own {BIN}/uv pip install --index-url {py.index()} {parent}"
    sh(trial, script)
    assert py.has()
    py.reset()
    trial.revoke()
    said = sh(trial, f"{script} --offline", code=3).stderr
    assert REASON in said and not py.has()
    py.publish(wheel(trial.dist, py.name, "1.1"))
    sh(trial, f"{script} --refresh")
    assert py.version() == "1.1"


def test_a_shim_passes_on_variables_whose_names_no_shell_could_set(trial):
    js = Js(trial, "npm")
    script = f"env npm_config_@team:registry={js.registry} npm config get @team:registry"
    assert sh(trial, script).stdout == f"{js.registry}\n"


@pytest.mark.parametrize("name", ["YARN_GLOBAL_FOLDER", "YARN_HTTPS_PROXY"])
def test_yarn_4_takes_no_kept_value_for_an_unknown_setting(trial, name):
    value = "http://127.0.0.1:9" if "PROXY" in name else str(trial.user / "own")
    trial.run(*Js(trial, "yarn4").install, env={name: value})


@pytest.mark.mounts
@pytest.mark.parametrize(
    ("name", "place"), [("POETRY_CACHE_DIR", "virtualenvs/app"), ("XDG_CACHE_HOME", "venv")]
)
def test_isolation_keeps_the_environments_in_a_named_cache(trial, name, place):
    ((cache := trial.project / "cache") / "artifacts").mkdir(parents=True)
    (cache / "artifacts/old.whl").touch()
    for step in (f"mkdir -p {place}; touch {place}/pyvenv.cfg", f"touch {place}/more"):
        script = f"cd cache; test ! -e artifacts/old.whl; {step}"
        trial.keel("run", "--isolate", "--", "sh", "-ec", script, env={name: str(cache)})
    assert sorted(os.listdir(cache / place)) == ["more", "pyvenv.cfg"]


@pytest.mark.mounts
@pytest.mark.parametrize("end", ["exit 7", "kill -KILL $PPID $$"])
def test_isolation_loses_nothing_that_is_written_into_a_hidden_cache(trial, end):
    old = "tool/untouched", "tool/same", "repo/deep/head"
    for name in (*old, "../outside/log"):
        (path := trial.user / ".cache" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text("old\n")
    (trial.user / ".cache/linked").symlink_to("../outside")
    merged, apart = ("tool/added", "fresh/made"), ("repo/deep/head", "repo/object", "linked/more")
    writes = f"echo old > tool/same; echo new | tee {' '.join((*merged, *apart))}"
    script = f"cd ~/.cache; test ! -e tool; mkdir -p tool fresh repo/deep linked; {writes}; {end}"
    result = trial.keel("run", "--isolate", "--", "sh", "-ec", script, code=None)
    (kept,) = (trial.user / ".cache").glob("keel-isolated-*")
    files = {str(it.relative_to(kept.parent)): it for it in kept.parent.rglob("*") if it.is_file()}
    assert {name: it.read_text().strip() for name, it in files.items()} == {
        **dict.fromkeys(old, "old"),
        **dict.fromkeys((*merged, *(f"{kept.name}/{it}" for it in apart)), "new"),
    }
    assert [it.name for it in (trial.user / "outside").iterdir()] == ["log"]
    assert str(kept) in result.stderr


def test_pnpm_mends_a_lockfile_with_a_conflict(trial):
    js = Js(trial, "pnpm")
    js.publish()
    js.manifest({js.name: "1.0.0"})
    trial.run(*js.install)
    line = "        specifier: 1.0.0\n"
    conflict = f"<<<<<<< HEAD\n{line}=======\n{line}>>>>>>> main\n"
    js.lockfile.write_text(js.lockfile.read_text().replace(line, conflict))
    trial.run(*js.install)


def test_a_refusal_is_told_though_the_script_has_a_log_of_its_own(trial):
    py = Python(trial, "uv")
    archive = py.bad_wheel()
    trial.revoke()
    result = sh(trial, f"exec >log 2>&1; {BIN}/uv pip install {archive} || printf %0300d 0")
    assert f"refused {trial.victim}: revoked ({REASON}" in result.stderr and not py.has()
