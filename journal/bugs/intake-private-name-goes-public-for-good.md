# intake-private-name-goes-public-for-good

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** While the team's index answered 404, 3 of 3 private names went to a stranger's package, and stayed there.
- **Cause:** `Witnesses.confirm` believed npm's ping, or an upstream that had shown nothing.
- **Fix:** A name passes on only if it is denied before and after a real project answers, or the index is new and empty. A new npm registry that answers only its ping cannot be told from an empty one. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_absence.py::test_an_index_that_denies_everything_keeps_its_names`
- **Cost:** One more request to each named upstream for a new public name. One that shows neither a project nor a first page makes new names unavailable.
- **Attempt to break it:** An independent tester had a team's Maven repository answer 404 for everything after an upgrade from 0.3.0, and imported all of a named index. No name was lost, and public packages installed. An index that is first in line can still be asked about a witness that has since been imported.
