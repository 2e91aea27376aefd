# run-stop-fails-install-of-other-version
- **Found by:** an independent tester of the clients.
- **How it showed:** revoking lib 1.1 failed a running `uv sync` of lib 1.0.
- **Cause:** a stop erased every version of the project from uv's cache.
- **Fix:** it erases the entries of that version, whatever their local label, and any whose version cannot be read. See [the
  design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_bystanders.py::test_a_stop_leaves_uv_the_other_versions_and_its_index_of_files
- **Cost:** none known. What was built from source is still erased whole.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
