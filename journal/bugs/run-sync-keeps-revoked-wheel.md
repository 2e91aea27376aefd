# run-sync-keeps-revoked-wheel
- **Found by:** an independent tester of the clients.
- **How it showed:** after the refusal's own advice, `uv sync` and `poetry sync` exited 0 and the revoked wheel stayed.
- **Cause:** an environment that was about to be synced was not judged, and the installer saw the right version there.
- **Fix:** it is judged when the installer has ended, and the refusal says to uninstall the package and install again. See [the
  design](../judging-what-is-left.md).
- **Test:** tests/installers/test_python_leftovers.py::test_a_sync_does_not_pass_with_the_files_of_a_revoked_wheel_of_a_sound_release
- **Cost:** each install reads its tree once more; see the design.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
