# stop-old-admin-toml-revokes-nothing

- **Found by:** an independent tester
- **How it showed:** With an `admin.toml` from before the upstream, `keel revoke` exited 5 and stopped nothing.
- **Cause:** The command's own configuration said which ecosystems have an upstream.
- **Fix:** The authority goes by intake's announcements in its catalog.
- **Cost:** Not measured.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_configuration_from_before_the_upstream_stops_its_releases`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
