# restore-lost-manifest-hides-project

- **Found by:** a review of the specifications
- **How it shows:** After a restore has lost one npm version or crate with its manifest, the project's listing gives 503.
- **Why it is open:** Both other answers were built, and each was wrong. [Without the version](authority-lost-npm-version-is-called-absent.md), installers step back to an earlier one.
  [With a made-up description](authority-lost-versions-stub-stays-in-caches.md), they keep that. A registry is not told which range is wanted. What is left to try is to have mirrors fetch such manifests as they are published.
- **Test:** tests/known_bugs/test_recovery_open.py::test_a_project_has_a_listing_although_one_of_its_versions_is_lost
