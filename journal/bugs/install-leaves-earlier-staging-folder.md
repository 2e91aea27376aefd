# install-leaves-earlier-staging-folder

- **Found by:** a review of that fix.
- **How it showed:** `.keel-staging-venv`, which a killed install of 666948e4 left beside a new `.venv`, was never removed.
- **Cause:** The fix of `install-two-environments-share-staging` changed the folder's name, and forgot the old one.
- **Fix:** The folder is now `.keel-staging-of-NAME`, so the old name is no other tree's, and is removed too.
- **Cost:** Not measured.
- **Test:** tests/install/test_what_stays.py::test_a_staging_folder_that_an_earlier_release_has_left_is_removed
- **Attempt to break:** An independent tester tried it, and it held.
