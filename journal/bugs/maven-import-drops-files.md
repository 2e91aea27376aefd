# maven-import-drops-files

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A jar without a POM and a group's prefixes were dropped, and a vendor's jar under `thirdparty` took
  over the vendor's public name.
- **Cause:** The walk dropped what it did not know, and a POM's place was never compared with its content.
- **Fix:** All three are named, and the last is not imported. [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_import_again.py::test_what_a_maven_folder_would_lose_is_named
- **Cost:** A repository with prefixes of plug-ins gives exit 1.
- **Attempt to break it:** An independent tester imported folders with and without `--names`, and found
  [intake-import-names-hide-what-is-lost](intake-import-names-hide-what-is-lost.md).
