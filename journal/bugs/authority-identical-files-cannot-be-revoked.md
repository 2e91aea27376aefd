# authority-identical-files-cannot-be-revoked

- **Found by:** an independent tester
- **How it showed:** Revoking a version with 2,000 identical files deposed one leader after another, and saved nothing.
- **Cause:** For each file, one step read all the others with its bytes.
- **Fix:** Each digest is looked at once, also for a token's prefixes and for a second person. The script's revocation now takes 1 s. The same tester saw `keel release sha256:` of 20,000 such files and `--all-versions` of 4,000 versions with one file in common fail once each; those were not tried again.
- **Cost:** None known; not measured.
- **Test:** `tests/authority/test_identical_files.py`
- **Attempt to break:** None yet.
