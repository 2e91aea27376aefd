# run-pdm-edit-reaches-next-install

- **Found by:** an independent tester.
- **How it showed:** With PDM's `install.cache`, an edit in one project's environment was in the next project that `keel install` made.
- **Cause:** The environments' files were links to one unpacked wheel in keel's folder, which nothing compared again.
- **Fix:** The hook that keel gives each Python turns that setting off in PDM's `InstallManager`, so it copies. Comparing before each install would still have let an edit reach the environments that exist.
  Without the gate and the C libraries there is no hook: see [the open bug](../open/run-no-gate-pdm-shares-edits.md).
- **Test:** tests/installers/test_pdm.py::test_an_edit_in_one_environment_reaches_no_other. The tests of linked environments now make them without the hook.
- **Cost:** Each environment has its own copy on disk.
