# install-wipes-venv-that-cannot-start

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** An environment whose Python failed to start was erased, with the user's files.
- **Cause:** Any doubt counted as "no environment", and the folder's contents as leftovers.
- **Fix:** keel makes an environment only in a folder without files, and leaves any other to uv ([design](../what-may-stay-in-a-tree.md#deletion)).
- **Test:** `tests/install/test_existing_environments.py::test_an_environment_whose_python_cannot_start_is_left_alone`
- **Cost:** Replacing an environment needs uv.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
