# intake-import-calls-other-bytes-present

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** An npm version that was here with other bytes counted as present.
- **Cause:** Its SHA-512 was compared with nothing, and that passed for equal.
- **Fix:** It is compared with the manifest's. With no hash in common, the file is downloaded and compared.
  [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_import_again.py::test_other_bytes_of_an_npm_version_are_named
- **Cost:** A registry that states no hash, or only MD5, is downloaded again by each run.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
