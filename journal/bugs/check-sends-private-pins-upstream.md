# check-sends-private-pins-upstream

- **Found by:** an independent tester.
- **How it showed:** `keel check` asked the public upstream for a private name whose index was named by a list in a sibling folder, by `.venv/pip.conf` or by a script's inline metadata.
- **Cause:** The check had begun to resolve pins, and guessed at includes by the folders above and below. It read no environment's settings for a list, and took inline metadata for comments.
- **Fix:** The search records which file includes which, and another index holds for all that are so connected. A script's own block is read, and so is the `pip.conf` of the active environment, of a folder beside the list, and of a `.venv` or `venv` above it.
- **Cost:** The pins of such files are judged only by what the catalog already lists. Time was not measured.
- **Test:** tests/intake/test_check_as_install.py::test_a_pin_goes_upstream_only_if_its_index_is_public
- **Attempt to break:** An independent tester found `check-variable-index-leaks-private-pins`.
