import random

from keelmirror.client.writer import Upload
from keelmirror.ecosystems.archives import inspect
from tests.policy.conftest import PolicySite
from tests.support.authority import publish
from tests.support.cluster import eventually
from tests.support.origin import buckets_on, offloaded
from tests.support.packages import tar_bytes


def test_a_licence_is_read_from_a_file_that_only_the_stores_have(server, cluster_with, tmp_path):
    site = PolicySite(cluster_with(buckets_on([server] * 2)), None)
    files = {"a-1/PKG-INFO": "Name: a\nVersion: 1\nLicense: SSPL-1.0\n"}
    data = tar_bytes(files | {"a-1/noise": random.Random(0).randbytes(2 << 20)})
    (path := tmp_path / "a-1.tar.gz").write_bytes(data)
    entry, attachments = inspect(path)
    publish(site.cluster, items := [Upload(entry, data, attachments)])
    offloaded(site.cluster, items)
    site.apply(deny_licenses=["SSPL-1.0"])
    eventually(lambda: "its licence is SSPL-1.0" in site.refusal("pkg:pypi/a@1"))
