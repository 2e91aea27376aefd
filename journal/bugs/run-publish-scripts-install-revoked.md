# run-publish-scripts-install-revoked
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** an installer that `prepublishOnly` started by its path, below `publish` of npm, pnpm or Bun, downloaded a revoked package from
  the registry.
- **Cause:** `publish` got the user's own network, caches and certificates, and the project's scripts inherited them.
- **Fix:** `publish` keeps the baseline. The proxy passes on the connections of the publishing process alone, as it does for twine. See [the
  design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_js_hooks.py::test_an_installer_that_a_lifecycle_script_starts_by_its_path_is_vetted, and
  test_publishing_reaches_the_users_registry for the other direction
- **Cost:** an upload goes through the proxy of the user's variables, and no longer through one that only `.npmrc` names.
- **Attempt to break it:** an independent tester published to a registry with its own CA. An inline `ca` failed (run-inline-ca-dropped, fixed). It did
  not try scripts that install.
