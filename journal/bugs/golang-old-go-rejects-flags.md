# golang-old-go-rejects-flags

- **Found by:** an independent tester of the fixes to builds.
- **How it showed:** With Go 1.19, `go run` failed with "parsing $GOFLAGS". With any Go, so did `go list $GOFLAGS` in a script below `go generate`.
- **Cause:** The `-toolexec` in `GOFLAGS` was three words in quotes. Go 1.20 reads those; 1.19 and shells do not.
- **Fix:** It names a script, and so is one word.
- **Test:** tests/golang/test_go_command.py::test_a_script_below_go_can_split_its_flags_at_spaces. A script showed the bug; the test itself was not run without the fix. Go 1.19 was run only by that script.
- **Cost:** With a space in the path of `KEEL_HOME` there is no `-toolexec`, so each compiler pauses.
- **Attempt to break it:** an independent tester ran today's `go generate`, `go run` and `go test` with flags of the user's own in `GOFLAGS`, and found nothing. Go 1.19 was not run.
