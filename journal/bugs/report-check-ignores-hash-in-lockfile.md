# report-check-ignores-hash-in-lockfile

- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** A tarball that was revoked by its digest, and never fetched, passed in Bun's lockfile, and in Yarn
  1's if its address had no hash.
- **Cause:** Intake fetches only what is locked by a hash, and these readers dropped the stated integrity.
- **Fix:** They keep it.
- **Test:** tests/intake/test_check_files.py::test_the_digest_is_learnt_for_other_lockfiles_with_a_hash
- **Cost:** none known.
- **Attempt to break it:** An independent tester tried aliases, a quoted hash, two hashes, CRLF and a stated address.
  The revoked tarball was found each time.
