# maven-gradle-range-picks-revoked

- **Found by:** an independent tester of the clients.
- **How it showed:** `2.+` chose a revoked version that the machine never had, for a day.
- **Cause:** Cached lists of versions were erased only with a file that had been served.
- **Fix:** Before each build, the cached lists of Gradle and of Maven that name a stopped version are erased. See [the
  design](../valid-builds.md).
- **Test:** tests/installers/test_jvm_settings.py::test_a_range_passes_over_a_stopped_version_that_this_machine_never_had
- **Cost:** One more walk of Maven's cache, and a proof for each cached list, before each build; not measured.
- **Attempt to break it:** An independent tester revoked what `+` had chosen, with the configuration cache on. Gradle took the version before, and later reused its configuration.
