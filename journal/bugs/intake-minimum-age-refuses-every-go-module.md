# intake-minimum-age-refuses-every-go-module

- **Found by:** an independent tester
- **How it showed:** From a Go proxy without Last-Modified, `--min-age` refused every module for good.
- **Cause:** Only that header was read, and the protocol does not have it.
- **Fix:** Without it, the time in the version's `.info` counts. That is the committer's word, which the manual says. Dating by first sight would have kept every old module out for the whole minimum age.
- **Test:** tests/intake/test_minimum_age.py::test_a_go_proxy_without_last_modified_dates_a_module_by_its_info
- **Cost:** One more request for each version from such a proxy.
