# golang-own-goprivate-refuses-tidy

- **Found by:** an independent tester of the fixes to the builds.
- **How it showed:** `go mod tidy` was refused in a script that set `GOPRIVATE` and started Go by its path, with no private module.
- **Cause:** Go would have fetched private modules unseen, so it was refused at its start.
- **Fix:** The checkpoint makes it ask the agent about those too, which refuses only then. See [the design](../valid-builds.md).
- **Test:** tests/golang/test_go_command.py::test_a_go_with_private_modules_of_its_own_names_the_main_module
- **Cost:** That refusal exits with Go's 1, and not 3.
- **Attempt to break it:** An independent tester ran seven commands by Go's path with three such settings, and none built the revoked module. One older lead is in [the design](../valid-builds.md).
