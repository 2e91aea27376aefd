"""An upload may take longer than replicas keep bytes that nobody has published."""

import asyncio

from keelmirror.client import writer
from keelmirror.client.writer import Writer
from keelmirror.verify.leaves import Blob
from tests.support import authority
from tests.support.cluster import eventually

HASTY_COLLECTOR = """
from keelmirror.authority.serving import receipts
receipts.KEPT_ENTRIES = 12
from keelmirror.authority.serving import inventory
inventory.COLLECT_AGES = 0.1
"""


def test_an_upload_that_takes_several_collections_is_published(make_cluster, tmp_path, monkeypatch):
    """With a collection every second, and not every hour."""
    cluster = make_cluster(mirrors=1, max_age=10)
    (tmp_path / "sitecustomize.py").write_text(HASTY_COLLECTOR)
    cluster.prefixes["authority-0"] = "env", f"PYTHONPATH={tmp_path}"
    cluster.restart("authority-0")
    send, stray = Writer._send_blobs, Blob.of(b"stray")

    def is_collected():
        with authority.stored(cluster, "authority-0") as store:
            return store.missing([stray.digest])

    async def slowly(writer, url, sources, sent):
        await send(writer, url, {**sources, stray: b"stray"}, sent)
        await asyncio.to_thread(eventually, is_collected, 200)

    monkeypatch.setattr(Writer, "_send_blobs", slowly)
    monkeypatch.setattr(writer, "RENEW_AGES", 0.02)
    assert authority.publish(cluster, [*map(authority.upload, ("first", "second"))]).changed == 2
