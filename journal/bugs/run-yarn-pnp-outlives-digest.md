# run-yarn-pnp-outlives-digest

- **Found by:** an independent tester
- **How it showed:** With Plug'n'Play, a vendored tarball that was revoked by its digest still ran under `yarn node`.
- **Cause:** Yarn's zip counted only by its own digest and by the release that it states.
- **Fix:** A zip also counts by the digest of the local tarball that yarn.lock names for it. Both files must match the lockfile's hashes, so a tarball that has been replaced blames no older zip. As for node_modules, the tarball must still be there.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_plug_n_play_loads_no_tarball_that_is_stopped_by_its_digest
- **Attempt to break:** An independent tester tried it, and it held.
