# intake-two-removals-stop-all-new-packages

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After a private index deleted the two projects taken from it, neither was held and no public package was admitted.
- **Cause:** No witness was left to ask.
- **Fix:** Witnesses also come from the upstream's own list of names. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_absence.py::test_an_index_that_has_deleted_all_that_came_from_it_is_believed_by_its_list`
- **Cost:** The list is downloaded when no other witness answers.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
