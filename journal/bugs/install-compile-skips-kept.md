# install-compile-skips-kept

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** `--compile` wrote no bytecode for packages in place.
- **Cause:** Only added wheels were compiled.
- **Fix:** The receipt says whether a package was compiled, and one that was not is laid again ([design](../what-may-stay-in-a-tree.md#one-receipt)).
- **Test:** `tests/install/test_existing_environments.py::test_bytecode_is_written_for_packages_that_were_there`
- **Cost:** None known.
- **Attempt to break it:** An independent tester alternated `--compile` and `--no-compile` over compiled packages under pip, and imported a copied one. None was laid again needlessly.
