# install-bad-input-changes-tree

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A wrong hash of a package with scripts broke the tree, and both sides of a merge conflict were installed.
- **Cause:** What was left to the installer was not hashed, and any unreadable line passed for a source tree.
- **Fix:** Those archives are verified first, and a line that is no path or URL sends the file to pip ([design](../what-may-stay-in-a-tree.md#scripts)).
- **Test:** `tests/install/test_existing_modules.py::test_a_wrong_hash_of_a_package_with_scripts_changes_nothing`, `tests/install/test_existing_environments.py::test_a_merge_conflict_installs_neither_side`
- **Cost:** A package with scripts is downloaded by keel too; not measured.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
