"""`keel setup`."""

import os
import shlex
import shutil
import signal
import subprocess

import pytest

from keelmirror.agent.base import ca, control
from tests.support.installations import installation
from tests.support.nodes import Js
from tests.support.packages import npm_tarball
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python
from tests.support.tools import CURL


def test_new_shells_are_protected_until_it_is_undone(trial):
    py = Python(trial, "pip")
    archive = py.bad_wheel()
    (trial.user / ".profile").write_text(f"PATH={trial.env['PATH']}\n")
    trial.keel("setup", "--yes")
    trial.keel("agent", "--stop")
    bare = ["env", "-i", f"HOME={trial.user}", "bash", "-lc"]
    trial.plain(*bare, f"uv pip install {py.name}")
    assert py.has()
    py.reset()
    trial.revoke()
    assert REASON in trial.plain(*bare, f"uv pip install {py.name}", code=1).stderr
    pip = f".venv/bin/python -m pip install --no-index {archive}"
    assert REASON in trial.plain(*bare, pip, code=3).stderr
    trial.keel("setup", "--undo", "--yes")
    trial.plain(*bare, pip)


@pytest.mark.parametrize("before", [None, b"", b"a=1", b"a=1\n", b"a=\xff\r\n"])
def test_it_shows_its_change_and_undoes_it_to_the_byte(trial, before):
    file = trial.user / ".profile"
    if before is not None:
        file.write_bytes(before)

    def content():
        return file.read_bytes() if file.exists() else None

    assert f"+++ {file}" in trial.keel("setup", "--dry-run").stdout
    assert "--yes" in trial.keel("setup", code=2).stderr
    assert content() == before
    assert "+eval" in trial.keel("setup", "--yes").stdout
    assert "Nothing to change" in trial.keel("setup", "--yes").stdout
    trial.keel("setup", "--undo", "--yes")
    assert content() == before


@pytest.mark.parametrize(
    "returning",
    [
        "case $- in\n    *i*) ;;\n      *) return;;\nesac",
        'case "$-" in *i*) ;; *) return ;; esac',
        '[ -z "$PS1" ] && return',
        "if [[ $- != *i* ]] ; then\n\t# Nothing more for a script.\n\treturn\nfi",
        'greet() {\nif [ -z "$PS1" ]; then\nreturn\nfi\n}\n[ -z "$PS1" ] && return',
    ],
)
def test_a_shell_that_leaves_its_bashrc_early_is_protected(trial, returning):
    (file := trial.user / ".bashrc").write_text(before := f"a=1\n{returning}\nb=2\n")
    trial.keel("setup", "--yes")
    assert trial.agent in trial.plain("bash", "-c", ". ~/.bashrc; echo $KEEL_PROXY").stdout
    assert "Nothing to change" in trial.keel("setup", "--yes").stdout
    trial.keel("setup", "--undo", "--yes")
    assert file.read_text() == before


def test_a_here_document_is_left_as_it_is(trial):
    returning = '[ -z "$PS1" ] && return\n'
    (trial.user / ".bashrc").write_text(f"cat <<'END'\n{returning}END\n{returning}")
    trial.keel("setup", "--yes")
    output = trial.plain("bash", "-c", ". ~/.bashrc; echo $KEEL_PROXY").stdout
    assert output.startswith(returning) and trial.agent in output


def test_a_here_document_ends_only_at_its_whole_word(trial):
    (trial.user / ".bashrc").write_text('echo "<<first>>"\nif [ -z "$PS1" ]; then\n  return\nfi\n')
    trial.keel("setup", "--yes")
    assert trial.agent in trial.plain("bash", "-c", ". ~/.bashrc; echo $KEEL_PROXY").stdout


def test_links_and_later_lines_are_kept(trial):
    (real := trial.project / "bashrc").write_text("a=1")
    (trial.user / ".bashrc").symlink_to(real)
    trial.keel("setup", "--yes")
    real.write_text(real.read_text() + "b=2\n")
    trial.keel("setup", "--undo", "--yes")
    assert (trial.user / ".bashrc").is_symlink() and real.read_text() == "a=1\nb=2\n"


def test_a_bash_that_is_no_login_shell_is_protected_in_a_new_home(trial):
    py = Python(trial, "pip")
    archive = py.bad_wheel()
    trial.revoke()
    said = trial.keel("setup", "--yes", env={"SHELL": "/usr/bin/fish"}).stdout
    assert "New shells are protected" not in said and "fish" in said
    assert REASON in trial.plain("bash", "-ic", f"uv pip install {archive}", code=3).stderr
    trial.keel("setup", "--undo", "--yes")
    assert not (trial.user / ".bashrc").exists()


@pytest.mark.parametrize("deleted", [None, "# >>>", "export", "eval", "# <<<"])
def test_only_its_own_lines_are_taken_out_wherever_the_user_has_put_others(trial, deleted):
    (file := trial.user / "rc").write_text("first=1\n")
    trial.keel("setup", "--yes", "--file", file)
    first, blank, *ours = file.read_text().splitlines()
    lines, own = [first, blank], [first]
    for line in ours:
        if not (deleted and line.startswith(deleted)):
            lines.append(line)
        if not line.startswith("# >>>"):
            own.append(f"export KEEL_REGION=mine{len(own)}")
            lines.append(own[-1])
    file.write_text("\n".join(lines) + "\n")
    for words in ([], [], ["--undo"]):
        trial.keel("setup", *words, "--yes", "--file", file)
        assert [it for it in file.read_text().splitlines() if it in own] == own
    assert "keel setup" not in file.read_text() and "--env" not in file.read_text()
    assert [it.name for it in trial.user.glob("rc*")] == ["rc"]


def test_a_file_keeps_its_mode_and_its_hard_links(trial):
    (file := trial.user / ".profile").write_text("a=1\n")
    file.chmod(0o664)
    (trial.user / ".bashrc").hardlink_to(file)
    before = file.stat()
    for words, blocks in (([], 1), (["--undo"], 0)):
        trial.keel("setup", *words, "--yes")
        assert file.stat()[:6] == before[:6] and file.read_text().count("eval") == blocks


@pytest.mark.parametrize("fault", ["cannot start", "is paused", "has nowhere to write"])
def test_a_shell_without_its_agent_starts_and_installs_nothing(trial, fault):
    py, scratch = Python(trial, "pip"), trial.folder / "scratch"
    archive = py.bad_wheel()
    py.use_index(py.index())
    scratch.mkdir()
    trial.env["XDG_RUNTIME_DIR"] = str(scratch)
    trial.keel("setup", "--yes")
    trial.revoke()
    installs = [f"uv pip install {py.name}", f".venv/bin/python -m pip install {archive}"]
    limit = ""
    if fault == "is paused":
        trial.start_agent()
        os.kill(pid := control.find(trial.home).pid, signal.SIGSTOP)
        trial.stack.callback(os.kill, pid, signal.SIGCONT)
        installs = [f"KEEL_TRIGGER= {BIN}/uv pip install {py.name}"]  # a launcher would wait
    elif fault == "cannot start":
        (trial.home / "agent/log").mkdir(parents=True)
    else:
        limit, installs = "ulimit -f 0; trap '' XFSZ; ", installs[:1]
    start = f"({limit}{shlex.join(trial.cluster.program)} setup --env)" if limit else ""
    start = f'eval "$( {start})"' if start else ". ~/.profile"
    result = trial.plain("sh", "-c", f"{start}; echo started; {'; '.join(installs)}", code=None)
    assert "Installs and downloads fail" in result.stderr
    assert ("started" in result.stdout) != bool(limit)  # a script's own `eval` ends it
    if limit:
        result = trial.plain("sh", "-ic", f"{start}; echo started; {installs[0]}", code=None)
        assert "started" in result.stdout
    assert result.returncode and not py.has()
    assert "started" not in trial.plain("sh", "-ec", f"{start}; echo started", code=1).stdout


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_a_shell_installs_nothing_once_keel_itself_has_gone(trial, shell):
    py, js = Python(trial, "pip"), Js(trial, "npm")
    archive, tarball = py.bad_wheel(), npm_tarball(trial.dist, js.name)
    trial.plain(*installation(folder := trial.folder / "gone"), "setup", "--yes")
    trial.revoke()
    shutil.rmtree(folder)
    for install in (
        f"uv pip install --no-cache {archive}",
        f".venv/bin/python -m pip install --no-index {archive}",
        shlex.join(map(str, [*js.add, tarball])),
    ):
        result = trial.plain(shell, "-c", f". ~/.profile; echo started; {install}", code=None)
        assert "started" in result.stdout and "keel cannot start" in result.stderr
        assert result.returncode and not py.has() and not js.versions()
    assert not trial.plain(shell, "-ec", ". ~/.profile; echo started", code=1).stdout


def test_the_lines_of_an_earlier_release_are_replaced(trial):
    (file := trial.user / "rc").write_text(
        "a=1\n\n# >>> keel setup >>>\nexport KEEL_CONFIG=/old KEEL_HOME=/old\n"
        'eval "$(/old -Im keelmirror setup --env || echo false)"\n# <<< keel setup <<<\n'
    )
    trial.keel("setup", "--yes", "--file", file)
    trial.keel("setup", "--undo", "--yes", "--file", file)
    assert file.read_text() == "a=1\n"


def test_a_keel_with_a_space_in_its_path_preloads_nothing_that_others_could_replace(trial):
    trial.plain(*installation(trial.folder / "my tools"), "setup", "--yes", "--no-gate")
    for _ in range(2):
        links = trial.plain("sh", "-c", '. ~/.profile; printf %s "$LD_PRELOAD"').stdout
        for link in links.split(":"):
            assert os.path.exists(link) and link.startswith((f"{trial.home}/", "/run/"))
            shutil.rmtree(os.path.dirname(link))


def test_installers_of_a_shell_that_had_no_agent_work_once_it_can_start(trial):
    py = Python(trial, "pip")
    py.bad_wheel()
    trial.env["XDG_RUNTIME_DIR"] = str(trial.dist)
    trial.keel("setup", "--yes")
    (obstacle := trial.home / "agent/log").mkdir(parents=True)
    trial.plain("sh", "-c", f". ~/.profile; rmdir {obstacle}; uv pip install {py.name}")
    assert py.has()


def test_a_shell_keeps_its_network_and_its_protection_after_the_agent_is_stopped(trial):
    py = Python(trial, "pip")
    py.bad_wheel()
    trial.revoke()
    (trial.dist / "page").write_text("hello")
    stop = 'eval "$(keel setup --env)"; keel agent --stop'
    assert trial.plain(
        "sh", "-c", f"{stop}; {CURL} -sS {trial.serve(trial.dist)}/page"
    ).stdout.endswith("hello")
    assert (
        REASON
        in trial.plain(
            "sh", "-c", f"{stop}; {CURL} -sS $0", py.url, env={"PIP_INDEX_URL": py.index()}
        ).stdout
    )
    assert REASON in trial.plain("sh", "-c", f"{stop}; uv pip install {py.name}", code=1).stderr
    trial.plain("sh", "-c", stop)
    assert control.find(trial.home).dormant and not ca.kept(trial.home)
    trial.keel("agent", "--stop")
    assert control.find(trial.home) is None


def test_an_agent_in_the_foreground_takes_over_from_a_dormant_one(trial):
    trial.plain("sh", "-c", 'eval "$(keel setup --env)"; keel agent --stop')
    command = [*trial.cluster.program, "agent"]
    with subprocess.Popen(command, env=trial.env, stdout=subprocess.PIPE, text=True) as agent:
        try:
            assert trial.agent in agent.stdout.readline()
        finally:
            agent.terminate()


def test_a_here_document_whose_word_has_a_hyphen_is_left_as_it_is(trial):
    text = '[ -z "$PS1" ] && return\n'
    (trial.user / ".bashrc").write_text(f"cat <<'END-TEXT'\n{text}END-TEXT\n")
    trial.keel("setup", "--yes")
    output = trial.plain("bash", "-c", ". ~/.bashrc").stdout
    assert output == text
