# shared-read-only-folder-is-written

- **Found by:** an independent tester
- **How it showed:** After its owner's `chmod -R a-w`, a fetch made the shared cache writable again, and added files that nothing counted.
- **Cause:** Any mode but 777 was repaired, and small files were added without asking whether `usage` could be written.
- **Fix:** A folder that its owner may not write keeps its mode, and nothing is added unless it can be counted.
- **Cost:** None known.
- **Test:** tests/client/test_shared_cache.py::test_a_folder_that_its_owner_has_made_read_only_stays_so
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
