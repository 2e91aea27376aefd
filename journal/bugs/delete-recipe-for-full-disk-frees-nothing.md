# delete-recipe-for-full-disk-frees-nothing

- **Found by:** an independent tester
- **How it showed:** Setting `keep-deleted` to 0 and back freed nothing about half the time.
- **Cause:** The leader looks once a second, and the command did not wait.
- **Fix:** Unless it lengthens the time, the command waits until nothing is due, or exits 1 with the reason.
- **Test:** tests/deleting/test_faults.py::test_the_steps_for_a_full_disk_free_the_bytes
- **Cost:** It takes a second or two.
