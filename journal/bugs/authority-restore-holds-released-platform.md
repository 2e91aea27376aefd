# authority-restore-holds-released-platform

- **Found by:** an independent tester
- **How it showed:** An image was held by `sha256:` at the backup, then released, and one platform was revoked. A restore held the other platform again.
- **Cause:** A merge keeps what either history has passed on, and derives it again. A revoked index has no holds to derive that from.
- **Fix:** A merge drops such a hold if both histories knew it, one has released the index and no longer has it, and the other has not held the index since.
- **Cost:** None known; not measured.
- **Test:** `tests/images/test_merged_indexes.py::test_the_release_of_an_index_outlasts_the_revocation_of_one_platform`
- **Attempt to break:** An independent tester took 135 random histories of holds, releases and revocations through a late merge and found no difference, but did not aim at this exact order.
