# run-unpacked-copy-outlives-digest

- **Found by:** an independent tester
- **How it showed:** After a vendored archive was revoked by its digest, installs that found it in place exited 0, and it ran.
- **Cause:** An unpacked copy counted by name and version alone.
- **Fix:** It also counts as the local tarball that its installer's notes name, or as the wheel with its files in a folder of links that an install names.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_what_came_from_a_local_tarball_is_stopped_with_that_tarballs_digest, and the test after it
- **Attempt to break:** An independent tester found `run-yarn-pnp-outlives-digest`.
