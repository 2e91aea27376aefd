# authority-admin-change-drops-added-ecosystem

- **Found by:** an independent tester of the operator's tools
- **How it showed:** Any change reset `upstreams` in client.toml and admin.toml.
- **Cause:** They were rewritten from the first topology.
- **Fix:** Only a change of intake rewrites them. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_a_change_keeps_the_files_upstreams_unless_it_is_of_intake`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
