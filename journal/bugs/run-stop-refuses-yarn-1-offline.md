# run-stop-refuses-yarn-1-offline

- **Found by:** an independent tester
- **How it showed:** After a cached package was revoked, Yarn 1's `yarn add --offline` of another exited 3. `pnpm add --offline` of the revoked one exited 1 without the reason.
- **Cause:** The stopped package stayed in the cache, all of which an offline Yarn 1 reads. An offline pnpm asks nobody who could tell it why.
- **Fix:** A stop takes the package out, and a failed offline install is told what was taken out.
- **Cost:** Not measured.
- **Test:** tests/installers/test_eviction.py::test_an_offline_add_fails_only_for_the_stopped_package_and_says_why
- **Attempt to break:** An independent tester found `run-stop-evicts-package-of-same-size`.
