# run-yarn-pnp-runs-revoked-tarball

- **Found by:** an independent tester
- **How it showed:** Plug'n'Play loaded a revoked package that the project named by its tarball.
- **Cause:** Every zip with `-file-` or `-http-` in its name counted as a source.
- **Fix:** Its name has the hash of its locator. It is a source only if a lockfile has a folder or a commit with that hash.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_plug_n_play_loads_a_fork_and_no_stopped_tarball
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
