# run-isolate-cleared-environment-installs-revoked

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** Under `--isolate` too, a uv below `env -i` installed a revoked wheel from a folder of links.
- **Cause:** Local files were vetted only by way of variables.
- **Fix:** The same watcher sees into the namespaces. See [the design](../watching-descendants.md).
- **Test:** tests/installers/test_lost_variables.py::test_a_stopped_local_tarball_is_refused_before_it_is_installed,
  which does not isolate. The tester's script showed the isolated case before and after.
- **Cost:** As for run-cleared-environment-installs-revoked.
- **Attempt to break it:** An independent tester read the change and ran the bug's reproduction again, and found nothing. No other inputs were tried.
