# run-tracked-node-modules-is-not-judged

- **Found by:** an independent tester
- **How it showed:** A revoked package that git tracked in a `node_modules` without a manifest ran.
- **Cause:** All that was tracked there counted as the repository's own source.
- **Fix:** It must also be `private`, which npm does not publish.
- **Cost:** A repository that publishes from such a folder must change the stopped version before it can run that source.
- **Test:** tests/installers/test_failing_closed.py::test_a_committed_package_is_a_source_only_if_it_is_private
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
