# stop-late-digest-spares-copy

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** After `keel revoke --yes` of a tarball that was only listed, its bytes installed under another name.
- **Cause:** A digest that was learnt afterwards, and that another file had, only raised an alert.
- **Fix:** The digest is held. See [Stopping bytes by a late or a stated digest](../stopping-bytes-by-a-late-digest.md).
- **Test:** `tests/intake/test_namesakes.py::test_a_digest_that_is_learnt_later_holds_the_other_package_and_erases_nothing` (not run without the fix; the test that it replaces asserted the opposite)
- **Cost:** A package that is published here is held if a person revokes a true copy of it, until someone decides.
- **Attempt to break it:** An independent tester read the change and repeated the original case, in which the copy is now stopped. Nothing was found.
