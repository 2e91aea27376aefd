"""Open bugs of restricted names."""

import asyncio
from contextlib import suppress

import pytest

from keelmirror.client.writer import Writer
from keelmirror.config import load_client_config
from keelmirror.errors import Rejected
from keelmirror.verify.leaves import Blob, Entry
from keelmirror.wire.writes import Publish
from tests.support.known_bugs import expect_fixed
from tests.support.registry_gateway import issue_token


@pytest.mark.known_bug("restrict-publisher-opens-bytes-by-digest")
def test_a_publisher_cannot_open_restricted_bytes_that_it_does_not_have(make_cluster, tmp_path):
    cluster, secret = make_cluster(mirrors=1), b"the payments team's keys"
    (file := tmp_path / "keys.bin").write_bytes(secret)
    cluster.publish("--as", "pkg:generic/pay/keys@1", file)
    cluster.keel("restrict", "generic/pay/", "--dir", cluster.folder)
    issue_token(cluster, "web", "--scope", "publish", "--prefix", "generic/web/")
    config, blob = cluster.base / "web.toml", Blob.of(secret)

    def fetch(target, **options):
        return cluster.keel("fetch", target, "--to", tmp_path / "out", config=config, **options)

    async def publish_with_no_upload():
        entry = Entry("generic", "web/copy", "1", "copy.bin", blob.digest, blob.size)
        async with Writer(load_client_config(config)) as writer:
            await writer.spread(await writer.write([Publish(entry)]))

    fetch("pkg:generic/pay/keys@1", code=3)
    with suppress(Rejected):
        asyncio.run(publish_with_no_upload())
    done = fetch("pkg:generic/web/copy@1", code=None)
    expect_fixed(done.returncode != 0, done.output)
