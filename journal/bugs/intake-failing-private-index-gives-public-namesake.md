# intake-failing-private-index-gives-public-namesake
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** 9 of 12 installs from the team's only index gave the public namesake while it answered 503, 403, 401 or a
  login page.
- **Cause:** a default index that failed or lacked the name was taken for a proxy of the public one.
- **Fix:** a failure is a refusal, and an absence a 404. See [the design](../vouching-for-namesakes.md).
- **Test:** tests/intake/test_other_indexes.py::test_an_index_that_lacks_the_name_or_fails_gives_no_public_project
- **Cost:** An index that is no upstream must be up for a machine's first install of each project.
- **Attempt to break it:** an independent tester installed through a proxy, a redirecting index and an empty default, and saw no namesake. But valid installs were refused: [through a proxy](intake-python-proxy-gives-404.md), [after a redirect](intake-redirecting-index-is-refused.md) and [at a default index](intake-default-index-must-have-the-name.md). All three are fixed.
