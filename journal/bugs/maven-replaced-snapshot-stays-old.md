# maven-replaced-snapshot-stays-old

- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** A snapshot and a release that upstream had replaced raised no alert.
- **Cause:** An admitted file was only asked whether it is there.
- **Fix:** Its checksum, or else its size, is compared in its turn. The admitted bytes stay, as everywhere.
  [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_addressed.py::test_an_admitted_file_that_upstream_replaces_raises_an_alert
- **Cost:** Up to eight more requests for each look at a project with admitted files. Other bytes of the same size, with
  no checksum, go unnoticed.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
