# page-waits-for-frozen-mirror
- **Found by:** an independent tester of the page.
- **How it showed:** "Who already has it?" loaded for 20 s if a mirror had frozen just before.
- **Cause:** only mirrors that were already known to be silent were left out.
- **Fix:** the replica keeps looking while it waits, and asks again without a mirror that has fallen silent.
- **Test:** `tests/incident/test_page_claims.py::test_who_goes_on_without_a_mirror_that_has_only_just_frozen`.
- **Cost:** the other mirrors search their logs again, at most once for each mirror that falls silent.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
