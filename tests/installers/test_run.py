"""`keel run` as a wrapper: what passes through it, and what its proxy gives out."""

import http.client
import os
import pty
import signal
import ssl
import subprocess
import sys
from contextlib import closing

import pytest

from tests.support.cluster import eventually
from tests.support.packages import wheel
from tests.support.paths import Trial

COUNT_INTERRUPTS = """\
import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
print("tty" if os.isatty(0) and os.isatty(1) else "pipe", flush=True)
signal.sigwait([signal.SIGINT])
sys.exit(41 if signal.sigtimedwait([signal.SIGINT], 1) is None else 42)
"""


def test_a_terminals_interrupt_arrives_once(trial):
    main, other = pty.openpty()
    command = ["setsid", "-c", *trial.cluster.program, "run", "--", "python", "-c"]
    streams = {"stdin": other, "stdout": other, "stderr": other}
    with subprocess.Popen([*command, COUNT_INTERRUPTS], env=trial.env, **streams) as process:
        assert os.read(main, 100).startswith(b"tty")
        os.write(main, b"\x03")
        assert process.wait(60) == 41
    os.close(main)
    os.close(other)


def test_an_interrupt_that_is_sent_to_keel_is_passed_on(trial):
    command = [*trial.cluster.program, "run", "--", "python", "-c", COUNT_INTERRUPTS]
    with subprocess.Popen(command, env=trial.env, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.send_signal(signal.SIGINT)
        assert process.wait(60) == 41


def test_an_interrupt_that_is_sent_to_the_whole_group_arrives_once(trial):
    code = COUNT_INTERRUPTS.replace("signal.sigwait(", "os.killpg(0, 2); signal.sigwait(")
    for _ in range(3):
        trial.run(
            "python", "-c", f"import time; time.sleep(0.5)\n{code}", start_new_session=True, code=41
        )


def test_an_installer_starts_behind_a_version_manager_that_takes_the_next_on_the_path(trial):
    (manager := trial.folder / "manager/pip").parent.mkdir()
    manager.write_text(
        '#!/bin/sh\nexport DEPTH=x$DEPTH; [ "$DEPTH" != xxxxx ] || exit 99\n'
        f'exec "$(PATH=$(echo "$PATH" | sed "s|{manager.parent}:||") command -v pip)" "$@"\n'
    )
    manager.chmod(0o755)
    env = {"PATH": f"{manager.parent}:{trial.env['PATH']}"}
    assert trial.run("pip", "--version", env=env).stdout.startswith("pip ")


@pytest.mark.parametrize("named", ["certs/0123abcd.0", "certs"])
def test_the_users_own_certificates_are_found_from_the_commands_folder(trial, named):
    (trial.project / "certs").mkdir()
    (trial.project / "certs/0123abcd.0").write_text("the company")
    script = "cd /; keel run -- sh -c 'cat \"$REQUESTS_CA_BUNDLE\"'"
    assert "the company" in trial.run("sh", "-c", script, env={"REQUESTS_CA_BUNDLE": named}).stdout


def test_a_home_whose_name_is_no_utf_8_works(trial):
    env = {"KEEL_HOME": str(trial.folder / os.fsdecode(b"caf\xe9"))}
    trial.stack.callback(trial.keel, "agent", "--stop", env=env, code=None)
    assert trial.run("uv", "--version", env=env).stdout.startswith("uv ")


@pytest.mark.parametrize("env", [{}, {"KEEL_RUN": "1"}], ids=["alone", "nested"])
def test_a_script_without_a_first_line_runs_as_in_a_shell(trial, env):
    script = trial.folder / "ci"
    script.write_text('echo "$1"; exit 7\n')
    script.chmod(0o755)
    assert trial.run(script, "a b", env=env, code=7).stdout == "a b\n"


def test_odd_arguments_and_variables_arrive_unchanged(trial):
    words, value = ["", "a b", "--", "-h", "é\n", os.fsdecode(b"\xff")], os.fsdecode(b"=\xfe")
    code = "import os, sys; print(ascii([sys.argv[1:], os.environ['ODD']]))"
    result = trial.run("python", "-c", code, *words, env={"ODD": value})
    assert result.stdout == ascii([words, value]) + "\n"
    assert trial.run("sh", "-c", "yes | head -1").output == "y\n"  # SIGPIPE is not ignored


def test_the_users_own_sitecustomize_still_runs(trial):
    (trial.project / "sitecustomize.py").write_text("print('mine')")
    code = "import sys; print(sys.path)"
    options = {"env": {"PYTHONPATH": str(trial.project)}}
    result = trial.run("python", "-c", code, **options)
    # keel is a Python program too, and prints the first.
    assert result.stdout == "mine\n" + trial.plain("python", "-c", code, **options).stdout


def test_a_missing_installer_gets_no_shim(trial):
    assert "keel-shims" in trial.run("sh", "-c", "command -v uv").stdout
    trial.run("sh", "-c", "! command -v poetry")


def test_a_shim_starts_the_agent_again(trial):
    trial.publish(wheel(trial.dist, trial.name, script=trial.name))
    script = f"keel agent --stop && keel run -- uvx {trial.name} && keel agent --stop && uvx $0"
    assert trial.run("sh", "-c", script, trial.name).stdout.count(trial.name) == 2


def test_the_thin_process_imports_nothing_heavy(trial):
    trial.start_agent()
    report = trial.plain(
        sys.executable, "-X", "importtime", "-m", "keelmirror", "run", "--", "true"
    )
    imported = {line.rpartition("|")[2].strip() for line in report.stderr.splitlines()}
    assert "keelmirror.run.launcher" in imported
    assert not imported & {"click", "msgspec", "asyncio", "aiohttp", "subprocess", "tomllib"}
    assert not imported & {"json", "keelmirror.errors"}


def test_the_agent_can_vet_before_it_has_loaded_aiohttp(trial):
    code = "import sys, keelmirror.agent.main; sys.exit('aiohttp' in sys.modules)"
    trial.plain(sys.executable, "-c", code)


def test_uninstalling_needs_no_fresh_metadata(make_cluster, tmp_path):
    trial = Trial(make_cluster(mirrors=1, workers=1, signers=1, max_age=10), tmp_path)
    with trial.stack:
        trial.allow_unknown_files()
        options = ["--target", "site", "--python", sys.executable]
        trial.run("uv", "pip", "install", *options, wheel(trial.dist))
        trial.go_stale()
        trial.run("uv", "pip", "uninstall", *options, "demo")
        eventually(lambda: not (trial.project / "site/demo").exists())


@pytest.mark.parametrize("secure", [False, True])
def test_the_proxy_answers_for_another_host_without_asking_it(trial, secure):
    trial.publish(archive := wheel(trial.dist, trial.name))
    trial.start_agent()
    (trial.project / "secret.txt").write_text("not from the catalog")
    other = trial.serve(trial.project).removeprefix("http://")

    def get(path):
        port = trial.cluster.agent_port(trial.home)
        if secure:
            context = ssl.create_default_context(cafile=trial.home / "run/trust/keel-ca.pem")
            connection = http.client.HTTPSConnection("127.0.0.1", port, context=context)
        else:
            connection = http.client.HTTPConnection("127.0.0.1", port)
        connection.set_tunnel(other)
        connection.request("GET", path)
        with connection.getresponse() as response:
            return response.status, response.read()

    assert get(f"/any/where/{archive.name}") == (200, archive.read_bytes())
    status, body = get("/secret.txt")
    assert status == 403 and b"not a file of the catalog" in body


def test_the_key_of_the_proxys_ca_is_on_no_disk_and_lasts_until_the_agent_is_stopped(trial):
    public = trial.home / "run/trust/keel-ca.pem"
    trial.start_agent()
    first = public.read_text()
    context = ssl.create_default_context(cadata=first)

    def connect():
        port = trial.cluster.agent_port(trial.home)
        with closing(http.client.HTTPSConnection("127.0.0.1", port, context=context)) as connection:
            connection.set_tunnel("registry.invalid")
            connection.connect()

    connect()
    trial.kill_agent()
    files = [each for each in trial.home.rglob("*") if each.is_file()]
    assert public in files and not [it for it in files if b"PRIVATE KEY" in it.read_bytes()]
    trial.start_agent()
    connect()
    trial.keel("agent", "--stop")
    trial.start_agent()
    with pytest.raises(ssl.SSLCertVerificationError):
        connect()
    context = ssl.create_default_context(cafile=public)
    connect()
