# mirror-power-cut-keeps-revoked-bytes

- **Found by:** an independent tester of the mirror
- **How it showed:** After a power cut just after an erasure, the revoked file was still whole on a mirror's disk after
  three passes of the scrub.
- **Cause:** A cache synced neither the zeros nor the deletion of the row, so the deletion alone could survive. Later
  erasures go by rows.
- **Fix:** The zeros are synced before the row is deleted. [Durable first](../durable-first.md).
- **Test:** tests/blobs/test_lost_rows.py::test_a_cache_syncs_an_erasure_before_it_forgets_the_row
- **Cost:** Mirrors and clients sync each pack from which they erase, with the store's lock held; not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
