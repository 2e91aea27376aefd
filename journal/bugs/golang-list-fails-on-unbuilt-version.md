# golang-list-fails-on-unbuilt-version

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `go list -m all` failed for a revoked version that only the graph mentions.
- **Cause:** Its `.info` was refused.
- **Fix:** The agent makes one up, as long as the version's `go.mod` is in use. See [the design](../valid-builds.md).
- **Test:** tests/golang/test_go_command.py::test_a_stopped_version_that_is_not_built_is_still_listed_in_the_graph
- **Cost:** Its time is that of the `go.mod`.
- **Attempt to break it:** An independent tester tried to build, run, install, get and vendor the revoked version after a warm build, through the shim and by Go's path. All failed.
