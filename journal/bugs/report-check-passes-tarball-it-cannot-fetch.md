# report-check-passes-tarball-it-cannot-fetch

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** `keel check` exited 0 for a never fetched tarball that was revoked by digest, if it was below the
  minimum age or locked by Yarn 4.
- **Cause:** Intake lists no young version, and Yarn 4 states no hash of the tarball, so neither was fetched.
- **Fix:** A version without a hash is fetched like the others. One that the minimum age keeps out makes its lockfile
  unread ([design](../check-all-clears.md#digests-that-the-catalog-lacks)).
- **Test:** tests/intake/test_check_files.py::test_the_digest_is_learnt_for_a_lockfile_without_the_tarballs_hash and
  test_a_locked_tarball_below_the_minimum_age_is_not_called_clean
- **Cost:** A check of a Yarn 4 project sends its names upstream, and has intake fetch what it lacks. A lockfile with a
  young version exits 1 until that comes of age.
- **Attempt to break it:** An independent tester tried pnpm's and Yarn 4's lockfiles with young, private, patched and git
  entries. It passed again if [the project's registry was the agent](report-check-takes-agent-for-other-registry.md).
