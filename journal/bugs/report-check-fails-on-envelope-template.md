# report-check-fails-on-envelope-template

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** The check of a sound folder exited 1 for a template, and for JSON with comments, that had both `payloadType` and `signatures`.
- **Cause:** Since the fix of [report-check-passes-list-after-other-envelope](report-check-passes-list-after-other-envelope.md), those keys mark a file as one that may hold a list, and it is then no valid JSON.
- **Fix:** None yet. That fix stays, since a passed revocation is worse.
- **Test:** `tests/known_bugs/test_check.py::test_a_file_that_only_looks_like_an_envelope_is_not_unread`
- **Cost:** A needless failure, which names the file.
