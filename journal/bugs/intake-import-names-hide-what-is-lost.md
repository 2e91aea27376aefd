# intake-import-names-hide-what-is-lost

- **Found by:** an independent tester of the fixes to intake.
- **How it showed:** With `--names`, an import of a folder exited 0 without a listed project that was not there, and
  without a listed project's jar that had no POM. It also passed over `license_tools-1.0.tar.bz2` in silence.
- **Cause:** `--names` switched the whole report off, and any name that began like a README, a LICENSE or a list of sums
  was a by-product.
- **Fix:** Such projects are named, and so are the files whose names begin like theirs. A note's name has no digit after
  its first word.
- **Test:** tests/intake/test_import_again.py::test_with_names_what_is_lost_of_those_projects_is_named and
  ::test_links_and_other_archives_are_named_and_by_products_are_not
- **Cost:** none known.
- **Attempt to break it:** An independent tester ran the reproduction, which passes, and read the change.
  Nothing was found.
