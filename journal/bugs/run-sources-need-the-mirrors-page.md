# run-sources-need-the-mirrors-page
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** pnpm got 503 for a tarball that `sources` had, if upstream's address was its registry and no mirror had upstream's page.
- **Cause:** the agent read that page to learn whether the tarball's address was upstream's own.
- **Fix:** an address below the project's page at its own upstream is known to be.
- **Test:** tests/intake/test_sources_without_pages.py::test_a_source_supplies_an_installer_whose_registry_is_the_upstream
- **Cost:** none known.
- **Attempt to break it:** an independent tester read the change, and installed with pnpm 10 and 12 while only a source had bytes. It found nothing in this fix.
