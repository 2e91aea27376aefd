# maven-own-cache-option-is-missed

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** `maven.repo.local.head`, or a quoted `maven.repo.local` in `.mvn/maven.config`, gave a revoked jar.
- **Cause:** The first was not known, and the second was overridden only where keel had found it.
- **Fix:** All three properties of the local repository are always stated as arguments. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `head_cache`.
- **Cost:** Tests see these properties.
- **Attempt to break it:** An independent tester ran 13 valid Maven builds with other spellings in `.mvn/maven.config`, arguments
  and variables. None was refused. No leak was tried.
