# maven-profile-version-refused

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** A build was refused for a revoked version that its active profile replaces.
- **Cause:** Keel's reading of the POM knew only the default profiles.
- **Fix:** Where a profile may change the versions, they are left to the agent, which refuses what Maven takes. See [the
  design](../valid-builds.md).
- **Test:** tests/installers/test_jvm_settings.py::test_maven_is_refused_only_the_version_that_its_profiles_choose
- **Cost:** Such a project's refusal comes later, with Maven's exit code.
- **Attempt to break it:** An independent tester revoked a dependency of a project with a profile, from a warm cache, `mvn install` and a team's repository. Maven failed each time, offline and by its path.
