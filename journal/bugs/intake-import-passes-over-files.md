# intake-import-passes-over-files

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A linked folder and three kinds of sdist were left out, with exit 0.
- **Cause:** The walk dropped whatever it did not know.
- **Fix:** All that is left out is named, but for by-products. [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_import_again.py::test_links_and_other_archives_are_named_and_by_products_are_not
- **Cost:** A folder with other files in it now gives exit 1.
- **Attempt to break it:** An independent tester imported folders with and without `--names`, and found
  [intake-import-names-hide-what-is-lost](intake-import-names-hide-what-is-lost.md).
