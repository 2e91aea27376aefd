# maven-gradle-build-cache-loses-its-tls

- **Found by:** an independent tester of the fixes to the builds.
- **How it showed:** Gradle turned off a build cache that has `allowUntrustedServer` or asks for a client certificate.
- **Cause:** The agent ended all of Gradle's TLS connections.
- **Fix:** The init script lets the build cache's own client, and no other, go past the agent. See [the design](../valid-builds.md).
- **Test:** tests/installers/test_jvm_settings.py::test_gradles_build_cache_keeps_its_own_tls
- **Cost:** It still goes through the agent when isolated, behind a proxy with a login, or when a cached configuration skips the init
  script.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
