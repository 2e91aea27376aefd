# golang-revoked-version-retracts-all-others

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** `go install` of a valid version failed after the revocation of a later one that retracts all others.
- **Cause:** The list was empty, and Go looks for the latest version's deprecation notice.
- **Fix:** A stopped version's retractions are ignored if they leave no version. See [the design](../valid-builds.md).
- **Test:** tests/golang/test_go_command.py::test_a_stopped_version_cannot_retract_all_the_others
- **Cost:** In that case `@latest` is a retracted version.
- **Attempt to break it:** An independent tester left only a pre-release, a pseudo-version, a revoked version or an
  older one unretracted. The valid version and `@latest` ran each time, and the revoked one was refused.
