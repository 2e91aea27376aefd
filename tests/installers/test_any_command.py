"""What `keel run` gives a command that it does not know, and installers that no shim sees."""

import json
import os
import shlex
import signal
import subprocess
import time
from contextlib import contextmanager
from hashlib import sha256
from http.server import BaseHTTPRequestHandler

import pytest

from keelmirror.agent.base import control
from keelmirror.agent.caches.caches import cache_units
from keelmirror.install.store import Store
from tests.support.cluster import eventually
from tests.support.folders import files_under, looked_at
from tests.support.nodes import Js
from tests.support.packages import wheel
from tests.support.paths import REASON, Trial
from tests.support.pythons import BIN, Python
from tests.support.tools import CURL, JS_INSTALLERS, NODE

# An installer that keel has never heard of. It keeps what it gets in the user's cache folder.
UNKNOWN = """\
import os, pathlib, sys, urllib.request
cache = os.environ.get("XDG_CACHE_HOME") or pathlib.Path.home() / ".cache"
kept = pathlib.Path(cache, "novel/file")
if not kept.exists():
    content = urllib.request.urlopen(sys.argv[1]).read()
    kept.parent.mkdir(parents=True, exist_ok=True)
    kept.write_bytes(content)
print("installed")
"""
WAIT_AND_RUN = (
    'echo started; while read line; do eval "$line" </dev/null 2>&1; echo "ended $?"; done'
)


@contextmanager
def shell(trial, *options):
    """A script under `keel run` that stays. Gives a function from a line to its code and output."""
    command = [*trial.cluster.program, "run", *options, "--", "sh", "-c", WAIT_AND_RUN]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=trial.project, env=trial.env, **pipes) as process:
        assert process.stdout.readline() == "started\n"

        def run(line):
            print(line, file=process.stdin, flush=True)
            said = ""
            while "ended " not in (more := process.stdout.readline()):
                assert more, said
                said += more
            return int(more.split()[-1]), said + more

        yield run


def curl(url, *options):
    return shlex.join([str(CURL), "-sS", "--fail-with-body", *options, url])


@pytest.fixture
def py(trial):
    return Python(trial, "uv")


@pytest.fixture
def web(trial):
    (folder := trial.folder / "web").mkdir()
    (folder / "note").write_text("a note\n")
    return f"{trial.serve(folder)}/note"


@pytest.mark.parametrize("named_by", ["variable", "user's settings", "project", "lockfile"])
def test_an_unknown_installer_gets_no_revoked_file_from_a_source_or_its_cache(py, named_by):
    archive, trial = py.bad_wheel(), py.trial
    if named_by == "variable":
        trial.env["NOVEL_INDEX_URL"] = py.index()
    elif named_by == "user's settings":
        (trial.user / "pip.conf").write_text(f"[global]\nextra-index-url =\n  {py.index()}\n")
    elif named_by == "project":
        py.write("pyproject.toml", f'[[tool.novel.source]]\nurl = "{py.index()}"\n')
    else:
        py.write("pdm.lock", f'files = [{{url = "{py.url}"}}]\n')
    command = ["python", py.write("novel.py", UNKNOWN), py.url]
    trial.plain(*command)
    trial.run(*command)
    assert (trial.user / ".cache/novel/file").read_bytes() == archive.read_bytes()
    trial.revoke()
    assert "installed" in trial.plain(*command).stdout, "the control did not leak"
    result = trial.run(*command, code=1)
    assert "installed" not in result.stdout and f"revoked ({REASON}" in result.stderr


def test_a_running_script_loses_its_caches_when_the_beat_expires(make_cluster, tmp_path):
    trial = Trial(make_cluster(mirrors=1, workers=1, signers=1, max_age=10), tmp_path)
    with trial.stack, shell(trial) as run:
        assert run("touch $XDG_CACHE_HOME/kept $PIP_CACHE_DIR")[0] == 0
        assert run("test -e $XDG_CACHE_HOME/kept")[0] == 0
        trial.go_stale()
        eventually(lambda: run("test -e $XDG_CACHE_HOME/kept -o -e $PIP_CACHE_DIR")[0] == 1)


def test_other_hosts_are_reached_as_before_and_registries_never(py, web):
    py.bad_wheel()
    py.use_index(py.index())
    secret = py.index() + "secret/"
    (py.other / "simple/secret").mkdir(parents=True)
    with shell(py.trial) as run:
        for options in ([], ["--proxytunnel"]):
            assert run(curl(web, *options)) == (0, "a note\nended 0\n")
            assert "the catalog does not have it" in run(curl(secret, *options))[1]
        # One connection to the proxy, for two hosts.
        for first, second in ((py.url, web), (web, secret)):
            said = run(curl(second, "-o", os.devnull, first))[1]
            assert ("a note" if second == web else "the catalog does not have it") in said


def test_other_hosts_are_reached_through_the_users_own_proxy(trial, web):
    seen = []

    class Proxy(BaseHTTPRequestHandler):
        def __init__(self, *arguments, directory):
            super().__init__(*arguments)

        def do_GET(self):
            seen.append((self.command, self.path, self.headers["Proxy-Authorization"]))
            self.send_error(418)

        do_CONNECT = do_GET

    proxy = trial.serve(trial.project, handler=Proxy).replace("//", "//me:p%40ss@")
    trial.env |= {"http_proxy": proxy, "HTTPS_PROXY": proxy}
    with shell(trial) as run:
        assert "418" in run(curl(web))[1] and "418" in run(curl(web, "--proxytunnel"))[1]
        login = "Basic bWU6cEBzcw=="
        assert seen == [("GET", web, login), ("CONNECT", web.split("/")[2], login)]
    assert trial.run("sh", "-c", curl(web), env={"NO_PROXY": "127.0.0.0/8"}).stdout == "a note\n"


def test_a_command_hears_only_of_its_own_refusals(py):
    py.bad_wheel()
    py.trial.revoke()
    command = [*py.trial.cluster.program, "run", "--", "sh", "-c", "echo; read line; exit 9"]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(command, env=py.trial.env, **pipes) as other:
        other.stdout.readline()
        assert REASON in py.trial.run(*py.install, py.name, code=1).stderr
        assert other.communicate(b"\n")[1] == b"" and other.returncode == 9


@pytest.mark.parametrize("installer", ["npm", "pnpm10", "yarn1", "yarn4"])
def test_an_installer_that_escapes_shim_and_preloaded_script_is_still_vetted(trial, installer):
    js = Js(trial, installer)
    trial.victim = f"pkg:npm/{js.name}@1.0.0"
    js.manifest({js.publish_with_parent(): "1.0.0"})
    trial.plain(*js.install)
    js.other.requests.clear()
    words = [NODE, JS_INSTALLERS[installer][js.program], *js.frozen[1:]]
    command = ["sh", "-c", f"NODE_OPTIONS= {shlex.join(map(str, words))}"]
    js.clean()
    trial.run(*command)
    assert js.versions() == {"1.0.0"}
    js.clean()
    trial.revoke()
    result = trial.run(*command, code=None)
    assert result.returncode and REASON in result.stderr
    assert not js.versions() and not js.other.requests


@pytest.mark.mounts
def test_a_uv_past_the_shim_uses_no_settings_that_lead_past_the_agent(py):
    py.bad_wheel()
    py.use_index(py.index())
    script = f"NO_PROXY=127.0.0.1 {BIN}/uv pip install {py.name}"
    sandboxed = py.trial.run("unshare", "-rm", "sh", "-c", script, code=3)
    assert "unsafe" in sandboxed.stderr and not py.has()
    assert py.trial.run("sh", "-c", script) and py.has()
    py.reset()
    py.trial.run("sh", "-c", script.replace(f"{BIN}/uv", "uv"))
    assert py.has()


@pytest.mark.parametrize("own", ["UV_CACHE_DIR=mine {}", "{} --cache-dir mine"])
def test_a_uv_past_the_shim_gets_nothing_stopped_from_its_own_cache(py, own):
    py.bad_wheel()
    py.use_index(py.index())
    script = f"{own.format(BIN / 'uv')} pip install {py.name}"
    py.trial.run("sh", "-c", script.replace(f"{BIN}/uv", "uv"))
    assert py.has() and not (py.trial.project / "mine").exists()
    py.reset()
    py.trial.run("sh", "-c", script)
    assert py.has() and (py.trial.project / "mine").exists()
    py.reset()
    py.trial.revoke()
    result = py.trial.run("sh", "-c", f"{script} --offline; .venv/bin/{py.name}", code=3)
    assert REASON in result.stderr and not py.printed(result) and not py.has()


def test_many_uvs_past_the_shim_are_each_refused(py):
    archive = py.bad_wheel()
    install = f"{BIN}/uv pip install -t $n {archive} 2>$n.log"  # it writes a line in pieces
    script = f"for n in 1 2 3 4 5 6 7 8; do {install} & done; wait"
    py.trial.run("sh", "-c", script)
    assert len(list(py.trial.project.glob(f"?/{py.name}"))) == 8
    py.trial.revoke()
    result = py.trial.run("sh", "-c", script.replace("$n", "x$n"))
    errors = [it.read_text().count("error:") for it in py.trial.project.glob("x?.log")]
    assert errors == [1] * 8 and REASON in result.stderr
    assert not list(py.trial.project.glob(f"x?/{py.name}"))


@pytest.mark.parametrize("installer", ["uv", "pnpm", "pnpm10", "bun"])
def test_an_edit_in_one_environment_does_not_reach_the_next(trial, installer):
    if installer == "uv":
        py = Python(trial, installer)
        py.bad_wheel()
        command, file, clean = [*py.install, py.name], py.site / py.name / "__init__.py", py.reset
    else:
        js = Js(trial, installer)
        js.publish()
        command, clean = [*js.add, js.name], js.clean
        file = js.project / "node_modules" / js.name / "index.js"
    trial.run(*command)
    assert file.stat().st_nlink == 1
    with file.open("a") as text:
        text.write("'edited'\n")
    clean()
    trial.run(*command)
    assert "edited" not in file.read_text()


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("pinned", [False, True])
def test_an_installer_that_began_before_a_revocation_is_refused(trial, installer, pinned):
    py = Python(trial, installer)
    py.bad_wheel()
    trial.run(*py.install, py.name)
    py.reset()
    slow, began = py.source_tree("slow"), trial.folder / "began"
    with (slow / "backend.py").open("a") as backend:
        backend.write(
            f"def build_wheel(*words, **_):\n    open({str(began)!r}, 'w')\n    import time\n"
            f"    while os.path.exists({str(began)!r}): time.sleep(0.1)\n"
            "    return build_editable(*words)\n"
            "def prepare_metadata_for_build_wheel(folder, *_, **__):\n"
            "    os.mkdir(made := f'{folder}/slow-1.0.0.dist-info')\n"
            "    text = 'Metadata-Version: 2.1\\nName: slow\\nVersion: 1.0.0\\n'\n"
            "    open(f'{made}/METADATA', 'w').write(text)\n"
            "    return 'slow-1.0.0.dist-info'\n"
        )
    py.write("r.txt", f"{py.name}==1.0.0" if pinned else py.name)
    command = [*trial.cluster.program, "run", "--", *py.install, "-r", "r.txt", slow]
    options = {"cwd": trial.project, "env": trial.env, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **options) as process:
        try:
            eventually(began.exists, 120)
            trial.revoke()
            began.unlink()
            errors = process.communicate(timeout=300)[1]
        finally:
            process.terminate()
    assert process.returncode == 3 and REASON in errors and not py.has()


def test_a_revocation_takes_only_that_project_out_of_the_cache(py):
    py.bad_wheel()
    py.publish(wheel(py.trial.dist, good := f"good{py.name}"))
    py.trial.run(*py.install, py.name, good)
    cache = py.trial.home / "run/caches"

    def copies(name):
        found = (it for it in files_under(cache) if it.match(f"{name}/__init__.py"))
        return set(looked_at(found, lambda it: it.stat().st_ino).values())

    before = copies(good)
    assert before and copies(py.name)
    py.trial.revoke()
    py.reset()
    py.trial.run(*py.install, good)
    assert copies(good) == before
    assert py.trial.run(*py.install, "--offline", py.name, code=None).returncode and not py.has()
    assert not copies(py.name)


def test_no_cache_is_pruned_under_a_command(py):
    py.bad_wheel()
    with shell(py.trial) as run:
        assert run(f"uv pip install {py.name}")[0] == 0
        (unit,) = (it for it in cache_units(py.trial.home) if it.name == "pypi")
        assert unit.size and not unit.remove()
    eventually(unit.remove)
    py.reset()
    py.trial.run(*py.install, py.name)


def test_npm_prefers_offline_again_once_a_hold_has_ended(trial):
    js, victim = Js(trial, "npm"), f"pkg:npm/{trial.name}@1.0.0"
    js.publish(version="0.9.0"), js.publish()
    trial.keel("hold", victim, "--reason", REASON)
    trial.run(*js.add, js.name)
    trial.keel("release", victim)
    js.start_afresh()
    trial.run(*js.add, "--prefer-offline", f"{js.name}@1.0.0")
    assert js.versions() == {"1.0.0"}


@pytest.mark.parametrize("installer", ["yarn1", "yarn4"])
def test_a_hold_leaves_a_projects_own_cache_as_it_was(trial, installer):
    js, victim = Js(trial, installer), f"pkg:npm/{trial.name}@1.0.0"
    js.write(".yarnrc", 'yarn-offline-mirror "./mirror"\n')
    js.write(".yarnrc.yml", "enableGlobalCache: false\n")
    js.publish()
    trial.run(*js.add, js.name)
    folder = js.project / ("mirror" if installer == "yarn1" else ".yarn/cache")
    before = os.listdir(folder)
    trial.keel("hold", victim, "--reason", REASON)
    js.clean()
    trial.run(*js.frozen, code=3)
    assert os.listdir(folder) == before
    trial.keel("release", victim)
    trial.run(*js.frozen, *["--offline"][: installer == "yarn1"])
    assert js.versions() == {"1.0.0"}


@pytest.mark.parametrize("options", [[], ["--isolate"]], ids=["plain", "isolated"])
@pytest.mark.parametrize("event", ["crash", "upgrade"])
def test_a_script_outlives_its_agent(py, options, event):
    archive = py.bad_wheel()
    py.use_index(py.index().replace("http:", "https:"))
    url = py.url.replace("http:", "https:")
    with shell(py.trial, *options) as run:
        assert run("cp $SSL_CERT_FILE trusted")[0] == 0
        first = control.find(py.trial.home).pid
        if event == "crash":
            os.kill(first, signal.SIGKILL)
        else:  # the next command finds an earlier release's agent, and replaces it
            state = control.Folder(py.trial.home).state
            state.write_text(json.dumps(json.loads(state.read_text()) | {"format": 0}))
            py.trial.keel("run", "--start")
        eventually(lambda: (agent := control.find(py.trial.home)) and agent.pid != first)
        assert run(curl(url, "--cacert", "trusted", "-o", "got"))[0] == 0
    assert (py.trial.project / "got").read_bytes() == archive.read_bytes()


def test_without_fresh_metadata_what_is_installed_runs_unless_known_to_be_stopped(
    make_cluster, tmp_path
):
    trial = Trial(make_cluster(mirrors=1, workers=1, signers=1, max_age=10), tmp_path)
    with trial.stack:
        py = Python(trial, "uv")
        py.bad_wheel()
        py.publish(wheel(trial.dist, "good", script="good"), wheel(trial.dist, "more"))
        for name in ("good", py.name):
            (trial.project / name).mkdir()
            py.project(name).rename(trial.project / name / "pyproject.toml")
            trial.run("uv", "sync", cwd=trial.project / name)
        trial.run("uv", "run", "--with", "more", "good", cwd=trial.project / "good")
        trial.revoke()
        trial.start_agent()
        trial.go_stale()
        trial.keel("agent", "--stop")
        good = {"cwd": trial.project / "good"}
        assert "good 1.0" in trial.run("uv", "run", "good", **good).stdout
        assert "good" in trial.run("uv", "tree", **good).stdout
        trial.run("uv", "run", "sh", "-c", "exit 7", code=7, **good)
        assert "stale" in trial.run("uv", "run", "--with", "more", "good", code=None, **good).stderr
        assert REASON in trial.run("uv", "run", py.name, cwd=trial.project / py.name, code=3).stderr


def test_without_fresh_metadata_a_stop_is_known_however_the_machine_has_met_it(
    make_cluster, tmp_path
):
    trial = Trial(make_cluster(mirrors=1, workers=1, signers=1, max_age=10), tmp_path)
    with trial.stack:
        py, names = Python(trial, "uv"), ["erased", "refused", "found", "relaid", "rechecked"]
        py.publish(*(wheel(trial.dist, it, script=it) for it in names))
        for name in names:
            (trial.project / name).mkdir()
            py.project(name).rename(trial.project / name / "pyproject.toml")
            elsewhere = {"KEEL_HOME": str(tmp_path / "elsewhere")}
            trial.run("uv", "lock", cwd=trial.project / name, env=elsewhere)
            trial.keel("install", "--no-agent", name, env=None if name == "erased" else elsewhere)
        trial.keel("agent", "--stop", env=elsewhere)
        trial.start_agent()
        trial.cluster.revoke(*(f"pkg:pypi/{it}@1.0" for it in names[:3]), reason=REASON)
        eventually(lambda: not Store(trial.home).digests())
        trial.keel("install", "--no-agent", "refused", code=3)
        trial.keel("check", "found", code=3)
        for name, *command in (["relaid", "install", "--no-agent"], ["rechecked", "check"]):
            trial.keel("hold", f"pkg:pypi/{name}@1.0", "--reason", "suspect")
            trial.keel("check", name, code=3)
            trial.keel("release", f"pkg:pypi/{name}@1.0")
            trial.keel(*command, name)
        trial.go_stale()
        ran = {it: trial.run("uv", "run", it, cwd=trial.project / it, code=None) for it in names}
        assert [it.returncode for it in ran.values()] == [3, 3, 3, 0, 0]
        assert all(REASON in ran[it].stderr for it in names[:3])


def test_a_failure_says_so_if_the_catalog_could_not_be_confirmed(make_cluster, tmp_path):
    trial = Trial(make_cluster(mirrors=1, workers=1, signers=1), tmp_path)
    with trial.stack:
        py = Python(trial, "uv")
        assert "stale" not in trial.run(*py.install, py.name, code=1).stderr
        trial.cluster.kill(*trial.cluster.names("authority"))
        said = trial.run(*py.install, py.name, code=4).stderr
        assert f"refused pkg:pypi/{py.name}: stale" in said
        assert said.count(f"may be stale. It is as of {time.gmtime().tm_year}") == 1


@pytest.mark.mounts
def test_an_isolated_command_gets_archives_from_its_own_server_unless_they_are_stopped(py):
    trial = py.trial
    py.write("backup.tgz", "my own\n")
    (trial.project / "bad.tgz").write_bytes(content := os.urandom(32))
    trial.cluster.revoke(f"sha256:{sha256(content).hexdigest()}", reason=REASON)
    with shell(trial, "--isolate") as run:
        assert run("python -m http.server 8123 >/dev/null 2>&1 & server=$!")[0] == 0
        try:
            eventually(lambda: run(curl("http://localhost:8123/"))[0] == 0)
            for host in ("localhost", "127.0.0.1", "0.0.0.0"):
                assert run(curl(f"http://{host}:8123/backup.tgz"))[1].startswith("my own\n")
                assert "backup.tgz" in run(curl(f"http://{host}:8123/"))[1]
            assert REASON in run(curl("http://localhost:8123/bad.tgz"))[1]
        finally:
            run("kill $server")


def test_node_still_starts_once_the_home_is_erased(trial):
    script = f'eval "$(keel setup --env)"; keel agent --stop; rm -r "$KEEL_HOME"; {NODE} -p 6*7'
    assert trial.plain("sh", "-c", script).stdout.endswith("42\n")


@pytest.mark.mounts
def test_another_container_with_the_same_home_gets_an_agent_of_its_own(trial):
    trial.start_agent()
    script = "keel setup --env | grep KEEL_HOME; KEEL_HOME=$KEEL_HOME/beside keel agent --stop"
    said = trial.plain("unshare", "-Urnpf", "--mount-proc", "sh", "-c", script).stdout
    assert f"{trial.home}/beside" in said and "stopped the agent" in said


@pytest.mark.mounts
@pytest.mark.option("run --isolate")
def test_isolation_leaves_no_way_to_a_registry_or_an_old_cache(py, web):
    py.bad_wheel()
    py.use_index(py.index())
    trial, own = py.trial, ["env", "-i", f"HOME={py.trial.user}"]
    evading = [*own, BIN / "python", py.write("novel.py", UNKNOWN), py.url]
    trial.keel("run", "--isolate", "--", *py.install, py.name)
    assert py.has()
    trial.revoke()
    assert "installed" in trial.run(*evading).stdout, "the control did not leak"
    assert "Connection refused" in trial.keel("run", "--isolate", "--", *evading, code=1).stderr
    (trial.user / ".cache/ms-playwright/browser").touch()
    with shell(trial, "--isolate") as run:
        assert run("cd ~/.cache; find . ! -type d; cd - >/dev/null") == (
            0,
            "./ms-playwright/browser\nended 0\n",
        )
        assert run("test -e ~/.cache/novel")[0] == 1
        assert run("umount ~/.cache")[0] != 0
        assert run(curl(web))[1].startswith("a note")
        assert REASON in run(curl(py.url))[1]
        assert run("python -m http.server -b 127.0.0.1 8123 >/dev/null & server=$!")[0] == 0
        eventually(lambda: run(curl("http://localhost:8123/novel.py"))[0] == 0)
        run("kill $server")


@pytest.mark.mounts
def test_isolation_says_so_where_namespaces_are_not_allowed(trial):
    script = "echo 0 >/proc/sys/user/max_user_namespaces && keel run --isolate -- touch ran"
    trial.start_agent()
    inside = trial.plain("unshare", "-Ur", "sh", "-c", script, code=1)
    assert "does not allow user namespaces" in inside.stderr
    assert not (trial.project / "ran").exists()
