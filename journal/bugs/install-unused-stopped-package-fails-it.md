# install-unused-stopped-package-fails-it

- **Found by:** a reading of the manual.
- **How it showed:** A valid install that went to Bun gave exit 3 while a stopped package stayed in its store.
- **Cause:** What an installer leaves is judged, and Bun keeps what is no longer needed.
- **Fix:** It is taken out, with a copy, and the install is repeated. See [the design](../taking-leftovers-out.md).
- **Cost:** Only an install that would have been refused does more.
- **Test:** tests/install/test_leftovers.py::test_one_that_bun_or_yarn_has_left_is_taken_out
- **Attempt to break:** None yet by anyone else.
