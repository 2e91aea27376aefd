"""A machine on which commands run below the gate, and nothing else of `keel run`."""

import sys

import pytest

from keelmirror.ecosystems import WITH_INSTALLERS
from keelmirror.home import ALLOW_UNKNOWN
from tests.support import gate_alone
from tests.support.cluster import running_cluster
from tests.support.paths import REASON, Trial, file_server


class Alone(Trial):
    control = True  # so installers are pointed at registries other than the agent

    def allow_unknown_files(self):
        self.env[ALLOW_UNKNOWN] = "1"

    def command(self, *command):
        return [sys.executable, "-I", gate_alone.__file__, *command]

    def catch_up(self):
        """Start the agent, and have it hear of every write."""
        self.keel("run", "--", "true", code=None)

    def run(self, *command, **options):
        self.catch_up()
        return self.plain(*self.command(*command), **options)

    def refuses(self, *command, naming=None, **options):
        result = self.run(*command, code=3, **options)
        wanted = "refused ", naming or self.name, REASON, "next: "
        assert all(it in result.stderr for it in wanted), result.output
        return result


@pytest.fixture
def trial(shared_cluster, tmp_path):
    trial = Alone(shared_cluster, tmp_path)
    with trial.stack:
        yield trial


@pytest.fixture(scope="module")
def cluster_with_upstreams(tmp_path_factory):
    with file_server(tmp_path_factory.mktemp("empty")) as url:
        options = {
            "mirrors": 1,
            "workers": 1,
            "upstream": [f"{it}={url}/{it}/" for it in WITH_INSTALLERS],
        }
        with running_cluster(tmp_path_factory.mktemp("keel"), **options) as cluster:
            yield cluster


@pytest.fixture
def unlisted(cluster_with_upstreams, tmp_path):
    """A machine whose cluster can stop names that it has never listed."""
    trial = Alone(cluster_with_upstreams, tmp_path)
    with trial.stack:
        yield trial


@pytest.fixture
def alone(tmp_path):
    """Makes such a machine for a cluster of the test's own."""
    return lambda cluster: Alone(cluster, tmp_path / "machine")
