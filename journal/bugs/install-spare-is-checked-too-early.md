# install-spare-is-checked-too-early

- **Found by:** an independent tester of the clients
- **How it showed:** A file that was deleted from a spare while the install waited was missing from the tree.
- **Cause:** Spares were checked as the install began.
- **Fix:** A spare is first moved into the staging folder, and checked there ([design](../sequences-of-installs.md#the-store)).
- **Test:** `tests/install/test_spares.py::test_a_spare_that_changes_while_an_install_waits_is_not_used`
- **Cost:** The check no longer overlaps with planning. Not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
