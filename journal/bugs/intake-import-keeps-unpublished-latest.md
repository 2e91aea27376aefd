# intake-import-keeps-unpublished-latest

- **Found by:** an independent tester of the fixes to intake.
- **How it showed:** The old registry unpublished 1.0.1 and published 1.0.2. A second import exited 0 and left `latest`
  on 1.0.1.
- **Cause:** The fix of intake-import-again-undoes-later-changes took any version that only the catalog has for one that
  was published here.
- **Fix:** A tag follows to a new version that is higher, as an implied `latest` does
  ([design](../what-intake-cannot-assume.md#what-an-import-leaves-out)).
- **Test:** tests/intake/test_import_again.py::test_a_tag_leaves_a_version_that_the_old_registry_has_unpublished
- **Cost:** A tag that was set here can move up. It still stays on an unpublished version if the old registry's tag goes
  down.
- **Attempt to break it:** An independent tester ran the reproduction, which passes, and read the change.
  Nothing was found.
