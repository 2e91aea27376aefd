# run-gate-passes-unreadable-folder

- **Found by:** an independent tester
- **How it showed:** One `.dist-info` that could not be entered freed every revoked package beside it.
- **Cause:** The error ended the folder's reading, and the agent took that for a folder without packages.
- **Fix:** Each package is read by itself, and is read, absent or unreadable. An unreadable one is denied, unless its folder's name says which release it is.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_dist_info_that_cannot_be_entered_frees_nothing, and the test after it
- **Attempt to break:** An independent tester tried it, and it held.
