# run-own-library-path-is-dropped
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** after a script had added to LD_LIBRARY_PATH, `npm config` lost that folder, and a Node that needed it did not start.
- **Cause:** such commands get the user's own settings back, and any value with keel's folder in it counted as keel's.
- **Fix:** only that folder is taken out. See [the design](../pausing-at-the-loader.md).
- **Test:** tests/installers/test_js_hooks.py::test_a_command_that_gets_the_users_own_settings_keeps_the_scripts_libraries
- **Cost:** none known.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
