# intake-full-replica-misses-takedown

- **Found by:** an independent tester of intake
- **How it showed:** On a full replica, a version that upstream had taken down went on installing.
- **Cause:** Its hold was in one write with upstream's new page.
- **Fix:** Removals are saved first, by themselves ([design](../what-intake-has-saved.md)).
- **Test:** tests/faults/test_full_takedown.py::test_a_takedown_is_held_on_a_full_disk
- **Cost:** Two writes in place of one.
- **Attempt to break it:** an independent tester ran the bug's script again, and took a version down on a page with 1,500 tags. It was held.
