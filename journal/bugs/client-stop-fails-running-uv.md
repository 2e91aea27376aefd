# client-stop-fails-running-uv
- **Found by:** an independent tester of the core.
- **How it showed:** a running `uv pip install` of valid wheels exited 2 when another cached wheel was revoked.
- **Cause:** a stop erased every folder of uv's cache that keel did not know, among them `files-v0`, which uv writes to as it unpacks.
- **Fix:** that index of equal files is spared. uv cannot install from it. See [the design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_bystanders.py::test_a_stop_leaves_uv_the_other_versions_and_its_index_of_files
- **Cost:** a stopped wheel's bytes may stay there until the cache is pruned.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
