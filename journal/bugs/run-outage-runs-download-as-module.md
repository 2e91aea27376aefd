# run-outage-runs-download-as-module

- **Found by:** an independent tester
- **How it showed:** In an outage, a revoked download ran as an imported module, through `cat FILE | sh`, and under a name that ends in `.txt`.
- **Cause:** Only a start, or a shell's open of a file that is not named like data, counts as running it.
- **Fix:** None yet. It is [open](../open/run-outage-runs-download-as-module.md).
- **Test:** tests/known_bugs/test_remainders_outages.py::test_a_saved_download_is_not_imported_piped_or_run_under_the_name_of_data, which is expected to fail
