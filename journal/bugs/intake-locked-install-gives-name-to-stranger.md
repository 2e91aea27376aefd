# intake-locked-install-gives-name-to-stranger
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `npm ci` of the team's package was refused if someone had once listed the public name. If the stranger had that version too, the attempt admitted it, and the name could never move.
- **Cause:** only a request for a listing asked for the move, and a lockfile's files are fetched ahead without one. Also, for a second after a listing, intake answered a request to move with that listing.
- **Fix:** `keel run` asks for the move before it fetches ahead, and intake looks at the move first. See [the design](../vouching-for-namesakes.md#a-lockfile-moves-a-name-too).
- **Test:** tests/intake/test_other_indexes.py::test_a_lockfile_moves_a_name_that_was_only_listed_to_its_own_upstream. The second within intake has no test of its own.
- **Cost:** an install from a lockfile first learns the upstreams, and proves the releases that it locks at a named one. Not measured.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
