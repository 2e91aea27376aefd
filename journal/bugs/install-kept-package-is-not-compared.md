# install-kept-package-is-not-compared

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** After a change of cluster, revoked bytes stayed and were called verified.
- **Cause:** A kept npm package was judged by name and version, since the catalog has no SHA-512.
- **Fix:** The receipt has the archive's SHA-256, which must be the catalog's ([design](../what-may-stay-in-a-tree.md#one-receipt)).
- **Test:** `tests/install/test_existing_modules.py::test_a_package_in_place_is_compared_with_the_catalogs_file`
- **Cost:** Receipts have format 2, so a tree of 0.3.0 is laid again once.
- **Attempt to break it:** An independent tester switched three real projects' lockfiles in one folder under npm and pnpm, with kills at renames and runs of the installer in between. Each tree equalled the installer's fresh one.
