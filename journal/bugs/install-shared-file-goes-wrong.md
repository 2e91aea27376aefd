# install-shared-file-goes-wrong

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** Two wheels had one file. When one was laid again, its copy replaced the other's for good. When one was removed, the other lacked the file, and was "checked in place".
- **Cause:** Stamps were compared before the change, and the removal went by one package's RECORD alone.
- **Fix:** If a wheel that stays would lose a file to anything but a new release, the install starts afresh ([design](../what-may-stay-in-a-tree.md#one-receipt)).
- **Test:** `tests/install/test_existing_environments.py::test_a_wheel_that_is_laid_again_takes_no_file_from_one_that_stays` and `::test_a_wheel_that_goes_takes_no_file_from_one_that_stays`
- **Cost:** Such a run lays every package again. Not measured.
- **Attempt to break it:** An independent tester took each of two wheels that share a file out of uv.lock, and put it back. The wheel that stayed
  always had its own copy.
