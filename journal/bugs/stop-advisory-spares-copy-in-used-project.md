# stop-advisory-spares-copy-in-used-project

- **Found by:** an independent tester of intake
- **How it showed:** An advisory on a new version of a project that was only ever fetched by its pins left that
  version's bytes installing under another name.
- **Cause:** A look at such a project kept only the releases that it had.
- **Fix:** It keeps the stopped ones too, and a new hold brings a look at once ([design](../what-intake-has-saved.md)).
- **Test:** tests/intake/test_slow_items.py::test_an_advisory_holds_the_bytes_of_an_unseen_version_of_a_project_in_use
- **Cost:** For npm, those tarballs are downloaded once.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
