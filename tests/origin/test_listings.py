"""Stores whose listings fail now and then, or are not quite Amazon's."""

from urllib.parse import parse_qs, urlsplit

import pytest

from keelmirror.authority.blobs.stores.bucket import PAGE, PART_BYTES
from tests.support.authority import publish, revoke, upload, write
from tests.support.gateway import gateway_to
from tests.support.origin import arrives, buckets_on, leaves, lose, offloaded, settled

NAME = "authority-0"


def refusal(status, code):
    return status, {}, f"<Error><Code>{code}</Code></Error>".encode()


def query(path):
    return parse_qs(urlsplit(path).query, keep_blank_values=True)


@pytest.mark.parametrize("versioned", [False, True])
def test_an_audit_goes_on_where_a_failure_has_ended_it(server, cluster_with, versioned):
    near, far = buckets_on([server] * 2, versioned)
    items = sorted((upload(f"p{n}") for n in range(PAGE + 20)), key=lambda it: it.entry.digest)
    pages = []

    def every_second_page_fails(_, path):
        if query(path).get("max-keys") == [str(PAGE)]:
            pages.append(path)
            # The library asks twice.
            return refusal(503, "SlowDown") if len(pages) % 3 != 1 else None
        return None

    with gateway_to(near) as gateway:
        cluster = cluster_with([gateway, far], max_age=10)
        settled(cluster, publish(cluster, items).version)
        offloaded(cluster, items[-1:])
        cluster.kill(NAME)
        lose(near, items[-1])
        gateway.instead = every_second_page_fails
        cluster.start(NAME)
        arrives(near, items[-1])
        gateway.instead = lambda *_: None
        settled(cluster)


def test_a_store_that_cannot_list_uploads_is_filled_and_erased(server, cluster_with):
    near, far = buckets_on([server] * 2)
    with gateway_to(near) as gateway:
        gateway.instead = lambda method, path: (
            refusal(501, "NotImplemented") if method == "GET" and "uploads" in query(path) else None
        )
        cluster = cluster_with([gateway, far])
        settled(cluster, publish(cluster, [item := upload("demo")]).version)
        arrives(near, item)
        version = write(cluster, revoke("pkg:pypi/demo@1.0")).version
        leaves(near, item.entry.digest)
        settled(cluster, version)


@pytest.mark.parametrize("lists_all", [True, False])
def test_parts_are_erased_where_uploads_are_listed_by_their_whole_key(
    server, cluster_with, lists_all
):
    """As MinIO does. Some of its releases also list them all, when asked for no prefix."""
    near, far = buckets_on([server] * 2)
    item = upload("parts", size=PART_BYTES + 1)
    none = b"<{0}><IsTruncated>false</IsTruncated></{0}>".replace(
        b"{0}", b"ListMultipartUploadsResult"
    )

    def like_minio(method, path):
        prefix = query(path).get("prefix", [""])[0]
        answered = prefix.endswith(item.entry.digest.hex()) or (lists_all and not prefix)
        if method == "GET" and "uploads" in query(path) and not answered:
            return 200, {}, none
        return None

    with gateway_to(near) as gateway:
        gateway.instead = like_minio
        cluster = cluster_with([gateway, far])
        settled(cluster, publish(cluster, [item]).version)
        arrives(near, item)
        near.call("create_multipart_upload", Key=near.keys()[item.entry.digest])
        write(cluster, revoke("pkg:pypi/parts@1.0"))
        leaves(near, item.entry.digest)
