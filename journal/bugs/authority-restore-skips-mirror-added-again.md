# authority-restore-skips-mirror-added-again

- **Found by:** an independent tester of the operator's tools
- **How it showed:** A restore called a running mirror removed, and a file whose revocation only that mirror had installed again.
- **Cause:** The backup's catalog outweighed a newer `node.toml`, and a skipped mirror was never considered again. An earlier fix caused this.
- **Fix:** A mirror with a token that the catalog has not withdrawn is asked, and so is one that a later catalog lists ([design](../what-an-older-copy-may-decide.md#addresses-and-members)).
- **Test:** tests/cluster/test_backups.py::test_a_restore_asks_a_mirror_that_was_removed_and_added_again
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its tests, and found nothing.
