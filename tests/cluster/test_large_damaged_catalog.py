"""A catalog that is too large to be audited before the start may be damaged where that reads."""

import os

from keelmirror.node.signed_catalog import AUDIT_FIRST_BYTES
from tests.support.authority import healthy, publish, upload

PAGE, LEAF = 4096, b"\2\0"


def test_a_replica_that_meets_damage_as_it_starts_copies_its_catalog_again(make_cluster):
    cluster, name = make_cluster(authorities=3, mirrors=1), "authority-2"
    version = publish(cluster, [upload(f"p{number}") for number in range(300)]).version
    healthy(cluster, name, version)
    cluster.kill(name)
    with (cluster.data(name) / "catalog/current/data.mdb").open("r+b") as file:
        for at in range(0, len(data := file.read()), PAGE):
            if data[at + 10 : at + 12] == LEAF and b"pypi" in data[at : at + PAGE]:
                os.pwrite(file.fileno(), bytes(PAGE), at)
        file.truncate(AUDIT_FIRST_BYTES + PAGE)
    cluster.start(name)
    healthy(cluster, name, version)
    assert "the catalog is damaged" in cluster.log(name)
