# intake-same-file-name-lifts-namesake-guard

- **Found by:** an independent tester
- **How it showed:** Beside a team's index with no SHA-256, pip installed a stranger's 99.0 if the stranger also had a 1.0.
- **Cause:** An equal file name counted as a file in common.
- **Fix:** Two indexes may list a project for one process only if each is a copy by its bytes. [Design](../whose-name-it-is.md).
- **Cost:** A download of each file with no comparable hash, up to 50, when a second index lists the project. Not measured.
- **Test:** `tests/intake/test_confusion.py::test_what_a_stranger_has_in_common_with_an_index_lifts_no_guard`
- **Attempt to break:** An independent tester tried it, and it held.
