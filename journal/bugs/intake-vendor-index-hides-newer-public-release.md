# intake-vendor-index-hides-newer-public-release
- **Found by:** an independent tester.
- **How it showed:** once a vendor's index was an upstream, every machine got its old copy of a public library, and the newer release was not found.
- **Cause:** a name stayed for good with the first upstream that had it.
- **Fix:** a project of which a named upstream has only copies goes to the default one, and an operator can say which names an upstream has. See [the design](../which-names-an-upstream-has.md).
- **It came back** for the very first install. For a second after a first listing, intake repeated its answer and did not compare the upstreams. Now it does.
- **Test:** tests/intake/test_vendors.py::test_a_vendors_old_copy_hides_no_public_release
- **Since then** the move by itself has been taken out, since [a stranger could cause it](intake-stranger-adopts-open-index-name.md). The test now demands a refusal, and the newer release once its advice is followed.
