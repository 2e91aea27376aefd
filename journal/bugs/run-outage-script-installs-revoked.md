# run-outage-script-installs-revoked

- **Found by:** an independent tester
- **How it showed:** In an outage, a running script's pnpm 10 or Yarn 4 by its path installed a revoked package from a cache.
- **Cause:** Only builds needed fresh metadata to start.
- **Fix:** Every install does.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_a_running_script_installs_nothing_from_a_cache_in_an_outage
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
