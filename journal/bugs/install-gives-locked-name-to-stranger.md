# install-gives-locked-name-to-stranger

- **Found by:** a review of the open leads of `keel install`
- **How it showed:** `keel install` of the team's package was refused if someone had once listed the public name.
- **Cause:** Only `keel run` asked for a name's move before fetching.
- **Fix:** `keel install` asks too ([design](../vouching-for-namesakes.md#a-lockfile-moves-a-name-too)).
- **Test:** `tests/intake/test_other_indexes.py::test_a_lockfile_moves_a_name_that_was_only_listed_to_its_own_upstream`
- **Cost:** Without an agent, an install that lays anything first proves the upstreams' addresses. Not measured.
- **Attempt to break it:** An independent tester read the change and repeated its test, and found nothing.
