# install-passes-revoked-that-comes-first

- **Found by:** an independent tester.
- **How it showed:** The install and the check exited 0 while Python imported a revoked release from a folder that a .pth file puts first, or from a wheel that one names.
- **Cause:** The environment's own release was taken to hide all others but eggs, and no wheel on the path was read.
- **Fix:** Nothing is hidden in a folder whose .pth file touches `sys.path`, and a wheel is judged as a local archive.
- **Cost:** Not measured.
- **Test:** tests/install/test_what_stays.py::test_a_revoked_package_anywhere_on_the_import_path_does_not_pass
- **Attempt to break:** An independent tester tried four kinds of .pth line. The install and the check exited 3 for each.
