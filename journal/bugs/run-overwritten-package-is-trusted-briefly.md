# run-overwritten-package-is-trusted-briefly

- **Found by:** an independent tester.
- **How it showed:** A program read a package, wrote a revoked release over its files, and ran them at once, in 7 runs of 8.
- **Cause:** The gate looked at a folder again only after 10 ms, or after a start, `mkdir` or rename.
- **Worse, and found while fixing it:** A vendored crate or Go module that was overwritten in place stayed trusted for far longer, since its verdict was bound to its folder's date alone. By reading, so did an npm package under the loop in Python.
- **Fix:** [Three rules](../verdicts-in-shared-memory.md#writing-over-a-package), with their cost.
- **Tests:** `test_what_is_written_over_a_folder_in_use_counts_at_once` in tests/gate/test_table.py, for both loops, and the last two in tests/gate/test_trees.py.
