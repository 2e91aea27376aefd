"""Erasing revoked files from a machine's cache while another command has its lock."""

from contextlib import closing
from hashlib import sha256

from keelmirror.client.transfer.cache import Cache
from keelmirror.disk import locked


def test_an_erasure_that_had_to_wait_is_made_up_for_or_reported(tmp_path, caplog):
    digest = sha256(content := b"revoked").digest()
    with closing(cache := Cache(tmp_path, 1 << 30)):
        cache.put([(digest, content)])
        with locked(cache.store.folder / "lock"):
            cache.erase([digest])
            with closing(other := Cache(tmp_path, 1 << 30)):
                other.erase([digest])
        assert "could not be erased" in caplog.text and not cache.store.missing([digest])
        cache.erase([])
        assert cache.store.missing([digest])
