# install-leaves-valid-bytecode-of-old-version

- **Found by:** an independent tester.
- **How it showed:** With an unwritable `__pycache__`, an upgrade in the same second as the earlier install said "Verified", and Python ran the old version of a module of equal size.
- **Cause:** Bytecode that could not be replaced was left, on the guess that it never has the date and size of the new source.
- **Fix:** Before the change ends, such bytecode is compared with each source that has changed. If Python would use it, the change is undone and the error names the folder. Giving the source another date was rejected, since it may be a hard link into the store.
- **Cost:** That rare upgrade exits 1. Time was not measured.
- **Test:** tests/install/test_whole_or_undone.py::test_old_bytecode_that_python_would_still_run_undoes_the_upgrade
- **Attempt to break:** An independent tester tried it, and it held.
