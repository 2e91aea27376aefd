# maven-config-names-settings-by-property

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** With `--settings ${session.rootDirectory}/...` in `.mvn/maven.config`, a proxy in those settings led past the
  agent.
- **Cause:** The path was not expanded, and one that was no file was passed over.
- **Fix:** It is expanded, in any spelling of the option. Settings that cannot be found refuse the build. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `named_settings`.
- **Cost:** None known.
- **Attempt to break it:** An independent tester ran 13 valid Maven builds with other spellings in `.mvn/maven.config`, arguments
  and variables. None was refused. No leak was tried.
