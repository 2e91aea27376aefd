# install-passes-pnpm-default-age

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A release that pnpm 12 refuses as under a day old was installed.
- **Cause:** Only an age that the project sets was heeded.
- **Fix:** If the catalog dates a package within the last day, pnpm gets the install ([design](../sequences-of-installs.md#imitation)).
- **Test:** `tests/install/test_unusual_projects.py::test_pnpm_is_asked_about_a_release_under_its_default_age`
- **Cost:** For that day the project installs at pnpm's speed, even if it excepts the release.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
