# report-check-passes-unlisted-revoked-digest

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** A lockfile whose tarball was revoked by SHA-256 gave exit 0, while `npm ci` of it was refused.
- **Cause:** The lockfile has only a SHA-512, and intake was asked only for versions that the catalog listed.
- **Fix:** The projects of unlisted versions are listed first. A file is then fetched only if upstream states the locked
  hash, and a name that is locked at another registry is not sent upstream, so a check brings in no private package's
  namesake. Calling every unlisted version unread would have failed most checks.
- **Test:** tests/intake/test_check_files.py::test_a_locked_tarball_that_is_not_listed_is_not_called_clean
- **Cost:** The first check of a project that was locked without keel has intake fetch its tarballs, and exits 1 if it
  cannot.
- **Attempt to break it:** An independent tester tried the lockfiles of pnpm, Yarn and Bun, private names and a minimum
  age, and found [report-check-ignores-hash-in-lockfile](report-check-ignores-hash-in-lockfile.md) and [two more
  cases](report-check-passes-tarball-it-cannot-fetch.md).
