from tests.policy.conftest import PolicySite
from tests.support.upstream import running_upstream


def test_an_old_release_that_was_just_admitted_is_not_young(make_cluster, tmp_path):
    with running_upstream(tmp_path) as upstream:
        options = {"refresh": 3600, "mirrors": 1, "workers": 1, "authorities": 1}
        site = PolicySite(make_cluster(**upstream.options | options), upstream)
        upstream.add_npm("old")
        site.fetch("pkg:npm/old@1.0.0")
        assert site.apply("--dry-run", "--json", min_age=86400).json["stopped"] == []
