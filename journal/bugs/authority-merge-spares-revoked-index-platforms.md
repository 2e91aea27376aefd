# authority-merge-spares-revoked-index-platforms

- **Found by:** an independent tester
- **How it showed:** An image that a restore had lost was revoked by its index's digest. A late merge brought its platforms back allowed.
- **Cause:** Only intake's writes and a refused push passed the tombstone of an unread index down.
- **Fix:** A merge holds and lists the variants of each index that only one history has revoked, if only the other knows them. It does that first, so that it can be broken off, and again after the leaves, which may bring an older release.
- **Cost:** A merge reads the entries of images twice; not measured.
- **Test:** `tests/images/test_merged_indexes.py`
- **Attempt to break:** None yet.
