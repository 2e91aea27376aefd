# intake-import-asks-upstream-for-private-names

- **Found by:** an independent tester
- **How it showed:** `keel import` sent every private name to the public upstream, and exited 6 while that was down.
- **Cause:** It emptied the configuration's upstreams, but the client learns them from the catalog.
- **Fix:** Each of its lookups says that no upstream is to be asked.
- **Cost:** None.
- **Test:** `tests/intake/test_own_names.py::test_an_import_tells_no_upstream_of_its_names_and_needs_none`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
