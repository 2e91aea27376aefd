# stop-outage-keeps-false-digest

- **Found by:** an independent tester of the fixes
- **How it showed:** A file with a false stated hash was revoked during 10 s of 503s. Its true bytes went on installing under another name.
- **Cause:** Intake handed back the stated digest on any failure. The entry then had a digest, and was never looked at again.
- **Fix:** It still does, but goes on asking, and the leader takes the true digest in its place. See [After an outage](../stopping-bytes-by-a-late-digest.md#after-an-outage).
- **Test:** `tests/intake/test_stated_digests.py::test_a_false_hash_gives_way_after_an_outage`
- **Cost:** An hourly request for each such file that upstream has deleted. After a revocation, the hold on the false digest stays until a person follows the alert.
- **Attempt to break it:** An independent tester served an error page and a cut file with status 200 after the outage,
  and withdrew the advisory during it, which all went right. A deleted file among 200 gave
  stop-deleted-file-delays-other-digests.
