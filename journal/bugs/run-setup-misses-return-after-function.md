# run-setup-misses-return-after-function

- **Found by:** an independent tester of the fixes to `keel run` and `keel setup`
- **How it showed:** After `keel setup`, a script that sourced .bashrc was not protected if an unindented function tested `PS1` and returned, above the file's own early return.
- **Cause:** Keel's line went only before the first such test. Since [run-setup-misses-other-returns](run-setup-misses-other-returns.md) that could be the function's.
- **Fix:** It goes before each.
- **Test:** tests/installers/test_setup.py::test_a_shell_that_leaves_its_bashrc_early_is_protected
- **Cost:** A script's shell evaluates the line once for each such test that it reaches.
- **Attempt to break it:** Ran six .bashrc files with several returns, some in functions. Each was protected, no shim was on `PATH` twice, and the undo restored each. Found [run-setup-edits-here-document](run-setup-edits-here-document.md). Its test fails without the fix.
