"""Maven deploys to a repository that is not keel's, and what it downloads is still judged."""

import re
from http.server import SimpleHTTPRequestHandler
from pathlib import Path

import pytest

from tests.support import maven
from tests.support.cluster import running_cluster
from tests.support.maven import GROUP, Repository, element, needing, write
from tests.support.paths import REASON, Trial, file_server
from tests.support.tools import CURL


class Hosting(SimpleHTTPRequestHandler):
    def do_PUT(self):
        (path := Path(self.translate_path(self.path))).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(201)
        self.end_headers()

    def log_message(self, *_):
        pass


@pytest.fixture
def trial(tmp_path):
    central, own = Repository(tmp_path / "central").with_plugins(), Repository(tmp_path / "own")
    with (
        file_server(central.folder, Hosting) as central.url,
        file_server(own.folder, Hosting) as own.url,
        running_cluster(tmp_path, mirrors=1, workers=1, upstream=f"maven={central.url}") as cluster,
    ):
        trial = Trial(cluster, tmp_path / "machine", "maven")
        trial.central, trial.own = central, own
        with trial.stack:
            maven.equip(trial, central.url)
            yield trial


def deploy(trial, version, more, **options):
    write(trial.project / "pom.xml", maven.pom(f"app:{version}", maven.building() + more))
    return trial.run("mvn", "-B", "deploy", "-Dmaven.install.skip", **options)


def deploying_to(repository):
    where = f"<repository><id>to</id><url>{repository.url}</url></repository>"
    return f"<distributionManagement>{where}</distributionManagement>"


@pytest.mark.parametrize("to", ["the upstream", "one that a parent names"])
def test_a_deploy_arrives_and_keeps_the_versions_that_were_there(trial, to):
    target = trial.central if to == "the upstream" else trial.own
    more = deploying_to(target)
    if target is trial.own:
        trial.central.add("company", "1", f"<packaging>pom</packaging>{more}")
        more = element("parent", "company:1", "<relativePath/>")
    target.add("app", "1"), target.add("app", "2")
    if target is trial.central:  # so the catalog's own listing lacks a version
        trial.keel("fetch", "--to", trial.dist, f"{GROUP}:app:2")
        trial.cluster.revoke(f"{GROUP}:app:2")
    for _ in range(2):
        deploy(trial, "3-SNAPSHOT", more)
    assert len(list(target.at("app", "3-SNAPSHOT").glob("*-2.jar"))) == 1
    listed = re.findall("<version>(.*?)<", (target.at("app") / "maven-metadata.xml").read_text())
    assert listed == ["1", "2", "3-SNAPSHOT"]


def test_a_deploy_takes_no_revoked_file_from_the_host_that_it_deploys_to(trial):
    for repository in (trial.central, trial.own):
        repository.add("bad", "1")
    trial.central.add("lib", "1", needing("bad:1"))
    trial.keel("fetch", "--to", trial.dist, f"{GROUP}:bad:1")
    trial.cluster.revoke(f"{GROUP}:bad:1", reason=REASON)
    source = maven.taking_from(trial.own.url)
    trial.central.add("company", "1", f"<packaging>pom</packaging>{source}")
    parent = element("parent", "company:1", "<relativePath/>")
    more = parent + deploying_to(trial.own) + needing("lib:1")
    result = deploy(trial, "1", more, code=None)
    assert result.returncode and REASON in result.output and not trial.own.at("app").exists()


def test_gradle_publishes_to_a_host_that_is_no_source(trial):
    trial.own.add("app", "1")
    trial.central.add("app", "0")
    trial.keel("fetch", "--to", trial.dist, f"{GROUP}:app:0")
    more = f"""
        apply plugin: 'maven-publish'; group = '{GROUP}'; version = '2'
        publishing {{
          publications {{ library(MavenPublication) {{ from components.java }} }}
          repositories {{ {maven.gradle_repository(repr(trial.own.url))} }}
        }}
    """
    maven.gradle_project(trial.project, [], more=more)
    trial.run("gradle", "publish")
    listed = (trial.own.at("app") / "maven-metadata.xml").read_text()
    assert re.findall("<version>(.*?)<", listed) == ["1", "2"]


def test_a_wrapper_gets_an_upstreams_zip_while_it_is_allowed(trial):
    pom = trial.central.add("tool", "1", "<packaging>pom</packaging>")
    archive = maven.with_checksum(maven.jar(pom.with_name("tool-1-bin.zip"), {"bin/tool": ""}))
    url = f"{trial.central.url}/{archive.relative_to(trial.central.folder)}"
    trial.run(CURL, "-sf", "-o", "got", url)
    assert (trial.project / "got").read_bytes() == archive.read_bytes()
    trial.cluster.revoke(f"{GROUP}:tool:1", reason=REASON)
    assert REASON in trial.run(CURL, "-sf", "-o", "got", url, code=22).stderr
