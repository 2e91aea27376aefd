# maven-plugin-prefixes-hide-versions

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** After a plug-in's deploy, the artifact at its group's path kept a stale list of versions.
- **Cause:** The uploaded page was served in place of the catalog's.
- **Fix:** Only its plug-ins are taken, and added to the catalog's page. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_a_plugins_prefix_leaves_the_versions_at_its_path_to_the_catalog
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
