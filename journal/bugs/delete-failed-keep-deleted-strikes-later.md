# delete-failed-keep-deleted-strikes-later

- **Found by:** an independent tester
- **How it showed:** A `keep-deleted 0` that had failed was sent later by `keel restrict --dir`, and freed all deleted bytes.
- **Cause:** Any command with the folder finished a kept change, in silence.
- **Fix:** That change is never kept. Listing finishes nothing, and a command that finishes a change says which.
- **Test:** tests/deleting/test_faults.py::test_a_keeping_time_that_could_not_be_set_is_not_set_later
