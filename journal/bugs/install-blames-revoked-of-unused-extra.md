# install-blames-revoked-of-unused-extra

- **Found by:** an independent tester.
- **How it showed:** A pip that failed for another reason exited 3, if a wheel pinned a revoked version under a marker that did not hold.
- **Cause:** The fix of `install-refusal-without-metadata-files-exits-1` read the requirements of whole wheels, without their markers.
- **Fix:** A requirement of such a wheel counts only if it has no marker.
- **Cost:** Where the marker holds, pip's exit code 1 stands, beside the printed refusal. A requirement in a separate metadata file still counts whatever its marker. The command fails either way.
- **Test:** tests/intake/test_check_as_install.py::test_a_requirement_that_pip_has_read_in_a_wheel_can_give_exit_3
- **Attempt to break:** An independent tester ran pip on wheels with no marker, a true one and an unused extra. The exit codes were as described, including the stated cost.
