"""Open bugs of upstreams and other indexes."""

import pytest

from tests.intake.conftest import site, team
from tests.intake.test_other_indexes import proxy
from tests.migration.upgrading import answer, old_cluster
from tests.support.cluster import eventually
from tests.support.known_bugs import expect_fixed
from tests.support.packages import npm_tarball
from tests.support.paths import Trial
from tests.support.pythons import Python
from tests.support.released import RELEASE_0_3_0, released_keel

__all__ = ["site", "team"]


@pytest.mark.known_bug("intake-proxy-with-deleted-release-refuses-range")
def test_a_range_installs_behind_a_proxy_that_has_kept_a_deleted_release(site, team, tmp_path):
    """The install is refused: the proxy is taken for an index with a project of its own."""

    def install(machine, mode="revoked", **options):
        trial = Trial(site.cluster, tmp_path / machine, mode=mode)
        with trial.stack:
            py = Python(trial, "uv")
            py.use_index(f"{team.url}/simple/")
            return trial.run(*py.install, "lib>=1.0", **options)

    for version in ("1.0", "2.0"):
        site.upstream.add_python("lib", version)
    proxy(team, site.upstream, "lib")
    install("exact-proxy")
    team.add_python("lib", "1.5")
    install("without-keel", "control")
    result = install("with-keel", code=None)
    expect_fixed(result.returncode == 0, result.output)


@pytest.mark.known_bug("stop-upgrade-keeps-repacked-copy")
def test_a_copy_that_0_3_0_admitted_is_stopped_with_the_original(tmp_path_factory, tmp_path):
    program = released_keel(tmp_path, RELEASE_0_3_0)
    with old_cluster(tmp_path_factory, program, intake=True, mirrors=1) as cluster:
        cluster.upstream.add_npm("original")
        for name in ("earlier", "later"):
            repacked = npm_tarball(tmp_path / name, "original", files={"padding": name})
            cluster.upstream.add_npm(name, data=repacked.read_bytes())
        for name in ("original", "earlier"):
            assert answer(cluster.old, f"pkg:npm/{name}@1.0.0").state == "allowed"
        cluster.old.down()
        cluster.new.up()
        assert answer(cluster.new, "pkg:npm/later@1.0.0").state == "allowed"
        cluster.new.revoke("pkg:npm/original@1.0.0")
        eventually(lambda: answer(cluster.new, "pkg:npm/later@1.0.0").state == "revoked")
        state = answer(cluster.new, "pkg:npm/earlier@1.0.0").state
        expect_fixed(state == "revoked", f"the earlier copy is {state}")
