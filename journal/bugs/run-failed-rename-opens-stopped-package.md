# run-failed-rename-opens-stopped-package

- **Found by:** an independent tester
- **How it showed:** After a failed `os.rename('lib', 'lib.old')`, the same Python imported a revoked package from `lib`.
- **Cause:** A thread could read all below the path of its last failed rename, so that it might copy instead.
- **Fix:** It must first make the rename's target, as a copy does. A single file may be read once.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_rename_that_has_failed_opens_nothing
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
