"""An artifact whose versions lie in two upstreams comes from the first alone."""

import shutil

import pytest

from tests.support import maven
from tests.support.maven import GROUP, Repository
from tests.support.paths import Trial


@pytest.fixture
def central(tmp_path):
    with Repository(tmp_path / "central").with_plugins().served() as repository:
        yield repository


@pytest.fixture
def team(tmp_path):
    with Repository(tmp_path / "team").served() as repository:
        yield repository


@pytest.fixture
def trial(central, team, make_cluster, tmp_path):
    """A machine whose cluster has both repositories as upstreams."""
    upstreams = [f"maven={central.url}", f"maven:team={team.url}"]
    cluster = make_cluster(mirrors=1, workers=1, upstream=upstreams)
    trial = Trial(cluster, tmp_path / "machine", "maven")
    with trial.stack:
        maven.equip(trial, central.url)
        yield trial


def test_a_version_that_only_the_other_has_is_refused_with_what_to_do(trial, central, team):
    """Or a stranger's upload would take the place of a version that the team's has lost."""
    jars = [central.add("parser", "1.1"), team.add("parser", "1.0-team1")]
    both = "\n".join(maven.gradle_repository(f"'{it.url}'") for it in (central, team))

    def failures(start):
        for jar in (it.with_suffix(".jar") for it in reversed(jars)):
            maven.gradle_project(trial.project, [f"'{GROUP}:parser:{jar.parent.name}'"], both)
            shutil.rmtree(out := trial.project / "out", ignore_errors=True)
            result = start("gradle", "gather", code=None)
            if [it.read_bytes() for it in out.glob("*.jar")] != [jar.read_bytes()]:
                yield result.output

    assert list(failures(trial.plain)) == []
    maven.stop_daemons(trial)
    (said,) = failures(trial.run)
    assert "parser@1.1" in said and "add this version to team too" in said
    shutil.copytree(jars[0].parent, team.at("parser") / "1.1")
    assert list(failures(trial.run)) == []
