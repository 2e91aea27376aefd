"""A large file comes from a store chunk by chunk, each checked, at the pace of store and reader."""

import hashlib
import http.client
import re
from contextlib import ExitStack, closing
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import pytest

from keelmirror.ecosystems.manifest import CHUNK, Manifest, encode_manifest
from keelmirror.verify.leaves import Blob
from keelmirror.wire import messages
from tests.support.authority import blob, node_token, publish, upload, warnings
from tests.support.cluster import eventually
from tests.support.gateway import gateway_to
from tests.support.origin import arrives, buckets_on, offloaded, settled, spoil

NAME = "authority-0"


def with_chunks(item, content=None):
    """As `keel publish` and intake describe a file of over one chunk."""
    content = content or item.content
    starts = range(0, len(content), CHUNK)
    chunks = tuple(hashlib.sha256(content[at : at + CHUNK]).digest() for at in starts)
    manifest = encode_manifest(Manifest(chunks=chunks))
    entry = msgspec.structs.replace(item.entry, manifest=Blob.of(manifest))
    return item._replace(entry=entry, attachments=(manifest,))


LONG = with_chunks(upload("long", size=24 * CHUNK + 5))


def reading(cluster, item, stack):
    address = urlsplit(cluster.url(NAME)).netloc
    link = stack.enter_context(closing(http.client.HTTPConnection(address, timeout=120)))
    headers = {"Authorization": f"Bearer {node_token(cluster)}"}
    link.request("GET", messages.BLOB + item.entry.digest.hex(), headers=headers)
    return link.getresponse()


def stored(cluster, *items):
    settled(cluster, publish(cluster, items).version)
    offloaded(cluster, items)
    return cluster


def test_the_first_chunk_goes_out_before_the_store_has_sent_the_third(server, cluster_with):
    with ExitStack() as stack:
        gateways = [stack.enter_context(gateway_to(it)) for it in buckets_on([server] * 2)]
        cluster = stored(cluster_with(gateways), LONG)
        for gateway in gateways:
            gateway.stall_after = 2 * CHUNK
        assert reading(cluster, LONG, stack).read(CHUNK) == LONG.content[:CHUNK]


@pytest.mark.parametrize("at", [1000, 12 * CHUNK, -1])
def test_a_bad_chunk_is_taken_from_the_other_store_within_one_answer(server, cluster_with, at):
    near, _ = buckets = buckets_on([server] * 2)
    cluster = stored(cluster_with(buckets), LONG)
    spoil(near, LONG, at)
    assert blob(cluster, NAME, LONG) == (200, LONG.content)
    arrives(near, LONG)


def test_any_range_is_right(server, cluster_with):
    cluster, size = stored(cluster_with(buckets_on([server] * 2)), LONG), LONG.entry.size
    path = messages.BLOB + LONG.entry.digest.hex()
    for first, last in (
        (0, 0),
        (5, CHUNK - 1),
        (CHUNK - 1, CHUNK),
        (CHUNK, size - 1),
        (size - 2,) * 2,
    ):
        found = cluster.get(NAME, path, node_token(cluster), {"Range": f"bytes={first}-{last}"})
        assert found == (206, LONG.content[first : last + 1])


def test_a_wrong_manifest_does_not_cost_the_file(server, cluster_with):
    item = with_chunks(upload("odd", size=3 * CHUNK), bytes(3 * CHUNK))
    cluster = stored(cluster_with(buckets_on([server] * 2)), item)
    eventually(lambda: blob(cluster, NAME, item) == (200, item.content), 180)


def test_stalled_readers_take_neither_a_store_nor_much_memory(server, cluster_with):
    cluster = stored(cluster_with(buckets_on([server] * 2)), LONG, small := upload("small"))
    with ExitStack() as stack:
        for _ in range(270):
            assert reading(cluster, LONG, stack).read(1) == LONG.content[:1]
        assert blob(cluster, NAME, small) == (200, small.content)
        eventually(lambda: not warnings(cluster, NAME), 60)
        status = Path(f"/proc/{cluster.pid(NAME)}/status").read_text()
        assert int(re.search(r"RssAnon:\s+(\d+)", status)[1]) << 10 < 270 * 6 * CHUNK
