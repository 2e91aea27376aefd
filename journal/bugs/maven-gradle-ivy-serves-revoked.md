# maven-gradle-ivy-serves-revoked

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** An Ivy repository gave a revoked jar, with exit 0.
- **Cause:** Only Maven repositories were reported, and other hosts were passed on unread.
- **Fix:** Each archive that is passed on to Gradle is judged by its digest. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `ivy`.
- **Cost:** The agent now ends TLS for every host that Gradle asks, so a client certificate does not reach it, and archives are
  hashed before they are passed on. Not measured.
- **Attempt to break it:** An independent tester published to Maven and Ivy repositories and used an HTTPS build cache, which
  worked. A cache with `allowUntrustedServer` or a client certificate is no longer used. No leak was tried.
