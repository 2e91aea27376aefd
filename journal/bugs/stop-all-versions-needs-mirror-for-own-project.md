# stop-all-versions-needs-mirror-for-own-project

Open.

- **Found by:** an independent tester of the core, by reading; reproduced on a real cluster
- **How it showed:** With the only mirror killed, `keel revoke --all-versions` of a project that is published here revoked it, and exited 6 since "its upstream's files are not known". With the mirror up it exited 0, and so did the revocation of one version without it.
- **Cause:** The command learns only from a mirror's proof whether a project is an upstream's, and so has to be listed and held.
- **Attempt:** None was built. Exiting 0 without that proof would leave an upstream's project unheld in silence. The leader's answer would have to say whose the project is, which changes the protocol.
- **Test:** `tests/known_bugs/test_stops.py::test_revoking_all_versions_of_a_project_that_is_published_here_needs_no_mirror`
