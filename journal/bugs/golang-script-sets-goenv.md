# golang-script-sets-goenv

- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** A script with `GOENV=off` and Go first on PATH built and ran a revoked vendored module.
- **Cause:** `GOENV` was the only checkpoint.
- **Fix:** The file of Go's telemetry mode is a second one, from Go 1.23 on. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_go_paths.py::test_no_path_brings_in_a_revoked_module, path `hermetic`.
- **Cost:** A Go that is started by its path, and each of its compilers, pauses more often, and keeps no telemetry. Not measured.
- **Attempt to break it:** An independent tester ran `go telemetry` and `go env` by name and by path. By path, the mode of
  telemetry is shown wrongly. No leak was tried.
