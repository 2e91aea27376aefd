# intake-closed-range-frees-later-version

- **Found by:** an independent tester of the fixes to writes, sign-in and the operator's commands
- **How it showed:** A record with an open range was overruled. It then listed a new version and got an end. That
  version was held, and installed again once the record was next modified.
- **Cause:** The fix of intake-narrowing-undoes-overruling narrows the ended hold to the new range. The next application
  saw a range with an end, in which a listed version counts as overruled.
- **Fix:** A version that the advisory holds by name stays held. In 10,000 random histories of four changes, in four
  ecosystems, no second application then changed what was held.
  That rule has since given way to a wider one, which holds every newly listed version.
- **Test:** tests/authority/test_overruling.py::test_a_changed_range_holds_only_what_is_new
- **Cost:** None known.
- **Attempt to break it:** An independent tester made the two edits of the record one after the other, and found
  [intake-range-closed-first-frees-later-version](intake-range-closed-first-frees-later-version.md).
