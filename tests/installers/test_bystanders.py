"""A command is refused or ended only for a stopped file that it takes."""

import subprocess
import sys
from contextlib import contextmanager

import pytest

from tests.support.cluster import eventually
from tests.support.nodes import Js
from tests.support.packages import sdist, wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python, sha256

WAIT = "touch waiting; while [ ! -e go ]; do sleep 0.1; done"


@pytest.fixture
def js(trial, request):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    return Js(trial, getattr(request, "param", "npm"))


@contextmanager
def running(trial, *command):
    """It runs WAIT meanwhile, and must then succeed."""
    words = [*trial.cluster.program, "run", "--", *command]
    with subprocess.Popen(words, cwd=trial.project, env=trial.env) as process:
        try:
            eventually((trial.project / "waiting").exists, 120)
            yield
        finally:
            (trial.project / "go").touch()
    assert process.returncode == 0


@pytest.mark.parametrize("case", ["another version", "a namesake in a scope", "a script"])
def test_a_stop_ends_no_npm_that_does_not_have_the_release(js, case):
    js.publish(), js.publish(version="0.9.0"), js.publish(scoped := f"@types/{js.name}")
    needs = {js.name: "^0.9.0"} if case == "another version" else {scoped: "1.0.0"}
    js.manifest(needs, scripts={"postinstall": WAIT})
    words = ["--prefix", ".", "run", "postinstall"] if case == "a script" else ["install"]
    with running(js.trial, "npm", *words):
        js.trial.run("npx", "--yes", "--package", f"{js.name}@1.0.0", "-c", "true")
        js.trial.revoke()
        js.trial.run("true")  # by when the agent has acted on the stop


def test_a_stop_leaves_uv_the_other_versions_and_its_index_of_files(trial):
    py = Python(trial, "uv")
    py.bad_wheel(), py.publish(wheel(trial.dist, py.name, "0.9"))
    trial.run(*py.install, f"{py.name}==1.0.0")
    trial.run(*py.install, f"{py.name}==0.9")
    cache = trial.home / "run/caches/vetted/pypi/uv"
    (kept := cache / "files-v0/kept").parent.mkdir(exist_ok=True)
    kept.touch()
    script = f"{WAIT}; python -c 'import {py.name}'"
    with running(trial, "uv", "run", "--isolated", "--with", f"{py.name}==0.9", "sh", "-c", script):
        trial.revoke()
        trial.run("true")
    assert kept.exists() and not list(cache.glob(f"archive-v*/*/{py.name}-1.0.0.dist-info"))
    assert {it.name[:3] for it in cache.glob(f"wheels-v*/**/{py.name}/*-any")} == {"0.9"}
    py.reset()
    result = trial.run(*py.install, "--offline", f"{py.name}==1.0.0", code=None)
    assert result.returncode and not py.has()


@pytest.mark.parametrize("js", ["yarn4"], indirect=True)
def test_a_plug_n_play_project_needs_nothing_of_the_vetted_folder(js):
    js.publish()
    js.write(".yarnrc.yml", "nodeLinker: pnp\n")
    js.trial.run("yarn", "add", js.name)
    js.trial.run("yarn", "install", "--immutable")
    js.trial.keel("agent", "--stop")
    (js.trial.home / "run/caches").rename(js.trial.folder / "gone")
    code = f"require('{js.name}').version"
    assert js.trial.plain("node", "-r", "./.pnp.cjs", "-p", code).stdout == "1.0.0\n"


@pytest.mark.parametrize(
    ("js", "files", "env"),
    [
        ("pnpm10", {"pnpm-workspace.yaml": "enableGlobalVirtualStore: true\n"}, {}),
        ("bun", {"bunfig.toml": '[install]\nlinker = "isolated"\nglobalStore = true\n'}, {}),
        ("yarn4", {}, {"YARN_NODE_LINKER": "pnpm"}),
        ("yarn4", {}, {"YARN_NM_MODE": "hardlinks-global"}),
    ],
    indirect=["js"],
)
def test_no_setting_lets_an_edit_reach_another_project(js, files, env):
    js.publish()
    for project in ("first", "second"):
        js.write(f"{project}/package.json", {"name": project, "dependencies": {js.name: "1.0.0"}})
        for name, text in (files | ({"yarn.lock": ""} if env else {})).items():
            js.write(f"{project}/{name}", text)
        js.trial.run(*js.install, cwd=js.project / project, env=env)
    first, second = sorted(js.project.glob(f"*/node_modules/{js.name}/index.js"))
    with first.open("a") as file:
        file.write("'edited'\n")
    assert "edited" not in second.read_text()


@pytest.mark.parametrize(
    ("js", "words"),
    [("bun", "install --production"), ("pnpm10", "start")],
    indirect=["js"],
)
def test_a_stopped_development_dependency_refuses_no_command_that_does_without(js, words):
    js.publish(), js.publish(good := f"{js.name}-good")
    js.manifest({good: "1.0.0"}, devDependencies={js.name: "1.0.0"}, scripts={"start": "true"})
    js.trial.run(*js.install, "--lockfile-only")
    js.trial.revoke()
    js.trial.run(js.program, *words.split())
    assert REASON in js.trial.run(*js.frozen, code=3).stderr and not js.versions()


@pytest.mark.parametrize("js", ["bun"], indirect=True)
def test_a_narrowed_install_that_does_need_the_stopped_package_is_refused(js):
    js.manifest({js.publish_with_parent(): "1.0.0"})
    js.trial.run(*js.install)
    js.clean()
    js.trial.revoke()
    assert REASON in js.trial.run(*js.install, "--production", code=3).stderr and not js.versions()


@pytest.mark.parametrize(
    ("words", "code"),
    [
        ("uv sync --locked --package app --no-dev", 0),
        ("uv run --no-sync python -V", 0),
        ("poetry install --only main", 0),
        ("poetry install --without dev", 0),
        ("uv sync --locked --dev", 3),
        ("poetry install --only dev", 3),
    ],
)
def test_a_stopped_package_in_a_group_refuses_only_what_installs_that_group(trial, words, code):
    py = Python(trial, words.split()[0])
    py.bad_wheel()
    py.project(more=f'[dependency-groups]\ndev = ["{py.name}"]\n')
    trial.run(py.installer, "lock")
    trial.revoke()
    assert (REASON in trial.run(*words.split(), code=code).stderr) == bool(code) and not py.has()


@pytest.mark.parametrize(
    ("where", "without", "taking"),
    [
        ("platform", ["install", "sync --all-extras"], []),
        ("extra", ["install", "sync -E other"], ["install -E X_y", "install --all-extras"]),
        ("group", ["install", "sync"], ["install --with docs", "sync --all-groups"]),
        ("main", ["install --only-root"], ["install"]),
    ],
)
def test_poetry_is_refused_only_for_a_stopped_package_that_it_takes(trial, where, without, taking):
    py = Python(trial, "poetry")
    py.bad_wheel()
    needs = {"platform": [f"{py.name}; sys_platform == 'darwin'"], "main": [py.name]}
    more = {
        "extra": f'[project.optional-dependencies]\nx-y = ["{py.name}"]\nother = []\n',
        "group": f'[tool.poetry.group.docs]\noptional = true\ndependencies.{py.name} = "*"\n',
    }
    py.project(*needs.get(where, ()), more=more.get(where, ""))
    trial.run("poetry", "lock")
    trial.revoke()
    for words in without:
        trial.run("poetry", *words.split())
    for words in taking:
        assert f"poetry update {py.name}" in trial.run("poetry", *words.split(), code=3).stderr
    assert not py.has()


def cleared_sync_of_an_sdist(py):
    py.publish(sdist(py.trial.dist, py.name, "1.0.0"))
    index = f'[[tool.uv.index]]\nurl = "{py.index()}"\ndefault = true\n'
    py.project(more=f'[dependency-groups]\ndev = ["{py.name}"]\n{index}')
    py.trial.plain("uv", "lock")
    return "env", "-i", f"HOME={py.trial.user}", BIN / "uv", "sync", "--no-cache"


@pytest.mark.parametrize("way", ["run", "below_gate_alone"])
def test_uv_does_not_build_a_stopped_package_of_its_only_group_below_env_i(trial, way):
    """Below the gate alone it uses its own index, so only its lockfile can stop it in time."""
    py = Python(trial, "uv")
    command = [*cleared_sync_of_an_sdist(py), "--only-group", "dev"]
    assert "Built" in getattr(trial, way)(*command).stderr
    py.reset()
    trial.revoke()
    result = getattr(trial, way)(*command, code=3)
    assert REASON in result.stderr and "Built" not in result.stderr and not py.has()


@pytest.mark.parametrize("helps", [True, False])
def test_uv_syncs_after_an_edit_and_is_judged_by_what_it_leaves(trial, helps):
    py = Python(trial, "uv")
    py.bad_wheel()
    py.project(py.name)
    trial.run("uv", "sync")
    trial.revoke()
    py.project(*[] if helps else [py.name], more="# edited\n")
    trial.run("uv", "sync", code=0 if helps else 3)
    assert py.has() != helps


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("is_ours", [False, True])
def test_a_stopped_wheel_refuses_only_the_machines_that_take_it(trial, installer, is_ours):
    py = Python(trial, installer)
    ours, other = py.bad_wheel(), wheel(trial.dist, py.name, "1.0.0", tag="py3-none-win_amd64")
    py.publish(other)
    hashes = " ".join(f"--hash=sha256:{sha256(it)}" for it in (ours, other))
    py.write("r.txt", f"{py.name}==1.0.0 {hashes}\n")
    py.project(py.name)
    command = [*py.install, "-r", "r.txt"] if installer == "pip" else ["uv", "sync", "--frozen"]
    trial.run("uv", "lock")
    trial.victim = f"sha256:{sha256(ours if is_ours else other)}"
    trial.revoke()
    result = trial.run(*command, code=None)
    assert (result.returncode != 0, REASON in result.stderr, not py.has()) == (is_ours,) * 3


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("option", ["-r", "--constraint"])
def test_a_list_at_an_address_is_read_and_brings_in_no_revoked_file(trial, installer, option):
    py = Python(trial, installer)
    py.write("web/list.txt", f"{py.name} @ {py.bad_wheel().as_uri()}\n")
    command = [*py.install, py.name, option, f"{trial.serve(trial.project / 'web')}/list.txt"]
    trial.run(*command)
    assert py.has()
    trial.revoke()
    py.reset()
    result = trial.run(*command, code=None)
    assert result.returncode and REASON in result.stderr and not py.has()


def test_a_uv_past_the_shim_may_be_given_the_link_mode_that_keel_wants(trial):
    py = Python(trial, "uv")
    trial.run("sh", "-c", f"{BIN}/uv pip install --link-mode=copy {py.bad_wheel()}")
    assert py.has()


def test_pip_keeps_a_pythonpath_that_a_script_has_put_in_place_of_the_hook(trial):
    py = Python(trial, "pip")
    folder = py.source_tree("app")
    py.write("src/helper.py", "")
    with (folder / "backend.py").open("a") as backend:
        backend.write("import helper\n")
    install = f"{py.python} -m pip install --no-build-isolation {folder}"
    trial.run("sh", "-c", f"PYTHONPATH=$PWD/src {install}")
    assert py.has("app")


@pytest.mark.mounts
def test_what_an_isolated_command_keeps_among_the_users_caches_stays(trial):
    (trial.user / ".cache").mkdir()
    folders = "$PLAYWRIGHT_BROWSERS_PATH ~/.cache/pypoetry/virtualenvs"
    script = f"for it in {folders}; do mkdir -p $it; touch $it/kept; done"
    trial.keel("run", "--isolate", "--", "sh", "-c", script)
    assert len(list(trial.user.glob(".cache/**/kept"))) == 2


@pytest.mark.mounts
def test_a_pip_that_tox_starts_under_isolation_finds_the_agent(trial):
    py = Python(trial, "pip")
    py.bad_wheel()
    kept = "{it: os.environ[it] for it in os.environ if it.startswith(('PATH', 'PIP_', 'SSL_'))}"
    call = f"import os, subprocess, sys\nsys.exit(subprocess.call(sys.argv[1:], env={kept}))\n"
    command = [sys.executable, py.write("tox", call), *py.install, py.name]
    trial.keel("run", "--isolate", "--", *command)
    assert py.has()


@pytest.mark.parametrize("way", ["run", "below_gate_alone"])
def test_a_narrowed_uv_sync_below_env_i_does_not_build_a_stopped_package(trial, way):
    py = Python(trial, "uv")
    command = cleared_sync_of_an_sdist(py)
    trial.revoke()
    assert "Built" not in trial.run(*command, code=3).stderr
    result = getattr(trial, way)(*command, "--only-dev", code=3)
    assert "Built" not in result.stderr, result.output
