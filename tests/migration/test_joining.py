"""Joining is turned on in a cluster that 0.4.0 has made, with the CA that it has."""

import pytest

from tests.migration.upgrading import answer
from tests.support.joining import joining
from tests.support.packages import wheel


@pytest.mark.option("admin join-token --offline")
def test_a_mirror_joins_and_the_old_files_trust_it(make_0_4_0, tmp_path):
    site = make_0_4_0(mirrors=1, tls=True, signers=0)
    cluster, vault = site.new, tmp_path / "vault"
    site.old.publish(wheel(tmp_path, "alpha"))
    (old_file := tmp_path / "client.toml").write_bytes(cluster.client_file.read_bytes())
    (cluster.folder / "offline").rename(vault)
    site.upgrade()
    with joining(cluster) as region:
        words = "--region=x", "--out", tmp_path / "none", "--dir", cluster.folder
        assert "--offline" in cluster.keel("admin", "join-token", *words, code=1).stderr
        region.token(tmp_path / "first", "--offline", vault)
        region.token(tmp_path / "second")
        region.await_listed(mirror := region.start(tmp_path / "second"))
        only = {"config": old_file, "env": {"KEEL_MIRRORS": mirror.url}}
        assert answer(cluster, "pkg:pypi/alpha@1.0", **only).state == "allowed"
        assert [it["serving"] for it in site.old.status(**only)["nodes"]] == [True]
