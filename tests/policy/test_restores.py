"""The policy and restrictions across a restore, and a mirror that returns after it."""

from tests.cluster.test_restores import A, M, on_replica, restore_without_mirrors
from tests.support.authority import healthy, status
from tests.support.cluster import eventually
from tests.support.packages import npm_tarball

AGPL = {"license": "AGPL-3.0-only"}


def deny(cluster, *licenses):
    (path := cluster.base / "policy.toml").write_text(f"deny-licenses = {[*licenses]!r}")
    cluster.keel("policy", "apply", path, "--yes")


def fetch(cluster, name, **options):
    return cluster.keel("fetch", f"pkg:npm/{name}@1.0.0", "--to", "out", **options)


def test_a_late_merge_brings_the_stricter_policy_and_names_what_both_have_changed(
    make_cluster, tmp_path
):
    def restrict(*words):
        cluster.keel("restrict", *words, "--dir", cluster.folder)

    cluster = make_cluster(mirrors=1)
    cluster.publish(npm_tarball(tmp_path, "copyleft", fields=AGPL))
    deny(cluster, "SSPL-1.0")
    on_replica(cluster, "backup", tmp_path / "backup")
    deny(cluster, "SSPL-1.0", "AGPL-3.0-only")
    restrict("npm/pay-", "--allow", "client")
    healthy(cluster, M, status(cluster, A)["version"])
    restore_without_mirrors(cluster, tmp_path / "backup")
    restrict("npm/pay-", "--disallow", "client")
    cluster.start(M)
    eventually(lambda: "the restriction of npm/pay-" in str(cluster.status()["warnings"]))
    cluster.publish(npm_tarball(tmp_path, "newer", fields=AGPL))
    for name in ("copyleft", "newer"):
        eventually(lambda name=name: "AGPL" in fetch(cluster, name, code=None).stderr)


def test_a_late_merge_releases_no_file_that_the_policy_in_force_denies(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    cluster.publish(npm_tarball(tmp_path, "copyleft", fields=AGPL))
    deny(cluster, "AGPL-3.0-only")
    on_replica(cluster, "backup", tmp_path / "backup")
    deny(cluster)
    healthy(cluster, M, status(cluster, A)["version"])
    restore_without_mirrors(cluster, tmp_path / "backup")
    deny(cluster, "AGPL-3.0-only")
    cluster.start(M)
    healthy(cluster, M, status(cluster, A)["version"])
    fetch(cluster, "copyleft", code=3)


def test_a_file_that_a_late_merge_brings_is_judged(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    on_replica(cluster, "backup", tmp_path / "backup")
    cluster.publish(npm_tarball(tmp_path, "copyleft", fields=AGPL), npm_tarball(tmp_path, "fine"))
    fetch(cluster, "copyleft"), fetch(cluster, "fine")
    restore_without_mirrors(cluster, tmp_path / "backup")
    deny(cluster, "AGPL-3.0-only")
    cluster.start(M)
    healthy(cluster, M, status(cluster, A)["version"])
    fetch(cluster, "copyleft", code=3, home="fresh")
    eventually(lambda: "AGPL" in fetch(cluster, "copyleft", code=3).stderr, 120)
    eventually(lambda: not fetch(cluster, "fine", code=None).returncode, 120)


def test_a_restore_holds_no_file_whose_bytes_are_away(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    deny(cluster, "AGPL-3.0-only")
    on_replica(cluster, "backup", tmp_path / "backup")
    cluster.publish(npm_tarball(tmp_path, "fine"))
    healthy(cluster, M, status(cluster, A)["version"])
    cluster.wipe(A)
    on_replica(cluster, "restore", tmp_path / "backup")
    cluster.up()
    deny(cluster, "AGPL-3.0-only")  # which returns once every file is judged
    assert "licence" not in cluster.keel("log", "--action", "hold").stdout
