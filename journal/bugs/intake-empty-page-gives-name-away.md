# intake-empty-page-gives-name-away

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** While the team's index gave empty pages, 2 of 2 private names went to the stranger.
- **Cause:** `_first_with` passed over an empty page, and `base_of` over a 404, with no witness.
- **Fix:** Both treat an empty page as a 404, under the same rule. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_absence.py::test_an_index_that_denies_everything_keeps_its_names[blank]`
- **Cost:** A witness's request for each empty page.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
