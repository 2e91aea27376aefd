"""Each of Cargo's registries has its own names, and none gets another's crate."""

import json

import pytest

from tests.support import cargo
from tests.support.cluster import running_cluster
from tests.support.paths import Trial


@pytest.fixture
def team(tmp_path):
    with cargo.Index(tmp_path / "team").served() as index:
        yield index


def name_registry(trial, url):
    with (trial.user / ".cargo/config.toml").open("a") as file:
        file.write(f'\n[registries.team]\nindex = "sparse+{url}"\n')


def test_a_registry_that_fails_gives_no_public_crate(site, trial, name, team):
    site.index.add(name, "1.9.0"), team.add(name)
    team.page(name).write_text("<html>down for maintenance</html>\n")
    name_registry(trial, team.url)
    cargo.project(trial.project, {name: {"version": "1", "registry": "team"}}, [name])
    assert "may have a project of its own" in trial.run("cargo", "run", code=101).stderr


def test_a_named_upstreams_crate_is_served_in_its_name_alone(tmp_path, team):
    with cargo.Index(tmp_path / "public").served() as public:
        public.add("config"), team.add("config", "1.2.0")
        upstreams = [f"cargo={public.url}", f"cargo:team={team.url}"]
        with running_cluster(tmp_path, upstream=upstreams, mirrors=1, workers=1) as cluster:
            trial = Trial(cluster, tmp_path / "machine", "cargo")
            with trial.stack:
                cargo.equip(trial, public.url)
                name_registry(trial, team.url)
                cargo.project(trial.project, {"config": "1"}, ["config"])
                assert "from the upstream `team`" in trial.run("cargo", "run", code=101).stderr
                ours = {"config": {"version": "1", "registry": "team"}}
                cargo.project(trial.project, ours, ["config"])
                assert trial.run("cargo", "run").stdout == "got config 1.2.0\n"


def test_an_upstreams_index_answers_a_client_that_is_not_cargo(site, trial, name):
    site.index.add(name)
    site.cluster.revoke(f"pkg:cargo/{name}@1.0.0")
    site.index.add(name, "1.1.0")
    said = trial.run("curl", "-sf", f"{site.index.url}{name[:2]}/{name[2:4]}/{name}").stdout
    offered = [it["vers"] for it in map(json.loads, said.splitlines()) if not it["yanked"]]
    assert offered == ["1.1.0"]


def test_a_crate_that_the_catalog_has_listed_is_not_downloaded_again_to_compare(tmp_path):
    with cargo.Index(tmp_path / "public", "files").served() as index:
        index.add("config")
        with running_cluster(tmp_path, upstream=f"cargo={index.url}", mirrors=1) as cluster:
            for machine in ("first", "second"):
                index.hits.clear()
                trial = Trial(cluster, tmp_path / machine, "cargo")
                with trial.stack:
                    cargo.equip(trial, index.url)
                    cargo.project(trial.project, {"config": "1"}, ["config"])
                    trial.run("cargo", "fetch")
        assert not index.hits["/files/config/1.0.0/download"]
