# image-fixed-index-cannot-start

- **Found by:** an independent tester
- **How it showed:** After another platform of v1 was revoked, v2 never started on a machine that had run v1.
- **Cause:** The old index's stop was passed to every image with the same configuration.
- **Fix:** An index stops only what was pulled through it, and not if that was also pulled through an allowed one.
- **Cost:** not measured
- **Test:** tests/containers/test_runtimes.py::test_a_spared_platform_starts_once_a_fixed_index_has_it
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
