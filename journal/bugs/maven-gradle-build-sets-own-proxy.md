# maven-gradle-build-sets-own-proxy

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** A `settings.gradle` that set `http.nonProxyHosts` got a revoked jar, and so did later builds.
- **Cause:** The agent was Gradle's proxy only by properties, and unserved files stayed in the cache.
- **Fix:** The init script installs a `ProxySelector`, and the cache is reviewed. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `exempting_build`.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
