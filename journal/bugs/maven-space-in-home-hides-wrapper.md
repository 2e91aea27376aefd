# maven-space-in-home-hides-wrapper

- **Found by:** an independent tester of `keel run`.
- **How it showed:** With a space in the path of `KEEL_HOME`, a Maven that a script started by its path compiled against a revoked jar.
- **Cause:** Maven's script splits options at spaces, so those with that path were left out, the leased file among them.
- **Fix:** That JVM waits at the leased library, and is refused. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_jobs.py::test_with_a_space_in_keels_home_maven_must_be_started_by_name
- **Cost:** It is refused for valid work too. A file of options would need a path without spaces as well, outside `KEEL_HOME`.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
