# authority-dropped-restore-blocks-replacement

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a restore that the majority set aside, a replaced replica never joined.
- **Cause:** The others had learned the members from the restored replica, and preferred its huge version to their catalogs.
- **Fix:** A replica forgets what it was told once it serves. See [the design](../replicas-that-differ.md).
- **Test:** `tests/cluster/test_membership.py::test_a_restore_that_was_set_aside_hides_no_later_replacement`
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change and found no fault. This fault itself was not injected again.
