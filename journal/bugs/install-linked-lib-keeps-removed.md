# install-linked-lib-keeps-removed

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With `lib` a link, a removed package's code stayed.
- **Cause:** The removal enters no links.
- **Fix:** Such an environment goes to the installer ([design](../what-may-stay-in-a-tree.md#deletion)).
- **Test:** `tests/install/test_existing_environments.py::test_a_removed_package_is_gone`
- **Cost:** It installs at its installer's speed.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
