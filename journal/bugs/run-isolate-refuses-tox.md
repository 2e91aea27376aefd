# run-isolate-refuses-tox
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** under `--isolate`, tox failed to install a valid package as stale.
- **Cause:** tox dropped `KEEL_ISOLATED`, so pip's hook started a second agent in the namespaces, where it reached no mirror.
- **Fix:** keel's variables get through tox. See [the design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_bystanders.py::test_a_pip_that_tox_starts_under_isolation_finds_the_agent, with a stand-in for tox
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
