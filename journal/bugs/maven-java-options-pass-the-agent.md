# maven-java-options-pass-the-agent

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** An exemption from proxies, or a local repository, in `_JAVA_OPTIONS` gave a revoked jar.
- **Cause:** That variable counts after `MAVEN_OPTS`, and was not read.
- **Fix:** What it sets is stated again as an argument. A Maven that a script starts by its path is refused for it. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `last_options`.
- **Cost:** None known.
- **Attempt to break it:** An independent tester ran 13 valid Maven builds with other spellings in `.mvn/maven.config`, arguments
  and variables. None was refused. No leak was tried.
