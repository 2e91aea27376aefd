# golang-install-needs-upstream

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `go install` of an admitted module failed while upstream was down.
- **Cause:** Go asks whether each start of the package's path is a module, and got 503.
- **Fix:** In an outage, a path that is a folder in an admitted zip gets 404. See [the design](../valid-builds.md).
- **Test:** tests/golang/test_go_command.py::test_an_admitted_program_installs_while_upstream_is_down
- **Cost:** Each such answer reads a zip of up to 100 MiB, after waiting for upstream.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
