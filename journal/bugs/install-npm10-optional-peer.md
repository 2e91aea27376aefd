# install-npm10-optional-peer

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A package that npm 10 installs was left out.
- **Cause:** The pruning of npm 11 was applied for any npm.
- **Fix:** If anything would be pruned, an npm older than 11.17 gets the install ([design](../sequences-of-installs.md#imitation)).
- **Test:** `tests/install/test_unusual_projects.py::test_an_optional_peer_goes_to_an_npm_that_may_install_it`
- **Cost:** Such projects install at npm's speed.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
