# run-yarn-other-settings-file-passes-catalog

- **Found by:** an independent tester
- **How it showed:** Yarn 4 installed an unlisted package through a proxy in the file that `YARN_RC_FILENAME` names. A proxy for `127.0.0.[^9]` led past the agent too.
- **Cause:** keel read only `.yarnrc.yml`, and took the `^` of a class for a plain character.
- **Fix:** Yarn's settings and registries are read from the named file. `[^...]` negates, and a class such as `[[:digit:]]` may match anything.
- **Cost:** Not measured. Without the variable, no further file is read.
- **Test:** tests/installers/test_js_tools.py::test_yarn_is_refused_a_proxy_in_a_settings_file_of_another_name
- **Attempt to break:** None yet.
