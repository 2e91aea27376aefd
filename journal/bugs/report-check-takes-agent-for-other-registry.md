# report-check-takes-agent-for-other-registry

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** With the agent as the registry in a project's `.npmrc`, as the manual has it for `npm publish`, a check
  of pnpm's or Yarn 4's lockfile exited 0 for a never fetched tarball that was revoked by digest.
- **Cause:** Any registry in the settings but an upstream counted as a private one.
- **Fix:** The agent's address does not, with the default port or that of `KEEL_AGENT_PORT`
  ([design](../check-all-clears.md#digests-that-the-catalog-lacks)).
- **Test:** tests/intake/test_check_files.py::test_the_agent_or_the_public_registry_is_no_other_registry
- **Cost:** None known.
- **Attempt to break it:** An independent tester tried the agent as `localhost` and as a scope's registry. Each gave exit 3.
