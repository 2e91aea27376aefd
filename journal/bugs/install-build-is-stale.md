# install-build-is-stale

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A script that was allowed later did not run, and a dropped patch stayed.
- **Cause:** A built package was kept by its archive alone.
- **Fix:** A package with scripts is never kept when scripts run ([design](../what-may-stay-in-a-tree.md#scripts)).
- **Test:** `tests/install/test_existing_modules.py::test_a_script_that_is_allowed_later_runs`, `tests/install/test_existing_modules.py::test_a_patch_goes_with_the_script_that_made_it`
- **Cost:** Scripts run again on every install; not measured.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
