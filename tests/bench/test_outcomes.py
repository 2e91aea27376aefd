"""The harness records what the client said."""

from bench.client.install import install
from keelmirror.errors import Cause
from tests.support.fetching import publish
from tests.support.load import client_of


async def test_a_cold_install_in_an_outage_is_recorded_as_stale(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1, max_age=600)
    (target,) = publish(cluster, tmp_path, "lib")
    cluster.keel("fetch", target, "--to", tmp_path / "out")
    cluster.kill("authority-0")
    async with client_of(cluster, home="cold", timeout=5) as client:
        result = await install(client, cluster.base / "cold", [target])
    assert [it.cause for it in result.refusals] == [Cause.STALE]
