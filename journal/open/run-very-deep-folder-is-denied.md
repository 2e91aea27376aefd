# run-very-deep-folder-is-denied

- **Found by:** an independent tester
- **How it shows:** A program that makes and enters folders one at a time is denied once their whole path is too long for the gate to read. Some test suites do that on purpose.
- **Why it is open:** The gate judges by paths, and denies what it cannot see. It would have to walk up by descriptors.
- **Test:** `tests/known_bugs/test_run.py`
