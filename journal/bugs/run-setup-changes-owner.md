# run-setup-changes-owner
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** a start-up file lost its owner, mode and hard link.
- **Cause:** a new file was renamed over it.
- **Fix:** it is written in place, with a copy beside it while lines are removed. See [the design](../setting-up-shells.md).
- **Test:** tests/installers/test_setup.py::test_a_file_keeps_its_mode_and_its_hard_links
- **Cost:** a crash while lines are removed may leave the file to be restored from that copy.
- **Attempt to break it:** an independent tester read the change, and ran `keel setup` and its undo on a new home. Nothing was found.
