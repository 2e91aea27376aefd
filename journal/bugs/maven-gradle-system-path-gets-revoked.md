# maven-gradle-system-path-gets-revoked

- **Found by:** an independent tester of the fixes.
- **How it showed:** A Gradle by its path, with `/usr/bin` first on `PATH` and its own variables and home, got a revoked jar with exit 0.
- **Cause:** Its last hook was a shim on `PATH`.
- **Fix:** The JVM waits at the leased library. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_settings.py::test_a_jvm_whose_script_also_reorders_the_path_is_refused
- **Cost:** Programs that load `libstdc++` wait for the agent as they start, while it looks through all processes. With 1,000 of those and a load average over 200, 200 starts took 165 s in place of 1.1 s. See run-cxx-programs-start-slowly.
- **Attempt to break it:** An independent tester linked and ran C++ programs, Node and Java below `keel run`, and all worked. With the agent stopped, the first C++ program waited 45 s; with it dead, none did. Other ways round the vetting were not tried.
