# image-setup-sends-short-name-to-stranger

- **Found by:** an independent tester
- **How it showed:** After `keel setup --containers`, `podman run acme/app` ran a stranger's `docker.io/acme/app` and not the team's.
- **Cause:** keel's drop-in replaced the machine's `unqualified-search-registries`.
- **Fix:** It sets none.
- **Cost:** A machine that has no such list of its own needs full names, as it does without keel.
- **Test:** tests/containers/test_derived.py::test_a_short_name_means_the_registry_that_the_machine_had_chosen
- **Attempt to break:** None yet.
