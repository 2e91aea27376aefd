# run-left-out-package-refuses-yarn-1
- **Found by:** an independent tester of the clients.
- **How it showed:** `yarn install` with Yarn 1 exits 3 for a stopped optional package of another platform, which it would not install.
- **Cause:** Yarn 1's lockfile names no platforms. It downloads every package, and reads the platform from the tarball.
- **Attempt:** keel let it start, and left the refusal to the agent. Yarn 1 asked for the file, and then failed while linking, with ENOENT for that
  package's entry in its cache. It installed nothing, whether the package was for this platform or another. Serving the stopped file is no option,
  so the change was undone.
- **Status:** open. Move the lockfile off the release.
- **Test:** tests/known_bugs/test_run_js.py::test_yarn_1_installs_beside_a_stopped_package_for_another_platform
