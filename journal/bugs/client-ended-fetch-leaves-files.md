# client-ended-fetch-leaves-files

- **Found by:** an independent tester.
- **How it showed:** SIGTERM left partial files in a hidden folder of `--to`.
- **Cause:** The process ended without leaving its temporary folder.
- **Fix:** SIGTERM and SIGHUP take effect once all files or none are there. What a SIGKILL leaves is removed by the next fetch. Nameless files were rejected, since each needs a descriptor.
- **Cost:** A signal waits for the copying to end.
- **Test:** tests/intake/test_check_as_install.py::test_a_fetch_that_is_ended_leaves_nothing_behind
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
