# golang-by-path-runs-revoked-private-module

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** A Go that was first on PATH ran the revoked latest version of a `GOPRIVATE` tool.
- **Cause:** Only the shim sent private modules to the agent first.
- **Fix:** Every command's `GOPROXY` has the private patterns, and the checkpoint lifts the exemption. Where it cannot, a Go that
  may choose private versions is refused. See [the design](../builds-that-escape.md).
- **Test:** tests/golang/test_go_command.py::test_a_go_that_is_started_by_its_path_asks_about_private_modules.
- **Cost:** A script that sets `GOPRIVATE` itself, and runs `go get` or `go mod tidy` by Go's path, is refused.
- **Attempt to break it:** An independent tester set `GOPRIVATE` in scripts and with `go env -w`, and found
  golang-own-goprivate-refuses-module-name. `go mod tidy` is still refused there, even without a private module.
