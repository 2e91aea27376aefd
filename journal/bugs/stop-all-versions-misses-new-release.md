# stop-all-versions-misses-new-release
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Four of four releases that upstream had installed after `keel revoke --all-versions` exited 0.
- **Cause:** The catalog's listing was taken for all that upstream has. It lacks what is new, or below `min-age`.
- **Fix:** Intake is asked to look again, and an upstream's project is held as well, which the command says. Looking again is not enough alone: it may fail, and leaves out young releases. A project that is published here is not held. See [what a stop covers](../what-a-stop-covers.md).
- **Test:** tests/options/test_all_versions.py::test_all_versions_stops_the_releases_that_the_catalog_lacks
- **Cost:** Upstream's fixed release waits for `keel release`, which also frees a release that was only held. The command always needs a mirror, and exits 6 without one, after revoking.
- **Attempt to break it:** An independent tester read the change, and ran the command on a project that is published here and on an upstream's, against replicas of 0.3.0 and mixed ones. Nothing was found.
