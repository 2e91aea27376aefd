# golang-gzipped-mod-is-admitted

- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** A go.mod that was sent compressed was admitted so, and every build ended in a checksum mismatch.
- **Cause:** The encoding was taken off only around an archive.
- **Fix:** It is taken off unless it may be the file's own. Without a hash, what is cut short, too large or in another encoding is refused. [Design](../others-names-and-records.md).
- **Test:** `tests/intake/test_takedowns.py::test_a_text_that_is_sent_compressed_is_admitted_whole_and_decoded`
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
