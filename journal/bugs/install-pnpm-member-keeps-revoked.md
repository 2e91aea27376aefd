# install-pnpm-member-keeps-revoked

- **Found by:** an independent tester.
- **How it showed:** A revoked package that npm had left in a member's `node_modules` shadowed the fix under "Verified".
- **Cause:** Only hidden folders that stayed were judged.
- **Fix:** Every entry that stays and that keel did not lay is judged, and so is any `node_modules` between a member and the root. See [the design](../what-verified-means.md).
- **Cost:** The tree's manifests are read once more after an installer has run. The time was not measured.
- **Test:** tests/install/test_what_stays.py::test_a_revoked_package_that_a_member_would_load_does_not_pass
- **Attempt to break:** An independent tester tried it, and it held.
