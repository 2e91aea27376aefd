# report-check-passes-signed-list

- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** A folder gave exit 0 though a signed attestation in it listed a revoked package.
- **Cause:** A DSSE envelope has its statement in base64, so nothing showed that it held a list.
- **Fix:** Envelopes are decoded: alone, one to a line, or in a Sigstore bundle.
- **Test:** tests/ecosystems/test_sbom.py::test_a_list_is_read_inside_a_signed_envelope
- **Cost:** A garbled envelope is now unread.
- **Attempt to break it:** An independent tester tried 18 documents, and found
  [report-check-passes-list-in-array-or-text](report-check-passes-list-in-array-or-text.md) and
  [report-check-fails-on-sound-attestations](report-check-fails-on-sound-attestations.md). An envelope whose payload is
  the list itself, without an in-toto statement, is still passed over.
