# maven-one-refused-file-hides-removals

- **Found by:** an independent tester of the fixes to intake
- **How it showed:** While upstream answered 403 for one admitted jar, another version that it had removed went on installing. 0.3.0 did not have this bug.
- **Cause:** `AddressedRegistry.look` let one failing HEAD end the look at the whole project.
- **Fix:** A file that fails counts as there, gives the warning, and keeps its version's hold from ending. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_takedowns.py::test_a_file_that_fails_hides_no_removal_of_another_and_is_not_freed`
- **Cost:** Each failing file is asked for at every look.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
