# report-check-passes-list-in-array-or-text

- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** A folder gave exit 0 though an attestation listed a revoked package, if that was in an array or had
  its list as text.
- **Cause:** Only objects were searched.
- **Fix:** Arrays are searched too, and a predicate's text is read as a document.
- **Test:** tests/ecosystems/test_sbom.py::test_a_list_is_read_in_an_array_and_as_a_predicates_text
- **Cost:** A garbled array that looks like a list is now unread.
- **Attempt to break it:** An independent tester tried nested bundles, UTF-16, CRLF, XML as text and a cut file. None passed.
