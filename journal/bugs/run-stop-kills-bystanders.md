# run-stop-kills-bystanders
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** revoking lib 1.1.0 killed an install of lib 1.0.0, one of `@types/lib`, and `npm --prefix . run dev`.
- **Cause:** a request for any path that ended in the project's name counted, and all requests were booked to the only installer that ran.
- **Fix:** a request is booked to its own process, and a scope counts as part of the name. A listing ends no JavaScript installer, whose tree is
  judged afterwards, and no other that pins another release. npm's command is found after its options. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_bystanders.py::test_a_stop_ends_no_npm_that_does_not_have_the_release
- **Cost:** a running JavaScript install that has taken the release from its cache, with no lockfile, is refused only when it ends. The kernel is
  asked for each connection's process.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
