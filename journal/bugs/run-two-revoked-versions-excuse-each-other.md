# run-two-revoked-versions-excuse-each-other

- **Found by:** an independent tester
- **How it showed:** After `pip install -U --target`, a file that two revoked versions list ran.
- **Cause:** A file was spared if any other RECORD had it.
- **Fix:** Only an allowed package spares a file.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_two_stopped_versions_do_not_excuse_the_file_that_both_list
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
