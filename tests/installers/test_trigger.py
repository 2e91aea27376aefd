"""In a `keel setup` shell, installers are handed to `keel run`, and nothing else changes.

The shell's gate does that. Under `--no-gate` the preloaded library does.
"""

import ensurepip
import os
import re
import shlex
import shutil
import signal
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

from keelmirror.agent.base import control
from keelmirror.agent.base.callers import Process
from keelmirror.run import trigger
from tests.support.maven import write
from tests.support.nodes import Js
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python
from tests.support.tools import CARGO, GO, GRADLE, MVN, NODE, PROGRAMS

SETUP = f'eval "$({BIN}/keel setup --env ${{SETUP_OPTION-}} || echo false)"'
SAYS_WHERE = r"""
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **words) {
    printf("%s %s\n", getenv("KEEL_RUN") ? "launched" : "plain", words[count - 1]);
    return 7;
}
"""
STARTS = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {{
    char *path = "bin/uv", *words[] = {{"uv", "a b", 0}}, *none[] = {{0}};
    int status, pid;
    clearenv(), setenv("PATH", "/nowhere:bin", 1);
    {};
    return WEXITSTATUS(status);
}}
"""
OWN_CACHE = {"npm": ["--cache=own"], "pnpm": ["--store-dir=own", "--config.cache-dir=own"]}
OWN_CACHE |= {"yarn1": ["--cache-folder=own"], "yarn4": [], "bun": ["--cache-dir=own"]}
FORMS = [
    "execve(path, words, none)",
    "execv(path, words)",
    'execvp("uv", words)',
    'execvpe("uv", words, none)',
    'execl(path, "uv", "a b", NULL)',
    'execlp("uv", "uv", "a b", NULL)',
    'execle(path, "uv", "a b", NULL, none)',
    "posix_spawn(&pid, path, 0, 0, words, none), wait(&status)",
    'posix_spawnp(&pid, "uv", 0, 0, words, none), wait(&status)',
    "if (!vfork()) execve(path, words, 0); wait(&status)",
]


@pytest.fixture(params=["", "--no-gate"])
def both(trial, request):
    trial.env["SETUP_OPTION"] = request.param


@pytest.fixture
def without_gate(trial):
    trial.env["SETUP_OPTION"] = "--no-gate"


def in_shell(trial, line, shell="bash", **options):
    return trial.plain(shell, "-ec", f"{SETUP}; {line}", **options)


def compiled(trial, name, source, *options):
    trial.plain("cc", *options, "-o", name, write(trial.project / f"{name}.c", source))
    return trial.project / name


@pytest.mark.parametrize(
    "start",
    [
        '/usr/bin/env -i HOME="$HOME"',
        """/usr/bin/env -i HOME="$HOME" /bin/sh -c 'timeout 500 "$@"' sh""",
        "env -u KEEL_TRIGGER LD_PRELOAD=libm.so.6 nice",
        "python -c 'import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:], env={}))'",
    ],
)
@pytest.mark.usefixtures("both")
def test_an_installer_whose_environment_was_cleared_fails_for_a_revoked_package(trial, start):
    py = Python(trial, "uv")
    line = f"{start} {BIN}/uv pip install --python {py.python} --no-index {py.bad_wheel()}"
    in_shell(trial, line)
    assert py.has()
    py.reset()
    trial.revoke()
    result = in_shell(trial, f"{line}; echo done", code=3)
    assert REASON in result.stderr and not result.stdout and not py.has()


def test_nothing_revoked_installs_after_the_agent_and_all_its_children_are_killed(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    py.project(py.name)
    (trial.project / "exports").write_text(trial.keel("setup", "--env").stdout)
    sync = "sh", "-c", f'. ./exports; {BIN}/uv sync "$@"', "sh"
    trial.plain(*sync)
    assert py.has()
    py.reset()
    for pid in Process(control.find(trial.home).pid).descendants():
        os.kill(pid, signal.SIGKILL)
    trial.kill_agent()
    trial.revoke()
    assert REASON in trial.plain(*sync, "--frozen", code=3).stderr and not py.has()


@pytest.mark.parametrize("installer", PROGRAMS)
@pytest.mark.usefixtures("both")
def test_each_javascript_installer_is_handed_over_by_its_path(trial, installer):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    js = Js(trial, installer)
    shutil.copy(js.publish(), js.project / "local.tgz")
    js.manifest({js.name: "file:local.tgz"})
    program = PROGRAMS[installer][js.program]
    line = f"{'' if installer in ('bun', 'pnpm') else NODE} {program} install"
    in_shell(trial, line)
    assert js.versions() == {"1.0.0"}
    js.clean()
    trial.revoke()
    assert REASON in in_shell(trial, line, code=3).stderr and not js.versions()


@pytest.mark.parametrize("installer", ["npm", "yarn1", "pnpm10"])
@pytest.mark.usefixtures("both")
def test_an_installers_script_is_handed_over_under_a_links_name(trial, installer):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    js = Js(trial, installer)
    shutil.copy(js.publish(), js.project / "local.tgz")
    js.manifest({js.name: "file:local.tgz"})
    (js.project / "manager").symlink_to(trial.folder / "bin" / js.program)
    in_shell(trial, "./manager install")
    assert js.versions() == {"1.0.0"}
    js.clean()
    trial.revoke()
    assert REASON in in_shell(trial, "./manager install", code=3).stderr and not js.versions()


@pytest.mark.usefixtures("both")
def test_a_renamed_uv_takes_nothing_revoked_from_its_own_cache(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    shutil.copy(BIN / "uv", trial.project / "manager")
    trimmed = "env -i HOME=$HOME http_proxy=$http_proxy"
    line = f"{trimmed} ./manager --cache-dir own pip install -i {py.index()} {py.name}"
    in_shell(trial, line)
    assert py.has()
    py.reset()
    trial.revoke()
    assert REASON in in_shell(trial, f"{line} --offline", code=3).stderr and not py.has()


@pytest.mark.parametrize("installer", ["bun", "pnpm"])
@pytest.mark.usefixtures("both")
def test_a_native_installer_is_handed_over_under_any_name(trial, installer):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    js = Js(trial, installer)
    shutil.copy(js.publish(), js.project / "local.tgz")
    js.manifest({js.name: "file:local.tgz"})
    shutil.copy(PROGRAMS[installer][installer], js.project / "manager")
    in_shell(trial, "./manager install")
    assert js.versions() == {"1.0.0"}
    trial.keel("run", "--no-gate", "--", "./manager", "install")
    trial.keel("run", "--no-gate", "--", "env", "./manager", "install")
    trial.revoke()
    assert REASON in in_shell(trial, "./manager install", code=3).stderr
    js.clean()
    assert REASON in in_shell(trial, "./manager install", code=3).stderr and not js.versions()


@pytest.mark.usefixtures("both")
def test_an_application_that_bun_has_compiled_is_no_installer(trial):
    write(trial.project / "todo.js", "console.log(process.env.KEEL_RUN ? 'launched' : 'plain')")
    trial.plain(PROGRAMS["bun"]["bun"], "build", "--compile", "todo.js", "--outfile", "todo")
    assert in_shell(trial, "./todo add milk").stdout == "plain\n"
    trial.run("env", "-i", "./todo", "add", "milk")


@pytest.mark.parametrize(("text", "where"), [("UV_KEYRING_PROVIDER", "launched"), ("UV_", "plain")])
@pytest.mark.usefixtures("both")
def test_a_static_program_is_taken_for_uv_by_its_content_and_its_verb(trial, text, where):
    compiled(trial, "bin/tool", f'{SAYS_WHERE} const char rest[9 << 20] = "{text}";', "-static")
    for start in ("env bin/tool", "env PATH=bin tool"):
        assert in_shell(trial, f"{start} '' , -q sync", code=7).stdout == f"{where} sync\n"
    assert in_shell(trial, "env bin/tool '' , syn syncs", code=7).stdout == "plain syncs\n"


@pytest.mark.usefixtures("both")
def test_every_form_of_exec_hands_over_a_static_installer(trial):
    compiled(trial, "bin/uv", SAYS_WHERE, "-static")
    for form in FORMS:
        starter = compiled(trial, "starter", STARTS.format(form))
        assert in_shell(trial, starter, code=7).stdout == "launched a b\n", form
    compiled(trial, "bin/uv", SAYS_WHERE)
    for form in (
        "fexecve(open(path, O_RDONLY), words, none)",
        """status = system("uv 'a b'")""",
        """status = pclose(popen("uv 'a b'", "w"))""",
    ):
        starter = compiled(trial, "starter", STARTS.format(form))
        assert in_shell(trial, starter, code=7).stdout == "launched a b\n", form


@pytest.mark.usefixtures("without_gate")
def test_a_uv_that_no_library_reaches_installs_nothing_and_says_why(trial):
    py = Python(trial, "uv")
    result = in_shell(trial, f"LD_PRELOAD= {BIN}/uv pip install {py.bad_wheel()}", code=2)
    assert "start it by its name" in result.stderr and not py.has()


@pytest.mark.parametrize("own", ["local", None])
@pytest.mark.usefixtures("both")
def test_go_hands_itself_over_and_gets_the_users_own_toolchain(trial, own):
    go = f"{trial.plain(GO, 'env', 'GOROOT').stdout.strip()}/bin/go"
    text = 'e := os.Getenv; println(e("KEEL_RUN") != "", e("KEEL_GATED") + e("GOTOOLCHAIN"))'
    write(trial.project / "main.go", f'package main\nimport "os"\nfunc main() {{ {text} }}\n')
    env = {"GOTOOLCHAIN": own} if own else {}
    for line in (go, f"PATH={os.path.dirname(go)}:$PATH; go"):
        result = in_shell(trial, f"{line} run main.go", env=env | {"GOPROXY": "off"})
        assert result.stderr == f"true 1{own or ''}\n"


@pytest.mark.parametrize(
    ("words", "is_installer"),
    [
        *((it, True) for it in ("pip", "-u pip3.12", "-Bmpip", "-X utf8 -W ignore -m pip")),
        *((it, False) for it in ("other.py pip", "-m other pip", "-c __import__('other') pip")),
    ],
)
@pytest.mark.usefixtures("both")
def test_an_interpreter_is_handed_over_only_if_it_runs_an_installer(trial, words, is_installer):
    for name in ("pip", "pip3.12", "pip.py", "other.py"):
        write(trial.project / name, "import os, sys; print('KEEL_RUN' in os.environ, sys.prefix)")
    said = in_shell(trial, shlex.join([sys.executable, *words.split()])).stdout
    assert said == f"{is_installer} {sys.prefix}\n"


@pytest.mark.parametrize(
    "line",
    [
        "/usr/bin/env -i A=b /usr/bin/env",
        "env -i /bin/sh -c '/usr/bin/env -u PWD'",
        "env bin/uv || echo $?",
        "mkdir -p go; env ./go || echo $?",
        "env PATH=/nowhere uv || echo $?",
        "env sh -c 'echo $#' $(seq 100000)",
        "./sanitized x || echo $?",
    ],
)
@pytest.mark.usefixtures("both")
def test_other_programs_are_as_without_keel(trial, line):
    if "sanitized" in line:
        compiled(trial, "sanitized", SAYS_WHERE, "-fsanitize=address")
        line = f"setarch -R {line}"  # as an older sanitizer needs on newer kernels
    assert in_shell(trial, line).output == trial.plain("bash", "-ec", line).output


@pytest.mark.usefixtures("both")
def test_below_keel_run_the_users_own_values_are_back(trial):
    own = {"LD_PRELOAD": "libm.so.6", "UV_INDEX_STRATEGY": "first-index"}
    show = "sh -c 'echo $LD_PRELOAD $UV_INDEX_STRATEGY $UV_KEYRING_PROVIDER $KEEL_TRIGGER'"
    result = in_shell(trial, f"{SETUP}; keel run -- {show}", env=own)
    assert result.stdout == "libm.so.6 first-index\n"


def test_a_scripts_default_for_node_options_applies(trial):
    trial.run("bash", "-ec", f"NODE_OPTIONS=${{NODE_OPTIONS:---expose-gc}} {NODE} -e 'gc()'")


def test_the_library_asks_for_no_particular_c_library():
    with open(find_spec("keelmirror.run._trigger").origin, "rb") as file:
        assert b"libc.so" not in file.read()


@pytest.mark.usefixtures("both")
def test_a_refusal_stays_in_a_log(trial):
    py = Python(trial, "uv")
    write(trial.project / "ci.sh", f"#!/bin/bash -e\n{SETUP}\n{BIN}/uv pip install $1\necho done\n")
    archive = py.bad_wheel()
    trial.revoke()
    trial.plain("sh", "-c", f"./ci.sh {archive} > log 2>&1", code=3)
    assert f"refused {trial.victim}" in (trial.project / "log").read_text()


@pytest.mark.parametrize("installer", ["npm", "pnpm", "yarn1", "yarn4", "bun"])
@pytest.mark.usefixtures("without_gate")
def test_without_the_library_one_works_by_name_and_fails_by_its_path(trial, installer, monkeypatch):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    js = Js(trial, installer)
    shutil.copy(js.publish(), js.project / "local.tgz")
    js.manifest({js.name: "file:local.tgz"})
    usual = dict(it.split("=", 1) for it in in_shell(trial, "env -0").stdout.split("\0") if it)
    monkeypatch.setattr(trigger, "_library", str)
    env = trigger.armed(trigger.lifted(usual), trial.home / "run")
    for words in ([], OWN_CACHE[installer]):
        program = trial.folder / "bin" / js.program
        result = trial.plain(program, "install", *words, env=env, code=None)
        assert result.returncode and not js.versions(), result.output
        assert re.search("start.it.by.its.name", re.sub(r"\s*│\s*", "", result.output))
    trial.plain(js.program, "install", env=env)
    assert js.versions()


@pytest.mark.parametrize("line", ["sh gradle.sh", "python pip.py"])
@pytest.mark.usefixtures("both")
def test_a_script_that_is_named_like_an_installer_keeps_its_arguments(trial, line):
    write(trial.project / "gradle.sh", 'echo "$@"')
    write(trial.project / "pip.py", "import sys; print(*sys.argv[1:])")
    assert trial.plain("sh", "-c", f"{line} install").stdout == "install\n"
    said = in_shell(trial, f"{line} install").stdout
    assert said == "install\n", said


@pytest.mark.usefixtures("without_gate")
def test_without_the_library_a_build_by_its_path_fails_with_any_cache(trial, monkeypatch):
    write(trial.project / "Cargo.toml", '[package]\nname = "a"\n[lib]\npath = "Cargo.toml"\n')
    usual = dict(it.split("=", 1) for it in in_shell(trial, "env -0").stdout.split("\0") if it)
    monkeypatch.setattr(trigger, "_library", str)
    env = trigger.armed(usual := trigger.lifted(usual), trial.home / "run")
    for line in (f"{MVN} -o", f"{GRADLE} -g own", f"CARGO_HOME=own {CARGO} check -j1 --offline"):
        result = trial.plain("sh", "-c", line, env=env, code=None)
        why = "CARGO_HTTP_LOW_SPEED_LIMIT" if "-j1" in line else "start-it-by-its-name"
        assert result.returncode and why in result.output, result.output
    assert trigger.lifted(env)["GRADLE_OPTS"] == usual["GRADLE_OPTS"]


@pytest.mark.usefixtures("without_gate")
@pytest.mark.parametrize("way", ["main", "command", "zip"])
def test_a_program_that_imports_pip_installs_only_what_is_valid(trial, way):
    py = Python(trial, "pip")
    words = ["install", "--no-index", str(py.bad_wheel())]
    start, call = "import pip", f"pip.main({words})"
    if way == "command":
        start = "from pip._internal.commands import create_command"
        call = f"create_command('install').main({words[1:]})"
    elif way == "zip":
        bundled = next(Path(ensurepip.__file__).parent.glob("_bundled/pip-*.whl"))
        start = f"import sys; sys.path.insert(0, '{bundled}'); import pip"
    py.write("job.py", f"{start}; print('it gave', {call})")
    assert "it gave 0" in in_shell(trial, f"{py.python} job.py").stdout and py.has()
    py.reset()
    trial.revoke()
    result = in_shell(trial, f"{py.python} job.py")
    assert "it gave 3" in result.stdout and REASON in result.stderr and not py.has()
    result = in_shell(trial, f"LD_PRELOAD= {py.python} job.py", code=None)
    assert "keel run" in result.output and not py.has()
