"""What an install leaves, and what it says, when its scripts or builds fail or are overtaken."""

import json
import os
import random
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from subprocess import PIPE, Popen

import pytest

from bench.python_trees import environment_snapshot
from bench.trees import differences
from keelmirror.install.gated import GatedRunner
from keelmirror.install.trees.renames import clear_away
from tests.install.test_build_hooks import it, pyproject, running, upstream
from tests.support.cluster import eventually
from tests.support.faults import SmallDisk
from tests.support.installing import installed, lock
from tests.support.js_projects import edited
from tests.support.packages import npm_tarball, tar_bytes, wheel
from tests.support.python_projects import SITE
from tests.support.tools import js_path

__all__ = ["it", "running", "upstream"]
WAITS = "touch started; until test -e go; do sleep 0.1; done"


def with_script(it, script, *names, version="1.0.0"):
    tarballs = [npm_tarball(it.dist, it.name + name, version) for name in names]
    it.publish(*tarballs)
    it.env["PATH"] = f"{js_path(it.folder / 'js').partition(':')[0]}:{it.env['PATH']}"
    with edited(lock(it.project, *tarballs) / "package.json") as manifest:
        manifest["scripts"] = {"postinstall": script}


def with_sdist(it, name, version, *, fails):
    files = {
        "pyproject.toml": pyproject(name, version=f'version = "{version}"'),
        "PKG-INFO": f"Metadata-Version: 2.2\nName: {name}\nVersion: {version}\n",
        "hook.py": "raise SystemExit('no header')" * fails,
    }
    path = it.dist / f"{name}-{version}.tar.gz"
    path.write_bytes(tar_bytes({f"{name}-{version}/{at}": text for at, text in files.items()}))
    return path


@contextmanager
def in_its_script(it):
    heeding = partial(signal.signal, signal.SIGINT, signal.SIG_DFL)  # a background job ignores it
    options = {"cwd": it.project, "env": it.env, "stderr": PIPE, "text": True}
    with Popen([*it.cluster.program, "install"], preexec_fn=heeding, **options) as install:
        try:
            eventually((it.project / "started").exists, 240)
            yield install
        finally:
            (it.project / "go").touch()


@pytest.mark.parametrize("is_new", [False, True])
@pytest.mark.parametrize("stopped", ["npm", "pypi"])
def test_a_stop_during_the_scripts_leaves_both_trees_as_they_were(it, stopped, is_new):
    it.publish(*(wheel(it.dist, it.name, version) for version in ("1.0.0", "2.0.0")))
    if not is_new:
        with_script(it, "true", "", "-old")
        it.require(f"{it.name}==1.0.0")
        it.keel("install")
    before = installed(it.project), it.venv.exists() and environment_snapshot(it.venv)
    with_script(it, WAITS, "", "-new", version="2.0.0")
    it.require(f"{it.name}==2.0.0")
    with in_its_script(it) as install:
        it.cluster.revoke(victim := f"pkg:{stopped}/{it.name}@2.0.0", "--wait")
        eventually(lambda: it.keel("fetch", victim, "--to", it.folder, code=None).returncode == 3)
        (it.project / "go").touch()
        assert victim in install.communicate()[1] and install.returncode == 3
    assert (installed(it.project), it.venv.exists() and environment_snapshot(it.venv)) == before
    assert (it.project / "node_modules").exists() != is_new
    assert not [*it.project.glob("**/.keel-staging*")]


def test_the_tree_stays_locked_until_the_script_of_an_interrupted_install_has_ended(it):
    with_script(it, f"trap 'touch told' INT; {WAITS}", "")
    with in_its_script(it) as install:
        install.send_signal(signal.SIGINT)
        eventually((it.project / "told").exists)
        assert "has been at work" in it.keel("install", "--timeout=1", code=1).stderr
        (it.project / "go").touch()
        install.communicate()
    assert install.returncode == 130
    it.keel("install")


def test_the_runner_takes_orders_while_nobody_reads_its_answers(it, monkeypatch):
    monkeypatch.chdir(it.project)
    with closing(GatedRunner(it.env, str(it.project))) as runner:
        env = runner.env | {f"V{at}": "x" * 1000 for at in range(100)}
        for at in range(4):
            argv = ["/bin/sh", "-c", f"seq 100000; touch {at}"]
            runner.start(argv, str(it.project), env, captures=True)
            eventually((it.project / str(at)).exists, 120)
        answers = sorted(runner.wait() for _ in range(4))
        assert [(code, said[-7:]) for _, code, said in answers] == [(0, b"100000\n")] * 4
        assert runner.finish(0) == 0


@pytest.mark.parametrize("installer", ["uv", "pip"])
def test_a_build_that_fails_leaves_the_environment_as_it_was(it, installer):
    it.add_sdist(source := f"{it.name}source")
    broken = with_sdist(it, source, "2.0", fails=True)
    it.publish(broken, *(wheel(it.dist, it.name, version) for version in ("1.0", "2.0")))
    ask = it.lock if installer == "uv" else it.require
    ask(f"{source}==1.0", f"{it.name}==1.0")
    it.keel("install")
    before = environment_snapshot(it.venv)
    ask(f"{source}==2.0", f"{it.name}==2.0")
    assert "no header" in it.keel("install", code=1).stderr
    assert not differences(before, environment_snapshot(it.venv))


def test_no_backend_runs_in_the_projects_folder_if_a_package_is_refused(it):
    it.publish(*(wheel(it.dist, name) for name in (it.name, f"{it.name}more")))
    it.lock_project(it.name)
    it.cluster.revoke(f"pkg:pypi/{it.name}@1.0", "--wait")
    slow = """if True:
        import asyncio
        from keelmirror.cli import main
        from keelmirror.client.client import Client

        async def deliver(self, targets, *more, real=Client.deliver):
            await asyncio.sleep(5 * any(it.project.startswith("bad") for it in targets))
            return await real(self, targets, *more)

        Client.deliver = deliver
        main()"""
    it.plain(sys.executable, "-c", slow, "install", "--no-agent", code=3)
    assert not it.hooks()


@pytest.mark.parametrize("more", ["", "--no-binary=other"])
def test_a_stopped_package_that_another_needs_is_not_taken_out(it, more):
    codec, client, linter = (it.name + end for end in ("codec", "client", "linter"))
    it.publish(wheel(it.dist, codec), wheel(it.dist, linter), wheel(it.dist, client, "2.0"))
    it.publish(wheel(it.dist, client, dependencies=[codec]))
    it.require(f"{client}==1.0", f"{codec}==1.0")
    it.keel("install")
    it.cluster.revoke(f"pkg:pypi/{codec}@1.0", "--wait")
    it.require(f"{linter}==1.0", more)
    assert f"{client} needs it" in it.keel("install", code=3).stderr
    assert f"{codec}-1.0" in it.installed()
    it.require(f"{client}==2.0", more)
    it.keel("install")
    assert f"{codec}-1.0" not in it.installed()


def test_a_read_only_folder_is_cleared_away_too(tmp_path):
    (inner := tmp_path / "staging/a/b").mkdir(parents=True)
    (inner / "file").touch()
    (inner / "link").symlink_to(outside := tmp_path / "outside")
    for folder in (outside, inner, inner.parent):
        folder.mkdir(exist_ok=True)
        folder.chmod(0o500)
    code = f"import pathlib; from {clear_away.__module__} import clear_away as it"
    words = ["setpriv", "--bounding-set=-dac_override"] * (os.getuid() == 0)
    words += [sys.executable, "-c", f"{code}; it(pathlib.Path('staging'))"]
    assert Popen(words, cwd=tmp_path).wait() == 0
    assert os.listdir(tmp_path) == ["outside"] and outside.stat().st_mode & 0o777 == 0o500


@pytest.mark.mounts
def test_a_build_needs_no_room_in_a_home_that_is_almost_full(it):
    padding = {f"padding/{at}": "x" * (1 << 20) for at in range(20)}
    it.publish(wheel(it.dist, it.name, files=padding))
    it.lock_project(requires=[it.name])
    with closing(SmallDisk(it.folder / "disk", 14)) as disk:
        env = {"KEEL_HOME": str(it.folder / "disk/keel")}
        keel = *disk.prefix, "env", "-C", it.project, *it.cluster.program
        it.keel("agent", "--stop")
        try:
            said = it.plain(*keel, "install", "--json", env=env).stdout
        finally:
            it.plain(*keel, "agent", "--stop", env=env)
    assert json.loads(said)["built"] == ["app==1.0"]


@pytest.mark.parametrize("seed", range(int(os.environ.get("KEEL_TEST_SEEDS", "2"))))
def test_random_upgrades_side_by_side_end_as_under_uv(it, seed):
    """Two services share a folder, and some of their packages' next releases do not build."""
    chance, names = random.Random(seed), [f"{it.name}{letter}" for letter in "abcd"]
    for name in names:
        for version in ("1.0", "2.0"):
            if chance.random() < 0.4:
                wheel(it.dist, name, version, files={f"shared/{name}-{version}": ""})
            else:
                with_sdist(it, name, version, fails=version == "2.0" and chance.random() < 0.4)
    it.publish(it.dist)
    it.write("common/pyproject.toml", pyproject("common"))
    rest = '[tool.uv]\npackage = false\nsources = { common = { path = "../common" } }'

    def outcome(service, root, *words):
        env = {"UV_PROJECT_ENVIRONMENT": root}
        code = it.keel(*words, cwd=it.project / service, env=env, code=None).returncode
        site = it.project / service / root / SITE
        return code, sorted(
            str(p.relative_to(site)) for p in site.rglob("*") if p.parent.suffix != ".dist-info"
        )

    for versions in (["1.0"], ["1.0", "2.0"], ["2.0"]):
        for service in "ab":
            needs = [f"{name}=={chance.choice(versions)}" for name in chance.sample(names, 3)]
            it.write(f"{service}/pyproject.toml", pyproject(service, [*needs, "common"], rest=rest))
            it.run("uv", "lock", cwd=it.project / service)
        with ThreadPoolExecutor(2) as pool:
            found = [*pool.map(lambda service: outcome(service, ".venv", "install"), "ab")]
        assert found == [outcome(at, ".uvs", "run", "--", "uv", "sync", "--frozen") for at in "ab"]


@pytest.mark.parametrize("code", [3, 6])
def test_node_modules_stays_whatever_its_scripts_exit_code(it, code):
    with_script(it, f"exit {code}", "")
    it.keel("install", code=code)
    assert (it.project / "node_modules" / it.name).exists()


def test_a_script_finds_no_replaced_release_in_its_project(it):
    with_script(it, "true", "")
    it.keel("install")
    it.cluster.revoke(f"pkg:npm/{it.name}@1.0.0", "--wait")
    with_script(it, "cp -r . ../copy", "", version="2.0.0")
    it.keel("install")
    copied = [file.read_text() for file in (it.project.parent / "copy").rglob("index.js")]
    assert copied and all("2.0.0" in text for text in copied)
