# report-check-passes-list-after-other-envelope

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** The check of a folder exited 0 for a revoked package in an attested list, if over 4 KB of envelopes of another type came first in its file.
- **Cause:** Since the fix of report-check-fails-on-other-payload-type, nothing at the start of that file marked it as one to read.
- **Fix:** Any `payloadType` counts if `signatures` or a long base64 payload follows.
- **Test:** `tests/ecosystems/test_sbom.py::test_sound_files_about_attestations_are_not_unread`
- **Cost:** A log that starts with such an envelope makes the check incomplete again.
- **Attempt to break it:** Held, at a wider cost than stated. An independent tester checked eight files with `payloadType`, before and after the fix. Valid JSON passed as before, such as a schema and envelopes of binary data. A template, JSON with comments and a mixed log that have both that key and `signatures` now make the check incomplete. That is [an open bug](report-check-fails-on-envelope-template.md). The fix stays, since a passed revocation is worse. Its tests fail with the source change reverted, and passed three times on busy cores.
