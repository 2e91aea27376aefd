# go-advice-removes-dependent-module

- **Found by:** an independent tester of the clients
- **How it showed:** The newest version of an indirect dependency was revoked. The advised `go get MODULE@latest` took
  an older one and removed the module that needed it. `go mod tidy` then asked for the revoked one again.
- **Cause:** Go lowers a version by dropping what requires a higher one.
- **Fix:** The refusal also advises `go mod edit -replace`, for when no newer version is allowed.
- **Test:** tests/golang/test_go_command.py::test_a_refusal_advises_a_step_that_keeps_what_needs_the_newest_version
- **Cost:** The user has to choose between the two steps, and name the older version.
- **Attempt to break it:** It held for an independent tester, who followed the advice in a vendored project and under a
  `go.work`. Each then built with the dependent module and the older version, and passed `keel check`. The test fails
  with the source from before the fix, and passed three times on busy cores.
