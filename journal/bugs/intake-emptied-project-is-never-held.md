# intake-emptied-project-is-never-held

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A project's only release was removed, and went on installing.
- **Cause:** Every empty page was taken for trouble.
- **Fix:** It counts as a 404 does, with a witness. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_takedowns.py::test_a_project_that_is_emptied_or_blocked_by_law_is_held`
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
