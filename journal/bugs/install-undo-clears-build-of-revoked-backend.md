# install-undo-clears-build-of-revoked-backend

- **Found by:** an independent tester
- **How it showed:** `--ignore-scripts` refused a build with a revoked input. After a full install had failed and been undone, it exited 0.
- **Cause:** The commit drops the note of each build that it removes. The undoing brings the files back, but not the note.
- **Fix:** The notes of the builds that were in place at the start outlast the install, so they hold whether it is undone or not.
- **Test:** tests/install/test_undoing.py::test_a_build_with_a_stopped_input_stays_refused_after_an_install_is_undone
