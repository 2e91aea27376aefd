# run-pnpm-cannot-leave-revoked
- **Found by:** a trial as a new user would make it, on real projects.
- **How it showed:** with pnpm 12, `pnpm add lib@SOUND`, a pin, an override, a newer parent and `--prod` all exited 1 after a revocation.
- **Cause:** pnpm holds the old lockfile against the listing, from which the agent has taken the revoked release.
- **Fix:** a command that is let past a stopped release in its lockfile gets `trustLockfile`. Others do not. See [the
  design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_pnpm_leaves_a_release_that_the_listing_no_longer_has
- **Cost:** that one command does not check the age and trust of the entries that are already locked. What it resolves anew is still checked.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
