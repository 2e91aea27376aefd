"""`keel install` as a whole: its verdict, its output, the agent, kills and full disks."""

import json
import math
import os
import random
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

import pytest

from keelmirror import native
from keelmirror.agent.base import control
from keelmirror.errors import Cause
from keelmirror.install.store import Store
from tests.support.cluster import KEEL, eventually
from tests.support.faults import SmallDisk
from tests.support.folders import contents_under
from tests.support.installing import installed, is_untouched, keel_install, lock
from tests.support.liar import withholds_bytes
from tests.support.packages import npm_tarball, wheel
from tests.support.paths import Trial
from tests.support.slow_link import slow_link
from tests.support.terminal import on_terminal
from tests.support.tools import js_path

MARKER = "node_modules/.package-lock.json"
NOISE = random.Random(1).randbytes(9_000_000)  # enough for several connections


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def publish(cluster, tmp_path):
    """Gives the tarball of a package whose name is the test's own."""

    def publish(name, version="1.0.0", **options):
        path = npm_tarball(
            tmp_path, f"{name}-{tmp_path.name[-12:].strip('_').lower()}", version, **options
        )
        cluster.publish(path)
        return path

    return publish


@pytest.fixture(params=["alone", "in the agent"])
def install(request, cluster, tmp_path):
    """Both ways in which the work is done, which users must not be able to tell apart."""
    words = ["--no-agent"] if request.param == "alone" else []
    if not words:
        cluster.keel("run", "--", "true", home=tmp_path / "home")
    return lambda project, *more, **options: keel_install(
        cluster, project, *words, *more, **options
    )


def purl(tarball):
    return "pkg:npm/{}@{}".format(*tarball.stem.rsplit("-", 1))


def name_of(tarball):
    return tarball.stem.rsplit("-", 1)[0]


@pytest.mark.option("install")
def test_the_summary_says_what_changed(install, publish, tmp_path):
    kept, old, new = publish("kept", files={"noise": NOISE}), publish("a"), publish("a", "2.0.0")
    project = lock(tmp_path / "project", kept, old)
    first = install(project).stdout
    assert "Downloaded 2 packages (9.0 MB)\npackage-lock.json: installed 2 packages\n" in first
    assert (project / "node_modules" / name_of(kept) / "noise").read_bytes() == NOISE
    second = install(lock(project, kept, new)).stdout
    assert "Downloaded 1 package " in second and "checked 1 package in place" in second
    assert f" + {name_of(new)}@2.0.0\n" in second and name_of(kept) not in second
    assert installed(project) == {name_of(kept): "1.0.0", name_of(new): "2.0.0"}


@pytest.mark.option("install --json")
def test_a_second_project_downloads_nothing(install, publish, tmp_path):
    tarball = publish("shared")
    first, second = (install(lock(tmp_path / name, tarball), "--json").json for name in "ab")
    assert first["downloaded"] == {"files": 1, "bytes": tarball.stat().st_size}
    assert second["downloaded"] == {"files": 0, "bytes": 0}
    assert first["ok"] and first["added"] == second["added"] == [purl(tarball)]


@pytest.mark.option("install --no-dev", "install --omit")
def test_development_dependencies_can_be_left_out(cluster, publish, tmp_path):
    tool, library = publish("tool"), publish("library")
    for folder, words in {"a": ["--no-dev"], "b": ["--omit", "dev"]}.items():
        project = lock(tmp_path / folder, tool, library, dev=[name_of(tool)])
        cluster.keel("install", folder, *words, cwd=tmp_path, home=tmp_path / "home")
        assert list(installed(project)) == [name_of(library)]


def test_a_revocation_is_obeyed_at_once_and_leaves_the_tree_as_it_was(
    cluster, install, publish, tmp_path
):
    good, bad, more = publish("good"), publish("bad", files={"payload": "Evil"}), publish("more")
    install(old := lock(tmp_path / "old", good, bad))
    before = installed(old)
    cluster.revoke(purl(bad), reason="steals keys")
    for project in (lock(old, good, bad, more), new := lock(tmp_path / "new", good, bad)):
        said = install(project, "--json", code=Cause.REVOKED).json
        assert (said["package"], said["reason"]) == (purl(bad), "steals keys")
    assert installed(old) == before and is_untouched(new)
    stored = contents_under(tmp_path / "home/store").values()
    assert b"Evil" not in stored and not any(bad.read_bytes() in it for it in stored)
    assert any(good.read_bytes() in it for it in stored) or not native.BUILT


def test_the_agent_erases_a_revoked_package_from_the_store_and_no_other(cluster, publish, tmp_path):
    good, bad, home = publish("good"), publish("bad"), tmp_path / "home"
    keel_install(cluster, lock(tmp_path / "first", good), "--no-agent")
    cluster.keel("run", "--", "true", home=home)
    keel_install(cluster, lock(tmp_path / "second", good, bad))
    assert len(Store(home).digests()) == 2
    assert cluster.keel("cache", "show", "--json", home=home).json["caches"]["packages"] > 0
    cluster.revoke(purl(bad))
    eventually(lambda: Store(home).digests() == [sha256(good.read_bytes()).digest()])


def test_a_stopped_package_is_not_erased_from_under_another_install(
    install, cluster, publish, tmp_path
):
    bad, home = publish("bad"), tmp_path / "home"
    install(lock(tmp_path / "first", bad))
    with Store(home) as running:
        cluster.revoke(purl(bad))
        install(lock(tmp_path / "second", bad), code=3)
        assert running.find(running.digests())
    install(tmp_path / "second", code=3)
    eventually(lambda: not Store(home).digests())


def test_an_edit_in_an_installed_tree_reaches_no_other(install, publish, tmp_path):
    tarball = publish("edited", files={"code": "good"})
    code, projects = f"node_modules/{name_of(tarball)}/code", [tmp_path / it for it in "abc"]
    install(lock(projects[0], tarball))
    install(lock(projects[1], tarball))
    before = (projects[0] / code).stat()
    (projects[0] / code).write_text("evil")
    os.utime(projects[0] / code, ns=(before.st_atime_ns, before.st_mtime_ns))
    install(lock(projects[2], tarball))
    assert [(it / code).read_text() for it in projects] == ["evil", "good", "good"]


def test_a_hostile_archive_is_refused_by_name(install, publish, tmp_path):
    hostile = publish("hostile", files={"twice": "one", "./twice": "two"})
    refusal = install(project := lock(tmp_path / "project", hostile), code=1).stderr
    assert f"{hostile.name} cannot be installed: it holds 'twice' twice" in refusal
    assert is_untouched(project)


def test_a_package_that_bundles_a_revoked_one_is_refused(cluster, install, publish, tmp_path):
    inner = publish("inner")
    carrier = publish("carrier", bundled={name_of(inner): "1.0.0"})
    install(lock(tmp_path / "before", carrier))
    cluster.revoke(purl(inner))
    refusal = install(project := lock(tmp_path / "after", carrier), code=Cause.REVOKED).stderr
    assert f"bundled in {purl(carrier)}" in refusal and is_untouched(project)


@pytest.mark.parametrize("warm", [False, True])
def test_other_bytes_than_the_lockfiles_are_refused(install, publish, tmp_path, warm):
    listed = publish("swapped")
    if warm:
        install(lock(tmp_path / "honest", listed))
    (elsewhere := tmp_path / "elsewhere").mkdir()
    locked = npm_tarball(elsewhere, name_of(listed), files={"other": "bytes"})
    refusal = install(project := lock(tmp_path / "project", locked), code=1).stderr
    assert "does not match the lockfile's hash" in refusal and is_untouched(project)


def test_an_unlisted_package_stops_the_others(install, publish, tmp_path):
    project = lock(tmp_path / "project", publish("listed"), npm_tarball(tmp_path, "unlisted"))
    assert "pkg:npm/unlisted@1.0.0" in install(project, code=Cause.UNLISTED).stderr
    assert is_untouched(project)


def test_a_folder_without_a_lockfile_is_wrong_usage(install, tmp_path):
    (empty := tmp_path / "empty").mkdir()
    assert "has no lockfile" in install(empty, code=2).stderr
    assert install(empty, "nowhere", "--json", code=2).json["error"] == "usage"


@pytest.mark.parametrize(
    "script", ['"$@" -r <(cat list)', 'cat list | "$@" -r /dev/stdin', '"$@" -r /dev/stdin <list']
)
def test_requirements_may_come_from_a_pipe(cluster, tmp_path, script):
    cluster.publish(wheel(tmp_path, name := f"piped{os.urandom(4).hex()}"))
    with (trial := Trial(cluster, tmp_path)).stack:
        (trial.project / "list").write_text(f"{name}==1.0\n")
        trial.start_agent()
        words = "install", "--python", os.path.realpath(sys.executable)
        said = trial.plain("bash", "-c", script, "bash", *cluster.program, *words)
    assert f" + {name}==1.0\n" in said.stdout


def test_a_named_pipe_includes_the_files_beside_it(cluster, tmp_path):
    cluster.publish(wheel(tmp_path, name := f"piped{os.urandom(4).hex()}"))
    with (trial := Trial(cluster, tmp_path)).stack:
        (trial.project / "base").write_text(f"{name}==1.0\n")
        os.mkfifo(trial.project / "list")
        words = "install", "--python", os.path.realpath(sys.executable), "-r", "list"
        script = 'echo -r base >list & exec "$@"'
        trial.plain("sh", "-c", script, "sh", *cluster.program, *words)
        trial.plain(trial.project / ".venv/bin/python", "-c", f"import {name}")
        cluster.revoke(f"pkg:pypi/{name}@1.0")
        trial.plain("rm", "-r", ".venv")
        said = trial.plain("sh", "-c", script, "sh", *cluster.program, *words, code=None)
    assert said.returncode and f"{name}@1.0: revoked" in said.stderr


@pytest.mark.option("install --timeout")
def test_missing_bytes_leave_nothing_in_place(cluster, liar, publish, tmp_path):
    first, second = publish("first"), publish("second")
    keel_install(cluster, lock(tmp_path / "warm", first), "--no-agent")
    liar.lie, project = withholds_bytes, lock(tmp_path / "project", first, second)
    keel_install(cluster, project, "--timeout", 2, mirrors=[liar.url], code=Cause.UNAVAILABLE)
    assert is_untouched(project)


@pytest.mark.option("install --ignore-scripts")
def test_scripts_are_left_to_the_installer(cluster, install, publish, tmp_path):
    tarball = publish("scripted", fields={"scripts": {"postinstall": "touch ran"}})
    env = {"PATH": js_path(tmp_path / "bin", "npm11"), "HOME": str(tmp_path)}
    env["npm_config_registry"] = cluster.spare_url()
    ran = f"node_modules/{name_of(tarball)}/ran"
    assert not install(off := lock(tmp_path / "off", tarball), "--ignore-scripts", env=env).stderr
    said = install(on := lock(tmp_path / "on", tarball), env=env).stderr
    assert "running them as `npm ci`" in said and (on / ran).exists() and not (off / ran).exists()


def test_a_lockfile_that_it_does_not_understand_goes_to_the_installer(
    cluster, install, publish, tmp_path
):
    project = lock(tmp_path / "project", tarball := publish("old"))
    lockfile = json.loads((project / "package-lock.json").read_text())
    locked = {name_of(tarball): lockfile.pop("packages")[f"node_modules/{name_of(tarball)}"]}
    lockfile |= {"lockfileVersion": 1, "dependencies": locked}
    (project / "package-lock.json").write_text(json.dumps(lockfile))
    env = {"PATH": js_path(tmp_path / "bin"), "HOME": str(tmp_path), "npm_config_audit": "false"}
    result = install(project, "--json", env=env)
    (line,) = (line for line in result.stderr.splitlines() if line.startswith("keel:"))
    assert "so running `npm ci" in line and result.json["commands"][0]["reason"] in line
    assert installed(project) == {name_of(tarball): "1.0.0"}


@pytest.mark.option("install --no-agent")
def test_an_install_leaves_an_agent_that_does_the_next(cluster, publish, tmp_path):
    tarball, home = publish("twice"), tmp_path / "home"
    keel_install(cluster, lock(tmp_path / "a", tarball), "--no-agent")
    assert not (home / "agent").exists()
    keel_install(cluster, lock(tmp_path / "b", tarball))
    eventually(lambda: control.find(home))
    env = {"PYTHONPROFILEIMPORTTIME": "1"}
    imported = keel_install(cluster, project := lock(tmp_path / "c", tarball), env=env).stderr
    assert "keelmirror.run.launcher" in imported and "asyncio" not in imported
    assert installed(project)


def test_the_agent_can_be_stopped_straight_after_an_install(cluster, publish, tmp_path):
    keel_install(cluster, lock(tmp_path / "project", publish("brief")))
    assert control.stop(tmp_path / "home")


@pytest.mark.parametrize("victim", ["command", "agent"])
def test_a_kill_during_an_install_in_the_agent(cluster, publish, tmp_path, victim):
    project = lock(tmp_path / "project", publish("slow", files={"noise": NOISE[:2_000_000]}))
    with slow_link(cluster.url("mirror-0"), rate=20_000) as link:
        home, mirrors = tmp_path / "home", {"KEEL_MIRRORS": link.url}
        cluster.keel("run", "--", "true", home=home, env=mirrors)
        env = cluster.environment(home) | mirrors
        with subprocess.Popen([*KEEL, "install", project], env=env) as command:
            eventually(lambda: link.delivered > 50_000)
            os.kill(command.pid if victim == "command" else control.find(home).pid, signal.SIGKILL)
            if victim == "command":
                eventually(lambda: is_untouched(project))
            link.rate = math.inf
        if victim == "agent":
            assert command.returncode == 0 and installed(project)


def test_files_get_the_commands_umask_and_not_the_agents(cluster, publish, tmp_path):
    cluster.keel("run", "--", "true", home=tmp_path / "home", umask=0o022)
    keel_install(cluster, project := lock(tmp_path / "project", publish("private")), umask=0o077)
    assert (project / "node_modules").stat().st_mode & 0o777 == 0o700


def test_many_installs_share_one_store_and_one_project(install, publish, tmp_path):
    tarballs = [publish(f"p{n}", files={f"f{i}": f"{n} {i}" for i in range(200)}) for n in range(4)]
    projects = [lock(tmp_path / f"project-{n}", *tarballs) for n in range(3)]
    with ThreadPoolExecutor(6) as threads:
        list(threads.map(install, projects * 2))
    for project in projects:
        assert len(list(project.glob("node_modules/*/f*"))) == 800 and (project / MARKER).exists()
        assert not list(project.rglob(".keel*"))


def test_a_bad_archive_among_many_is_named(cluster, tmp_path):
    tarballs = [npm_tarball(tmp_path / "dist", f"many-{number}") for number in range(120)]
    cluster.publish(tmp_path / "dist")
    keel_install(cluster, project := lock(tmp_path / "good", *tarballs), "--no-agent")
    assert len(installed(project)) == 120
    cluster.publish(bad := npm_tarball(tmp_path, "many-clash", files={"a": "file", "a/b": "below"}))
    project = lock(tmp_path / "bad", *tarballs, bad)
    said = keel_install(cluster, project, "--no-agent", home="fresh", code=1).stderr
    assert "many-clash-1.0.0.tgz cannot be installed" in said and is_untouched(project)


def test_a_terminal_sees_progress(cluster, publish, tmp_path):
    project = lock(tmp_path / "project", publish("slow", files={"noise": NOISE[:2_000_000]}))
    with slow_link(cluster.url("mirror-0"), rate=1_500_000) as link:
        env = cluster.environment(tmp_path / "home") | {"KEEL_MIRRORS": link.url}
        code, shown = on_terminal([*KEEL, "install", "--no-agent", project], env)
    assert code == 0 and "] 0 of 1 packages, " in shown and "installed 1 package" in shown


# Ends the process before its nth change to the project or the store, as a kill would.
DYING = """
import itertools, os, sys
from keelmirror.cli import main
left = itertools.count(int(sys.argv.pop(1)), -1)
def audit(event, arguments):
    if event in ("os.rename", "os.remove", "os.rmdir", "os.mkdir") and not next(left):
        os._exit(137)
sys.addaudithook(audit)
main()
"""


def test_a_kill_at_any_step_never_leaves_a_tree_that_looks_whole(cluster, publish, tmp_path):
    kept, gone, old, new = publish("kept"), publish("gone"), publish("a"), publish("a", "2.0.0")
    keel_install(cluster, lock(tmp_path / "stock", new), "--no-agent")
    project, env, torn = tmp_path / "project", cluster.environment(tmp_path / "home"), 0
    for step in range(1000):
        keel_install(cluster, lock(project, kept, gone, old), "--no-agent")
        assert len(installed(project)) == 3 and not list(project.rglob(".keel*"))
        lock(project, kept, new)
        command = [KEEL[0], "-c", DYING, str(step), "install", "--no-agent", project]
        if not subprocess.run(command, env=env, capture_output=True).returncode:
            break
        if (project / MARKER).exists():
            claimed = json.loads((project / MARKER).read_text())["packages"]
            assert installed(project) == {key[13:]: it["version"] for key, it in claimed.items()}
        else:
            torn += 1
    assert torn and installed(project) == {name_of(kept): "1.0.0", name_of(new): "2.0.0"}


@pytest.mark.mounts
@pytest.mark.parametrize("full", ["project", "home"])
def test_only_the_projects_full_disk_stops_an_install(cluster, publish, tmp_path, full):
    tarball, disk = (
        publish("large", files={"zeros": bytes(6 << 20)}),
        SmallDisk(tmp_path / full, 16),
    )
    try:
        project = lock(disk.path if full == "project" else tmp_path / "project", tarball)
        (ballast := disk.path / "ballast").write_bytes(bytes(12 << 20))
        cluster.prefixes[home := tmp_path / "home"] = disk.prefix
        words = "install", "--no-agent", tmp_path / "project"
        if full == "project":
            said = cluster.keel(*words, home=home, code=1).stderr
            assert "No space left" in said and str(tmp_path / full) in said
            ballast.unlink()
            assert is_untouched(project) and "Traceback" not in said
        cluster.keel(*words, home=home)
        assert not list(project.rglob(".keel*"))
        assert (project / "node_modules" / name_of(tarball) / "zeros").stat().st_size == 6 << 20
    finally:
        del cluster.prefixes[home]
        disk.close()
