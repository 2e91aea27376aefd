# golang-get-fails-without-proxied-database

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `go get` failed if upstream did not pass `sum.golang.org` on.
- **Cause:** The agent claimed that database, and then answered 404.
- **Fix:** It redirects Go there, for tiles and for the modules of the default upstream. See [the design](../valid-builds.md).
- **Test:** tests/golang/test_go_command.py::test_go_is_sent_to_a_checksum_database_that_upstream_does_not_pass_on
- **Cost:** One more question to intake for each such lookup. It fails as before until intake is upgraded.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
