"""Clusters of which only the replicas run."""

import pytest

from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import local_topology
from tests.support.plans import Offline


@pytest.fixture
def replicas(make_cluster):
    def start(count, max_age=18):
        cluster = make_cluster(start=False)
        topology = local_topology(authorities=count, mirrors=1, max_age=max_age, workers=1)
        Deployment.create(cluster.folder, topology)
        cluster.start(*cluster.names("authority"))
        return cluster

    return start


@pytest.fixture
def offline(tmp_path):
    return Offline(tmp_path)
