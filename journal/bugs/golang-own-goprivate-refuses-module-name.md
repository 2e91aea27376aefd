# golang-own-goprivate-refuses-module-name

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** `go list -m` is refused in a script that sets GOPRIVATE and starts Go by its path. 0.3.0 did not have it.
- **Cause:** Every `go list -m` was taken to choose versions, though without an argument it only names the main module.
- **Fix:** That form is not refused for its settings. See [the design](../builds-that-escape.md).
- **Test:** tests/golang/test_go_command.py::test_a_go_with_private_modules_of_its_own_names_the_main_module.
- **Cost:** None known.
- **Attempt to break it:** An independent tester tried `go list -m` with `-f` and with `-json`, which work. With `all` it is still refused, as meant.
