# intake-reserving-ends-removal-holds

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A stranger's admitted package went on installing unnoticed once its name was reserved.
- **Cause:** Looks leave a reserved name early, since upstream must not hear of it.
- **Fix:** A look raises an alert for such files. [Design](../others-names-and-records.md).
- **Test:** `tests/intake/test_own_names.py::test_files_that_were_admitted_before_their_name_was_reserved_raise_an_alert`
- **Cost:** A person has to decide on them.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
