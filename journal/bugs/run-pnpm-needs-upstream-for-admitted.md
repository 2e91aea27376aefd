# run-pnpm-needs-upstream-for-admitted
- **Found by:** a trial as a new user would make it, on real projects.
- **How it showed:** with intake down, pnpm 12 failed to install admitted files, for the listing of a package that is only for macOS.
- **Cause:** pnpm holds every locked package against its listing, and nobody had asked for that one before.
- **Fix:** a release that pnpm leaves out, and whose listing has not come in 5 s, is added to the user's `minimumReleaseAgeExclude` and `trustPolicyExclude` for that command. `trustLockfile` would have ended the check of what is installed too. See [the design](../judging-what-is-left.md).
- **Test:** tests/intake/test_pnpm_outage.py::test_another_platforms_package_needs_no_intake_and_the_policy_still_holds
- **Cost:** a plain install reads its lockfile once more and proves the projects that it leaves out (not measured), and waits up to 5 s for those that are new. A pnpm that is started by its path cannot be given the setting.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
