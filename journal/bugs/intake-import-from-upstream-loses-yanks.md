# intake-import-from-upstream-loses-yanks

- **Found by:** an independent tester
- **How it showed:** Importing a registry that was also an upstream lost every yank and deprecation.
- **Cause:** The upstream listing's notices counted as saved, and the first publish then cleared them.
- **Fix:** An upstream project's leaves are ignored, and each notice is saved in its file's own write.
- **Cost:** None.
- **Test:** `tests/intake/test_own_names.py::test_an_import_from_a_registry_that_is_an_upstream_keeps_its_yanks`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
