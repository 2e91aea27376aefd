# maven-wrapper-download-refused
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `./mvnw` could not download Maven's zip from the upstream repository.
- **Cause:** a `.zip` counted as Maven's only on Central, or for a client that calls itself Maven or Gradle.
- **Fix:** below the address of a Maven upstream, every file of that shape does. See [the design](../passing-on-requests.md).
- **Test:** tests/installers/test_jvm_uploads.py::test_a_wrapper_gets_an_upstreams_zip_while_it_is_allowed
- **Cost:** none known.
- **Attempt to break it:** an independent tester only read the change to the agent, and found nothing that bears on this bug.
