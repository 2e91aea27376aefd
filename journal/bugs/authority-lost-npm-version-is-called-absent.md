# authority-lost-npm-version-is-called-absent

- **Found by:** an independent tester
- **How it showed:** After a restore had lost the newest npm version, `npm install lib@latest` installed the one before, with no word.
- **Cause:** A version whose manifest is lost is left out of its listing, and `keel run` named what was left out only after a failure.
- **Fix:** `keel run` names a lost version after a success too. Listing a stub in its place was rejected: without its dependencies, an installer could write a wrong lockfile. So a lost version is passed over as a revoked one is, and the manual says that.
- **Cost:** None known; not measured.
- **Test:** `tests/cluster/test_lost_bytes.py::test_an_install_that_passes_over_a_lost_version_says_so`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
