# image-who-misses-pullers-of-platform

- **Found by:** an independent tester
- **How it showed:** `keel who` of an index left out machines that had pulled only a platform.
- **Cause:** Mirrors looked for the index's digest alone.
- **Fix:** They use `variants_below`, as a revocation does.
- **Cost:** not measured
- **Test:** tests/images/test_stops.py::test_who_names_the_machine_that_pulled_only_a_platform
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
