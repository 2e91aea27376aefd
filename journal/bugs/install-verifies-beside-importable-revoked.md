# install-verifies-beside-importable-revoked

- **Found by:** an independent tester.
- **How it showed:** `keel install -r` exited 0 while Python imported a revoked package: an egg, one in a folder that a .pth file adds, or an unlisted wheel that was revoked by its digest.
- **Cause:** What stays was read only from `*-info` entries of the environment's own site folders, and judged only by what the catalog already listed.
- **Fix:** Eggs count, and so do the folders that .pth files add and the system's site folders where they are searched, unless the environment's own release hides a package. `keel check` follows them too. Unlisted public releases are listed first, by the check's rule for private names. One that cannot be listed is named in a warning, since an outage of upstream must not stop an install that needs nothing from it.
- **Cost:** An install beside an unlisted package asks upstream, and waits up to 10 s for it. Not measured otherwise.
- **Test:** tests/install/test_what_stays.py::test_a_revoked_package_anywhere_on_the_import_path_does_not_pass
