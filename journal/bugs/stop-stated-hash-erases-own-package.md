# stop-stated-hash-erases-own-package

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** Revoking junk that upstream listed under the hash of the company's wheel revoked that wheel for good.
- **Cause:** A stop passed to other names by a digest that nobody had checked.
- **Fix:** Where another listed file has a stated digest, the stop passes on only once intake has hashed the file. The design entry says what is left for bytes that are listed later. See [Stopping bytes by a late or a stated digest](../stopping-bytes-by-a-late-digest.md).
- **Test:** `tests/intake/test_stated_digests.py::test_a_revocation_erases_nothing_by_a_false_hash`
- **Cost:** A true copy is stopped only after a download, and not at all if upstream has deleted the file.
- **Attempt to break it:** An independent tester had upstream delete a file with a true copy before it was stopped. The copy went on installing: see [stop-deleted-file-spares-its-copy](stop-deleted-file-spares-its-copy.md), whose fix replaces the cost above.
