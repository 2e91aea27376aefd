"""Open bugs of upstreams and other indexes."""

import pytest

from tests.intake.conftest import site, team
from tests.intake.test_other_indexes import proxy
from tests.support.known_bugs import expect_fixed
from tests.support.paths import Trial
from tests.support.pythons import Python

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
