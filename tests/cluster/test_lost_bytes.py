"""Bytes that a restore has lost do not block the rest of their project."""

import asyncio
import os
import shutil
import sys
from contextlib import closing

import pytest

from keelmirror.authority.recovery.editor import Editor
from keelmirror.authority.rules import auditing, staged_publishes
from keelmirror.authority.rules.lost_files import MARKS_DUE
from keelmirror.authority.rules.reservations import RESERVED
from keelmirror.catalog.store import Catalog
from keelmirror.ecosystems.targets import parse_target
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import AuditEvent, Entry
from keelmirror.verify.roots import Root
from keelmirror.wire.writes import Publish
from tests.cluster.test_restores import A, M, on_replica, restore_without_mirrors
from tests.intake.conftest import JSON, make_site
from tests.support import cargo
from tests.support.agent import RunningAgent
from tests.support.authority import has_bytes, healthy, publish, status, stored, upload, warnings
from tests.support.cargo import CARGO
from tests.support.cluster import KEEL, eventually
from tests.support.packages import npm_tarball, wheel
from tests.support.tools import js_path

__all__ = ["make_site"]


def restore(cluster, backup):
    healthy(cluster, M, status(cluster, A)["version"])
    cluster.wipe(A)
    on_replica(cluster, "restore", backup)
    cluster.start(A)
    version = status(cluster, A)["version"]
    eventually(lambda: status(cluster, M).get("version", 0) >= version)


def test_no_installer_steps_back_from_a_lost_npm_version(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    cluster.publish(*(npm_tarball(tmp_path, it, "1.0.0") for it in ("lib", "held")))
    on_replica(cluster, "backup", tmp_path / "backup")
    env = {"PATH": js_path(tmp_path / "js"), "HOME": str(tmp_path)}

    def npm(*words, **options):
        command = "run", "--", "npm", *words, "--fetch-retries=0"
        return cluster.keel(*command, cwd=tmp_path, env=env, **options)

    (tmp_path / "package.json").write_text("{}")
    npm("install", "lib@1.0.0", home="earlier")
    cluster.publish(later := npm_tarball(tmp_path, "lib", "1.1.0"))
    cluster.publish(npm_tarball(tmp_path, "held", "1.1.0"))
    restore(cluster, tmp_path / "backup")
    agent = RunningAgent(cluster)
    assert (answer := agent.get("/npm/lib")).status == 503 and b"were lost" in answer.body
    npm("ci")
    said = npm("install", "lib@latest", code=1).stderr
    assert "pkg:npm/lib@1.1.0" in said and "were lost" in said
    cluster.keel("hold", "pkg:npm/held@1.1.0", "--reason", "lost")
    eventually(lambda: agent.get("/npm/held").status == 200)
    cluster.publish(later)
    eventually(lambda: "1.1.0" in agent.get("/npm/lib").json.get("versions", ()))


def test_cargo_does_not_step_back_from_a_lost_version_and_builds_what_is_locked(
    make_cluster, tmp_path
):
    cluster = make_cluster(mirrors=1, max_age=90)
    cluster.publish(cargo.crate(tmp_path, "lib", "1.0.0"))
    cargo.project(folder := tmp_path / "app", {"lib": "1"})
    env = {"PATH": f"{CARGO.parent}:{os.environ['PATH']}", "HOME": str(tmp_path)}

    def run(*words, **options):
        return cluster.keel("run", "--", "cargo", *words, cwd=folder, env=env, **options)

    run("generate-lockfile", home="earlier")
    on_replica(cluster, "backup", tmp_path / "backup")
    cluster.publish(cargo.crate(tmp_path, "lib", "1.1.0"))
    restore(cluster, tmp_path / "backup")
    run("fetch", "--locked")
    (folder / "Cargo.lock").unlink()
    assert "were lost" in run("generate-lockfile", "--config=net.retry=0", code=101).stderr


def test_a_manifest_that_is_only_missing_leaves_no_version_out(make_cluster, tmp_path):
    """Beside one that is marked as lost. Otherwise a mirror could choose the version."""
    cluster = make_cluster(mirrors=1)
    cluster.publish(*(npm_tarball(tmp_path, "lib", it) for it in ("1.0.0", "1.1.0")))
    on_replica(cluster, "backup", tmp_path / "backup")
    cluster.publish(npm_tarball(tmp_path, "other", "1.0.0"))
    restore(cluster, tmp_path / "backup")
    with closing(Catalog(cluster.data(A) / "catalog")) as catalog:
        eventually(lambda: not catalog.view().setting(*MARKS_DUE), what="the end of the marking")
        cluster.kill(A)
        leaves = catalog.view().leaves(parse_target("pkg:npm/lib@1.1.0").prefix)
        manifests = [it.manifest.digest for _, it in leaves if type(it) is Entry]
    with stored(cluster, A) as store:
        store.erase(manifests)
    cluster.start(A)
    assert RunningAgent(cluster).get("/npm/lib").status >= 400


def test_a_backed_up_file_is_listed_although_upstreams_later_page_is_lost(make_site, tmp_path):
    cluster = (site := make_site(mirrors=1)).cluster
    site.upstream.add_python("lib", "1.0")
    site.python("uv", "lib==1.0")
    on_replica(cluster, "backup", tmp_path / "backup")
    version = status(cluster, A)["version"]
    site.upstream.add_python("lib", "1.1")
    eventually(lambda: status(cluster, A)["version"] > version)
    cluster.kill(*cluster.names("intake"))  # as in an outage, nothing fetches the page again
    restore(cluster, tmp_path / "backup")
    site.fetch("pkg:pypi/lib@1.0")
    answer = RunningAgent(cluster, "fresh").get("/pypi/simple/lib/", Accept=JSON)
    assert answer.status == 200 and "1.0" in answer.json["versions"]


def test_the_refusal_of_a_file_that_a_restore_lost_says_so(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    cluster.publish(wheel(tmp_path, "lib", "1.0"))
    on_replica(cluster, "backup", tmp_path / "backup")
    cluster.publish(wheel(tmp_path, "lib", "2.0"))
    restore(cluster, tmp_path / "backup")
    cluster.keel("fetch", "pkg:pypi/lib@1.0", "--to", "out")
    said = cluster.keel("fetch", "pkg:pypi/lib@2.0", "--to", "out", "--timeout=5", code=6).stderr
    assert "lost" in said and "try again" not in said
    eventually(lambda: "a restore has lost" in str(warnings(cluster, A)))


@pytest.mark.parametrize("replicas", [1, 3], ids=["restored", "merged"])
def test_the_rest_of_a_publish_that_the_backup_caught_halfway_is_marked(
    make_cluster, tmp_path, replicas
):
    async def staging(plan):
        ops = [Publish(upload("rest").entry)]
        return [
            it async for it in staged_publishes.staging(plan, "n", "ci", b"", ops, TimeSlicer())
        ]

    cluster = make_cluster(authorities=replicas, mirrors=1)
    publish(cluster, [upload("first")])
    on_replica(cluster, "backup", tmp_path / "backup")
    with closing(Catalog(tmp_path / "backup/catalog")) as catalog:
        editor = Editor(catalog, Root(cluster.admin_config.root.encode()))
        editor.plan.put_setting(RESERVED, "n", parse_target("pkg:pypi/rest").prefix)
        auditing.record(
            editor.plan, AuditEvent(editor.plan.version, 0, 1, "ci", "publish", "", b"")
        )
        editor.take(asyncio.run(staging(editor.plan)))
    cluster.wipe(A)
    others = (f"--without={it}" for it in cluster.names() if it != A)
    on_replica(cluster, "restore", tmp_path / "backup", *others)
    cluster.start(A, wait=False)  # any other replicas go on, and merge it
    eventually(lambda: "a restore has lost" in warnings(cluster, A), 120)


def test_a_repair_on_an_empty_disk_marks_what_is_lost(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    cluster.publish(lost := wheel(tmp_path, "lib", "1.0"))
    healthy(cluster, M, status(cluster, A)["version"])
    cluster.wipe(A)
    cluster.kill(M)
    shutil.rmtree(cluster.data(M) / "blobs", ignore_errors=True)
    cluster.start(M, wait=False)
    eventually(lambda: status(cluster, M))
    on_replica(cluster, "repair")
    cluster.start(A)
    eventually(lambda: "a restore has lost" in warnings(cluster, A))
    cluster.publish(lost)
    eventually(lambda: not warnings(cluster, A))


def test_lost_files_take_no_room_from_a_new_one_that_a_follower_has_missed(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1)
    on_replica(cluster, "backup", tmp_path / "backup")
    healthy(cluster, M, publish(cluster, [upload(f"p{it}") for it in range(1500)]).version)
    restore_without_mirrors(cluster, tmp_path / "backup")
    shutil.rmtree(cluster.data(M) / "blobs", ignore_errors=True)
    limit = "from keelmirror.authority.serving import inventory; inventory.MOST_REMEMBERED = 100"
    (tmp_path / "sitecustomize.py").write_text(limit)
    names = cluster.names("authority")
    cluster.prefixes |= dict.fromkeys(names, ("env", f"PYTHONPATH={tmp_path}"))
    cluster.restart(*names)
    cluster.start(M, wait=False)
    eventually(lambda: all("a restore has lost" in warnings(cluster, it) for it in names), 120)
    cluster.pause(follower := next(it for it in names if it != cluster.leader()))
    publish(cluster, [new := upload("new")])
    cluster.resume(follower)
    eventually(lambda: has_bytes(cluster, follower, new))


@pytest.mark.parametrize("size", [1000, 3 << 20])
def test_a_held_file_comes_back_from_the_mirror_that_has_it(make_cluster, tmp_path, size):
    cluster = make_cluster(mirrors=1)
    on_replica(cluster, "backup", tmp_path / "backup")
    publish(cluster, [held := upload("held", size=size)])
    cluster.keel("fetch", "pkg:pypi/held@1.0", "--to", "out")
    eventually(lambda: has_bytes(cluster, M, held))
    cluster.keel("hold", "pkg:pypi/held@1.0", "--reason", "odd")
    restore(cluster, tmp_path / "backup")
    eventually(lambda: has_bytes(cluster, A, held))


@pytest.mark.parametrize("is_listed", [True, False])
def test_pip_is_told_that_the_wheel_which_it_chose_is_lost(make_cluster, tmp_path, is_listed):
    cluster = make_cluster(mirrors=1)
    if is_listed:  # since the backup has a wheel with the same manifest
        cluster.publish(wheel(tmp_path, "other", "1.0"))
    on_replica(cluster, "backup", tmp_path / "backup")
    cluster.publish(wheel(tmp_path, "lib", "1.0"))
    restore(cluster, tmp_path / "backup")
    index = f"--index-url={RunningAgent(cluster).url}/pypi/simple/"
    pip = sys.executable, "-m", "pip", "install", index, "--retries=0", "--target=out", "lib"
    assert "were lost" in cluster.keel("run", "--", *pip, code=None).stderr


def test_a_merge_that_a_crash_breaks_off_marks_what_is_lost(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    on_replica(cluster, "backup", tmp_path / "backup")
    healthy(cluster, M, publish(cluster, [upload("lost")]).version)
    restore_without_mirrors(cluster, tmp_path / "backup")
    shutil.rmtree(cluster.data(M) / "blobs", ignore_errors=True)
    program = """if True:
        import os, runpy
        from keelmirror.authority.recovery.merge import Merge
        Merge._audit_log = lambda self: (os._exit(9) for _ in "1")
        runpy.run_module("keelmirror", run_name="__main__")
    """
    cluster.stop(A)
    cluster.start(M, wait=False)
    cluster.program = KEEL[0], "-c", program
    on_replica(cluster, "authority", code=9)
    cluster.program = KEEL
    cluster.start(A)
    eventually(lambda: "a restore has lost" in warnings(cluster, A))
