# check-fails-for-undeclared-bundled-package

- **Found by:** an independent tester.
- **How it showed:** The check exited 1 for a clean npm project in which a bundled package carried another that it did not name as a dependency.
- **Cause:** The fix of `check-passes-unlisted-bundled-package` followed only named dependencies.
- **Fix:** All that is marked `inBundle` below a bundled package is bundled too.
- **Cost:** One more pass over the lockfile's entries.
- **Test:** tests/intake/test_check_bundled.py::test_an_unlisted_copy_in_a_bundle_is_named_and_does_not_go_upstream
- **Attempt to break:** An independent tester tried five shapes of bundle, scoped and aliased ones among them: npm's trees passed, and gave exit 3 after a revocation. An undeclared package beside the bundled one showed `install-lays-stray-package-of-bundle`.
