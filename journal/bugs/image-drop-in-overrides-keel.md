# image-drop-in-overrides-keel

- **Found by:** an independent tester
- **How it showed:** A later drop-in of Podman's, or one of the user's, sent an upstream's pulls past keel.
- **Cause:** The last table for a prefix counts, and keel's file had an early name or lay in the system's folder.
- **Fix:** It is named `zz-keel.conf`, and is linked for users who have drop-ins too. `keel setup` exits 1 and names any table that would still come first.
- **Cost:** A file that is added later with a longer prefix is seen only by the next `keel setup`. The hook still judges its images.
- **Test:** tests/containers/test_runtimes.py::test_no_other_drop_in_takes_a_registry_from_keel_unnoticed
