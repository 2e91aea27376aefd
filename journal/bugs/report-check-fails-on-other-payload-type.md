# report-check-fails-on-other-payload-type

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** The check of a folder exited 1 for a log, or JSON with comments, that had the key `payloadType`.
- **Cause:** The key alone made a file an envelope.
- **Fix:** Its value must name one of the types that keel reads.
- **Test:** `tests/ecosystems/test_sbom.py::test_sound_files_about_attestations_are_not_unread`
- **Cost:** None known.
- **Attempt to break it:** An independent tester checked 13 files before and after: keys in either order, escapes, capitals, an array, a cut, and logs. One got worse, and is repaired: report-check-passes-list-after-other-envelope. Its test fails with the source change reverted, and passed three times on busy cores.
