# install-wipes-virtualenv

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** An environment made by virtualenv was erased, with the user's files.
- **Cause:** Its `version_info`, which ends in `.final.0`, was taken for another Python, and keel replaced what did not fit.
- **Fix:** That form is read, and keel never replaces an environment ([design](../what-may-stay-in-a-tree.md#deletion)).
- **Test:** `tests/install/test_existing_environments.py::test_an_environment_of_virtualenv_is_used_as_it_is`
- **Cost:** Replacing an environment needs uv.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
