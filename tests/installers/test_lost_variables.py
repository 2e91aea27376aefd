"""Installers without keel's variables. `keel run` gives them back to one that may download.

In a sandbox that hides keel's CA it cannot, and starts only those that can download nothing.
"""

import shutil
import sys

import pytest

from tests.support.nodes import Js
from tests.support.packages import wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python
from tests.support.tools import PROGRAMS

SETUP = 'eval "$(keel setup --env || echo false)"'
HIDING_KEEL = 'mount -t tmpfs none "$KEEL_HOME/run/trust"'
WITHOUT_KEELS_FILES = "unshare", "-rm", "sh", "-ec", f'{HIDING_KEEL}; exec "$@"', "sh"
IN_SANDBOX = *WITHOUT_KEELS_FILES, "env", "-i"


def cleared(trial, *command, **options):
    kept = [
        f"{it}={trial.env[it]}" for it in ("HOME", "PATH", "XDG_CONFIG_HOME") if it in trial.env
    ]
    # For root, Yarn 1 would otherwise share these with every test on the machine.
    kept += (f"XDG_{it}_HOME={trial.user}/own" for it in ("CACHE", "DATA"))
    return trial.run("env", "-i", *kept, *command, cwd=trial.user, **options)


def by_path(js):
    folder = js.trial.folder / "bin"
    program = folder / js.program
    return [program] if js.installer in ("bun", "pnpm") else [folder / "node", program]


def in_project(js):
    option = {"npm": "--prefix", "pnpm": "--dir"}.get(js.program, "--cwd")
    return [*by_path(js), "install", option, js.project]


def javascript(trial, installer):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    return Js(trial, installer)


@pytest.mark.parametrize("installer", ["uv", "pip"])
def test_a_stopped_dependency_does_not_stay_in_an_environment_elsewhere(trial, installer):
    py = Python(trial, installer)
    py.bad_wheel()
    py.publish(wheel(trial.dist, parent := f"{py.name}app", dependencies=[py.name]))
    own = [BIN / "uv", "pip", "install", "--python", py.python] if installer == "uv" else py.install
    command = [*own, "--index-url", py.index(), parent]
    cleared(trial, *command)
    assert py.has()
    py.reset()
    trial.revoke()
    code = 1 if installer == "uv" else 3  # as by name: its listing lacks the release
    assert REASON in cleared(trial, *command, code=code).stderr and not py.has()


@pytest.mark.parametrize("installer", [it for it in PROGRAMS if it != "yarn4"])
def test_a_stopped_local_tarball_is_not_installed(trial, installer):
    js = javascript(trial, installer)
    shutil.copy(js.publish(), js.project / "local.tgz")
    js.manifest({js.name: "file:local.tgz"})
    cleared(trial, *in_project(js))
    assert js.versions() == {"1.0.0"}
    js.clean()
    trial.revoke()
    assert REASON in cleared(trial, *in_project(js), code=3).stderr and not js.versions()


@pytest.mark.parametrize(
    "start",
    [
        "-Impip",
        "-X utf8 -IW ignore -m pip --isolated",
        "-m pip.__main__",
        "-C dev --dns-result-order ipv4first",
    ],
)
def test_an_interpreters_own_options_do_not_hide_the_installer(trial, start):
    target = trial.folder / "layer"
    if "pip" in start:
        py = Python(trial, "pip")
        rest = ["install", "--no-index", "--target", target, py.bad_wheel()]
        command = [py.python, *start.split(), *rest]
    else:
        node, npm = by_path(js := javascript(trial, "npm"))
        command = [node, *start.split(), npm, "install", "--prefix", target, js.publish()]
    cleared(trial, *command)
    assert list(target.rglob(trial.name))
    shutil.rmtree(target)
    trial.revoke()
    assert REASON in cleared(trial, *command, code=3).stderr and not list(target.rglob(trial.name))


@pytest.mark.parametrize("parent", ["bash -mc", "waits"])
def test_a_parent_that_acts_on_a_childs_stop_sees_none(trial, parent):
    """As su and sudo do, and a shell with job control."""
    trial.allow_unknown_files()
    py = Python(trial, "pip")
    line = f"env -i {py.python} -m pip install --no-index {wheel(trial.dist, 'good')}"
    (trial.folder / "bin/waits").symlink_to(sys.executable)
    waits = (
        "import os, sys; print(os.waitpid(os.spawnlp(os.P_NOWAIT, *sys.argv[1:]), os.WUNTRACED)[1])"
    )
    command = ["waits", "-c", waits, "env", *line.split()]
    if parent != "waits":
        command = [*parent.split(), f"{line}; echo $?"]
    assert trial.run(*command).stdout.splitlines()[-1] == "0" and py.has("good")


@pytest.mark.mounts
@pytest.mark.parametrize("installer", ["uv", "pip"])
def test_in_a_sandbox_it_installs_only_what_the_catalog_allows(trial, installer):
    py, unlisted = Python(trial, installer), f"{trial.name}other"
    py.bad_wheel()
    (folder := py.other / "simple" / unlisted).mkdir()
    wheel(folder, unlisted)
    own = [BIN / "uv", "pip", "install", "--python", py.python] if installer == "uv" else py.install
    command = "unshare", "-rmpf", "env", "-i", f"HOME={trial.user}", *own, "-i", py.index()
    trial.run(*command, py.name)
    assert py.has()
    py.reset()
    assert trial.run(*command, unlisted, code=None).returncode and not py.has(unlisted)
    trial.revoke()
    assert REASON in trial.run(*command, py.name, code=None).stderr and not py.has()


@pytest.mark.mounts
def test_whatever_may_fetch_a_python_package_on_its_way_is_refused(trial):
    trial.allow_unknown_files()
    (py := Python(trial, "pip")).project()
    py.write("outer.txt", "-r inner.txt\n"), py.write("inner.txt", f"-f {py.index()}\n")
    py.write("local.txt", f"-i {py.index()}\n{wheel(trial.dist, 'good')}  # {py.index()}\n")
    bare = *IN_SANDBOX, f"HOME={trial.user}", f"UV_DEFAULT_INDEX={py.index()}"
    pip = *bare, py.python, "-m", "pip", "install", "--no-index", "-r"
    for words in ("remove a", "version --bump major", "build", "lock", "venv --seed"):
        assert "lost keel's" in trial.run(*bare, BIN / "uv", *words.split(), code=3).stderr
    assert "lost keel's" in trial.run(*pip, "outer.txt", code=3).stderr
    trial.run(*bare, BIN / "uv", "version", "--short")
    trial.run(*pip, "local.txt")


@pytest.mark.mounts
def test_bun_runs_a_file_only_where_it_would_install_nothing(trial):
    (js := javascript(trial, "bun")).write("main.js", "")
    bun = *IN_SANDBOX, f"HOME={trial.user}", *by_path(js)
    assert "lost keel's" in trial.run(*bun, "main.js", code=3).stderr
    trial.run(*bun, "--no-install", "main.js")
    (js.project / "node_modules").mkdir()
    trial.run(*bun, "main.js")


@pytest.mark.mounts
def test_bun_evaluates_code_only_where_it_would_install_nothing(trial):
    (js := javascript(trial, "bun")).write("main.js", "")
    js.manifest(scripts={"say": "echo"})
    bun = *IN_SANDBOX, f"HOME={trial.user}", *by_path(js)
    starts = "-e 1", "--print=1", "main", "run --smol main.js", "--console-depth 3 main.js"
    for words in (*starts, "run -"):
        assert "lost keel's" in trial.run(*bun, *words.split(), code=3).stderr
    trial.run(*bun, "run", "say", "-e", "1")
    (js.project / "node_modules").mkdir()
    for words in (*starts, "main.js -i"):
        trial.run(*bun, *words.split())
    for words in ("-i main.js", "--install=force main.js", "-i main.js --no-install"):
        assert "lost keel's" in trial.run(*bun, *words.split(), code=3).stderr


@pytest.mark.mounts
def test_uv_without_a_sync_runs_only_what_is_there(trial):
    (py := Python(trial, "uv")).project()
    py.write("plain.py", ""), py.write("job.py", '# /// script\n# dependencies = ["a"]\n# ///\n')
    uv = *IN_SANDBOX, f"HOME={trial.user}", f"UV_DEFAULT_INDEX={py.index()}", BIN / "uv"
    for words in (
        *(
            f"run --no-sync {it}"
            for it in ("--with a plain.py", "-qwa plain.py", "-wa plain.py", "job.py")
        ),
        *("run plain.py --no-sync", "add --no-sync a", "tool run a --no-sync"),
    ):
        assert "lost keel's" in trial.run(*uv, *words.split(), code=3).stderr
    for words in ("--no-sync plain.py -w --with job.py", "--color never --no-sync python job.py"):
        trial.run(*uv, "run", *words.split())


@pytest.mark.parametrize(
    ("installer", "file", "text"),
    [
        ("pip", "pip/pip.conf", "[install]\nfind-links =\n  .\n  {}\nindex-url = {index}\n"),
        ("uv", "uv/uv.toml", 'find-links = [\n".",\n"{}"\n]\nindex-url = "{index}"\n'),
    ],
)
@pytest.mark.mounts
def test_a_page_of_links_in_the_settings_counts_as_an_address(trial, installer, file, text):
    trial.allow_unknown_files()
    py = Python(trial, installer)
    own = [BIN / "uv", "pip", "install"] if installer == "uv" else py.install
    bare = *IN_SANDBOX, f"HOME={trial.user}"
    command = *bare, *own, "--no-index", wheel(trial.dist, "good")
    (settings := trial.user / ".config" / file).parent.mkdir(parents=True, exist_ok=True)
    settings.write_text(text.format(trial.dist, index=py.index()))
    trial.run(*command)
    settings.write_text(text.format(py.index(), index=py.index()))
    assert "lost keel's" in trial.run(*command, code=3).stderr


@pytest.mark.mounts
def test_pip_locks_nothing_past_the_catalog(trial):
    py = Python(trial, "pip")
    command = *IN_SANDBOX, py.python, "-m", "pip", "lock", "-i", py.index(), "a"
    assert "lost keel's" in trial.run(*command, code=3).stderr


def test_a_uv_with_only_the_proxy_takes_only_allowed_packages_from_the_users_cache(trial):
    py, good, unlisted = Python(trial, "uv"), f"{trial.name}good", f"{trial.name}other"
    py.bad_wheel(), py.publish(wheel(trial.dist, good))
    command = "env", "-i", f"HOME={trial.user}", BIN / "uv", "pip", "install", "-i", py.index()
    (folder := py.other / "simple" / unlisted).mkdir()
    wheel(folder, unlisted)
    trial.plain(*command, py.name, good, unlisted)
    trial.revoke()
    as_tox = 'env -i http_proxy=$http_proxy https_proxy=$https_proxy "$@"'
    for name, code in ((good, 0), (py.name, 3), (unlisted, 5)):
        py.reset()
        trial.run("sh", "-c", as_tox, "sh", *command[2:], "--offline", name, code=code)
        assert (py.site / name / "__init__.py").exists() == (not code)
