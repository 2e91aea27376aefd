# install-refuses-placeholder-venv

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** With requirements, a `.venv` that held only a `.gitkeep` was refused. 0.3.0 installed there.
- **Cause:** Any file made the folder count as a possible Python of another kind.
- **Fix:** A folder with only hidden entries goes to `venv` and pip, as it did before ([design](../what-may-stay-in-a-tree.md#deletion)).
- **Test:** `tests/install/test_existing_environments.py::test_a_folder_that_only_keeps_the_place_becomes_an_environment`
- **Cost:** None known.
- **Attempt to break it:** An independent tester kept hidden files and a hidden folder in `.venv`, and ran installs that succeed and that fail, twice
  each. All those files stayed as they were.
