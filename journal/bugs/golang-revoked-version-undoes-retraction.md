# golang-revoked-version-undoes-retraction

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** After v1.2.0 was revoked, `go get @latest` chose v1.1.0, which v1.2.0 retracts.
- **Cause:** Go reads retractions from the highest version in the list.
- **Fix:** If the highest version is stopped, the list leaves out what its `go.mod` retracts. See [the design](../valid-builds.md).
- **Test:** tests/golang/test_go_command.py::test_a_stopped_versions_retractions_stay_in_force
- **Cost:** A bad version's false retractions last until its `go.mod` is stopped by digest. Lists have no ETag, which Go never used.
- **Attempt to break it:** An independent tester let the revoked version retract all others, and found golang-revoked-version-retracts-all-others.
