# install-undo-clears-build-of-revoked-backend

- **Found by:** an independent tester
- **How it showed:** `--ignore-scripts` refused a build with a revoked input. After a full install had failed and been undone, it exited 0.
- **Cause:** The commit drops the note of each build that it removes. The undoing brings the files back, but not the note.
- **Fix:** None yet. It is [open](../open/install-undo-clears-build-of-revoked-backend.md).
- **Test:** tests/known_bugs/test_remainders_installs.py::test_a_build_with_a_stopped_input_stays_refused_after_an_install_is_undone, which is expected to fail
