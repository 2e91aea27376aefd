# intake-waiting-review-overrules-later-advisory

- **Found by:** an independent tester of the core
- **How it showed:** A `keel review --release --yes` that waited for the network also overruled an advisory that came
  after its start.
- **Cause:** It went by its first reading, however late that was.
- **Fix:** Intake's holds are dated, and the command goes by the earlier of its start and its reading
  ([design](../dating-a-command.md#what-else-has-a-date)).
- **Test:** tests/stops/test_overlaps.py::test_an_overruling_that_waits_ends_no_hold_that_intake_placed_meanwhile
- **Cost:** One more round trip for that command.
- **Attempt to break it:** an independent tester ran the bug's script again, and placed, narrowed and overruled holds after a restore and at each step of a rolling upgrade from 0.3.0. Nothing broke.
