# run-uv-cache-keeps-replaced-linked-wheel

- **Found by:** work on `keel install`
- **How it showed:** After a revoked wheel in a folder of links was replaced by a sound one, uv installed the revoked
  bytes from its cache.
- **Cause:** uv takes its copy without looking at the file, and only the new file was judged.
- **Fix:** uv's note of a copy is erased unless it has the time of change of a file that is there now. Likewise for an
  sdist.
- **Test:**
  tests/installers/test_past_the_hooks.py::test_uv_does_not_take_its_copy_of_a_file_that_was_replaced_in_a_folder_of_links
- **Cost:** Two folders with a project of one name have it unpacked again in turn.
- **Attempt to break it:** An independent tester only read the change.
