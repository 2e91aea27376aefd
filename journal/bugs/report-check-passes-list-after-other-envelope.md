# report-check-passes-list-after-other-envelope

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** The check of a folder exited 0 for a revoked package in an attested list, if over 4 KB of envelopes of another type came first in its file.
- **Cause:** Since the fix of report-check-fails-on-other-payload-type, nothing at the start of that file marked it as one to read.
- **Fix:** Any `payloadType` counts if `signatures` or a long base64 payload follows.
- **Test:** `tests/ecosystems/test_sbom.py::test_sound_files_about_attestations_are_not_unread`
- **Cost:** A log that starts with such an envelope makes the check incomplete again.
