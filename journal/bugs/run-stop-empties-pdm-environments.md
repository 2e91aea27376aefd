# run-stop-empties-pdm-environments

- **Found by:** an independent tester.
- **How it showed:** With PDM's `install.cache`, a stop of any package left other projects with dead links.
- **Cause:** PDM links an environment's files into its cache. keel has moved that cache, and a stop erases it.
- **Fix:** PDM's folder of unpacked wheels is a link out of the caches, and an erasure removes only the link. See [the design](../pdms-linked-packages.md).
- **Cost:** A folder and a link for each cache, made when that is opened or emptied.
- **Test:** tests/installers/test_pdm.py::test_a_stop_leaves_other_projects_environments_whole
- **Attempt to break:** None yet by anyone else.
