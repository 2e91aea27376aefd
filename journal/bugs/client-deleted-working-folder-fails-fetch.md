# client-deleted-working-folder-fails-fetch

- **Found by:** an independent tester
- **How it showed:** From a working folder that had been deleted, `keel fetch` failed with "No such file or directory", though all its paths were absolute.
- **Cause:** The path of the folder's own configuration was made absolute before it was known to exist.
- **Fix:** It is made absolute only once it has been found.
- **Test:** tests/cli/test_configuration.py::test_a_working_folder_that_is_deleted_has_no_configuration
