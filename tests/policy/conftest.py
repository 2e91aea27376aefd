import pytest
import tomli_w

from tests.intake.conftest import Site
from tests.support.cluster import running_cluster
from tests.support.maven import Repository
from tests.support.upstream import running_upstream


class PolicySite(Site):
    def apply(self, *options, code=0, config=None, **rules):
        path = self.folder() / "policy.toml"
        path.write_text(tomli_w.dumps({key.replace("_", "-"): it for key, it in rules.items()}))
        return self.keel("policy", "apply", path, *options or ["--yes"], code=code, config=config)

    def waive(self, target, seconds=3600, **options):
        words = "--for", str(seconds), "--reason", "a hotfix", "--json"
        return self.keel("waive", target, *words, **options).json

    def refusal(self, target):
        result = self.fetch(target, code=3)
        assert not result.files
        return result.json["message"]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    central = Repository(tmp_path_factory.mktemp("central"))
    with running_upstream(tmp_path_factory.mktemp("upstream")) as upstream, central.served():
        upstreams = [*upstream.options["upstream"], f"maven={central.url}"]
        options = {"upstream": upstreams, "feed": f"{upstream.url}/feed.json", "refresh": 2}
        options |= {"mirrors": 1, "workers": 1, "authorities": 1}
        with running_cluster(tmp_path_factory.mktemp("keel"), **options) as cluster:
            site = PolicySite(cluster, upstream)
            site.central = central
            yield site
