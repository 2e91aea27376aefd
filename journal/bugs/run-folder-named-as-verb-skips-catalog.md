# run-folder-named-as-verb-skips-catalog

- **Found by:** an independent tester
- **How it showed:** `uv --directory auth sync` and its like got the user's own network, and installed an unlisted package.
- **Cause:** An option's value was taken for the verb.
- **Fix:** The values of known options are passed over. A verb for accounts counts only as the first word that cannot be an option's value.
- **Cost:** Such a verb right after an unknown switch goes through the proxy.
- **Test:** tests/installers/test_install_ends.py::test_no_options_value_is_taken_for_a_verb, and the test before it
- **Attempt to break:** An independent tester tried it, and it held.
