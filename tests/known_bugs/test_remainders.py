"""What is left of bugs of the cluster, images and installs that were only narrowed."""

import time

import pytest

from tests.cluster.test_restores import A, M, on_replica
from tests.containers.test_derived import COPY, built, publish
from tests.containers.test_runtimes import node, pulled, site
from tests.install.test_build_hooks import it, running, upstream
from tests.installers.conftest import trial
from tests.installers.test_pdm import installed, pdm
from tests.support import authority
from tests.support.cluster import eventually
from tests.support.faults import SmallDisk
from tests.support.known_bugs import expect_fixed
from tests.support.operating import admin
from tests.support.packages import wheel

__all__ = ["it", "node", "pdm", "running", "site", "trial", "upstream"]


@pytest.mark.known_bug("replace-replica-deletes-last-copy")
def test_a_replica_with_the_last_copy_of_a_file_is_not_replaced_unasked(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1)
    _, second, away = cluster.names("authority")
    on_replica(cluster, "backup", backup := tmp_path / "backup")
    version = authority.publish(cluster, [authority.upload("later")]).version
    eventually(lambda: authority.status(cluster, away).get("whole", 0) >= version, 120)
    authority.healthy(cluster, M, version)
    cluster.stop(away)
    cluster.wipe(A, second)
    on_replica(cluster, "restore", backup, "--without", second, "--without", away)
    cluster.start(A, second, wait=False)
    eventually(lambda: not cluster.keel("vouch", A, second, code=None).returncode, 120)
    eventually(lambda: all(authority.status(cluster, n).get("shortfall") for n in (A, second)), 120)

    def decided():
        said = admin(cluster, "replace-replica", away, "--timeout", "120", code=None)
        return (not said.returncode or "only cop" in said.stderr) and [said]

    (replaced,) = eventually(decided, 120)
    words = "fetch", "pkg:pypi/later@1.0", "--to", "out", "--timeout", 10
    is_kept = replaced.returncode or not cluster.keel(*words, code=None).returncode
    expect_fixed(is_kept, replaced.output)


@pytest.mark.known_bug("image-pushed-child-of-stopped-base-starts")
@pytest.mark.mounts
@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_an_image_that_was_pushed_before_its_bases_stop_does_not_start(node):
    node.set_up("--strict")
    base, text, digest = pulled(node)
    publish(node, built(node, "child", base, COPY))
    node.agent.revoke(digest, reason="mines coins")
    assert "mines coins" in node.refusal(base)
    done = node.host.podman("run", "--rm", "child", code=None)
    expect_fixed(done.stdout != text, done.output)


@pytest.mark.known_bug("install-keeps-build-of-revoked-backend")
def test_an_install_that_is_handed_over_whole_keeps_no_build_of_a_stopped_package(it):
    it.publish(*(wheel(it.dist, it.name, version) for version in ("1.0", "2.0")))
    it.add_sdist(name := f"{it.name}source", requires=[it.name])
    it.lock(name)
    it.env["UV_NO_EDITABLE"] = "1"
    assert "no-editable" in it.keel("install").stderr
    assert f"{it.name}-2.0" in it.had(name)
    it.cluster.revoke(f"pkg:pypi/{it.name}@2.0", "--wait")
    it.keel("agent", "--stop")
    said = it.keel("install", code=None)
    expect_fixed(said.returncode == 3 or f"{it.name}-2.0" not in it.had(name), said.output)


@pytest.mark.known_bug("install-pdm-passes-outdated-lockfile")
def test_pdm_exits_3_for_a_revoked_package_in_its_lockfile(pdm):
    pdm.publish(wheel(pdm.dist, pdm.name, "1.0.0"))
    project = installed(pdm, "app", pdm.name)
    pdm.revoke()
    codes = {"installed": pdm.run("pdm", "sync", cwd=project, code=None).returncode}
    pdm.plain("rm", "-rf", project / ".venv")
    codes["new"] = pdm.keel("install", cwd=project, code=None).returncode
    assert not [*project.glob(f".venv/lib/*/*/{pdm.name}/__init__.py")]
    expect_fixed(set(codes.values()) == {3}, codes)


@pytest.mark.known_bug("restore-refused-where-backup-fits")
@pytest.mark.mounts
def test_a_replica_that_returns_empty_copies_all_that_fits_on_its_disk(make_cluster, request):
    cluster = make_cluster(authorities=3, mirrors=1)
    away = cluster.names("authority")[-1]
    files = [authority.upload(f"big{at}", size=3 << 19) for at in range(40)]
    version = authority.publish(cluster, files).version
    cluster.wipe(away)
    request.addfinalizer((disk := SmallDisk(cluster.data(away), 300)).close)
    (disk.path / "ballast").write_bytes(bytes(222 << 20))  # which leaves 78 MiB for 60
    cluster.prefixes[away] = disk.prefix
    cluster.start(away, wait=False)
    end = time.monotonic() + 30

    def is_whole():
        return authority.status(cluster, away).get("whole", 0) >= version

    eventually(lambda: is_whole() or time.monotonic() > end)
    expect_fixed(is_whole(), authority.status(cluster, away))
