# maven-gradle-moved-repository-unvetted

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** A repository of the settings that an init script pointed at a mirror gave a revoked jar.
- **Cause:** Those repositories were reported only as they were declared.
- **Fix:** They are reported before each resolution, and the agent reads requests to unreported hosts. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `moved_repository`.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
