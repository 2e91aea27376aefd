"""A machine whose configuration was written before its cluster had an upstream."""

import tomllib

import tomli_w

from tests.support.agent import RunningAgent


def test_the_catalog_tells_it_of_the_upstream(site, upstream, tmp_path):
    cluster, config = site.cluster, tomllib.loads(site.cluster.admin_file.read_text())
    del config["upstreams"]
    (earlier := tmp_path / "earlier.toml").write_text(tomli_w.dumps(config))
    for name in ("fetched", "listed", "revoked"):
        upstream.add_npm(f"earlier-{name}")

    def keel(*words, code=0):
        return cluster.keel(*words, config=earlier, home="earlier", code=code)

    keel("fetch", "pkg:npm/earlier-fetched@1.0.0", "--to", tmp_path)
    keel("fetch", "pkg:npm/earlier-absent@1.0.0", "--to", tmp_path, code=5)
    agent = RunningAgent(cluster, "earlier", {"KEEL_CONFIG": str(earlier)})
    assert agent.get("/npm/earlier-listed").status == 200
    keel("revoke", "pkg:npm/earlier-revoked", "--all-versions", "--reason", "bad", "--yes")
    keel("fetch", "pkg:npm/earlier-revoked@1.0.0", "--to", tmp_path, code=3)
