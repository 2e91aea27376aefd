# mirror-repair-pulls-revoked-files
- **Found by:** an independent tester of the mirrors.
- **How it showed:** a mirror was copying six large files from its partner when all six were revoked. After its first 410 it
  took 39 MB more, began four new downloads, and had revoked bytes in its spool for 22 s.
- **Cause:** repair looked at the catalog once for its whole list, and again only when a file was complete. Misses had their own
  loop, which did look, but only after it had written a chunk.
- **Fix:** one function, `pulling.fill`, writes every spool that a node pulls. It asks the catalog before the request and before each
  chunk. Small blobs are filtered for each batch. Replicas' copies go the same way.
- **Test:** `tests/promises/test_p4.py::test_a_mirrors_repair_breaks_off_a_revoked_file_and_begins_no_other`.
- **Cost:** one look-up in the catalog for each chunk of a repair; not measured. A spool whose source has stalled stays until the
  source's 5 or 10 s are up, and is neither served nor added to meanwhile.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
