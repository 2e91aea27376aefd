import pytest

from tests.support.cluster import running_cluster
from tests.support.upstream import running_upstream


@pytest.fixture(scope="module")
def upstream(tmp_path_factory):
    with running_upstream(tmp_path_factory.mktemp("upstream")) as upstream:
        yield upstream


@pytest.fixture(scope="module")
def site(upstream, tmp_path_factory):
    """A cluster with intake, whose tests use names of their own."""
    options = upstream.options | {"feed": f"{upstream.url}/feed.json", "max_age": 18}
    with running_cluster(tmp_path_factory.mktemp("keel"), mirrors=1, **options) as cluster:
        yield cluster
