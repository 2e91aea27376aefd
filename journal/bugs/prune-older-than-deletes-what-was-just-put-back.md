# prune-older-than-deletes-what-was-just-put-back

- **Found by:** an independent tester
- **How it showed:** `--older-than` deleted a version that had been published again seconds before.
- **Cause:** A file that comes back keeps its first date.
- **Fix:** For a version that was once deleted, the log says when it came back.
- **Test:** tests/deleting/test_prune.py::test_what_was_just_put_back_is_not_old
