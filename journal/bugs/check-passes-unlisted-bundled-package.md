# check-passes-unlisted-bundled-package

- **Found by:** an independent tester.
- **How it showed:** `keel check` exited 0, and named nothing as skipped, for an npm entry with `inBundle` and no hash whose tarball was unlisted and revoked by its digest. npm downloaded that tarball if the project itself bundled the package, or if nothing did.
- **Cause:** The mark alone made an entry no download. In `node_modules`, an entry of npm's record counted as identified even without a hash.
- **Fix:** An entry is bundled only if an installed package around it names it in `bundleDependencies`, directly or through others, as npm decides it. Any other is a download. A copy that really is bundled counts as the catalog's file of its version, or is named as skipped. It does not fail the check: its bytes are part of a tarball that is judged, an install accepts it too, and many are published nowhere.
- **Cost:** Intake fetches a bundled version once, if it is listed without a SHA-256. A lockfile of version 1 does not say who bundles, so its marks are believed below the top level.
- **Test:** tests/intake/test_check_bundled.py
- **Attempt to break:** An independent tester found `check-fails-for-undeclared-bundled-package`. An independent tester tried valid bundles with lockfiles of versions 1 to 3, and found `check-fails-for-undeclared-bundled-package`.
