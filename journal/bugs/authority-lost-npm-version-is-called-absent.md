# authority-lost-npm-version-is-called-absent

- **Found by:** an independent tester
- **How it showed:** After a restore had lost the newest npm version, `npm install lib@latest` installed the one before, after 29 s. Cargo went back too.
- **Cause:** A version whose manifest was lost was left out of its listing. And `keel run` waited a whole timeout for that manifest, ahead of the installer.
- **Fix:** The version stays listed. Nobody knows its dependencies, and listing it with none could put a wrong tree into a lockfile. So it has one that cannot be had: for npm an impossible version of itself, which no stranger can publish, and for Cargo a registry below `/dev/null`, since Cargo goes back from a dependency that merely has no match. Both say `lost-in-a-restore`. Files of other ecosystems are listed bare. Work ahead of an installer looks at the marks after half a second. A first fix only had `keel run` name the version that was passed over.
- **Cost:** A range that the lost version satisfies fails until that is published again or revoked. The refusal took 1.9 s, and the install of an earlier version 1.4 s where it had taken 16 s. An agent proves one more key, once a beat, if manifests are slow.
- **Test:** `tests/cluster/test_lost_bytes.py::test_an_installer_that_chooses_a_lost_npm_version_is_told_so` and `test_cargo_does_not_go_back_from_a_lost_version`
- **Attempt to break:** None yet.
