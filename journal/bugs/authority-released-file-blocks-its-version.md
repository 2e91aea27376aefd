# authority-released-file-blocks-its-version

- **Found by:** an independent tester of the core
- **How it showed:** Under a project's hold, a version could not be released once one of its files had been.
- **Cause:** A file's exemption counted as a hold of the version's own.
- **Fix:** Exemptions of files, and their holds that ended before the command began, no longer count (`stopping._release`).
- **Test:** `tests/authority/test_overruling.py::test_a_version_is_released_from_its_projects_hold_after_one_of_its_files`
- **Cost:** If only a file of it is held as well, the first release of a version ends that hold, and a second frees it from the project's.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
