# run-other-pythons-line-excuses-revoked
- **Found by:** an independent tester of the clients.
- **How it showed:** pip and uv exited 0 with a revoked release installed, if a requirement file had a line for another Python that excluded it.
- **Cause:** that line was taken to replace the installed version, and nothing looked afterwards.
- **Fix:** the environment is judged when the installer has ended. For pip that is from inside, as it exits. See [the
  design](../judging-what-is-left.md).
- **Test:** tests/installers/test_python_leftovers.py::test_a_line_for_another_python_does_not_excuse_what_is_installed
- **Cost:** each install reads its tree once more; see the design.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
