# run-replaced-library-path-installs-revoked

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** With `NODE_OPTIONS` and `LD_LIBRARY_PATH` replaced, Bun and `npm --prefix` installed a revoked
  package with exit 0.
- **Cause:** Nothing paused them before they copied a file or erased their arguments.
- **Fix:** The launcher notices and stops them. See [the design](../watching-descendants.md).
- **Test:** tests/installers/test_lost_variables.py::test_a_stopped_local_tarball_is_refused_before_it_is_installed
- **Cost:** One more idle process and one inotify instance for each `keel run`, and 20 searches a second. It is a race:
  none of 352 runs lost it. A `keel setup` shell is not watched.
- **Attempt to break it:** An independent tester ran valid installs below `env -i` under `su`, job control, pipelines, `wait` and `timeout`, and killed the launcher. All ended as without keel, but for run-killed-group-leaves-installer-stopped.
