# run-newer-dependency-excuses-revoked
- **Found by:** an independent tester of the clients.
- **How it showed:** npm, pnpm and Yarn 1 exited 0 with a nested revoked 1.0.0, because package.json also needed `^2`.
- **Cause:** a range that excluded the stopped version was taken for an edit that would replace it.
- **Fix:** that guess is gone. A plain install starts only if a manifest is at least as new as the lockfile, and then the lockfile and tree that it
  leaves are judged. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_a_nested_release_is_not_excused_by_a_newer_one_or_by_another_edit
- **Cost:** each install reads its tree once more; see the design.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
