"""Valid work that goes ahead, since keel judges only what a command takes."""

import os
import shutil
import signal
import sys

import pytest

from keelmirror.agent.base import control
from tests.installers.test_bystanders import cleared_sync_of_an_sdist
from tests.installers.test_lost_variables import SETUP
from tests.installers.test_python_places import two_versions
from tests.support.maven import write
from tests.support.packages import wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python
from tests.support.tools import NODE, POETRY


def as_without_keel(trial, *command):
    assert trial.run(*command).stdout == trial.plain(*command).stdout


def test_no_proxy_loses_what_covers_a_source_and_an_install_keeps_none(trial):
    py = Python(trial, "uv")
    own = "a.example,.org,pi.org,127.0.0.0/8,corp.example,*"
    trial.env |= {"NO_PROXY": own, "PIP_INDEX_URL": "https://pypi.corp.example/simple"}
    script = "echo $NO_PROXY; NO_PROXY=b.example,$NO_PROXY keel run -- printenv NO_PROXY"
    said = trial.run("sh", "-c", script).stdout
    assert said.replace(",keel.invalid", "").split() == ["a.example", "a.example,b.example"]
    assert trial.keel("run", "--no-gate", "--", "printenv", "NO_PROXY").stdout == "\n"
    write(trial.folder / "bin/uv", "#!/bin/sh\nprintenv NO_PROXY\n")
    assert trial.run(*py.install).stdout == "\n"


def test_a_uv_behind_a_wrapper_that_makes_it_quiet_installs(trial):
    py = Python(trial, "uv")
    (uv := trial.folder / "bin/uv").write_text(f'#!/bin/sh\nexec {BIN}/uv --quiet "$@"\n')
    uv.chmod(0o755)
    trial.plain("uv", "venv", "other")
    command = *py.install, "--python", "other", py.bad_wheel()
    trial.plain(*command, "--dry-run")
    result = trial.run(*command, code=None)
    assert result.returncode == 0, result.output


def test_uv_pip_compile_passes_over_a_stopped_file_in_a_folder_of_links(trial):
    Python(trial, "uv").bad_wheel()
    wheel(trial.dist, "good")
    (trial.project / "needs.in").write_text("good\n")
    command = "uv", "pip", "compile", "needs.in", "--no-index", "-f", trial.dist
    trial.run(*command)
    trial.revoke()
    result = trial.run(*command, code=None)
    assert result.returncode == 0, result.output


def test_uv_sync_passes_over_a_stopped_file_in_a_folder_of_links(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    trial.publish(wheel(trial.dist, "good"))
    py.project("good", more=f'[tool.uv]\nno-index = true\nfind-links = ["{trial.dist}"]\n')
    trial.run("uv", "sync")
    (trial.project / "uv.lock").unlink()
    py.reset()
    trial.revoke()
    trial.run(*py.install, "--no-config", "--no-index", "-f", trial.dist, "good")
    shutil.rmtree(py.venv)
    result = trial.run("uv", "sync", code=None)
    assert result.returncode == 0, result.output


def test_a_host_in_no_proxy_that_has_no_packages_is_not_proxied(trial):
    trial.env["NO_PROXY"] = "billing.example"
    code = "from urllib.request import proxy_bypass; print(proxy_bypass('billing.example'))"
    as_without_keel(trial, "python", "-c", code)


def test_a_start_scripts_default_for_the_library_path_applies(trial):
    trial.env.pop("LD_LIBRARY_PATH", None)
    main = f'int main(int count, char **words) {{ own(); execv("{NODE}", words); }}'
    write(trial.project / "node.c", f"#include <unistd.h>\nint own(void);\n{main}\n")
    write(trial.project / "lib/own.c", "int own(void) { return 0; }\n")
    build = "cc -shared -fPIC lib/own.c -o lib/libown.so; cc node.c -Llib -lown -o bin/node"
    trial.plain("sh", "-ec", f"mkdir bin; {build}")
    script = "export LD_LIBRARY_PATH=${LD_LIBRARY_PATH:-$PWD/lib}; bin/node -v"
    as_without_keel(trial, "sh", "-c", script)


def test_a_program_that_loads_libdl_starts_while_the_agent_is_paused(trial):
    trial.start_agent()
    agent = control.find(trial.home).pid
    program = f"""{sys.executable} -IS -c 'import ctypes; ctypes.CDLL("libdl.so.2")'"""
    trial.plain("sh", "-ec", f"{SETUP}; {program}")
    try:
        script = f"{SETUP}; kill -STOP {agent}; timeout 20 {program}"
        result = trial.plain("sh", "-ec", script, code=None)
    finally:
        os.kill(agent, signal.SIGCONT)
    assert result.returncode == 0, result.output


def test_an_isolated_pip_reads_its_list_from_a_pipe(trial):
    py = Python(trial, "pip")
    trial.publish(good := wheel(trial.dist, py.name))
    pip = f"{py.python} -I -m pip install --no-index -r"
    trial.run("sh", "-c", f"echo {good} > list; {pip} list")
    py.reset()
    result = trial.run("sh", "-c", f"echo {good} | {pip} /dev/stdin", code=None)
    assert result.returncode == 0 and py.has(), result.output


def test_poetry_leaves_out_a_stopped_package_of_an_older_lockfile(trial):
    py = Python(trial, "poetry")
    py.bad_wheel()
    py.project(more=f'[tool.poetry.group.docs]\noptional = true\ndependencies.{py.name} = "*"\n')
    trial.run("poetry", "lock")
    text = (trial.project / "poetry.lock").read_text().replace('groups = ["docs"]\n', "")
    py.write("poetry.lock", text.replace('lock-version = "2.1"', 'lock-version = "2.0"'))
    trial.run("poetry", "install")
    assert not py.has()
    trial.revoke()
    result = trial.run("poetry", "install", code=None)
    assert result.returncode == 0, result.output


@pytest.mark.parametrize("words", ["sync --only-group lint", "run --only-group lint python -V"])
def test_uv_takes_one_group_without_the_projects_stopped_dependency(trial, words):
    py = Python(trial, "uv")
    py.bad_wheel()
    py.project(py.name, more=f'[dependency-groups]\nlint = []\nboth = ["{py.name}"]\n')
    trial.run("uv", *words.split())
    trial.revoke()
    assert REASON in trial.run("uv", "sync", "--locked", "--only-group", "both", code=3).stderr
    result = trial.run("uv", *words.split(), code=None)
    assert not py.has()
    assert result.returncode == 0, result.output


@pytest.mark.parametrize("way", ["run", "below_gate_alone"])
def test_a_narrowed_uv_sync_below_env_i_leaves_out_a_stopped_package(trial, way):
    py = Python(trial, "uv")
    command = *cleared_sync_of_an_sdist(py), "--no-dev"
    trial.revoke()
    getattr(trial, way)(*command)
    result = getattr(trial, way)(*command, "--package", "app", code=None)
    assert not py.has()
    assert result.returncode == 0, result.output


@pytest.mark.parametrize("way", ["run", "below_gate_alone"])
def test_poetry_below_env_i_leaves_out_a_stopped_package(trial, way):
    py = Python(trial, "poetry")
    py.bad_wheel()
    source = f'[[tool.poetry.source]]\nname = "other"\nurl = "{py.index()}"\n'
    py.project(more=f'[dependency-groups]\ndev = ["{py.name}"]\n{source}')
    trial.plain("poetry", "lock")
    trial.revoke()
    kept = (f"{it}={trial.env[it]}" for it in ("HOME", "POETRY_KEYRING_ENABLED"))
    command = "env", "-i", "PATH=/usr/bin:/bin", *kept, POETRY, "install", "--only", "main"
    result = getattr(trial, way)(*command, code=None)
    assert not py.has()
    assert result.returncode == 0, result.output


def test_pip_with_a_root_ignores_a_user_site_that_its_environment_cannot_use(trial):
    py = Python(trial, "pip")
    two_versions(py)
    trial.run(*py.install, "--prefix", trial.user / ".local", py.name)
    trial.revoke()
    result = trial.run(*py.install, "--root", "/", py.name, code=None)
    assert result.returncode == 0, result.output
