# image-podman-squash-option-copies-revoked

- **Found by:** an independent tester
- **How it showed:** `podman build --squash-all=true` on a revoked base passed the wrapper, and its result started.
- **Cause:** Switches were known only in their bare spelling.
- **Fix:** Every switch is read as Go reads it, and its last value counts. Podman's wrapper also pulls a build's missing sources first, since a registry that is no upstream does not pass the agent.
- **Test:** tests/containers/test_wrappers.py::test_joined_options_and_a_folder_as_a_value_hide_no_source, and test_podman_copies_nothing_revoked_from_a_registry_that_is_no_upstream
- **Cost:** Those pulls show no progress.
