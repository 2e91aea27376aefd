"""The open bugs of the core that have no script."""

import asyncio
import threading
import time

import pytest

from keelmirror.client.sharing.shared_cache import SharedCache
from keelmirror.client.sharing.shared_folder import SharedFolder
from keelmirror.client.writer import Writer
from keelmirror.errors import Rejected
from tests.support import authority
from tests.support.cluster import eventually
from tests.support.known_bugs import expect_fixed


@pytest.mark.known_bug("shared-hung-folder-stalls-agent")
async def test_erasing_from_a_hung_shared_cache_holds_up_no_other_request(tmp_path, monkeypatch):
    loop, turned, enter = asyncio.get_running_loop(), threading.Event(), SharedFolder.__enter__

    def hang(folder):
        loop.call_soon_threadsafe(turned.set)
        turned.wait()
        return enter(folder)

    monkeypatch.setattr(SharedFolder, "__enter__", hang)
    is_erased = SharedCache(tmp_path, 1 << 20, 6).erase([bytes(32)])  # as a refusal does
    await asyncio.to_thread(turned.wait, 120)
    expect_fixed(is_erased, "the folder was given up before the event loop had another turn")


@pytest.mark.known_bug("mirror-cut-off-lacks-bytes")
def test_a_mirror_with_a_fresh_beat_serves_a_file_that_only_the_replicas_have(make_cluster):
    cluster = make_cluster(mirrors=1, max_age=3600)
    version = authority.publish(cluster, [file := authority.upload("far")]).version
    authority.healthy(cluster, "mirror-0", version)
    eventually(
        lambda: cluster.keel("fetch", "pkg:pypi/no@1", "--to", "out", code=None).returncode == 5,
        120,
    )
    cluster.kill("authority-0", "mirror-0")
    with authority.stored(cluster, "mirror-0") as store:
        store.erase([file.entry.digest])
    cluster.start("mirror-0")
    result = cluster.keel("fetch", "pkg:pypi/far@1.0", "--to", "out", "--timeout", 5, code=None)
    expect_fixed(not result.returncode, result.output)


HASTY_COLLECTOR = """
from keelmirror.authority.serving import receipts
receipts.KEPT_ENTRIES = 4
from keelmirror.authority.serving import inventory
inventory.COLLECT_AGES = 0.1
"""


@pytest.mark.known_bug("authority-collection-outruns-long-upload")
def test_an_upload_that_takes_several_collections_is_published(make_cluster, tmp_path, monkeypatch):
    """With a collection every second, and not every hour."""
    cluster = make_cluster(mirrors=1, max_age=10)
    (tmp_path / "sitecustomize.py").write_text(HASTY_COLLECTOR)
    cluster.prefixes["authority-0"] = "env", f"PYTHONPATH={tmp_path}"
    cluster.restart("authority-0")
    send, earlier = Writer._send_blobs, []

    def is_kept():
        with authority.stored(cluster, "authority-0") as store:
            return not store.missing(earlier[-1:])

    async def slowly(writer, url, sources, sent):
        for blob, source in sources.items():
            until = time.monotonic() + 100
            while earlier and is_kept() and time.monotonic() < until:
                await asyncio.sleep(0.2)
            await send(writer, url, {blob: source}, sent)
            earlier.append(blob.digest)

    monkeypatch.setattr(Writer, "_send_blobs", slowly)
    try:
        authority.publish(cluster, [*map(authority.upload, ("first", "second"))])
    except Rejected as error:
        expect_fixed(False, str(error))
