# intake-import-fails-on-numbered-licence

- **Found by:** an independent tester of the fixes to intake, as a lead
- **How it showed:** `keel import` of a folder exited 1 for a file named `LICENSE-2.0` or `NOTICE`.
- **Cause:** The pattern for the notes beside packages allowed no number, and knew only `README` and `LICENSE`.
- **Fix:** It allows a number at the end, and `COPYING` and `NOTICE`.
- **Test:** tests/intake/test_import_again.py::test_links_and_other_archives_are_named_and_by_products_are_not
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test.
