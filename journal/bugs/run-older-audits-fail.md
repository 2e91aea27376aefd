# run-older-audits-fail
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** the audits of pnpm 10 and Yarn 1 failed under `keel run`.
- **Cause:** the agent did not serve their protocol, which sends a tree.
- **Fix:** it turns the tree into the newer request, and the answer into their form. The limit of 20,000 packages stays.
- **Test:** tests/installers/test_js_work.py::test_an_audit_by_the_older_protocol_passes_until_a_package_is_revoked
- **Cost:** the newer protocol has no patched versions, so they are taken from the end of the vulnerable range. Every package counts as a plain dependency.
- **Attempt to break it:** an independent tester ran both audits against an upstream that answers none. They failed and said why, naming the revoked package, also behind an alias in pnpm 10. The form of a full report was only read.
