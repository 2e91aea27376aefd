"""A name that is reserved or imported does not stay with an upstream unnoticed."""

import json

import pytest

from tests.intake.test_takedowns import serve
from tests.intake.test_upstreams import reconfigure
from tests.support import packages
from tests.support.cluster import running_cluster
from tests.support.golang import Proxy, module_zip
from tests.support.operating import token
from tests.support.upstream import Said

TYPOS = "pypi/acme-,npm/@acme/", "npm/%40acme/", "npm/acme/", "pypi/ acme-", "npm/@ac me"
TYPOS += "npm/@acme/**", "npm/@acme-*/*", "npm/*-acme", "maven/com/acme"


@pytest.mark.parametrize("prefix", TYPOS)
def test_a_prefix_that_no_name_has_is_refused(tmp_path, prefix):
    options = {"upstream": "npm=http://127.0.0.1:9", "reserve": prefix}
    with running_cluster(tmp_path, start=False, **options) as cluster:
        assert "is not how any" in cluster.up(code=2).output


def test_such_a_prefix_in_a_saved_file_gives_a_warning_and_the_others_count(make_site):
    site = make_site()
    site.upstream.add_npm("@acme-labs/lib")
    reconfigure(site, reserved=(TYPOS[1], "npm/@acme*"))
    site.warns("protects nothing")
    assert "reserved" in site.fetch("pkg:npm/@acme-labs/lib@1.0.0", code=5).json["reason"]


@pytest.mark.parametrize("pattern", ["@acme-*/*", "@acme/**", "acme-*-ui"])
def test_a_star_that_is_not_last_is_refused_in_every_pattern(site, pattern):
    upstreams = (f"--upstream={it}={site.upstream.url}/{it}" for it in ("npm", "npm:team"))
    names = f"--upstream-names=npm:team={pattern}"
    assert (
        pattern in site.keel("up", "--dir", site.cluster.folder, *upstreams, names, code=2).output
    )
    words = (
        "issue",
        "ci",
        "--scope",
        "publish",
        "--out",
        site.folder() / "ci.toml",
        "--prefix",
        f"npm/{pattern}",
    )
    assert "only at the end" in token(site.cluster, *words, code=2).output


def test_a_saved_pattern_with_an_inner_star_covers_all_that_starts_like_it(make_site):
    site = make_site()
    site.upstream.add_npm("@acme-web/ui")
    reconfigure(site, reserved=("npm/@acme-*/*",))
    site.warns("counts as 'npm/@acme-*'")
    assert "reserved" in site.fetch("pkg:npm/@acme-web/ui@1.0.0", code=5).json["reason"]


def test_a_reserved_crate_is_reserved_in_both_spellings(make_site, team):
    site = make_site(upstream=f"cargo={team.url}", reserve=["cargo/acme-", "cargo/corp_"])
    for name in ("acme_billing", "acme-billing", "corp-billing"):
        assert "reserved" in site.fetch(f"pkg:cargo/{name}@1.0.0", code=5).json["reason"]
    assert not [path for path in team.hits if "billing" in path]


def test_an_import_names_a_file_whose_project_stays_with_its_upstream(make_site, tmp_path):
    site, used = make_site(), packages.wheel(tmp_path, "billing")
    packages.wheel(tmp_path, "ledger")
    site.upstream.add_file("billing", used.name, used.read_bytes())
    site.fetch("pkg:pypi/billing@1.0")
    for _ in range(2):
        report = site.keel("import", "--json", tmp_path, code=1).json
        (problem,) = report["problems"]
        assert used.name in problem and "came from an upstream" in problem
    assert (report["imported"], report["present"]) == (0, 1)


def test_a_saved_topology_with_the_limits_of_earlier_releases_opens(make_site):
    site = make_site()
    before, path = site.cluster.deployment.topology, site.cluster.folder / "deployment.json"
    record = json.loads(path.read_text())
    record["topology"]["intake"] |= {"max-revoked": 5, "max-revoked-admitted": 1}
    path.write_text(json.dumps(record | {"before": record}))
    assert site.cluster.deployment.topology == before


def test_an_import_tells_no_upstream_of_its_names_and_needs_none(make_site, team):
    site = make_site(refresh=3600)
    team.add_python("secret")
    site.upstream.twists[".*"] = lambda _: Said(503)
    assert site.keel("import", "--json", f"pypi={team.url}/simple").json["imported"] == 1
    assert not site.upstream.hits["/simple/secret/"]


def test_an_import_from_a_registry_that_is_an_upstream_keeps_its_yanks(make_site):
    site = make_site(refresh=3600)
    site.upstream.add_python("ours", "1")
    yanked = site.upstream.add_python("ours", "2", listed={"yanked": "broken"})["filename"]
    assert site.listing("ours")[yanked]["yanked"]
    site.keel("import", f"pypi={site.upstream.url}/simple")
    site.agent.catch_up()
    assert site.listing("ours")[yanked].get("yanked") == "broken"


def test_a_path_within_a_named_upstreams_module_is_asked_of_no_other(make_site, team):
    upstreams = [f"golang={team.url}/public", f"golang:team={team.url}/team"]
    site = make_site(upstream=upstreams, upstream_names="golang:team=corp.example/lib")
    site.fetch("pkg:golang/corp.example/lib/secret@v1.0.0", code=5)
    assert not [path for path in team.hits if path.startswith("/public/corp")]
    assert [path for path in team.hits if path.startswith("/team/")]


@pytest.mark.parametrize("ours", ["published", "reserved", "a named upstream's"])
def test_upstream_hears_of_no_start_of_a_private_path(make_site, team, tmp_path, ours):
    Proxy(tmp_path / "served/public").add(outer := "corp.example/oss")
    serve(team, tmp_path / "served")
    paths = "corp.example/team/lib", f"{outer}/internal"
    options = {"upstream": [f"golang={team.url}/public"]}
    if ours == "reserved":
        options["reserve"] = [f"golang/{it}" for it in paths]
    elif ours != "published":
        options["upstream"].append(f"golang:team={team.url}/team")
        options["upstream_names"] = f"golang:team={','.join(paths)}"
    site = make_site(**options)
    if ours == "published":
        site.cluster.publish(*(module_zip(site.folder(), it, "v1.0.0") for it in paths))
    for start in ("corp.example/team", "corp.example", outer):
        for end in ("@v/list", "@latest", "@v/v1.0.0.info", "@v/main.info"):
            assert site.agent.get(f"/golang/{start}/{end}").status == 404
    assert not [it for it in team.hits if "corp" in it]
    site.fetch(f"pkg:golang/{outer}@v1.0.0")
    assert site.agent.get(f"/golang/{outer}/@v/list").body.split() == [b"v1.0.0"]
