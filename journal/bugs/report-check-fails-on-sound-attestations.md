# report-check-fails-on-sound-attestations

- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** Exit 1 for a file of several Sigstore bundles or indented envelopes, and for a log that names
  in-toto's media type.
- **Cause:** Any mention of that type made a file a list, and only envelopes, one to a line, were parsed.
- **Fix:** The type counts only as a `payloadType`. Documents may follow each other in any layout.
- **Test:** tests/ecosystems/test_sbom.py::test_sound_files_about_attestations_are_not_unread
- **Cost:** None known.
- **Attempt to break it:** An independent tester tried indented bundles in a row, arrays and logs. That found [another use of `payloadType`](report-check-fails-on-other-payload-type.md).
