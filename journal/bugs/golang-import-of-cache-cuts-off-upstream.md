# golang-import-of-cache-cuts-off-upstream

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** The manual's own example made every public module in a cache internal for good.
- **Cause:** A cache was taken for a registry of the company's own.
- **Fix:** From the cache of Go, Maven or Cargo, only the projects in `--names` are taken.
  [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_import_again.py::test_only_named_modules_are_taken_from_a_cache
- **Cost:** The documented command now exits 1 without `--names`.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
