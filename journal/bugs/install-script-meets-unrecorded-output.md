# install-script-meets-unrecorded-output

- **Found by:** an independent tester.
- **How it showed:** Over a tree that pnpm had built, a script with a plain `mkdir` failed.
- **Cause:** keel runs the script again, and may not delete a hidden folder that could be somebody's work.
- **Fix:** After such a failure it sets those folders aside and installs once more. Each then comes back, unless the script has made the same again.
- **Cost:** Beside such a folder, scripts that fail for another reason run twice.
- **Test:** tests/install/test_pnpm_builds.py::test_a_hidden_folder_that_a_script_made_under_pnpm_is_not_in_the_way
- **Attempt to break:** An independent tester found `install-retry-restores-half-made-output`.
