# intake-waiting-overruling-ends-later-removal

- **Found by:** an independent tester of the core
- **How it showed:** An overruling of a project that was held up also freed a version that upstream took down meanwhile.
- **Cause:** A removal's hold had no version, so it never counted as later.
- **Fix:** It has one ([design](../dating-a-command.md#what-else-has-a-date)).
- **Test:** tests/stops/test_overlaps.py::test_an_overruling_that_waits_ends_no_hold_that_intake_placed_meanwhile
- **Cost:** None known.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
