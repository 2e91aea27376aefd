# run-unknown-archive-passes-the-end

- **Found by:** an independent tester
- **How it showed:** A local archive that the catalog lacks was installed through a link, from an installer's cache, or without the gate from a folder of links.
- **Cause:** In the check at the end, an empty entry replaced each refusal. An archive was known by its name, and a package without a noted digest was passed over.
- **Fix:** The check refuses again, but only what an installer has laid: a copy of an environment is no install. An archive counts by what it states. A Python package without a digest is compared with the catalog's files unless this machine was served its release.
- **Test:** tests/installers/test_unknown_archives.py, its last four tests
