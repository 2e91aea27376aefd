# maven-probe-for-unneeded-file-fails-build

- **Found by:** a trial of other registries' public bug reports and specifications.
- **How it showed:** Nothing was admitted from a bucket that answers 403 for a missing `.sha1` or `.module`.
- **Cause:** Intake looked for both of its own accord, and took the 403 for an outage.
- **Fix:** For those two, a 403 is as good as a 404. For a file that is asked for, it still is not. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_upstream_may_answer_403_for_what_nobody_asked_for
- **Cost:** A file whose checksum is withheld is admitted as one that has none.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
