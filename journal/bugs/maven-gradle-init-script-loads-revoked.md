# maven-gradle-init-script-loads-revoked

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** An `initscript` block loaded a revoked jar from a mirror that was no upstream.
- **Cause:** The agent answered only for hosts that keel's init script had reported.
- **Fix:** It reads each of Gradle's requests, on any host. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `init_script`.
- **Cost:** The agent now ends TLS for every host that Gradle asks, so a client certificate does not reach it, and archives are
  hashed before they are passed on. Not measured.
- **Attempt to break it:** An independent tester published to Maven and Ivy repositories and used an HTTPS build cache, which
  worked. A cache with `allowUntrustedServer` or a client certificate is no longer used. No leak was tried.
