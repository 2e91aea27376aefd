# intake-import-again-undoes-later-changes

- **Found by:** an independent tester of the clients and connectors
- **How it showed:** A second import moved `latest` from 2.0.0 back to 1.0.0, and yanked a crate again.
- **Cause:** An implied `latest` and an ended yank both looked like nothing said.
- **Fix:** A tag moves only to a version that has just come, and never off one that only the catalog has. A release's
  leaf without a notice means that one was ended. [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_import_again.py::test_a_second_import_keeps_what_was_decided_since
- **Cost:** A tag that was deleted here still returns. So did an ended yank of a release that has had a hold, until
  [intake-import-again-deprecates-once-held](intake-import-again-deprecates-once-held.md) was fixed.
- **Attempt to break it:** An independent tester changed the old registry between two imports, and found
  [intake-import-keeps-unpublished-latest](intake-import-keeps-unpublished-latest.md).
