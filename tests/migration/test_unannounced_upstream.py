"""A new agent of a cluster whose intake has not said where its upstream is."""

from tests.migration.upgrading import old_cluster
from tests.support.agent import RunningAgent
from tests.support.released import FORMAT_2, released_keel
from tests.support.upstream import running_upstream

JSON = "application/vnd.pypi.simple.v1+json"


def test_a_release_that_the_catalog_lacks_makes_no_namesake(tmp_path_factory, tmp_path, releases):
    with (
        old_cluster(tmp_path_factory, released_keel(releases, FORMAT_2), intake=True) as site,
        running_upstream(tmp_path / "team") as team,
    ):
        first = site.upstream.add_python("library")["filename"]
        agent = RunningAgent(site.new)

        def ask(index):
            return agent.get(f"{index.url}/simple/library/", Accept=JSON)

        assert ask(site.upstream).status == 200
        site.new.kill(*site.new.names("intake"))
        site.upstream.add_python("library", "2.0")
        assert (answer := ask(site.upstream)).status == 200, answer
        assert [it["filename"] for it in answer.json["files"]] == [first]

        team.add_python("library", "3.0")
        assert "no file in common" in ask(team).json["detail"]
        team.add_python("library", files={"ours": ""})
        assert "differ" in ask(team).json["detail"]
