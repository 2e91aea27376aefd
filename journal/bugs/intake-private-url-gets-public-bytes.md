# intake-private-url-gets-public-bytes
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** 12 of 12 installs of an address at the team's server gave a stranger's bytes, when that server refused,
  lacked the file or was down.
- **Cause:** `Indexes.check_unlisted` served the catalog's file whenever it could not download the other.
- **Fix:** it passes on a 404 and refuses on a failure. It asks with the request's query and login headers, so that signed
  addresses still work. See [the design](../vouching-for-namesakes.md).
- **Test:** tests/intake/test_other_indexes.py::test_an_index_that_lacks_the_name_or_fails_gives_no_public_project, and
  test_a_file_that_is_named_by_its_address_alone_is_no_namesake
- **Cost:** an address without a locked hash needs its server, the first time on each machine.
- **Attempt to break it:** an independent tester installed through a proxy, a redirecting index and an empty default, and saw no namesake. But valid installs were refused: [through a proxy](intake-python-proxy-gives-404.md), [after a redirect](intake-redirecting-index-is-refused.md) and [at a default index](intake-default-index-must-have-the-name.md). All three are fixed.
