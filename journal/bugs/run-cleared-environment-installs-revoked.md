# run-cleared-environment-installs-revoked

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A uv below `env -i` installed a revoked wheel outside the working folder, with exit 0.
- **Cause:** Every guard was in a variable.
- **Fix:** The launcher notices such an installer among its descendants. It is vetted, and what it leaves is judged and
  taken out. See [the design](../watching-descendants.md).
- **Test:** tests/installers/test_lost_variables.py::test_what_lands_in_an_environment_elsewhere_is_taken_out
- **Cost:** One more idle process and one inotify instance for each `keel run`, and 20 searches a second. It is a race:
  none of 352 runs lost it. A `keel setup` shell is watched only in part.
- **Attempt to break it:** An independent tester ran valid installs below `env -i` under `su`, job control, pipelines, `wait` and `timeout`, and killed the launcher. All ended as without keel, but for run-killed-group-leaves-installer-stopped.
