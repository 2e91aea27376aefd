# authority-lost-versions-stub-enters-lockfile

- **Found by:** an independent tester
- **How it showed:** npm wrote the made-up dependency of a lost optional version into its lockfile, which then installed without it for good.
- **Cause:** An attempt at [authority-lost-npm-version-is-called-absent](authority-lost-npm-version-is-called-absent.md) listed a made-up description.
- **Fix:** That attempt was undone.
- **Cost:** That bug is open again.
- **Test:** `tests/cluster/test_lost_bytes.py::test_no_installer_steps_back_from_a_lost_npm_version`
- **Attempt to break:** An independent tester ran npm with a lost optional version, and again after it was published anew. The second run installed it.
