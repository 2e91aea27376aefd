# report-check-passes-envelope-without-statement

- **Found by:** an independent tester of the fixes to `keel check`, as a lead
- **How it showed:** A folder with a signed list of packages exited 0, with a revoked package in that list.
- **Cause:** A DSSE envelope was opened only if it held an in-toto statement, and not a bare CycloneDX or SPDX document.
- **Fix:** An envelope of any of those three types is opened, and its payload is read as a list in a file is.
- **Test:** tests/ecosystems/test_sbom.py::test_a_list_is_read_inside_a_signed_envelope
- **Cost:** None known.
- **Attempt to break it:** An independent tester wrapped long lists in JSON, XML and SPDX's tags, with the keys in either order. A
  folder's search missed the last two if the payload came first, and now knows their starts too. It still passes over an
  envelope whose type is only `application/json`.
