# golang-generate-builds-revoked-vendor

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `go generate` built and ran a revoked module that a tools module had vendored.
- **Cause:** The shim took the checkpoint out of `GOENV`, and Go puts its own folder first on its children's PATH.
- **Fix:** The checkpoint stays, and gives the shim's own Go its settings too. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_go_paths.py::test_no_path_brings_in_a_revoked_module, path `generated`.
- **Cost:** Each build is vetted twice. Not measured.
- **Attempt to break it:** An independent tester ran valid `go run` and `go list` below `go generate`, with `GOPRIVATE` and a
  team's proxy. They worked. One with its own `GOPROXY=direct` is refused.
