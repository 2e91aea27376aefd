# run-pnpm-conflict-crashes-vetting

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `pnpm install` with a merge conflict in its lockfile failed with "the agent does not answer".
- **Cause:** A second reading of the lockfile raised an error that nothing caught.
- **Fix:** It is passed over, as its other failures are.
- **Test:** tests/installers/test_as_without_keel.py::test_pnpm_mends_a_lockfile_with_a_conflict
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change.
