# report-check-fails-on-other-payload-type

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** The check of a folder exited 1 for a log, or JSON with comments, that had the key `payloadType`.
- **Cause:** The key alone made a file an envelope.
- **Fix:** Its value must name one of the types that keel reads.
- **Test:** `tests/ecosystems/test_sbom.py::test_sound_files_about_attestations_are_not_unread`
- **Cost:** None known.
