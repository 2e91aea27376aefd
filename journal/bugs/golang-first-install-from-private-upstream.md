# golang-first-install-from-private-upstream

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** The first `go install` from a healthy upstream failed with 503.
- **Cause:** A project that arrived during the search for a witness was counted as one that had not answered.
- **Fix:** The decision uses the state from the start of the round, and a late project is asked too. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_absence.py::test_a_first_project_that_comes_while_a_witness_is_sought_is_no_sign_of_trouble`
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
