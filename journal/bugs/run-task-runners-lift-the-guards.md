# run-task-runners-lift-the-guards

- **Found by:** an independent tester of `keel run`.
- **How it showed:** Below `poetry run` or `go run`, a nested Poetry or Go that is refused elsewhere took a revoked package.
- **Cause:** Each installer's guard was lifted for it, and so for the programs that it runs.
- **Fix:** Those programs keep the guards. For Go, see [the design](../builds-that-escape.md).
- **Test:** tests/golang/test_go_command.py::test_a_go_below_another_is_vetted_without_its_file_of_settings, for Go; not seen to fail without the fix.
- **Cost:** Programs below `go run` see a `-toolexec` in `GOFLAGS`.
- **Attempt to break it:** An independent tester of the Go part tried older versions of Go and scripts that pass `GOFLAGS` on, and found [that both failed](golang-old-go-rejects-flags.md).
