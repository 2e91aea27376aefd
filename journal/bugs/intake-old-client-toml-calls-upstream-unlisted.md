# intake-old-client-toml-calls-upstream-unlisted
- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** After an upstream was added, a machine with the earlier `client.toml` got exit 5 for a valid package.
- **Cause:** Only the configuration said which ecosystems have an upstream.
- **Fix:** Before it gives up on a package, a client proves what intake has announced in the catalog.
- **Test:** tests/intake/test_earlier_configuration.py::test_the_catalog_tells_it_of_the_upstream
- **Cost:** One more proof for each version of the catalog, when a package is missing in an ecosystem with no configured upstream.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
