# report-check-clears-version-it-never-judged

- **Found by:** an independent tester of the core
- **How it showed:** With a revocation saved while it ran, `keel check` exited 0 "as of version N", though version N revoked the file.
- **Cause:** It asked for one more beat after its verdicts, and reported that beat's version.
- **Fix:** It takes the beat before the verdicts. See [Commands that others' work overtakes](../overtaken-commands.md).
- **Test:** `tests/stops/test_overtaken_commands.py::test_check_clears_no_version_that_revokes_the_file`
- **Cost:** None known. It makes as many requests as before.
- **Attempt to break it:** an independent tester saved a revocation, and then a hold, before each of the three requests that `keel check` of a wheel
  makes to its mirror. Each time it exited 3 and named the version of that stop. Without a stop it exited 0. A release during a check was only read.
