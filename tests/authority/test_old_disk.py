"""What a replica hands out while nothing shows whether its disk is current."""

import pytest

from keelmirror.wire import messages
from keelmirror.wire.calls import HttpError
from tests.support.authority import (
    as_mirror,
    copy_disk,
    healthy,
    node_token,
    publish,
    revoke,
    status,
    upload,
    write,
)
from tests.support.cluster import eventually


def test_it_gives_no_bytes_to_an_asker_that_is_ahead_of_it(replicas):
    cluster, bad = replicas(3), upload("bad")
    old, *_ = names = cluster.names("authority")
    healthy(cluster, old, published := publish(cluster, [bad]).version)
    cluster.kill(old)
    put_back = copy_disk(cluster, old)
    revoked = write(cluster, revoke("pkg:pypi/bad@1.0")).version
    cluster.cut_power(*names)
    put_back()
    cluster.start(old, wait=False)
    eventually(lambda: status(cluster, old).get("disk") == "unproven")

    def get(version):
        path = f"{messages.BLOB}{bad.entry.digest.hex()}?version={version}"
        return cluster.get(old, path, node_token(cluster))

    def pull(version):
        ask, url = messages.Pull([bad.entry.digest], version=version), cluster.url(old)
        return as_mirror(cluster, lambda it: it.read(url, messages.BLOB_BATCH, ask, patience=60))

    assert get(published) == (200, bad.content)
    assert bad.content in pull(published)
    assert get(revoked)[0] == 503
    with pytest.raises(HttpError, match="catching up"):
        pull(revoked)
